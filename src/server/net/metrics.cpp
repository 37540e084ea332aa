#include "server/net/metrics.hpp"

#include <fmt/format.h>
#include <prometheus/collectable.h>
#include <prometheus/exposer.h>
#include <prometheus/metric_family.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <limits>
#include <vector>

#include "farheap/errors.hpp"
#include "transport/metrics_port.hpp"

namespace farheap::server {
namespace {

using prometheus::MetricFamily;
using prometheus::MetricType;

struct Counter {
  const char* name;
  const char* help;
  WorkerCounts::Count WorkerCounts::* count;
  double scale = 1;
};

constexpr std::array kCounters{
    Counter{"read_requests", "Datagram requests answered", &WorkerCounts::read_requests},
    Counter{"objects_read", "Objects asked for by key", &WorkerCounts::objects_read},
    Counter{"objects_written", "Puts and erases received", &WorkerCounts::objects_written},
    Counter{"repaired_bytes", "Footprint pulled from other servers", &WorkerCounts::repaired_bytes},
    Counter{"mend_requests", "Corrupt objects that owners reported", &WorkerCounts::mend_requests},
    Counter{"scrubbed_bytes", "Footprint checked in the background", &WorkerCounts::scrubbed_bytes},
    Counter{"scrub_passes", "Times that a worker has checked all its share of the copies",
            &WorkerCounts::scrub_passes},
    Counter{"scrub_finds", "Corrupt objects found in the background", &WorkerCounts::scrub_finds},
    Counter{"refused_requests", "Stream requests refused", &WorkerCounts::refused_requests},
    Counter{"refused_connections", "Peers with a wrong key or malformed input",
            &WorkerCounts::refused_connections},
    Counter{"rejected_datagrams", "Datagrams that were unknown, altered or replayed",
            &WorkerCounts::rejected_datagrams},
    Counter{"shed_requests", "Datagram requests dropped under overload",
            &WorkerCounts::shed_requests},
    Counter{"memory_waits", "Times that a connection was not read for want of memory",
            &WorkerCounts::memory_waits},
    Counter{"sleeps", "Times that a worker stopped polling", &WorkerCounts::sleeps},
    Counter{"stalled_seconds", "Time in gaps of over 50 us between looks for reads",
            &WorkerCounts::stalled_ns, 1e-9},
    Counter{"busy_seconds", "Time spent working", &WorkerCounts::busy_ns, 1e-9},
};

MetricFamily gauge(std::string_view name, const char* help, std::uint64_t value) {
  MetricFamily family{fmt::format("farheap_server_{}", name), help, MetricType::Gauge, {{}}};
  family.metric.front().gauge.value = static_cast<double>(value);
  return family;
}

MetricFamily total(std::string_view name, const char* help, std::uint64_t value) {
  MetricFamily family{
      fmt::format("farheap_server_{}_total", name), help, MetricType::Counter, {{}}};
  family.metric.front().counter.value = static_cast<double>(value);
  return family;
}

class Collector final : public prometheus::Collectable {
 public:
  Collector(Holdings& holdings, const ControlLink& control, std::string data_dir)
      : holdings_(holdings), control_(control), data_dir_(std::move(data_dir)) {}

  std::vector<MetricFamily> Collect() const override {
    const protocol::Balance balance = holdings_.ledger().server_balance();
    const MemoryBudget& budget = holdings_.store().budget();
    protocol::Heartbeat beat;
    holdings_.fills().report(beat);
    const auto count_fills = [&](protocol::FillState state) {
      return std::ranges::count(beat.fills, state, &protocol::FillReport::state);
    };
    std::vector<MetricFamily> families{
        gauge("capacity_bytes", "Footprint that the server can hold", holdings_.capacity_bytes()),
        gauge("used_bytes", "Footprint of everything stored", balance.used_bytes),
        gauge("credit_bytes", "Credit granted and not yet spent", balance.credit_bytes),
        gauge("memory_bytes", "Memory that objects, indexes and logs take",
              holdings_.store().pages().taken_bytes()),
        gauge("memory_bound_bytes", "Memory that the process stays within",
              holdings_.memory_bound_bytes()),
        gauge("buffer_bytes", "Memory of frames, replies and long requests", budget.buffer_bytes()),
        gauge("overhead_bytes", "The part of used_bytes that is not footprint",
              holdings_.ledger().overhead_bytes()),
        gauge("heaps", "Heaps of which it holds a shard",
              std::ranges::count_if(*holdings_.heaps(), &HeapCopy::holds_any)),
        gauge("fills_running", "Shards being pulled", count_fills(protocol::FillState::kRunning)),
        gauge("fills_stalled", "Shards whose source is silent, or that lack room",
              count_fills(protocol::FillState::kStalled)),
        gauge("coordinator_links", "Coordinators that it is linked to", control_.linked_count()),
        gauge("workers", "Worker threads", holdings_.worker_count())};
    for (const Counter& counter : kCounters) families.push_back(by_worker(counter));
    families.push_back(read_times());
    if (Archive* archive = holdings_.archive()) add_disk(archive->log(), families);
    if (const auto flash = holdings_.flash_report()) add_flash(*flash, families);
    return families;
  }

