# For `promtool test rules`: each alert fires when it should, and none fires on a healthy pool.
rule_files: [../../packaging/alerts.yml]
tests:
  - name: healthy, with a drained server and a restarted one
    interval: 1m
    input_series:
      - {series: farheap_coordinator_leading, values: 1x20}
      - {series: farheap_coordinator_etcd_reachable, values: 1x20}
      - {series: 'farheap_coordinator_etcd_reachable{instance="standby"}', values: 1x20}
      - {series: 'farheap_server_workers{job="pool"}', values: 1x20}
      - {series: 'up{job="pool", instance="a"}', values: 1x11 0x2 1x6}
      - {series: 'up{job="another system"}', values: 0x20}
      - {series: farheap_pool_servers_up, values: 3x20}
      - {series: farheap_pool_lost_shards, values: 0x20}
      - {series: farheap_pool_degraded_shards, values: 0x20}
      - {series: 'farheap_pool_server_up{server="a", id="1"}', values: 0x20}
      - {series: 'farheap_pool_server_up{server="a", id="2"}', values: 1x20}
      - {series: 'farheap_pool_server_up{server="b", id="3"}', values: 1x9 0x10}
      - {series: 'farheap_pool_server_draining{server="b", id="3"}', values: 1x9 0x10}
    promql_expr_test:
      - {expr: 'ALERTS', eval_time: 15m, exp_samples: []}

  - name: everything wrong
    interval: 1m
    input_series:
      - {series: farheap_coordinator_leading, values: 1x20}
      - {series: farheap_coordinator_etcd_reachable, values: 0x20}
      - {series: farheap_pool_servers_up, values: 1x20}
      - {series: farheap_pool_lost_shards, values: 1x20}
      - {series: farheap_pool_degraded_shards, values: 5x20}
      - {series: farheap_pool_used_bytes, values: 60x20}
      - {series: farheap_pool_domain_at_risk, values: 1x20}
      - {series: farheap_pool_credit_bytes, values: 10x20}
      - {series: farheap_pool_capacity_bytes, values: 100x20}
      - {series: farheap_pool_headroom_bytes, values: 25x20}
      - {series: 'farheap_pool_server_up{server="a", id="1"}', values: 0x20}
      - {series: 'farheap_pool_server_busy_ratio{server="b", id="2"}', values: 1x20}
      - {series: 'farheap_pool_server_avoided{server="b", id="2"}', values: 1x20}
      - {series: 'farheap_pool_server_bad_paths{server="b", id="2", lost="all"}', values: 3x20}
      - {series: 'farheap_tenant_committed_bytes{tenant="t"}', values: 95x20}
      - {series: 'farheap_tenant_quota_bytes{tenant="t"}', values: 100x20}
      - {series: farheap_server_repaired_bytes_total, values: 7x20}
      - {series: farheap_server_mend_requests_total, values: 0+1x20}
    promql_expr_test:
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 15m
        exp_samples: [{labels: '{}', value: 14}]

  - name: a dead server that the leader has forgotten, and a dead standby
    interval: 1m
    input_series:
      - {series: 'farheap_coordinator_leading{job="pool"}', values: 1x60}
      - {series: 'farheap_coordinator_etcd_reachable{job="pool"}', values: 1x60}
      - {series: 'farheap_pool_server_up{server="a", id="1"}', values: 1 0x10 stale}
      - {series: 'up{job="pool", instance="leader"}', values: 1x60}
      - {series: 'up{job="pool", instance="a"}', values: 1 0x59}
      - {series: 'up{job="pool", instance="standby"}', values: 1 0x59}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 50m
        exp_samples:
          - {labels: '{alertname="FarheapNodeUnreachable"}', value: 2}
          - {labels: '{alertname="FarheapNoStandby"}', value: 1}

  - name: everything wrong with disks
    interval: 1m
    input_series:
      - {series: farheap_pool_offline_shards, values: 1x70}
      - {series: farheap_pool_unchecked_shards, values: 1x70}
      - {series: farheap_pool_heaps, values: 3x70}
      - {series: farheap_pool_heaps_on_disk, values: 2x70}
      - {series: 'farheap_pool_server_has_disk{server="a", id="1"}', values: 1x70}
      - {series: 'farheap_server_disk_failed{instance="a"}', values: 1x70}
      - {series: 'farheap_server_disk_bytes{instance="a"}', values: 90x70}
      - {series: 'farheap_server_disk_free_bytes{instance="a"}', values: 10x70}
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing", alertname=~".*(Disk|Shards).*"})
        eval_time: 65m
        exp_samples: [{labels: '{}', value: 5}]

  - name: everything wrong with flash
    interval: 1m
    input_series:
      - {series: 'farheap_server_flash_preferred_objects{instance="a"}', values: 5x20}
      - {series: 'farheap_server_flash_errors_total{instance="a"}', values: 0+1x20}
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing", alertname=~".*(Flash|MemoryShort).*"})
        eval_time: 15m
        exp_samples: [{labels: '{}', value: 2}]
