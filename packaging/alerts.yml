# Prometheus alert rules for a farheap pool. docs/operating/operations.md says what to do for each.
# They assume one pool for each Prometheus; for several, add your pool's label to each aggregation.
groups:
  - name: farheap
    rules:
      - alert: FarheapDataLost
        expr: max(farheap_pool_lost_shards) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shards have lost every complete copy."

      - alert: FarheapShardsOffline
        expr: max(farheap_pool_offline_shards) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shards wait for servers to return with their disks."

      - alert: FarheapShardsUnchecked
        expr: max(farheap_pool_unchecked_shards) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shards have a restarted copy, and no other to compare it with."

      - alert: FarheapCannotSave
        expr: max(farheap_pool_servers_up) < 2
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Fewer than two servers are up, so nothing can be saved.

      - alert: FarheapNoLeader
        expr: absent(farheap_coordinator_leading * farheap_coordinator_etcd_reachable == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No coordinator leads, so heaps cannot open and failed servers are not replaced.

      - alert: FarheapStandstill
        expr: max(farheap_pool_standstill) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No heap opens and nothing is repaired. `farheap status` says what it waits for.

      - alert: FarheapAwaitsRecovery
        expr: max(farheap_pool_awaits_recovery) > 0
        labels: {severity: critical}
        annotations:
          summary: The leader doubts etcd. Bring every server up, and run `farheap pool recover`.

      - alert: FarheapHeapsDisputed
        expr: max(farheap_pool_disputed_heaps) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Some heaps do not open until `farheap heap adopt` or `farheap heap remove`.

      - alert: FarheapDegraded
        expr: max(farheap_pool_degraded_shards) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} shards have fewer than two usable copies."

      - alert: FarheapRepairStuck
        expr: >-
          max(farheap_pool_degraded_shards) > 0
          unless sum(rate(farheap_server_repaired_bytes_total[2m])) > 0
          unless max(farheap_pool_server_awaited) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Shards are degraded, and nothing is being copied.

      - alert: FarheapEtcdUnreachable
        expr: farheap_coordinator_etcd_reachable == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Coordinator {{ $labels.instance }} cannot reach etcd."

      - alert: FarheapServerDown
        expr: farheap_pool_server_up == 0 unless on (server) farheap_pool_server_up == 1
          unless on (id) max_over_time(farheap_pool_server_draining[15m]) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Server {{ $labels.server }} has stopped without being drained."

      # The leader forgets a dead server after ten minutes. Prometheus's list of targets does not.
      - alert: FarheapNodeUnreachable
        expr: up == 0 and on (job) (farheap_coordinator_leading or farheap_server_workers)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.instance }} does not answer Prometheus."

      - alert: FarheapNoStandby
        expr: sum(farheap_coordinator_etcd_reachable) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Only one coordinator can lead, so nothing would take over from it.

      - alert: FarheapPoolNearlyFull
        expr: >-
          (farheap_pool_used_bytes + farheap_pool_credit_bytes)
          / (farheap_pool_capacity_bytes - farheap_pool_headroom_bytes) > 0.85
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the space outside the repair headroom is used."

      - alert: FarheapCannotLoseADomain
        expr: max(farheap_pool_domain_at_risk) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Saving would stop without the largest failure domain.

      - alert: FarheapShardsInOneDomain
        expr: max(farheap_pool_shards_in_one_domain) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} shards have both copies in one failure domain."

      - alert: FarheapTenantNearQuota
        expr: farheap_tenant_committed_bytes / farheap_tenant_quota_bytes > 0.9
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Tenant {{ $labels.tenant }} has used {{ $value | humanizePercentage }} of its quota."

      - alert: FarheapServerHot
        expr: farheap_pool_server_busy_ratio > 0.85
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The workers of server {{ $labels.server }} are nearly always busy."

      - alert: FarheapServerAvoided
        expr: farheap_pool_server_avoided > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Server {{ $labels.server }} keeps being slow or going down."

      - alert: FarheapDiskFailed
        expr: farheap_server_disk_failed > 0
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} is full or has failed."

      - alert: FarheapDiskNearlyFull
        expr: farheap_server_disk_free_bytes < farheap_server_disk_bytes / 5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} has {{ $value | humanize1024 }}B left."

      - alert: FarheapMemoryShort
        expr: farheap_server_flash_preferred_objects > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} serves reads from flash, for want of memory."

      - alert: FarheapFlashErrors
        expr: increase(farheap_server_flash_errors_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "The flash drive of {{ $labels.instance }} is failing."

      - alert: FarheapHeapsNotOnDisk
        expr: >-
          max(farheap_pool_heaps - farheap_pool_heaps_on_disk) > 0
          and max(farheap_pool_server_has_disk) == 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} heaps have copies on servers with no disk."

      - alert: FarheapBadPath
        expr: farheap_pool_server_bad_paths > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} heaps lose {{ $labels.lost }} UDP datagrams to or from {{ $labels.server }}."

      - alert: FarheapCorruptObjects
        expr: >
          sum by (instance) (increase(farheap_server_mend_requests_total[10m])) > 0
          or sum by (instance) (increase(farheap_server_scrub_finds_total[10m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "Objects on {{ $labels.instance }} have failed their checksums."
