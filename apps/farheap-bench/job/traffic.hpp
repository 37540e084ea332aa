// The main job's queries: which keys they touch, and how.
#pragma once

#include <cstddef>
#include <cstdint>
#include <utility>

#include "harness/random.hpp"
#include "job/crew.hpp"
#include "job/store.hpp"
#include "job/zipf.hpp"

namespace farheap::bench {

inline constexpr std::size_t kKeysPerQuery = 16;

/// The defaults are the main job's traffic, in tasks.
struct Mix {
  enum class Shape : std::uint8_t {
    kBatch,
    /// The same keys, with the reads in one call that takes them in order, and then the writes.
    kBatchInOrder,
    /// Four rounds of four plain dereferences. A round's keys depend on the last round's values.
    kDependent,
    /// The same, with each dereference of a round in a task of its own.
    kDependentTasks,
    /// The same, with each round a batch.
    kDependentBatches,
  };

  double zipf = 0.99;
  double write_share = 0.4;
  Shape shape = Shape::kBatch;
  Workers workers = Workers::kTasks;
  bool flush = true;
  bool stalls = false;
  bool bursts = false;
  bool overloaded_first = false;
};

/// Thread-safe.
class Traffic {
 public:
  Traffic(Store& store, Checker& checker, const Mix& mix);

  /// Makes the query that `seed` picks, and checks its answers.
  void query(std::uint64_t seed) const;

  // For those that make queries in steps.
  std::size_t rounds() const { return shape_ <= Mix::Shape::kBatchInOrder ? 1 : kRounds; }
  /// An access's rank, and whether it writes.
  std::pair<std::uint64_t, bool> draw(Random& random) const {
    const std::uint64_t rank = zipf_.draw(random);
    return {rank, random.unit() < write_share_};
  }
  Checker& checker() const { return checker_; }

 private:
  static constexpr std::size_t kRounds = 4;
  static constexpr std::size_t kKeysPerRound = kKeysPerQuery / kRounds;

  std::uint64_t access(Random& random, std::size_t keys, Batch::Fetch fetch) const;
  std::uint64_t round_in_tasks(Random& random) const;

  Store& store_;
  Checker& checker_;
  Zipf zipf_;
  double write_share_;
  Mix::Shape shape_;
};

}  // namespace farheap::bench
