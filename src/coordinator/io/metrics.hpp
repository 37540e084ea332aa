// Serves a coordinator's view of the pool to Prometheus. docs/operating/metrics.md lists the
// series.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "coordinator/operator/status.hpp"

namespace prometheus {
class Collectable;
class Exposer;
}  // namespace prometheus

namespace farheap::coordinator {

class MetricsEndpoint {
 public:
  /// `survey` runs on another thread for each scrape. Throws `InvalidArgument`.
  MetricsEndpoint(const std::string& address, std::function<std::optional<PoolStatus>()> survey);
  ~MetricsEndpoint();
  MetricsEndpoint(const MetricsEndpoint&) = delete;
  MetricsEndpoint& operator=(const MetricsEndpoint&) = delete;

 private:
  std::shared_ptr<prometheus::Collectable> collector_;
  std::unique_ptr<prometheus::Exposer> exposer_;
};

}  // namespace farheap::coordinator
