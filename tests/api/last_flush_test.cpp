// No write returns after the last flush of a close or an exit, whatever other threads are doing.
#include <sysexits.h>
#include <atomic>
#include <chrono>
#include <cstdint>
#include <cstdlib>
#include <functional>
#include <future>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "base/pause_point.hpp"
#include "farheap/farheap.hpp"
#include "runtime/interface/heap_gate.hpp"
#include "runtime/interface/open_heap.hpp"
#include "runtime/interface/space.hpp"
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

TEST_F(LastFlush, OfACloseLeavesAnotherThreadsGuardValid) {
  const std::string text(500, 'x');
  for (const bool calls_close : {true, false}) {
    std::optional<Heap> heap = Heap::open("last");
    const Ptr<std::string> page = heap->make<std::string>(text);
    const auto guard = std::async(std::launch::async, [&] { return page.read(); }).get();
    if (calls_close) heap->close();
    heap.reset();
    EXPECT_EQ(*guard, text);
  }
}

// Most of the gates have no heap, which is quicker.
TEST_F(LastFlush, OfACloseWaitsOnlyForGuardsOnItsOwnHeapHoweverManyAreOpen) {
  struct NoHeap final : runtime::HeapGate::Host {
    bool is_in_a_writers_way(const runtime::Caller& /*caller*/) const override { return false; }
    runtime::HeapGate gate{*this};
  };
  const std::vector<NoHeap> others(64);
  Heap guarded = Heap::open("guarded", {.timeout = 2s});
  Heap written = Heap::open("written");
  Heap idle = Heap::open("idle");
  const Ptr<int> number = written.root<int>("number");
  auto guard = guarded.root<int>("number").write();
  number.store(1);
  std::jthread([&] {
    EXPECT_NO_THROW(idle.close());
    EXPECT_NO_THROW(written.close());
    EXPECT_THROW(guarded.close(), Unavailable);
  }).join();
}

TEST_F(LastFlush, OfACloseMayOverlapAnyCall) {
  for (int round = 0; round < 6; ++round) {
    Heap heap = Heap::open("last" + std::to_string(round));
    const Ptr<int> local = heap.make<int>(1);
    const Ptr<int> remote = heap.make<int>(2);
    const std::vector<std::function<void()>> calls{
        [&] { EXPECT_EQ(local.load(), 1); },
        [&] {
          remote.evict();
          EXPECT_EQ(remote.load(), 2);
        },
        [&] { heap.make<int>(3).free(); },
        [&] { heap.atomically([&](Group& group) { group.make<int>(4); }); },
        [&] { heap.flush(); },
        [&] { heap.stats(); },
        [&] { heap.root<HashMap<int, int>>("counted").size(); }};
    std::atomic<std::size_t> begun = 0;
    std::vector<std::jthread> threads;
    threads.reserve(calls.size() + 1);
    for (const auto& call : calls)
      threads.emplace_back([&] { EXPECT_THROW(for (call(), ++begun;;) call(), UsageError); });
    wait_until([&] { return begun == calls.size(); });
    if (round % 2 == 0) threads.emplace_back([&] { heap.close(); });
    round % 2 == 0 ? heap.close() : heap.destroy();
  }
}

TEST_F(LastFlush, OfADestroyIsNoneAndWritesInProgressThrow) {
  const Runtime shared({.budget_bytes = 8 << 20});
  Heap heap = Heap::open("last", {.runtime = shared});
  Receipts receipts(heap);
  const Ptr<int> number = heap.make<int>(1);
  const Ptr<int> guarded = heap.make<int>(2);
  std::atomic<std::uint64_t> returned = 0;
  std::atomic<int> begun = 0;
  std::atomic<bool> has_ended = false;
  const auto stay = [&](int& value) {
    ++begun;
    wait_until([&] { return has_ended.load(); });
    return ++value;
  };
  const auto stay_in_group = [&](Group& group) { stay(group.write(number)); };
  std::vector<std::jthread> threads;
  threads.emplace_back([&] { EXPECT_THROW(while (true) receipts.add(returned), UsageError); });
  threads.emplace_back([&] { EXPECT_THROW(receipts.map.update(1, stay), UsageError); });
  threads.emplace_back([&] { EXPECT_THROW(heap.atomically(stay_in_group), UsageError); });
  threads.emplace_back([&] {
    auto guard = guarded.write();
    EXPECT_EQ(stay(*guard), 3);
  });
  wait_until([&] { return begun == 3 && returned > 100; });
  heap.destroy();
  // The next heap turns the runtime's memory over, before and after those writes end.
  Heap next = Heap::open("next", {.runtime = shared});
  auto texts = next.root<HashMap<int, std::string>>("texts");
  for (int key = 0; key < 4000; ++key) {
    texts.put(key, std::string(5000, 'x'));
    if (key == 2000) has_ended = true, threads.clear();
  }
  EXPECT_EQ(texts.size(), 4000U);
}

