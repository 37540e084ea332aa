// What one pass of the collector knows of objects: which are *candidates* to be freed, and which
// have been *reached* by a pointer. Neighbouring IDs share a word of bits. Thread-safe.
//
// The table is charged to the budget. A shard that has once been full takes no new word, so an
// object whose pointer it could not record never becomes a candidate.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "base/spin_lock.hpp"
#include "farheap/function_ref.hpp"
#include "runtime/interface/budget.hpp"

namespace farheap::runtime {

class ReachTable {
 public:
  static constexpr std::size_t kShards = 16;

  /// Some of the IDs that share a word. It is also their stored form.
  struct Neighbours {
    void for_each(FunctionRef<void(std::uint64_t object)> visit) const;

    std::uint64_t word = 0;
    std::uint64_t bits = 0;
  };

  ReachTable(Budget& budget, std::size_t most_bytes);

  /// `may_become_candidate` is false if the object is one already or never will be.
  void reach(std::uint64_t object, bool may_become_candidate);
  /// False if it has been reached, or there is no room for it.
  bool try_add_candidate(std::uint64_t object);
  bool is_unreached_candidate(std::uint64_t object);
  bool is_reached(std::uint64_t object);
  /// Whether it has found room for this object.
  bool covers(std::uint64_t object);
  bool has_overflowed() const { return has_overflowed_; }

  /// Takes about this many of the candidates that have been reached. They are candidates no more.
  std::vector<std::uint64_t> take_reached(std::size_t wanted);
  /// One shard's other candidates.
  std::vector<Neighbours> unreached(std::size_t shard);
  /// Takes those, each after its `visit`, which may wait.
  void take_unreached(std::size_t shard, FunctionRef<void(std::uint64_t object)> visit);

  /// Gives the memory back. Later calls record nothing.
  void close();

 private:
  static constexpr std::uint64_t kIdsPerWord = 64;

  struct Word {
    std::uint64_t reached = 0;
    std::uint64_t candidates = 0;
  };
  struct alignas(kCacheLineBytes) Shard {
    SpinLock lock;
    absl::flat_hash_map<std::uint64_t, Word> words;
    /// The words that have a candidate which has been reached.
    std::vector<std::uint64_t> to_follow;
    std::size_t most_words = 0;
    std::int64_t charged_bytes = 0;
  };

  Shard& shard_of(std::uint64_t object) { return shards_[object / kIdsPerWord % kShards]; }
  static std::uint64_t bit_of(std::uint64_t object) {
    return std::uint64_t{1} << (object % kIdsPerWord);
  }
  /// Needs the shard's lock.
  Word* find_word(Shard& shard, std::uint64_t object, bool may_add);

  Budget& budget_;
  std::atomic<bool> has_overflowed_{false};
  std::array<Shard, kShards> shards_;
};

}  // namespace farheap::runtime
