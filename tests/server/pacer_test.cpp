// How a worker divides its time between reads and other work, on a made-up clock.
#include "server/net/pacer.hpp"

#include <gtest/gtest.h>

#include <thread>

namespace farheap::server {
namespace {

using namespace std::chrono_literals;

class PacerTest : public testing::Test {
 protected:
  PacerTest() { pacer.woke(now); }

  void read_for(Duration time) { pacer.looked_for_reads(now += time, true); }

  /// How long other work goes on before it must look for reads.
  Duration work() {
    const Instant start = now;
    do {
      pacer.worked(now += 100ns);
    } while (pacer.may_skip_look() || !pacer.reads_go_first());
    return now - start;
  }

  WorkerCounts counts;
  Pacer pacer{counts, [] { return Pacer::Usage{}; }};
  Instant now{1h};
};

TEST_F(PacerTest, ABurstOfReadsGoesBeforeAllOtherWork) {
  read_for(10ms);
  pacer.found_no_work();
  for (int i = 0; i < 20; ++i) {
    read_for(40us);
    ASSERT_TRUE(pacer.reads_go_first());
  }
  EXPECT_LE(work(), 4us);
}

TEST_F(PacerTest, OnlyAPollerPutsOffItsNextLookForOtherWork) {
  pacer.found_no_work();
  EXPECT_FALSE(pacer.has_just_found_no_work()) << "it would go to sleep with work undone";
  read_for(10us);
  pacer.found_no_work();
  pacer.looked_for_reads(now += 1us, false);
  EXPECT_TRUE(pacer.has_just_found_no_work());
  pacer.looked_for_reads(now += 3us, false);
  EXPECT_FALSE(pacer.has_just_found_no_work());
}

TEST_F(PacerTest, EndlessReadsLeaveOtherWorkAQuarterInShortTurns) {
  const Instant start = now;
  Duration worked{};
  while (now - start < 100ms) {
    do {
      read_for(40us);
    } while (pacer.reads_go_first());
    const Duration turn = work();
    ASSERT_LE(turn, 16us);
    worked += turn;
  }
  EXPECT_NEAR(worked / 1.0ms, 25, 0.5);
  read_for(10ms);
  EXPECT_LE(work(), 16us);
}

TEST_F(PacerTest, AJobRunsOnOnlyWhileReadsAndWritesHaveStopped) {
  read_for(10us);
  pacer.looked_for_reads(now += 1ms, false);
  EXPECT_FALSE(pacer.has_spare_time(now));
  pacer.looked_for_reads(now += 10ms, false);
  EXPECT_TRUE(pacer.has_spare_time(now + 50us));
  EXPECT_FALSE(pacer.has_spare_time(now + 70us));
  pacer.take_job_slice(/*streams_idle=*/false);
  EXPECT_FALSE(pacer.has_spare_time(now));
}

TEST_F(PacerTest, ARepairGetsWhatClientsLeave) {
  const auto after_spending = [&](Duration on_reads, Duration on_repair) {
    for (int turn = 0; turn < 500; ++turn) {
      read_for(on_reads);
      pacer.start_repair(now);
      pacer.end_repair(now += on_repair);
      pacer.looked_for_reads(now += 100us - on_reads - on_repair, false);
    }
    return pacer.repair_time();
  };
  EXPECT_EQ(after_spending(10us, 90us), RepairTime::kPlenty);
  EXPECT_EQ(after_spending(60us, 10us), RepairTime::kSome);
  EXPECT_EQ(after_spending(60us, 30us), RepairTime::kNone);
}

TEST_F(PacerTest, OnlyReadsMakeAWorkerBusyWithReads) {
  const auto after_spending = [&](Duration on_reads, Duration on_work) {
    for (int turn = 0; turn < 500; ++turn) {
      read_for(on_reads);
      pacer.worked(now += on_work);
      pacer.looked_for_reads(now += 100us - on_reads - on_work, false);
    }
    return pacer.is_busy_with_reads();
  };
  EXPECT_TRUE(after_spending(20us, 0us));
  EXPECT_FALSE(after_spending(5us, 90us));
}

TEST_F(PacerTest, OnlyABusyWorkerPollsThroughALongerPause) {
  const auto polls_for = [&] {
    const Instant start = now;
    while (!pacer.should_sleep()) pacer.looked_for_reads(now += 100us, false);
    return now - start;
  };
  read_for(10us);
  EXPECT_EQ(polls_for(), 2ms);
  for (int i = 0; i < 1000; ++i) {
    pacer.looked_for_reads(now += 700us, false);
    read_for(300us);
  }
  EXPECT_EQ(polls_for(), 50ms);
}

TEST_F(PacerTest, OnlySteadyReadsCountAsReaders) {
  for (int i = 0; i < 200; ++i) read_for(5ms);
  EXPECT_FALSE(pacer.has_readers(now));
  for (int i = 0; i < 64; ++i) read_for(100us);
  EXPECT_TRUE(pacer.has_readers(now + 500ms));
  EXPECT_FALSE(pacer.has_readers(now + 2s));
}

TEST(PacerOnASharedCore, StopsPollingForOtherProgramsButNotForItsOwnHeartbeat) {
  const auto stops_polling = [](std::int64_t own_slices) {
    WorkerCounts counts;
    Pacer::Usage usage;
    Pacer pacer(counts, [&] {
      return usage = {usage.cpu_time + 18ms, usage.preemptions + 90, usage.own_slices + own_slices};
    });
    Instant now{1h};
    pacer.woke(now);
    for (int i = 0; i < 500; ++i) pacer.looked_for_reads(now += 100us, true);
    return pacer.should_sleep();
  };
  EXPECT_TRUE(stops_polling(0));
  EXPECT_FALSE(stops_polling(88));
}

TEST(PacerOnASharedCore, KeepsPollingWhileReadsFarOutnumberTheOtherProgramsTurns) {
  const auto stops_polling = [](std::int64_t preemptions) {
    WorkerCounts counts;
    Pacer::Usage usage;
    Pacer pacer(counts,
                [&] { return usage = {usage.cpu_time + 18ms, usage.preemptions + preemptions}; });
    Instant now{1h};
    pacer.woke(now);
    for (int i = 0; i < 2500; ++i) pacer.looked_for_reads(now += 20us, true);
    return pacer.should_sleep();
  };
  EXPECT_FALSE(stops_polling(90));
  EXPECT_TRUE(stops_polling(1000));
}

TEST(PacerOfPlugIns, AWaitForTheirProcessIsNoLostTime) {
  const auto starved_ns = [](Duration delegated) {
    WorkerCounts counts;
    std::jthread([&] {
      Pacer pacer(counts);
      const Instant start = Clock::now();
      pacer.woke(start);
      Pacer::note_delegated(delegated);
      pacer.worked(start + std::chrono::seconds(100));
    }).join();
    return counts.starved_ns.get();
  };
  EXPECT_GT(starved_ns({}), 90'000'000'000U);
  EXPECT_LT(starved_ns(std::chrono::seconds(100)), 10'000'000'000U);
}

}  // namespace
}  // namespace farheap::server
