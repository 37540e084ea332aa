#include "runtime/api/metrics_ports.hpp"

#include <cstddef>
#include <list>
#include <map>
#include <mutex>
#include <set>
#include <utility>

#include "base/fork.hpp"
#include "farheap/errors.hpp"
#include "farheap/heap.hpp"
#include "runtime/api/heap_series.hpp"
#include "runtime/api/page_server.hpp"
#include "runtime/heap/core_heap.hpp"
#include "transport/endpoint.hpp"

namespace farheap::runtime {
namespace {

// A heap that has been removed is in no scrape.
class ServedHeaps {
 public:
  ServedHeaps(const transport::Endpoint& endpoint, IfInUse if_in_use)
      : server_(
            endpoint, if_in_use,
            {"/metrics", "text/plain; version=0.0.4; charset=utf-8", [this] { return scrape(); }}) {
  }

  void add(CoreHeap& heap) {
    const std::lock_guard lock(mutex_);
    if (!heap.is_published())
      heaps_.remove_if([&](const HeapSeries& other) { return other.heap().id() == heap.id(); });
    heaps_.emplace_back(heap);
  }
  void remove(const CoreHeap* heap) {
    const std::lock_guard lock(mutex_);
    heaps_.remove_if([&](const HeapSeries& series) { return &series.heap() == heap; });
  }

  std::size_t shares = 0;  // Under the lock of all ports.

 private:
  std::string scrape() {
    MetricFamilies families;
    std::set<protocol::HeapId> shown;  // A version may be open twice, and has one set of series.
    for (const std::lock_guard lock(mutex_); HeapSeries & series : heaps_) {
      if (shown.insert(series.heap().id()).second) series.add_to(families);
    }
    std::string page;
    for (const auto& [name, lines] : families) page += lines;
    return page;
  }

  std::mutex mutex_;
  std::list<HeapSeries> heaps_;
  PageServer server_;
};

// A port also closes under the lock, so that the next share finds its address free.
struct MetricsPorts {
  std::mutex mutex;
  std::map<std::string, ServedHeaps> by_address;
};

}  // namespace

class MetricsPort {
 public:
  MetricsPort(const transport::Endpoint& endpoint, IfInUse if_in_use) {
    const std::lock_guard lock(ports_.mutex);
    port_ = ports_.by_address.try_emplace(endpoint.to_string(), endpoint, if_in_use).first;
    ++port_->second.shares;
  }
  MetricsPort(const MetricsPort&) = delete;
  MetricsPort& operator=(const MetricsPort&) = delete;
  ~MetricsPort() {
    port_->second.remove(heap_);
    const std::lock_guard lock(ports_.mutex);
    if (--port_->second.shares == 0) ports_.by_address.erase(port_);
  }

  void serve(CoreHeap& heap) {
    heap_ = &heap;
    port_->second.add(heap);
  }

 private:
  MetricsPorts& ports_ = per_process<MetricsPorts>();
  std::map<std::string, ServedHeaps>::iterator port_;
  const CoreHeap* heap_ = nullptr;
};

std::shared_ptr<MetricsPort> open_metrics_port(const HeapOptions& options) {
  if (options.metrics_listen.empty()) return nullptr;
  const transport::Endpoint endpoint = transport::Endpoint::parse(options.metrics_listen);
  if (endpoint.port() == 0) throw InvalidArgument("metrics_listen needs a port other than zero");
  // The owner that is asked to leave may have the same settings, and the same machine.
  const bool replaces_owner = options.ask_for_handover || options.take_over;
  return make_shared_in_process<MetricsPort>(endpoint,
                                             replaces_owner ? IfInUse::kWait : IfInUse::kThrow);
}

void serve_metrics(std::shared_ptr<MetricsPort> port, CoreHeap& heap) {
  port->serve(heap);
  heap.meters().serve_through(std::move(port));
}

}  // namespace farheap::runtime
