#include "runtime/memory/admission.hpp"

#include <gtest/gtest.h>

#include "base/units.hpp"
#include "protocol/object.hpp"
#include "runtime/memory/ghosts.hpp"

namespace farheap::runtime {
namespace {

constexpr std::uint64_t with_print(std::uint64_t print) { return print << 40; }

TEST(GhostsTest, CountsFourObjectsApartUpToThree) {
  Ghosts ghosts{};
  for (std::uint64_t print = 0; print < 4; ++print) {
    for (std::uint64_t i = 0; i <= print; ++i) ghosts.note_leaving(with_print(print * 341));
  }
  EXPECT_EQ(ghosts.leavings_of(with_print(0)), 1U);
  EXPECT_EQ(ghosts.leavings_of(with_print(341)), 2U);
  EXPECT_EQ(ghosts.leavings_of(with_print(1023)), 3U);
  EXPECT_EQ(ghosts.leavings_of(with_print(5)), 0U);

  ghosts.forget(with_print(341));
  ghosts.note_leaving(with_print(5));
  EXPECT_EQ(ghosts.leavings_of(with_print(341)), 0U);
  EXPECT_EQ(ghosts.leavings_of(with_print(5)), 1U);
  EXPECT_EQ(ghosts.leavings_of(with_print(0)), 1U);
  EXPECT_EQ(ghosts.leavings_of(with_print(682)), 3U);
}

TEST(GhostsTest, RemembersSomeOfMoreKeysThatComeInTurn) {
  Ghosts ghosts{};
  int remembered = 0;
  for (std::uint64_t step = 0; step < 600; ++step) {
    const std::uint64_t hash = with_print(1 + (step % 6));
    remembered += ghosts.leavings_of(hash) != 0 ? 1 : 0;
    ghosts.note_leaving(hash);
  }
  EXPECT_GT(remembered, 100);
}

class AdmissionTest : public testing::Test {
 protected:
  static constexpr std::size_t kUsualBytes = 256;

  AdmissionTest() {
    admission_.probation.follow_limit(100 * kMiB);
    sweep(0);
  }
  void sweep(std::size_t used_again_percent) {
    Admission::Tally tally{.used_again = 1000 * used_again_percent};
    while (tally.objects < 100'000) tally.add(kUsualBytes);
    for (int i = 0; i < 10; ++i) admission_.learn(tally);
  }
  /// The share admitted of those that have a ghost, when one arrival in `every` has.
  double admitted(unsigned leavings, std::uint64_t every, std::size_t bytes = kUsualBytes) {
    constexpr std::uint64_t kArrivals = 100'000;
    std::uint64_t count = 0;
    for (std::uint64_t key = 0; key < 2 * kArrivals; ++key) {
      const std::uint64_t hash =
          protocol::key_hash(1, {reinterpret_cast<const char*>(&key), sizeof key});
      const Queue queue = admission_.queue_for(hash, key % every == 0 ? leavings : 0, bytes);
      if (key >= kArrivals && queue == Queue::kMain) count += every;
    }
    return static_cast<double>(count) / kArrivals;
  }

  Admission admission_;
};

TEST_F(AdmissionTest, AsksForMoreReturnsOnlyWhileMainIsFullAndFewComeBack) {
  EXPECT_GT(admitted(1, 10), 0.95);
  admission_.note_main_full(true);
  EXPECT_LT(admitted(1, 10), 0.05);
  EXPECT_NEAR(admitted(2, 10), 0.5, 0.05);
  EXPECT_GT(admitted(1, 10, kUsualBytes / 4), 0.95);
  EXPECT_LT(admitted(2, 10, kUsualBytes * 4), 0.05);
  EXPECT_GT(admitted(3, 10, kMiB), 0.95);
  EXPECT_GT(admitted(1, 2), 0.95);
}

TEST_F(AdmissionTest, AsksForOneReturnWhileMuchOfMainIsCold) {
  admission_.note_main_full(true);
  admission_.note_main_swept(100'000, 80'000);
  EXPECT_GT(admitted(1, 10), 0.95);
  admission_.note_main_swept(100'000, 10'000);
  EXPECT_LT(admitted(1, 10), 0.05);
}

TEST_F(AdmissionTest, LetsObjectsPassOnlyWhileMainIsFullAndProbationSparesNothing) {
  EXPECT_FALSE(admission_.lets_pass());
  admission_.note_main_full(true);
  EXPECT_TRUE(admission_.lets_pass());
  sweep(5);
  EXPECT_FALSE(admission_.lets_pass());
}

}  // namespace
}  // namespace farheap::runtime
