#include "job/traffic.hpp"

#include "farheap/task.hpp"

namespace farheap::bench {

Traffic::Traffic(Store& store, Checker& checker, const Mix& mix)
    : store_(store),
      checker_(checker),
      zipf_(checker.keys(), mix.zipf),
      write_share_(mix.write_share),
      shape_(mix.shape) {}

void Traffic::query(std::uint64_t seed) const {
  Random random(seed);
  if (rounds() == 1) {
    access(random, kKeysPerQuery,
           shape_ == Mix::Shape::kBatch ? Batch::Fetch::kTogether : Batch::Fetch::kInOrder);
    return;
  }
  const Batch::Fetch fetch =
      shape_ == Mix::Shape::kDependentBatches ? Batch::Fetch::kTogether : Batch::Fetch::kInTurn;
  for (std::size_t round = 0; round < kRounds; ++round) {
    const std::uint64_t digest = shape_ == Mix::Shape::kDependentTasks && store_.yields()
                                     ? round_in_tasks(random)
                                     : access(random, kKeysPerRound, fetch);
    random = Random(random.next() + digest);
  }
}

std::uint64_t Traffic::access(Random& random, std::size_t keys, Batch::Fetch fetch) const {
  Batch batch;
  batch.fetch = fetch;
  while (batch.size < keys) {
    const auto [rank, write] = draw(random);
    checker_.prefetch(rank, write);
    batch.add(rank, write);
  }
  store_.serve(batch, checker_);
  return batch.digest;
}

std::uint64_t Traffic::round_in_tasks(Random& random) const {
  struct Round {
    Random& random;
    std::uint64_t digest = 0;
  } round{random};
  TaskGroup tasks;
  for (std::size_t key = 0; key < kKeysPerRound; ++key) {
    tasks.spawn([this, &round] {
      const std::uint64_t digest = access(round.random, 1, Batch::Fetch::kInTurn);
      round.digest += digest;
    });
  }
  tasks.wait();
  return round.digest;
}

}  // namespace farheap::bench
