#include "coordinator/io/metrics.hpp"

#include <fmt/core.h>
#include <prometheus/collectable.h>
#include <prometheus/exposer.h>
#include <prometheus/metric_family.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "coordinator/operator/operator_json.hpp"
#include "farheap/errors.hpp"
#include "transport/metrics_port.hpp"

namespace farheap::coordinator {
namespace {

using prometheus::MetricFamily;
using Labels = std::vector<prometheus::ClientMetric::Label>;

class Series {
 public:
  template <class Number>
  void add(const std::string& name, const char* help, Number value, Labels labels = {}) {
    auto family = std::ranges::find(families_, name, &MetricFamily::name);
    if (family == families_.end()) {
      using enum prometheus::MetricType;
      family = families_.insert(family, {name, help, name.ends_with("_total") ? Counter : Gauge});
    }
    prometheus::ClientMetric& metric = family->metric.emplace_back();
    metric.label = std::move(labels);
    metric.gauge.value = metric.counter.value = static_cast<double>(value);
  }

  std::vector<MetricFamily> take() { return std::move(families_); }

 private:
  std::vector<MetricFamily> families_;
};

void add_pool(Series& series, const PoolStatus& status) {
  series.add("farheap_pool_heaps", "Heaps that exist.", status.heaps);
  series.add("farheap_pool_heaps_on_disk", "Heaps that would outlast a power cut.",
             status.heaps_on_disk);
  series.add("farheap_pool_standstill",
             "Whether the leader is waiting for servers to vouch for etcd.",
             !status.standstill.empty());
  series.add("farheap_pool_awaits_init", "Whether it is waiting for `farheap pool init`.",
             status.awaits_init);
  series.add("farheap_pool_awaits_recovery", "Whether it is waiting for `farheap pool recover`.",
             status.awaits_recovery);
  series.add("farheap_pool_disputed_heaps",
             "Heaps that wait for `farheap heap adopt` or `farheap heap remove`.",
             status.disputed_heaps);
  series.add("farheap_pool_servers_up", "Servers that answer.", status.servers_up);
  series.add("farheap_pool_capacity_bytes", "Capacity of the servers that are up and staying.",
             status.capacity_bytes);
  series.add("farheap_pool_headroom_bytes", "Capacity kept for repair.", status.headroom_bytes);
  series.add("farheap_pool_domain_at_risk",
             "Whether the data would not fit without the largest of three or more failure domains.",
             !status.can_lose_a_domain);
  series.add("farheap_pool_used_bytes", "Footprint of all copies.", status.used_bytes);
  series.add("farheap_pool_credit_bytes", "Credit that clients hold.", status.credit_bytes);
  series.add("farheap_pool_degraded_shards", "Shards with fewer than two usable copies.",
             status.shards.degraded);
  series.add("farheap_pool_offline_shards",
             "Shards that wait for a server to return with its disk.", status.shards.offline);
  series.add("farheap_pool_unchecked_shards",
             "Shards that wait for restarted copies to be compared.", status.shards.unchecked);
  series.add("farheap_pool_moving_shards", "Shards in a planned move.", status.shards.moving);
  series.add("farheap_pool_lost_shards", "Shards whose complete copies are all gone.",
             status.shards.lost);
  series.add("farheap_pool_shards_in_one_domain",
             "Shards with both copies in one of several failure domains.",
             status.shards.in_one_domain);
  series.add("farheap_pool_transfer_bytes", "Bytes that repairs and moves have still to copy.",
             status.transfer_bytes_left);
  series.add("farheap_coordinator_changes_total", "Changes written to etcd in this term.",
             status.changes_stored);
}

void add_server(Series& series, const ServerStatus& server) {
  const Labels labels{{"server", server.address}, {"id", server.id}};
  series.add("farheap_pool_server_up", "Whether the server answers.", server.state == "up", labels);
  // A clean stop may begin and end between two scrapes.
  series.add("farheap_pool_server_draining", "Whether it is being emptied, or has stopped cleanly.",
             server.draining || server.let_go, labels);
  series.add("farheap_pool_server_avoided", "Whether it has lately been slow or flapping.",
             server.avoided, labels);
  series.add("farheap_pool_server_awaited", "Whether repairs are waiting for its return.",
             server.awaited, labels);
  series.add("farheap_pool_server_has_disk", "Whether it has a data_dir.", server.has_disk, labels);
  series.add("farheap_pool_server_shards", "Copies of shards on it.", server.shards, labels);
  series.add("farheap_pool_server_used_bytes", "Its footprint.", server.used_bytes, labels);
  series.add("farheap_pool_server_capacity_bytes", "Its capacity.", server.capacity_bytes, labels);
  series.add("farheap_pool_server_busy_ratio", "The share of its workers' time in use.",
             server.busy_percent / 100.0, labels);
  for (const auto& [lost, heaps] : {std::pair("all", server.no_datagram_heaps),
                                    std::pair("large", server.small_datagram_heaps)}) {
    Labels with_kind = labels;
    with_kind.push_back({"lost", lost});
    series.add("farheap_pool_server_bad_paths", "Heaps whose datagrams to it get no answer.", heaps,
               std::move(with_kind));
  }
}

void add_traffic(Series& series, const std::string& prefix, const protocol::Traffic& traffic,
                 const Labels& labels) {
  series.add(prefix + "_reads_per_second", "Objects read from servers.", traffic.reads, labels);
  series.add(prefix + "_writes_per_second", "Objects written, over all copies.", traffic.writes,
             labels);
  series.add(prefix + "_pages_per_second", "Pages of scans, counts and agent calls.", traffic.pages,
             labels);
}

// One label that is not UTF-8 would fail the whole scrape.
void add_heap(Series& series, const HeapTraffic& heap) {
  const std::string name = Json::parse(to_text(heap.name));
  add_traffic(series, "farheap_heap", heap.traffic,
              {{"tenant", heap.tenant}, {"heap", name}, {"id", heap.id}});
}

void add_tenant(Series& series, const TenantStatus& tenant) {
  const Labels labels{{"tenant", tenant.name}};
  series.add("farheap_tenant_heaps", "The tenant's heaps.", tenant.heaps, labels);
  series.add("farheap_tenant_committed_bytes", "Its footprint over all copies, with credit.",
             tenant.committed_bytes, labels);
  add_traffic(series, "farheap_tenant", tenant.traffic, labels);
  if (tenant.quota_bytes) {
    series.add("farheap_tenant_quota_bytes", "Its quota.", *tenant.quota_bytes, labels);
  }
}

class Collector : public prometheus::Collectable {
 public:
  explicit Collector(std::function<std::optional<PoolStatus>()> survey)
      : survey_(std::move(survey)) {}

