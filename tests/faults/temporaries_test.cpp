// An outage while the library frees what a temporary or a root owns.
#include <gtest/gtest-spi.h>

#include "base/pause_point.hpp"
#include "faults/fault_test.hpp"
#include "faults/other_owner.hpp"

namespace farheap::faults::temporaries {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

struct Job {
  UniqueField<std::int64_t> payload;
  std::array<char, 2000> notes{};
};
using Jobs = HashMap<int, Job>;

/// More than the budget holds.
constexpr int kJobs = 6000;

class FreeingInOutage : public FaultTest {
 protected:
  void SetUp() override {
    start(2);
    open({.timeout = kShortDeadline});
  }
  Jobs filled(Jobs jobs) {
    for (int key = 0; key < kJobs; ++key)
      jobs.put(key, Job{make_unique<std::int64_t>(heap(), key)});
    heap().flush();
    return jobs;
  }
  void cut_off() { network().block(kMe, "server-*"); }
  int objects() {
    int count = 0;
    heap().for_each_object([&](ObjectId, std::string_view) { ++count; });
    return count;
  }
};

class LiveTemporary : public FreeingInOutage {};

TEST_F(LiveTemporary, LeavesThePoolWhenItsHeapCloses) {
  auto notes = heap().temporary<HashMap<int, std::array<char, 2000>>>();
  for (int key = 0; key < 4 * kJobs; ++key) notes.put(key, {});
  heap().root<HashMap<int, int>>("saved").put(1, 2);
  pool().wait_until([](const auto& now) { return now.used_bytes > 32 * kMiB; });
  heap().close();
  EXPECT_THROW(notes.get(0), UsageError);
  pool().wait_until([](const auto& now) { return now.used_bytes < kMiB; });
  EXPECT_EQ((open_heap().root<HashMap<int, int>>("saved").get(1)), 2);
}

// Expected to fail: journal/bugs/closed-heap-keeps-its-temporaries.md.
TEST_F(LiveTemporary, KnownBugStaysInThePoolAfterACrash) {
  heap().close();
  OtherOwner other(pool());
  other.run({"fill-temporary"});
  pool().wait_until([](const auto& now) { return now.used_bytes > 32 * kMiB; });
  other.kill();
  ASSERT_TRUE(eventually([&] {
    return pool().call("heap.show", R"({"heap": "test"})").find(R"("owner_connected":false)") !=
           std::string::npos;
  }));
  const std::uint64_t used_bytes = pool().status().used_bytes;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(used_bytes, kMiB), "used_bytes");
}

using LiveOwner = FreeingInOutage;

// Expected to fail: journal/bugs/owner-that-outlives-close-leaks.md.
TEST_F(LiveOwner, KnownBugLeavesItsObjectAtAnExitWithNoReport) {
  heap().close();
  const int status = OtherOwner(pool()).end_with("exit-as-owner");
  open({});
  const bool is_freed_or_reported = objects() == 0 || status != 0;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_freed_or_reported), "is_freed_or_reported");
}

TEST_F(FreeingInOutage, ATemporaryIsFreedAfterwards) {
  {
    const Jobs jobs = filled(heap().temporary<Jobs>());
    cut_off();
  }
  std::this_thread::sleep_for(2 * kShortDeadline);
  network().heal();
  insist([&] { heap().flush(); });
  EXPECT_EQ(objects(), 0);
}

TEST_F(FreeingInOutage, ACloseThatFailsLeavesALiveTemporaryWhole) {
  const Jobs jobs = filled(heap().temporary<Jobs>());
  cut_off();
  EXPECT_THROW(heap().close(), Unavailable);
  network().heal();
  insist([&] { EXPECT_EQ(jobs.size(), kJobs); });
}

TEST_F(FreeingInOutage, ACloseThatHasBegunToEmptyALiveTemporaryEndsTheHeap) {
  const Jobs jobs = filled(heap().temporary<Jobs>());
  heap().root<HashMap<int, int>>("saved").put(1, 2);
  {
    const PauseAction outage("temporary.freeing", [&] { cut_off(); });
    EXPECT_THAT([&] { heap().close(); }, ThrowsMessage<Error>(HasSubstr("could not free")));
  }
  network().heal();
  EXPECT_THROW(jobs.size(), UsageError);
  EXPECT_EQ((open_heap().root<HashMap<int, int>>("saved").get(1)), 2);
}

TEST_F(FreeingInOutage, ARemovedRootIsFreedAfterwards) {
  const Jobs jobs = filled(heap().root<Jobs>("jobs"));
  {
    const PauseAction outage("root.freeing", [&, caller = std::this_thread::get_id()] {
      if (std::this_thread::get_id() == caller) cut_off();
    });
    heap().remove_root("jobs");
  }
  network().heal();
  insist([&] { heap().flush(); });
  EXPECT_EQ(objects(), 0);
  EXPECT_THROW(jobs.size(), UsageError);
}

}  // namespace
}  // namespace farheap::faults::temporaries
