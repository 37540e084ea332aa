// A heap in this process that takes all the room in the pool, and checks what P4 promises it.
#pragma once

#include <optional>
#include <string>

#include "check/report.hpp"
#include "cluster/local_cluster.hpp"
#include "farheap/hash_map.hpp"
#include "farheap/heap.hpp"
#include "workload/dice.hpp"

namespace farheap::chaos {

class Ballast {
 public:
  Ballast(cluster::LocalCluster& pool, Report& report);

  /// Stores values until `PoolFull`, which may not come while the pool has much room.
  /// Credit counts as taken only as far as `clients` could have spent it on unsaved writes.
  void fill(std::size_t clients, Dice& dice);
  /// Every value that was accepted must be there.
  void check_and_destroy();

 private:
  using Values = HashMap<std::uint32_t, std::string>;

  std::string value_at(std::uint32_t index) const;

  cluster::LocalCluster& pool_;
  Report& report_;
  Heap heap_;
  /// A pool that is full already may refuse even the root.
  std::optional<Values> values_;
  std::size_t value_bytes_ = 0;
  std::uint32_t count_ = 0;
};

}  // namespace farheap::chaos
