// Small models of one runtime's eviction, at several multiples of its budget.
//
// They see every access to one key in 2^n, and have that share of the room. n rises until the keys
// fit a table of fixed size. Each model is a plain S3-FIFO. See journal/insight.md.
//
// Thread-safe, and no call waits: an access is left out if another is being played. A popular key
// changes nothing in any model, so it takes no lock and writes nothing. An access that is left out
// is lost to all models alike, and only the ratios of their misses are used.
#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "base/spin_lock.hpp"
#include "farheap/stats.hpp"
#include "runtime/interface/budget.hpp"

namespace farheap::runtime {

enum class Touch : std::uint8_t {
  /// These two fetch an object that is not local. The second earns it no longer stay.
  kUse,
  kUseOnce,
  /// It needs no old value.
  kStore,
  kResize,
  kErase,
};

constexpr Touch use_or_once(bool counts_as_use) {
  return counts_as_use ? Touch::kUse : Touch::kUseOnce;
}

class BudgetModels {
 public:
  static constexpr std::size_t kModels = HeapStats::kBudgetFactors.size();
  using Misses = std::array<std::atomic<std::uint64_t>, kModels>;

  /// Its memory is charged to `budget` for good.
  BudgetModels(Budget& budget, std::size_t most_budget_bytes);

  /// It looks only at the bits that the index keeps in a slot.
  bool is_sampled(std::uint64_t hash) const {
    return (hash & sample_mask_.load(std::memory_order_relaxed)) == 0;
  }
  /// For a sampled key. Each model that misses adds the accesses that this one stands for.
  void play(std::uint64_t hash, std::size_t entry_bytes, Touch touch, Misses& misses) noexcept;
  std::size_t bytes() const { return records_.size() * (sizeof(Record) + sizeof(words_[0])); }

 private:
  using Place = std::uint16_t;
  static constexpr Place kNowhere = UINT16_MAX;
  enum Stage : std::uint8_t { kUnknown, kGhost, kProbation, kMain, kStages };
  struct Links {
    Place older;
    Place newer;
  };
  struct Record {
    std::uint32_t units : 27;
    /// The largest n at which it is sampled.
    std::uint32_t rarity : 5;
    std::array<Links, kModels> links;
  };
  struct Fifo {
    Place oldest = kNowhere;
    Place newest = kNowhere;
    std::uint32_t objects = 0;
    std::uint64_t units = 0;
  };

  std::size_t first_way(std::uint64_t hash) const;
  Place find(std::uint64_t hash) const;
  Place add(std::uint64_t hash);
  void forget(Place place);
  void resize(Place place, std::uint32_t units);
  std::uint64_t word(std::size_t place) const {
    return words_[place].load(std::memory_order_relaxed);
  }
  Stage stage_of(Place place, std::size_t model) const;
  unsigned uses_of(Place place, std::size_t model) const;
  void set_state(Place place, std::size_t model, Stage stage, unsigned uses);
  /// To the young end of that stage's queue.
  void move(Place place, std::size_t model, Stage stage, unsigned uses = 0);
  /// True if it was resident.
  bool access(Place place, std::size_t model, bool counts_as_use);
  void evict(std::size_t model);
  void revise_sample();
  void set_rarity(unsigned rarity);

  alignas(kCacheLineBytes) std::atomic<std::uint64_t> sample_mask_{0};
  Budget& budget_;
  /// For each record, a part of its hash, and its stage and uses in each model.
  std::vector<std::atomic<std::uint64_t>> words_;
  std::vector<Record> records_;

  alignas(kCacheLineBytes) SpinLock lock_;
  unsigned rarity_ = 0;
  std::size_t added_since_revision_ = 0;
  std::array<std::array<Fifo, kStages>, kModels> queues_;
};

}  // namespace farheap::runtime