 private:
  void add_flash(const protocol::FlashReport& report, std::vector<MetricFamily>& families) const {
    Store& store = holdings_.store();
    std::uint64_t read_bytes = 0;
    std::uint64_t errors = 0;
    for (std::size_t worker = 0; worker < holdings_.worker_count(); ++worker) {
      const LaneFlash& flash = *store.lane(worker).flash();
      read_bytes += flash.reader.read_bytes();
      errors += flash.reader.errors() + flash.writer.errors();
    }
    families.insert(
        families.end(),
        {gauge("flash_memory_bytes", "Footprint that fits in memory", report.memory_bytes),
         gauge("flash_bytes", "Size of the flash file", store.flash()->bytes()),
         gauge("flash_free_bytes", "Its empty blocks", store.flash()->free_bytes()),
         gauge("flash_spilled_bytes", "Values that lie on flash", report.spilled_bytes),
         gauge("flash_preferred_objects", "Objects on flash in copies that are being read",
               report.preferred_objects),
         total("flash_reads", "Reads of flash", report.reads),
         total("flash_read_bytes", "Bytes read from flash", read_bytes),
         total("flash_written_bytes", "Bytes written to flash", report.written_bytes),
         total("flash_errors", "Reads and writes of flash that went wrong", errors),
         total("flash_unreadable_values", "Values that flash did not give, even when asked again",
               store.total(&LaneFlash::unreadable_values))});
  }

  void add_disk(Log& log, std::vector<MetricFamily>& families) const {
    std::error_code error;
    const std::uint64_t free_bytes = std::filesystem::space(data_dir_, error).available;
    families.insert(
        families.end(),
        {gauge("disk_bytes", "Size of the log and the checkpoints", log.disk_bytes()),
         gauge("disk_free_bytes", "Room left on the disk", error ? 0 : free_bytes),
         gauge("disk_failed", "1 while the disk is full, or once it has failed",
               log.health() == Log::Health::kSound ? 0 : 1),
         total("disk_written_bytes", "Bytes written to the disk", log.written_bytes())});
  }

  MetricFamily read_times() const {
    MetricFamily family{"farheap_server_read_seconds",
                        "Time from a datagram request's arrival in the kernel to its reply",
                        MetricType::Histogram,
                        {{}}};
    auto& histogram = family.metric.front().histogram;
    const auto& bounds = WorkerCounts::kReadTimeBoundsUs;
    for (std::size_t i = 0; i <= bounds.size(); ++i) {
      for (std::size_t worker = 0; worker < holdings_.worker_count(); ++worker) {
        histogram.sample_count += holdings_.counts(worker).reads_by_time[i].get();
      }
      histogram.bucket.push_back(
          {histogram.sample_count,
           i < bounds.size() ? bounds[i] / 1e6 : std::numeric_limits<double>::infinity()});
    }
    histogram.sample_sum = static_cast<double>(holdings_.total(&WorkerCounts::read_time_ns)) / 1e9;
    return family;
  }

  MetricFamily by_worker(const Counter& counter) const {
    MetricFamily family{fmt::format("farheap_server_{}_total", counter.name),
                        counter.help,
                        MetricType::Counter,
                        {}};
    for (std::size_t worker = 0; worker < holdings_.worker_count(); ++worker) {
      prometheus::ClientMetric& metric = family.metric.emplace_back();
      metric.label = {{"worker", std::to_string(worker)}};
      metric.counter.value =
          static_cast<double>((holdings_.counts(worker).*counter.count).get()) * counter.scale;
    }
    return family;
  }

  Holdings& holdings_;
  const ControlLink& control_;
  const std::string data_dir_;
};

}  // namespace

Metrics::Metrics(const std::string& listen, Holdings& holdings, const ControlLink& control,
                 const std::string& data_dir)
    : collector_(std::make_shared<Collector>(holdings, control, data_dir)) {
  const transport::Endpoint endpoint = transport::Endpoint::parse(listen);
  try {
    exposer_ = std::make_unique<prometheus::Exposer>(transport::metrics_port_options(endpoint));
  } catch (const std::exception& error) {
    throw InvalidArgument(fmt::format("cannot serve metrics at {}: {}; {}", listen, error.what(),
                                      transport::metrics_port_hint(endpoint)));
  }
  exposer_->RegisterCollectable(collector_);
  address_ = endpoint.with_port(static_cast<std::uint16_t>(exposer_->GetListeningPorts().at(0)))
                 .to_string();
}

Metrics::~Metrics() = default;

}  // namespace farheap::server
