#include "runtime/api/metrics_ports.hpp"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>
#include <prometheus/collectable.h>
#include <prometheus/exposer.h>
#include <pthread.h>

#include <algorithm>
#include <csignal>
#include <exception>
#include <filesystem>
#include <map>
#include <mutex>
#include <stdexcept>
#include <system_error>
#include <vector>

#include "base/fork.hpp"
#include "base/plain_text.hpp"
#include "farheap/errors.hpp"
#include "runtime/api/heap_series.hpp"
#include "runtime/heap/core_heap.hpp"
#include "transport/metrics_port.hpp"

namespace farheap::runtime {

class MetricsPort final : public prometheus::Collectable {
 public:
  explicit MetricsPort(const transport::Endpoint& endpoint)
      : exposer(transport::metrics_port_options(endpoint)) {}

  void serve(const std::shared_ptr<CoreHeap>& heap) {
    const std::lock_guard lock(mutex_);
    std::erase_if(heaps_, [&](const HeapSeries& series) {
      const std::shared_ptr<CoreHeap> other = series.heap();
      return !other || other->id() == heap->id();
    });
    heaps_.emplace_back(heap);
  }
  // An exception would have to pass through the HTTP library's C.
  std::vector<prometheus::MetricFamily> Collect() const override try {
    std::vector<prometheus::MetricFamily> families;
    const std::lock_guard lock(mutex_);
    for (HeapSeries& series : heaps_) series.add_to(families);
    return families;
  } catch (const std::exception&) {
    return {};
  }

  prometheus::Exposer exposer;

 private:
  mutable std::mutex mutex_;
  mutable std::vector<HeapSeries> heaps_;
};

namespace {

struct MetricsPorts {
  std::mutex mutex;
  std::map<std::string, std::shared_ptr<MetricsPort>> by_address;
};

std::shared_ptr<MetricsPort> start_port(const transport::Endpoint& endpoint) try {
  // Its threads inherit this mask, so they never take a signal that the program is waiting for.
  sigset_t all;
  sigset_t previous;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &previous);
  const absl::Cleanup restore = [&] { pthread_sigmask(SIG_SETMASK, &previous, nullptr); };
  auto port = std::make_shared<MetricsPort>(endpoint);
  port->exposer.RegisterCollectable(port);
  return port;
} catch (const std::runtime_error& error) {
  throw InvalidArgument(fmt::format("cannot serve metrics at {}: {}; {}", endpoint.to_string(),
                                    error.what(), transport::metrics_port_hint(endpoint)));
}

}  // namespace

MetricsPort* open_metrics_port(const std::string& address) {
  if (address.empty()) return nullptr;
  const transport::Endpoint endpoint = transport::Endpoint::parse(address);
  if (endpoint.port() == 0) throw InvalidArgument("metrics_listen needs a port other than zero");
  auto& ports = per_process<MetricsPorts>();
  const std::lock_guard lock(ports.mutex);
  auto port = ports.by_address.find(endpoint.to_string());
  if (port == ports.by_address.end())
    port = ports.by_address.emplace(endpoint.to_string(), start_port(endpoint)).first;
  return port->second.get();
}

void serve_metrics(MetricsPort& port, const std::shared_ptr<CoreHeap>& heap) { port.serve(heap); }

// The HTTP library tells nothing of its threads, but it names them.
int count_metrics_threads() {
  auto& ports = per_process<MetricsPorts>();
  const std::lock_guard lock(ports.mutex);
  const int most = static_cast<int>(ports.by_address.size()) * (1 + transport::kMetricsWorkers);
  if (most == 0) return 0;
  int named = 0;
  std::error_code error;
  for (std::filesystem::directory_iterator task("/proc/self/task", error), end; task != end;
       task.increment(error))
    named += read_text(task->path() / "comm").starts_with("civetweb-") ? 1 : 0;
  return std::min(named, most);
}

}  // namespace farheap::runtime
