// The checker against a model store, in which overlapping calls take effect at random instants and
// a crash goes back to a random version since the last save.
#include <gmock/gmock.h>

#include <optional>

#include "chaos/script.hpp"
#include "workload/dice.hpp"

namespace farheap::chaos {
namespace {

class ModelStore {
 public:
  ModelStore(std::uint64_t seed, bool forgets_saves)
      : dice_(seed, 0), forgets_saves_(forgets_saves) {}

  std::vector<Violation> run() {
    for (int step = 0; step < 1000; ++step) {
      if (dice_.one_in(60)) crash();
      advance(threads_.at(dice_.below(threads_.size())));
    }
    return script_.violations();
  }

 private:
  struct Thread {
    Position began = 0;
    Call call = Call::kRead;
    std::optional<Token> seen;
  };

  void advance(Thread& thread) {
    constexpr std::array kCalls{Call::kRead,  Call::kRead,  Call::kPut, Call::kUpdate,
                                Call::kErase, Call::kFlush, Call::kSave};
    if (thread.began == 0) {
      thread.call = kCalls.at(dice_.below(kCalls.size()));
      thread.began = script_.begin(thread.call);
    } else if (!thread.seen) {
      thread.seen = take_effect(thread);
    } else {
      script_.end(thread.began, *thread.seen);
      thread = {};
    }
  }

  Token take_effect(const Thread& thread) {
    const Token seen = unsaved_.back();
    if (writes(thread.call)) {
      unsaved_.push_back(thread.call == Call::kErase ? kAbsent : thread.began);
    } else if (thread.call != Call::kRead && !forgets_saves_) {
      unsaved_ = {seen};
    }
    return thread.call == Call::kRead || thread.call == Call::kUpdate ? seen : kAbsent;
  }

  void crash() {
    unsaved_ = {unsaved_[dice_.below(unsaved_.size())]};
    threads_ = {};
    script_.restart();
  }

  Dice dice_;
  bool forgets_saves_;
  Script script_;
  std::array<Thread, 3> threads_;
  /// The saved version, then each later one.
  std::vector<Token> unsaved_{kAbsent};
};

TEST(RandomHistories, ACorrectStoreIsNeverAccused) {
  for (std::uint64_t seed = 0; seed < 1000; ++seed) {
    ASSERT_THAT(ModelStore(seed, false).run(), ::testing::IsEmpty()) << "seed " << seed;
  }
}

TEST(RandomHistories, AStoreThatForgetsSavesIsNearlyAlwaysCaught) {
  int caught = 0;
  for (std::uint64_t seed = 0; seed < 100; ++seed)
    caught += ModelStore(seed, true).run().empty() ? 0 : 1;
  EXPECT_GE(caught, 85);
}

}  // namespace
}  // namespace farheap::chaos
