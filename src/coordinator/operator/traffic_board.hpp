// Adds up what the servers say of each heap's traffic. It is only shown, and decides nothing.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "coordinator/operator/status.hpp"
#include "coordinator/state/pool.hpp"

namespace farheap::coordinator {

class TrafficBoard {
 public:
  explicit TrafficBoard(Pool& pool) : pool_(pool) {}

  void note(ServerId server, protocol::TrafficReport report);
  /// Up to a hundred, the busiest first.
  std::vector<HeapTraffic> busiest_heaps() const;
  std::map<std::string, protocol::Traffic> by_tenant() const;

 private:
  struct Heard {
    Instant at;
    protocol::TrafficReport report;
  };

  bool is_stale(const Heard& heard) const;
  std::vector<HeapTraffic> by_heap() const;

  Pool& pool_;
  std::map<ServerId, Heard> servers_;
};

}  // namespace farheap::coordinator