  std::vector<MetricFamily> Collect() const override {
    const std::optional<PoolStatus> status = survey_();
    if (!status) return {};
    Series series;
    series.add("farheap_coordinator_leading", "Whether this coordinator leads.", status->leading);
    series.add("farheap_coordinator_etcd_reachable", "Whether etcd answers it.",
               status->etcd_reachable);
    if (status->leading) add_pool(series, *status);
    for (const ServerStatus& server : status->servers) add_server(series, server);
    for (const TenantStatus& tenant : status->tenants) add_tenant(series, tenant);
    for (const HeapTraffic& heap : status->busiest_heaps) add_heap(series, heap);
    return series.take();
  }

 private:
  std::function<std::optional<PoolStatus>()> survey_;
};

}  // namespace

MetricsEndpoint::MetricsEndpoint(const std::string& address,
                                 std::function<std::optional<PoolStatus>()> survey)
    : collector_(std::make_shared<Collector>(std::move(survey))) {
  const transport::Endpoint endpoint = transport::Endpoint::parse(address);
  try {
    exposer_ = std::make_unique<prometheus::Exposer>(transport::metrics_port_options(endpoint));
  } catch (const std::exception&) {
    throw InvalidArgument(fmt::format("cannot serve metrics at {}; {}", address,
                                      transport::metrics_port_hint(endpoint)));
  }
  exposer_->RegisterCollectable(collector_);
}

MetricsEndpoint::~MetricsEndpoint() = default;

}  // namespace farheap::coordinator