TEST_F(LastFlush, OfADestructorThatFailsLetsAClearReturnOnceItHasTakenEffect) {
  std::optional<Heap> heap = Heap::open("last", {.timeout = 3s});
  auto cache = heap->root<Cache<int, int>>("cache", 1 << 20);
  const Ptr<int> number = heap->root<int>("number");
  cache.put(1, 1);
  heap->flush();
  ASSERT_TRUE(cache.contains(1));
  const std::size_t servers = pool_options().servers;
  for (std::size_t i = 0; i < servers; ++i) pool().pause(cluster::NodeKind::kServer, i);
  number.store(1);

  PauseGate cut_off("cache.cut_off");
  std::jthread clearer([&] { EXPECT_NO_THROW(cache.clear()); });
  cut_off.wait_until_reached();
  EXPECT_FALSE(cache.contains(1));
  EXPECT_THROW(heap->close(), Unavailable);  // Or else this process would exit with status 74.
  heap.reset();
  cut_off.release();
  clearer.join();

  for (std::size_t i = 0; i < servers; ++i) pool().resume(cluster::NodeKind::kServer, i);
  Heap next = Heap::open("last");
  EXPECT_EQ((next.root<Cache<int, int>>("cache", 1 << 20).get(1)), 1);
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

// The put reaches the gate only once the exit has shut it, with a mutex that the update needs.
void share_a_mutex(LastingApp& app, std::atomic<std::uint64_t>& returned) {
  static auto& shared = *new std::mutex;
  static std::atomic<bool> is_locked = false;
  static std::atomic<bool> is_updating = false;
  app.receipts.add(returned);
  std::thread([&] {
    const std::lock_guard lock(shared);
    is_locked = true;
    for (bool has_waited = false; !has_waited;) {
      const auto began = std::chrono::steady_clock::now();
      app.receipts.map.discard(UINT64_MAX);
      has_waited = app.signal && std::chrono::steady_clock::now() - began >= 40ms;
    }
  }).detach();
  wait_until([] { return is_locked.load(); });
  std::thread([&] {
    app.receipts.map.update(0, [](int& /*value*/) {
      is_updating = true;
      const std::lock_guard lock(shared);
    });
  }).detach();
  wait_until([] { return is_updating.load(); });
  app.signal = true;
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

// The first element is in a chunk, and the last is not yet.
void stay_in_updates(LastingApp& app, std::atomic<std::uint64_t>& returned) {
  for (int i = 0; i < 2000; ++i) app.receipts.add(returned);
  std::atomic<int> begun = 0;
  for (const std::uint64_t index : {std::uint64_t{0}, app.receipts.log.size() - 1}) {
    const int before = begun;
    std::thread([&, index] {
      app.receipts.log[index].update([&](std::uint64_t&) {
        ++begun;
        app.signal.wait(false);
      });
    }).detach();
    wait_until([&] { return begun != before; });
  }
}

// Each value has an unsaved write, and a flush that waits for one is in the way of the last pushes.
void stay_in_updates_of_values(Heap& heap, std::atomic<std::uint64_t>& returned) {
  static std::atomic<int> begun = 0;
  [[maybe_unused]] static constexpr auto kStay = [](int& value) {
    value = -1;
    ++begun;
    std::this_thread::sleep_for(1h);
  };
  const auto start = [](auto root, auto body) { std::thread(body, std::move(root)).detach(); };
  const auto in_map = [](auto&& map) { map.put(0, 1), map.update(0, kStay); };
  Receipts receipts(heap);
  start(heap.root<HashMap<int, int>>("hashed"), in_map);
  start(heap.root<OrderedMap<int, int>>("ordered"), in_map);
  start(heap.root<int>("number"), [](auto&& number) { number.store(1), number.update(kStay); });
  start(heap.root<List<int>>("list"),
        [](auto&& list) { list.push_back(1), list.update(list.begin(), kStay); });
  wait_until([] { return begun == 4; });
  Loop loop;
  const auto flush = loop.flush(heap, 50ms);
  while (!flush.is_done()) loop.poll();
  for (int i = 0; i < 10; ++i) receipts.add(returned);
}

const VictimRole kStaysInValues("stays-in-values", [](Progress& progress, std::uint64_t ends_heap) {
  static auto& heap = *new std::optional(Heap::open("last", {.timeout = 3s}));
  stay_in_updates_of_values(*heap, progress.started);
  if (ends_heap != 0) heap.reset();
  std::exit(0);  // NOLINT(concurrency-mt-unsafe)
});

// A pin that stays makes the close fail, and then the exit's flush.
void clear_after_a_failed_close(Progress& /*progress*/, std::uint64_t /*argument*/) {
  static auto* const heap = new Heap(Heap::open("last", {.timeout = 2s}));
  auto events = heap->root<Vector<int>>("events");
  events.resize(100);
  const ObjectSpace raw = heap->root_space("raw", "raw");
  heap->flush();
  std::atomic<bool> has_begun = false;
  std::thread([&] {
    raw.put("key", "unsaved");
    const WritePin pin = raw.write("key");
    has_begun = true;
    std::this_thread::sleep_for(1h);
  }).detach();
  wait_until([&] { return has_begun.load(); });
  try {
    heap->close();
  } catch (const Unavailable&) {
    events.clear();
  }
  std::exit(0);  // NOLINT(concurrency-mt-unsafe)
}

// An earlier barrier keeps that of the close from beginning, so the push still takes no pin.
const VictimRole kPushesAfterAFailedClose("pushes-after-a-failed-close", [](Progress&,
                                                                            std::uint64_t) {
  static auto* const heap = new Heap(Heap::open("last", {.timeout = 2s}));
  auto events = heap->root<Vector<int>>("events");
  static std::atomic<bool> is_stuck = false;
  std::optional<PauseAction> stay(std::in_place, "flush.saved",
                                  [] { is_stuck = true, sleep_for(1h); });
  unwrap(events.space()).heap().start_flush();
  wait_until([] { return is_stuck.load(); });
  stay.reset();
  events.push_back(0);
  try {
    heap->close();
  } catch (const Unavailable&) {
    events.push_back(1);
  }
  std::exit(0);  // NOLINT(concurrency-mt-unsafe)
});

// The flush reaches the containers in the order in which they were made.
const VictimRole kStaysInAPop("stays-in-a-pop", [](Progress& progress, std::uint64_t) {
  static auto* const heap = new Heap(Heap::open("last", {.timeout = 3s}));
  auto stuck = heap->root<Queue<int>>("stuck");
  stuck.push_back(1);
  Receipts receipts(*heap);
  static std::atomic<bool> is_stuck = false;
  std::optional<PauseAction> stay(std::in_place, "sequence.popping",
                                  [] { is_stuck = true, sleep_for(1h); });
  std::thread([&] { stuck.pop_front(); }).detach();
  wait_until([] { return is_stuck.load(); });
  stay.reset();
  for (int i = 0; i < 10; ++i) receipts.add(progress.started);
  std::exit(0);  // NOLINT(concurrency-mt-unsafe)
});

const VictimRole kEndsBesideAPop("ends-beside-a-pop", [](Progress& progress, std::uint64_t) {
  static auto& heap = *new std::optional(Heap::open("last", {.timeout = 3s}));
  auto stuck = heap->root<Queue<int>>("stuck");
  stuck.push_back(1);
  Receipts receipts(*heap);
  static std::atomic<bool> is_stuck = false;
  std::optional<PauseAction> stay(std::in_place, "sequence.popping",
                                  [] { is_stuck = true, sleep_for(1h); });
  std::thread([&] { stuck.pop_front(); }).detach();
  wait_until([] { return is_stuck.load(); });
  stay.reset();
  for (int i = 0; i < 10; ++i) receipts.add(progress.started);
  heap.reset();
  std::exit(0);  // NOLINT(concurrency-mt-unsafe)
});

struct Errand {
  int serial = 0;
  UniqueField<int> payload;
};

const VictimRole kExitsWhileMarking("exits-while-marking", [](Progress&, std::uint64_t swaps) {
  static auto* const heap = new Heap(Heap::open("last"));
  auto slots = heap->root<Vector<Errand>>("slots");
  auto errands = heap->root<HashMap<int, Errand>>("errands");
  slots.resize(2);
  swap(slots[0], slots[1]);
  heap->flush();
  slots.store(0, {1, make_unique<int>(*heap, 2)});
  errands.put(0, {1, make_unique<int>(*heap, 2)});
  static bool is_marking = false;
  std::optional<PauseAction> marking(std::in_place, "marks.saving",
                                     [] { is_marking = true, sleep_for(1h); });
  TaskGroup tasks;
  tasks.spawn([&] {
    UniqueField<int> taken;
    if (swaps != 0) swap(slots[0], slots[1]);
    errands.update(0, [&](Errand& errand) { taken = std::move(errand.payload); });
  });
  wait_until([] { return is_marking; });
  marking.reset();
  std::exit(0);  // NOLINT(concurrency-mt-unsafe)
});

// The update lasts until the other heap has ended, and is joined before its own heap ends.
void end_another_static_heap(Progress& progress, std::uint64_t /*argument*/) {
  static Heap heap = Heap::open("last");
  static Receipts receipts(heap);
  static std::atomic<bool> has_begun = false;
  for (int i = 0; i < 4; ++i) receipts.add(progress.started);
  static const std::jthread worker([](const std::stop_token& stop) {
    receipts.log[0].update([&](std::uint64_t& /*number*/) {
      for (has_begun = true; !stop.stop_requested();) std::this_thread::sleep_for(1ms);
    });
  });
  static const Heap other = Heap::open("other");
  wait_until([] { return has_begun.load(); });
  std::exit(0);  // NOLINT(concurrency-mt-unsafe)
}

const VictimRole kEndsAnotherStaticHeap("ends-another-static-heap", end_another_static_heap);
const VictimRole kClearsAfterAFailedClose("clears-after-a-failed-close",
                                          clear_after_a_failed_close);
const VictimRole kStaysInUpdates("stays-in-updates", run_and_exit<stay_in_updates>);
const VictimRole kWritesOnce("writes-once", run_and_exit<write_once>);
const VictimRole kLeavesAWriter("leaves-a-writer", run_and_exit<leave_a_writer_running>);
const VictimRole kSharesAMutex("shares-a-mutex", run_and_exit<share_a_mutex>);
const VictimRole kJoinsLate("joins-late", run_and_exit<join_a_writer_late>);
const VictimRole kWritesLate("writes-late", run_and_exit<write_late>);
const VictimRole kEndsAnUpdateLate("ends-an-update-late", run_and_exit<end_an_update_late>);

TEST_F(LastFlush, OfAnExitSavesWhatOtherThreadsHaveWritten) {
  Victim victim(kLeavesAWriter, 0);
  ASSERT_EQ(victim.wait(), 0);
  EXPECT_GE(Receipts::count_saved(), victim.progress().started);
}

TEST_F(LastFlush, OfAnExitLetsInAWriterWhoseMutexAnUpdateNeeds) {
  ASSERT_EQ(Victim(kSharesAMutex, 0).wait(), 0);
  EXPECT_EQ(Receipts::count_saved(), 1);
}

TEST_F(LastFlush, OfAnExitIsRepeatedForLateWrites) {
  for (const VictimRole* role : {&kWritesLate, &kJoinsLate, &kEndsAnUpdateLate}) {
    Victim victim(*role, 0);
    ASSERT_EQ(victim.wait(), 0) << role->name;
    EXPECT_EQ(Receipts::count_saved(), victim.progress().started) << role->name;
  }
}

TEST_F(LastFlush, OfAnExitPassesUpdatesOfElementsThatAreStuck) {
  Victim victim(kStaysInUpdates, 0);
  ASSERT_EQ(victim.wait(), 0);
  EXPECT_EQ(Receipts::count_saved(), victim.progress().started);
}

TEST_F(LastFlush, OfAnExitSavesWhatWasWrittenBeforeUpdatesThatAreStuck) {
  for (const std::uint64_t ends_heap : {0, 1}) {
    Victim victim(kStaysInValues, ends_heap);
    ASSERT_EQ(victim.wait(), 0);
    Heap heap = Heap::open("last");
    EXPECT_EQ((heap.root<HashMap<int, int>>("hashed").get(0)), 1);
    EXPECT_EQ((heap.root<OrderedMap<int, int>>("ordered").get(0)), 1);
    EXPECT_EQ(heap.root<int>("number").load(), 1);
    EXPECT_EQ(heap.root<List<int>>("list").pop_front(), 1);
    heap.close();
    EXPECT_EQ(Receipts::count_saved(), victim.progress().started);
  }
}

TEST_F(LastFlush, KnownBugOfAnExitSavesOnlyOtherSequencesEndsBesideAStuckPop) {
  ASSERT_EQ(Victim(kStaysInAPop, 0).wait(), EX_IOERR);
  // A known bug: journal/bugs/exit-beside-a-stuck-call-loses-the-ends-of-sequences.md.
  EXPECT_TRUE(Heap::open("last").root<Queue<int>>("stuck").empty());
  EXPECT_EQ(Receipts::count_saved(), 10U);
}

TEST_F(LastFlush, OfADestructorDoesNotWaitForAStuckPopToEnd) {
  ASSERT_EQ(Victim(kEndsBesideAPop, 0).wait(), EX_IOERR);
  EXPECT_EQ(Receipts::count_saved(), 10U);
}

TEST_F(LastFlush, OfAStaticHeapLeavesUpdatesOfOtherHeapsAlone) {
  Victim victim(kEndsAnotherStaticHeap, 0);
  ASSERT_EQ(victim.wait(), 0);
  EXPECT_EQ(Receipts::count_saved(), victim.progress().started);
}

TEST_F(LastFlush, OfAnExitIsExcusedByAFailedCloseOnlyUntilTheNextChange) {
  EXPECT_EQ(Victim(kClearsAfterAFailedClose, 0).wait(), EX_IOERR);
}

TEST_F(LastFlush, OfAnExitIsNotExcusedAfterAPushThatTakesNoPin) {
  EXPECT_EQ(Victim(kPushesAfterAFailedClose, 0).wait(), EX_IOERR);
}

TEST_F(LastFlush, OfAnExitUndoesATasksMoveThatWaitsForItsMark) {
  for (const std::uint64_t swaps : {0, 1}) {
    EXPECT_EQ(Victim(kExitsWhileMarking, swaps).wait(), 0) << swaps;
    Heap heap = Heap::open("last");
    const Errand slot = heap.root<Vector<Errand>>("slots").at(0);
    const Errand errand = heap.root<HashMap<int, Errand>>("errands").get(0).value_or(Errand{});
    EXPECT_TRUE(slot.serial == 1 && slot.payload.load() == 2) << swaps;
    EXPECT_TRUE(errand.serial == 1 && errand.payload.load() == 2) << swaps;
    heap.destroy();
  }
}

TEST_F(LastFlush, OfAnExitIsMadeWhateverTheStatus) {
  ASSERT_EQ(Victim(kWritesOnce, 3).wait(), 3);
  EXPECT_EQ(Receipts::count_saved(), 1U);
}

}  // namespace
}  // namespace farheap::testing
