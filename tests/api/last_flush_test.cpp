// No write returns after the last flush of a close or an exit, whatever other threads are doing.
#include <atomic>
#include <chrono>
#include <cstdint>
#include <cstdlib>
#include <functional>
#include <future>
#include <optional>
#include <thread>
#include <vector>

#include "base/pause_point.hpp"
#include "farheap/farheap.hpp"
#include "support/pool_test.hpp"
#include "support/victim.hpp"

namespace farheap::testing {
namespace {

using namespace std::chrono_literals;
using LastFlush = PoolTest;

/// Each number goes into a container that takes pins, and one that usually takes none.
struct Receipts {
  explicit Receipts(Heap& heap)
      : map(heap.root<HashMap<std::uint64_t, int>>("map")),
        log(heap.root<Vector<std::uint64_t>>("log")) {}

  void add(std::atomic<std::uint64_t>& returned) {
    const std::uint64_t number = next++;
    number % 2 == 0 ? map.put(number, 1) : log.push_back(number);
    ++returned;
  }
  static std::uint64_t count_saved() {
    Heap heap = Heap::open("last");
    const Receipts saved(heap);
    const std::uint64_t count = saved.map.size() + saved.log.size();
    heap.destroy();
    return count;
  }

  HashMap<std::uint64_t, int> map;
  Vector<std::uint64_t> log;
  std::atomic<std::uint64_t> next = 0;
};

TEST_F(LastFlush, OfACloseSavesExactlyTheWritesThatReturned) {
  for (const bool calls_close : {true, false}) {
    std::optional<Heap> heap = Heap::open("last");
    Receipts receipts(*heap);
    std::atomic<std::uint64_t> returned = 0;
    std::vector<std::jthread> writers(3);
    for (std::jthread& writer : writers)
      writer = std::jthread([&] { EXPECT_THROW(while (true) receipts.add(returned), UsageError); });
    wait_until([&] { return returned > 1000; });
    if (calls_close) heap->close();
    heap.reset();
    writers.clear();
    EXPECT_EQ(Receipts::count_saved(), returned);
  }
}

TEST_F(LastFlush, OfACloseIsRefusedWhileAnotherThreadStaysInAWrite) {
  Heap heap = Heap::open("last", {.timeout = 3s});
  const Ptr<int> number = heap.root<int>("number");
  heap.flush();
  number.update([&](int& value) {
    std::jthread([&] { EXPECT_THROW(heap.close(), Unavailable); }).join();
    value = 1;
  });
  heap.close();
  EXPECT_EQ(Heap::open("last").root<int>("number").load(), 1);
}

// What a victim never destroys.
struct LastingApp {
  Heap heap = Heap::open("last");
  Receipts receipts{heap};
  std::thread worker;
  std::atomic<bool> signal = false;
  /// The loader runs it, after the library's exit handler.
  std::function<void()> late_destructor;
};
constinit LastingApp* lasting_app = nullptr;

[[gnu::destructor]] void run_late_destructor() {
  if (lasting_app != nullptr && lasting_app->late_destructor) lasting_app->late_destructor();
}

template <void (*kBody)(LastingApp&, std::atomic<std::uint64_t>&)>
void run_and_exit(Progress& progress, std::uint64_t status) {
  lasting_app = new LastingApp;
  kBody(*lasting_app, progress.started);
  std::exit(static_cast<int>(status));  // NOLINT(concurrency-mt-unsafe)
}

void write_once(LastingApp& app, std::atomic<std::uint64_t>& returned) {
  app.receipts.add(returned);
}

void leave_a_writer_running(LastingApp& app, std::atomic<std::uint64_t>& returned) {
  app.worker = std::thread([&] {
    for (; !app.signal; std::this_thread::sleep_for(10us)) app.receipts.add(returned);
    for (int i = 0; i < 4; ++i) app.receipts.add(returned);
  });
  wait_until([&] { return returned > 100; });
  app.late_destructor = [] { std::this_thread::sleep_for(50ms); };
}

void join_a_writer_late(LastingApp& app, std::atomic<std::uint64_t>& returned) {
  leave_a_writer_running(app, returned);
  app.late_destructor = [&] {
    app.signal = true;
    app.worker.join();
  };
}

void write_late(LastingApp& app, std::atomic<std::uint64_t>& returned) {
  app.late_destructor = [&] {
    for (int i = 0; i < 4; ++i) app.receipts.add(returned);
  };
  app.late_destructor();
}

void end_an_update_late(LastingApp& app, std::atomic<std::uint64_t>& returned) {
  std::atomic<bool> has_begun = false;
  app.worker = std::thread([&] {
    app.receipts.map.update(0, [&](int&) {
      has_begun = true;
      app.signal.wait(false);
    });
    ++returned;
  });
  wait_until([&] { return has_begun.load(); });
  app.late_destructor = [&] {
    app.signal = true;
    app.signal.notify_all();
    app.worker.join();
  };
}

const VictimRole kWritesOnce("writes-once", run_and_exit<write_once>);
const VictimRole kLeavesAWriter("leaves-a-writer", run_and_exit<leave_a_writer_running>);
const VictimRole kJoinsLate("joins-late", run_and_exit<join_a_writer_late>);
const VictimRole kWritesLate("writes-late", run_and_exit<write_late>);
const VictimRole kEndsAnUpdateLate("ends-an-update-late", run_and_exit<end_an_update_late>);

TEST_F(LastFlush, OfAnExitSavesWhatOtherThreadsHaveWritten) {
  Victim victim(kLeavesAWriter, 0);
  ASSERT_EQ(victim.wait(), 0);
  EXPECT_GE(Receipts::count_saved(), victim.progress().started);
}

TEST_F(LastFlush, OfAnExitIsRepeatedForLateWrites) {
  for (const VictimRole* role : {&kWritesLate, &kJoinsLate, &kEndsAnUpdateLate}) {
    Victim victim(*role, 0);
    ASSERT_EQ(victim.wait(), 0) << role->name;
    EXPECT_EQ(Receipts::count_saved(), victim.progress().started) << role->name;
  }
}

TEST_F(LastFlush, OfAnExitIsMadeWhateverTheStatus) {
  ASSERT_EQ(Victim(kWritesOnce, 3).wait(), 3);
  EXPECT_EQ(Receipts::count_saved(), 1U);
}

}  // namespace
}  // namespace farheap::testing
