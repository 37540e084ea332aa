// Appends to frames, while the pool fills between the payment for a header's mirrors and its write.
#include <future>
#include <latch>
#include <random>

#include "base/pause_point.hpp"
#include "farheap/dataframe.hpp"
#include "faults/fault_test.hpp"

namespace farheap::faults {
namespace {

class PaidMirrors : public FaultTest {
 protected:
  static constexpr std::uint64_t kServerBytes = 8 * kMiB;

  void SetUp() override {
    start(2, kServerBytes);
    open();
  }
  Batch random_rows(std::size_t count) {
    Batch rows(schema);
    while (rows.size() < count) rows.push_back({static_cast<std::int64_t>(random_())});
    return rows;
  }
  static Heap open_frames() {
    return Heap::open("frames", {.runtime = Runtime({.budget_bytes = 128 * kMiB})});
  }
  static void append_unless_full(DataFrame& frame, const Batch& rows) {
    try {
      frame.append(rows);
    } catch (const PoolFull&) {  // NOLINT(bugprone-empty-catch)
    }
  }

  const Schema schema{{"n", ColumnType::kInt64}};

 private:
  std::mt19937_64 random_{1};
};

TEST_F(PaidMirrors, KeepTheirRoomThoughTheHeapIsFlushedMeanwhile) {
  constexpr int kFrames = 16;
  Heap heap_of_frames = open_frames();
  std::vector<DataFrame> frames;
  for (int i = 0; i < kFrames; ++i)
    frames.push_back(heap_of_frames.root<DataFrame>(std::to_string(i), schema));
  const Batch rows = random_rows(3000);
  Table rival(heap(), 10'000);

  static thread_local bool is_appender = false;
  std::latch paid(kFrames);
  std::latch filled(1);
  const PauseAction hold("mirrors.paid", [&] {
    if (!std::exchange(is_appender, false)) return;
    paid.count_down();
    filled.wait();
  });
  std::vector<std::future<void>> appends;
  for (DataFrame& frame : frames) {
    appends.push_back(std::async(std::launch::async, [&] {
      is_appender = true;
      append_unless_full(frame, rows);
    }));
  }
  paid.wait();
  heap_of_frames.flush();
  const Keys ballast = rival.fill_pool(1);
  rival.write({0, 70}, kAbsent);  // Room for the headers alone.
  heap().flush();
  filled.count_down();
  for (auto& append : appends) append.get();
  heap_of_frames.flush();
  rival.fill_pool(1, ballast.end);  // The leader counts everything before it refuses.
  EXPECT_LE(pool().status().used_bytes, (2 * kServerBytes) - (kServerBytes / 8));
}

TEST_F(PaidMirrors, LeaveTheHeaderToReadersWhileTheAppendWaitsForItsOwnRoom) {
  Heap heap_of_frames = open_frames();
  DataFrame frame = heap_of_frames.root<DataFrame>("frame", schema);
  frame.append(random_rows(3000));
  heap_of_frames.flush();
  const Batch row = random_rows(1);

  static thread_local bool is_appender = false;
  std::latch waits(1);
  const PauseAction fill("mirrors.paid", [&] {
    if (!std::exchange(is_appender, false)) return;
    table().fill_pool(1, Table(heap(), 10'000).fill_pool(1).end);
    stage().pause(server(0));
    stage().pause(server(1));
    waits.count_down();
  });
  auto append = std::async(std::launch::async, [&] {
    is_appender = true;
    append_unless_full(frame, row);
  });
  waits.wait();
  for (int round = 0; round < 100; ++round) {
    EXPECT_GE(frame.size(), 3000U);
    std::this_thread::sleep_for(10ms);
  }
  stage().resume(server(0));
  stage().resume(server(1));
  EXPECT_NO_THROW(append.get());
}

}  // namespace
}  // namespace farheap::faults
