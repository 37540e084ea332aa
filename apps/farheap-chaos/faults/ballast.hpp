// A heap in this process that takes all the room in the pool, and checks what P4 promises it.
#pragma once

#include <optional>
#include <string>

#include "check/report.hpp"
#include "cluster/local_cluster.hpp"
#include "farheap/hash_map.hpp"
#include "farheap/heap.hpp"

namespace farheap::chaos {

class Ballast {
 public:
  /// Its values' sizes are spread evenly between the two.
  Ballast(cluster::LocalCluster& pool, const std::string& name, std::size_t least_bytes,
          std::size_t most_bytes);

  /// Stores more values until `PoolFull`, and flushes.
  void fill();
  /// Reads each value and overwrites it with one of the same size, which needs no room.
  void read_and_rewrite();
  /// Every value that was accepted must be there.
  void check_and_destroy(Report& report);

 private:
  using Values = HashMap<std::uint32_t, std::string>;

  std::string value_at(std::uint32_t index, std::uint32_t rewrites) const;

  std::size_t least_bytes_;
  std::size_t most_bytes_;
  Heap heap_;
  /// A pool that is full already may refuse even the root.
  std::optional<Values> values_;
  std::uint32_t count_ = 0;
  std::uint32_t rewrites_ = 0;
  std::uint32_t wrong_reads_ = 0;
};

}  // namespace farheap::chaos
