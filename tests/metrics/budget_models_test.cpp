#include "runtime/meters/budget_models.hpp"

#include <gtest/gtest.h>

#include "base/units.hpp"
#include "protocol/object.hpp"
#include "support/small_heap.hpp"

namespace farheap::runtime {
namespace {

class BudgetModelsTest : public ::testing::Test, private Budget {
 protected:
  static constexpr std::size_t kBudgetBytes = 128 * kMiB;

  void play(std::uint64_t key, std::size_t bytes, Touch touch = Touch::kUse) {
    const std::uint64_t hash =
        protocol::key_hash(7, {reinterpret_cast<const char*>(&key), sizeof key});
    if (models_.is_sampled(hash)) models_.play(hash, bytes, touch, misses_);
  }
  /// The keys take four budgets, so any policy hits in proportion to its room.
  void expect_even_curve(std::size_t bytes) {
    const std::uint64_t keys = 4 * kBudgetBytes / bytes;
    testing::Dice dice(1);
    for (int round = 0; round < 3; ++round) {
      for (auto& count : misses_) count = 0;
      for (std::uint64_t i = 0; i < 3 * keys; ++i) play(dice.below(keys), bytes);
    }
    for (std::size_t i = 0; i < misses_.size(); ++i) {
      EXPECT_NEAR(static_cast<double>(misses_[i]) / static_cast<double>(3 * keys),
                  1 - (0.88 * HeapStats::kBudgetFactors[i] / 4), 0.06)
          << i;
    }
  }

  std::int64_t charged_bytes_ = 0;
  BudgetModels models_{*this, kBudgetBytes};
  BudgetModels::Misses misses_{};

 private:
  std::size_t limit_bytes() const final { return kBudgetBytes; }
  std::int64_t room() const final { return 0; }
  void charge(std::int64_t bytes) final { charged_bytes_ += bytes; }
};

TEST_F(BudgetModelsTest, ChargesItsMemory) { EXPECT_EQ(charged_bytes_, 448 * 1024); }

TEST_F(BudgetModelsTest, FollowsEvenTraffic) { expect_even_curve(2048); }

TEST_F(BudgetModelsTest, SamplesFewerKeysWhenTheyOutgrowItsTable) { expect_even_curve(400); }

TEST_F(BudgetModelsTest, StoresNeverMissAndErasuresFreeTheirRoom) {
  constexpr std::uint64_t kKept = 10'000;
  for (std::uint64_t key = 0; key < 50 * kKept; ++key) {
    play(key, 1024, Touch::kStore);
    if (key >= kKept) play(key, 0, Touch::kErase);
  }
  for (std::uint64_t key = 0; key < kKept; ++key) play(key, 1024);
  EXPECT_EQ(misses_.front(), 0U);
}

TEST_F(BudgetModelsTest, StaysSoundAfterManyThreads) {
  constexpr std::uint64_t kKeys = 200'000;
  testing::on_threads(4, [this](unsigned thread) {
    testing::Dice dice(thread);
    for (int i = 0; i < 1'000'000; ++i)
      play(dice.below(kKeys), dice.scaled(16), static_cast<Touch>(dice.below(5)));
  });
  for (std::uint64_t key = 0; key < kKeys; ++key) play(key, 0, Touch::kErase);
  expect_even_curve(2048);
}

}  // namespace
}  // namespace farheap::runtime
