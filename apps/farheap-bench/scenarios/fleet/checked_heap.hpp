// One heap of a fleet, with its own runtime, and a model that checks every byte that it reads.
//
// It is too small to overflow a runtime, so it evicts each object once that is saved. Nearly every
// read therefore goes to the pool. One thread uses it at a time.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "farheap/hash_map.hpp"
#include "farheap/heap.hpp"
#include "harness/random.hpp"
#include "scenarios/fleet/orders.hpp"
#include "scenarios/fleet/workload.hpp"

namespace farheap::bench::fleet {

class CheckedHeap {
 public:
  /// Opens heap number `index`, which must be new or empty.
  CheckedHeap(const Workload& workload, unsigned index);

  Outcome obey(const Order& order);

 private:
  using Value = std::array<std::uint64_t, kValueBytes / sizeof(std::uint64_t)>;
  using Map = HashMap<std::uint64_t, Value>;

  struct Entry {
    std::uint32_t version = 0;
    bool unsaved = false;
  };

  Value value_of(std::uint64_t key, std::uint32_t version) const;
  void write(std::uint64_t key);
  void read(std::span<const std::uint64_t> keys);
  void evict_if_saved(std::uint64_t key);
  /// Flushes and evicts. Returns when the flush ended.
  Instant save();
  void query();

  void grow(std::uint64_t objects);
  void serve(const Order& order);
  void check();

  const Workload& workload_;
  std::uint64_t seed_;
  double weight_;
  Random random_;
  Heap heap_;
  Map map_;
  std::vector<Entry> entries_;  // By key.
  std::vector<std::uint64_t> unsaved_;
  Outcome outcome_;
};

}  // namespace farheap::bench::fleet
