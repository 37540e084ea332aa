// Serves a server's counters to Prometheus, from a thread that no request depends on.
#pragma once

#include <memory>
#include <string>

#include "server/net/control_link.hpp"
#include "server/replica/holdings.hpp"

namespace prometheus {
class Collectable;
class Exposer;
}  // namespace prometheus

namespace farheap::server {

class Metrics {
 public:
  /// Throws `InvalidArgument` if the address cannot be bound.
  Metrics(const std::string& listen, Holdings& holdings, const ControlLink& control,
          const std::string& data_dir);
  ~Metrics();
  Metrics(const Metrics&) = delete;
  Metrics& operator=(const Metrics&) = delete;

  const std::string& address() const { return address_; }

 private:
  std::shared_ptr<prometheus::Collectable> collector_;
  std::unique_ptr<prometheus::Exposer> exposer_;
  std::string address_;
};

}  // namespace farheap::server
