// A length or point of time that is too large for farheap's unit counts as the largest.
#include <chrono>

#include "farheap/farheap.hpp"
#include "support/small_heap.hpp"
#include "support/victim.hpp"

namespace farheap::testing::duration {
namespace {

using namespace std::chrono;  // NOLINT(google-build-using-namespace)

using DurationTest = SmallHeapTest;

TEST_F(DurationTest, TheLongestLifetimeNeverEndsAndTheShortestHas) {
  auto cache = heap().root<Cache<int, int>>("cache", 1 << 20, seconds::max());
  cache.put(1, 1);
  cache.put(2, 2, hours::max());
  cache.put(3, 3, std::optional(std::chrono::duration<std::uint64_t, std::milli>::max()));
  cache.get_or_compute(4, [] { return 4; }, minutes::max());
  for (const int key : {1, 2, 3, 4}) EXPECT_TRUE(cache.contains(key)) << key;
  cache.put(5, 5, hours(-hours::max().count()));
  EXPECT_FALSE(cache.contains(5));
}

TEST_F(DurationTest, TheLongestTimeoutIsAcceptedAndTheShortestIsNot) {
  Heap patient = Heap::open("patient", {.timeout = hours::max()});
  patient.make<int>(1).evict();
  patient.close();
  EXPECT_THROW(Heap::open("patient", {.timeout = -seconds::max()}), InvalidArgument);
}

TEST_F(DurationTest, TheLatestTimeIsAfterEveryRow) {
  auto frame = heap().temporary<DataFrame>(Schema{{"time", ColumnType::kTimestamp}});
  frame.append_row({Timestamp(sys_days(2030y / 1 / 1))});
  EXPECT_EQ(frame.filter(col("time") < Expr(sys_seconds::max())).size(), 1);
}

TEST_F(DurationTest, ADistantTimeInARowOrAListIsTheMostDistantTimestamp) {
  auto frame = heap().temporary<DataFrame>(Schema{{"time", ColumnType::kTimestamp}});
  frame.append_row({sys_days::max()});
  frame.append_row({sys_seconds::min()});
  EXPECT_EQ(frame.aggregate(col("time").max()), Cell(Timestamp::max()));
  EXPECT_EQ(frame.aggregate(col("time").min()), Cell(Timestamp::min()));
  frame.append_row({Timestamp::max()});
  EXPECT_EQ(frame.filter(col("time").is_in({sys_seconds::max(), sys_days()})).size(), 2);
}

TEST(BatchTimeTest, ADistantTimeIsTheMostDistantTimestampAndOthersAreExact) {
  Batch batch({{"name", ColumnType::kString}, {"time", ColumnType::kTimestamp}});
  const sys_seconds last_second = floor<seconds>(Timestamp::max());
  batch.push_back({"never", sys_days::max()});
  batch.push_back({{}, last_second});
  EXPECT_EQ(batch.row(0), (std::vector<Cell>{"never", Timestamp::max()}));
  EXPECT_EQ(batch.row(1), (std::vector<Cell>{{}, last_second}));

  Column times{.type = ColumnType::kTimestamp};
  times.push_back(last_second + 1s);
  EXPECT_EQ(times.at(0), Cell(Timestamp::max()));
}

// It exits with the number of sleepers that have woken.
const VictimRole kSleeping("sleeping-for-ever", [](Progress&, std::uint64_t) {
  TaskGroup tasks;
  tasks.spawn([] { sleep_for(hours::max()); });
  tasks.spawn([] { sleep_for(nanoseconds::max()); });
  tasks.spawn([] { sleep_until(time_point<steady_clock, seconds>::max()); });
  sleep_for(-hours::max());
  sleep_for(5ms);
  _exit(3 - static_cast<int>(tasks.running()));
});

TEST_F(DurationTest, TheLongestSleepNeverEnds) { EXPECT_EQ(Victim(kSleeping, 0).wait(), 0); }

}  // namespace
}  // namespace farheap::testing::duration
