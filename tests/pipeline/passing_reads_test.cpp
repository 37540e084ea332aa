// Visits to objects that are not worth keeping, which run on their fetches' trays.
#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <chrono>
#include <cstdlib>
#include <functional>
#include <mutex>
#include <span>
#include <stdexcept>
#include <string>
#include <thread>
#include <vector>

#include "base/pause_point.hpp"
#include "farheap/pipeline.hpp"
#include "farheap/task.hpp"
#include "runtime/heap/core_heap.hpp"
#include "runtime/heap/core_space.hpp"
#include "support/small_heap.hpp"
#include "support/victim.hpp"

namespace farheap::testing {
namespace {

struct Sheet {
  std::uint64_t number = 0;
  std::array<char, 900> rest{};
};
using Sheets = HashMap<std::uint64_t, Sheet>;

struct ReadNumber {
  using Note = std::uint64_t;
  void read(std::uint64_t /*key*/, const Sheet& sheet, Note& note) const {
    if (*first) (*first)();
    note = sheet.number;
  }

  const std::function<void()>* first = nullptr;
};
using NumberReads = Pipeline<std::uint64_t, Sheet, ReadNumber>;

/// A full cache whose new objects are never used again. Each sheet's number starts as its key.
class ColdReader {
 public:
  explicit ColdReader(Heap& heap) : map(heap.root<Sheets>("sheets")) {}

  void start(std::uint64_t key) {
    const NumberReads::Visit visit{key};
    pipeline_.start({&visit, 1}, [this](auto visits, const auto&) { last_ = visits[0]; });
  }
  NumberReads::Visit finish() {
    pipeline_.wait();
    return last_;
  }
  /// Returns the key of a visit whose value has come to its tray, and has not yet been read.
  std::uint64_t fill_tray() {
    for (;; finish()) {
      const std::uint64_t key = keys_++;
      map.put(key, {key});
      map.ref(key).evict();
      make_objects_pass();
      start(key);
      pipeline_.poll();
      const runtime::Fetch* fetch = nullptr;
      while ((fetch = fetch_of(key)) != nullptr && fetch->tray_state != runtime::TrayState::kFull)
        std::this_thread::yield();
      if (fetch != nullptr) return key;
    }
  }
  /// Runs `action` in a visitor whose value is in a tray. A slow thread's visit becomes a task.
  NumberReads::Visit visit_tray(const std::function<void(std::uint64_t key)>& action) {
    for (bool has_run = false; !has_run; in_visitor_ = nullptr) {
      const std::uint64_t key = fill_tray();
      in_visitor_ = [&] {
        has_run = fetch_of(key) != nullptr;
        if (has_run) action(key);
      };
      finish();
    }
    return last_;
  }

  void report_no_reuse() const {
    constexpr std::size_t kUnused = 100'000;
    for (int i = 0; i < 10; ++i) {
      engine_.store().admission.learn(
          {.objects = kUnused, .weight = kUnused * runtime::SizeBias::weight_of(sizeof(Sheet))});
    }
  }

  Sheets map;

 private:
  void make_objects_pass() {
    do {
      for (int i = 0; i < 100; ++i, ++keys_) {
        map.put(keys_, {keys_});
        map.get(keys_);
      }
      report_no_reuse();
    } while (!engine_.store().admission.lets_pass());
  }
  const runtime::Fetch* fetch_of(std::uint64_t key) const {
    const std::uint64_t content =
        engine_.store().index.peek(space_.hash({reinterpret_cast<const char*>(&key), sizeof key}));
    return runtime::Index::is_fetch(content)
               ? &engine_.fetches().at(runtime::Index::fetch_of(content))
               : nullptr;
  }

  runtime::CoreSpace& space_ = runtime::core_of(map.space());
  runtime::Engine& engine_ = space_.heap().engine();
  std::function<void()> in_visitor_;
  NumberReads pipeline_{map, {&in_visitor_}};
  NumberReads::Visit last_{};
  std::uint64_t keys_ = 1;
};

class PassingReadTest : public SmallHeapTest {};

TEST_F(PassingReadTest, AnObjectIsKeptOnlyOnceItHasComeBack) {
  ColdReader reader(heap());
  const NumberReads::Visit first = reader.visit_tray([](std::uint64_t) {});
  EXPECT_EQ(first.note, first.key);
  EXPECT_FALSE(reader.map.ref(first.key).is_local());
  const std::uint64_t misses = heap().stats().total.misses;
  for (int i = 0; i < 10; ++i) {
    reader.start(first.key);
    EXPECT_EQ(reader.finish().note, first.key);
  }
  EXPECT_TRUE(reader.map.ref(first.key).is_local());
  EXPECT_LT(heap().stats().total.misses - misses, 10U);
}

TEST_F(PassingReadTest, ATrayIsNotReadOnceANewerValueHasComeAndGone) {
  ColdReader reader(heap());
  const std::uint64_t key = reader.fill_tray();
  reader.map.put(key, {0});
  reader.map.ref(key).evict();
  EXPECT_EQ(reader.finish().note, 0U);
}

TEST_F(PassingReadTest, ATrayIsNotReadAfterAClear) {
  ColdReader reader(heap());
  reader.fill_tray();
  reader.map.clear();
  EXPECT_EQ(reader.finish().outcome, VisitOutcome::kAbsent);
}

TEST_F(PassingReadTest, APipelineThatStopsPollingKeepsNobodyFromItsTraysObject) {
  ColdReader reader(heap());
  const std::uint64_t key = reader.fill_tray();
  reader.map.update(key, [](Sheet& sheet) { ++sheet.number; });
  EXPECT_EQ(reader.finish().note, key + 1);
}

TEST_F(PassingReadTest, WritersWaitForTheVisitor) {
  ColdReader reader(heap());
  for (const bool is_blind : {true, false}) {
    PauseGate waiting("tray.awaited");
    std::atomic<bool> has_written = false;
    std::jthread writer;
    const NumberReads::Visit visit = reader.visit_tray([&](std::uint64_t key) {
      writer = std::jthread([&, key] {
        is_blind ? reader.map.put(key, {0})
                 : void(reader.map.update(key, [](Sheet& sheet) { sheet.number = 0; }));
        has_written = true;
      });
      while (!waiting.reached() && !has_written) std::this_thread::yield();
      EXPECT_FALSE(has_written) << is_blind;
      waiting.release();
    });
    writer.join();
    EXPECT_EQ(visit.note, visit.key);
    EXPECT_EQ(reader.map.get(visit.key)->number, 0U);
  }
}

TEST_F(PassingReadTest, AVisitorThatThrowsLeavesItsObjectFree) {
  ColdReader reader(heap());
  const NumberReads::Visit visit =
      reader.visit_tray([](std::uint64_t) { throw std::runtime_error("no"); });
  EXPECT_EQ(visit.outcome, VisitOutcome::kFailed);
  EXPECT_EQ(reader.map.get(visit.key)->number, visit.key);
}

TEST_F(PassingReadTest, PutsThatWaitForTheVisitorHoldNoMemory) {
  constexpr unsigned kPuts = 256;
  const std::string large(2 * kSmallBudgetBytes / kPuts, 'x');
  ColdReader reader(heap());
  const ObjectSpace space = reader.map.space();
  std::atomic<unsigned> waiting_or_ended = 0;
  const PauseAction count("tray.awaited", [&] { ++waiting_or_ended; });
  const auto put = [&](std::uint64_t key) {
    EXPECT_NO_THROW(space.put({reinterpret_cast<const char*>(&key), sizeof key}, large));
    ++waiting_or_ended;
  };
  std::jthread writer;
  reader.visit_tray([&](std::uint64_t key) {
    writer = std::jthread([&, key] {
      TaskGroup tasks;
      for (unsigned i = 0; i < kPuts; ++i) {
        tasks.spawn([&] { put(key); });
        // A put that finds no credit fetches its object first, and so takes no memory anyway.
        sleep_for(std::chrono::milliseconds(1));
      }
      tasks.wait();
    });
    while (waiting_or_ended < kPuts) std::this_thread::yield();
  });
}

TEST_F(PassingReadTest, ATrayIsNotReadAfterTheHeapHasClosed) {
  ColdReader reader(heap());
  reader.fill_tray();
  close_heap();
  EXPECT_EQ(reader.finish().outcome, VisitOutcome::kFailed);
}

/// The writes to one sheet, which take turns. Each stores its own number.
struct SheetWrites {
  std::mutex turn;
  std::atomic<std::uint64_t> begun = 0;
  std::atomic<std::uint64_t> stored = 0;
};

struct CheckNumber {
  using Note = const SheetWrites*;
  void read(std::uint64_t key, const Sheet& sheet, Note& writes) const {
    if (key % 16 == 0) {
      *invited = key;  // A writer who failed to wait would end first.
      std::this_thread::sleep_for(std::chrono::milliseconds(2));
    }
    EXPECT_GE(sheet.number, writes->stored) << key;
    EXPECT_LE(sheet.number, writes->begun) << key;
  }

  std::atomic<std::uint64_t>* invited = nullptr;
};

/// The parameter is how many threads in a row visit each key.
class ColdObjectTest : public PassingReadTest, public ::testing::WithParamInterface<unsigned> {};
INSTANTIATE_TEST_SUITE_P(Readers, ColdObjectTest, ::testing::Values(1, 3));

TEST_P(ColdObjectTest, ThreadsThatMeetAtColdObjectsSeeTheNewestValues) {
  constexpr std::uint64_t kFirstKey = 1'000'000'000;
  constexpr std::uint64_t kInProgress = 4;
  ColdReader reader(heap());
  std::vector<SheetWrites> writes(3000);
  // These leave no ghosts, for which they would be kept when they came back.
  for (std::uint64_t i = 0; i < writes.size(); ++i)
    reader.map.put(kFirstKey + i, {}, Access::kOnce);
  reader.visit_tray([](std::uint64_t) {});
  heap().flush();
  for (std::uint64_t i = 0; i < writes.size(); ++i) reader.map.ref(kFirstKey + i).evict();

  std::atomic<std::uint64_t> next = 2 * kInProgress * GetParam();
  const auto write = [&](std::uint64_t i, Dice& dice) {
    SheetWrites& its = writes[i];
    const std::lock_guard turn(its.turn);
    if (dice.one_in(2)) {
      reader.map.put(kFirstKey + i, {++its.begun}, Access::kOnce);
      ++its.stored;
    } else {
      reader.map.update(kFirstKey + i,
                        [&](Sheet& sheet) { its.stored = sheet.number = ++its.begun; });
    }
    if (dice.one_in(2)) reader.map.ref(kFirstKey + i).evict();
  };
  std::atomic<std::uint64_t> invited = 0;
  const std::jthread guest([&](const std::stop_token& stop) {
    for (Dice dice(3); !stop.stop_requested();) {
      if (const std::uint64_t key = invited.exchange(0)) write(key - kFirstKey, dice);
      std::this_thread::sleep_for(std::chrono::microseconds(100));
    }
  });
  on_threads(3, [&](unsigned thread) {
    using Checks = Pipeline<std::uint64_t, Sheet, CheckNumber>;
    Checks pipeline(reader.map, {&invited});
    Dice dice(thread);
    for (std::uint64_t i = 0; (i = next++ / GetParam()) < writes.size();) {
      const Checks::Visit visit{kFirstKey + i, &writes[i]};
      const std::array twice{visit, visit};
      pipeline.start(std::span(twice).first(dice.one_in(4) ? 2 : 1), [](auto visits, const auto&) {
        for (const auto& each : visits) EXPECT_EQ(each.outcome, VisitOutcome::kVisited);
      });
      pipeline.poll();
      if (dice.one_in(2)) write(i - dice.below(2 * kInProgress), dice);
      pipeline.wait(kInProgress);
      reader.report_no_reuse();
    }
    pipeline.wait();
  });
}

void fork_at_tray(Progress& /*progress*/, std::uint64_t /*argument*/) {
  Heap heap = open_small_heap();
  pid_t child = -1;
  try {
    ColdReader reader(heap);
    const NumberReads::Visit visit = reader.visit_tray([&](std::uint64_t) { child = fork(); });
    int status = -1;
    if (child > 0) waitpid(child, &status, 0);
    std::_Exit(status == 0 && visit.note == visit.key ? 0 : 1);
  } catch (const Forked&) {
    std::_Exit(child == 0 ? 0 : 1);
  }
}
const VictimRole kForksAtTray("forks-at-tray", fork_at_tray);

TEST_F(PassingReadTest, AVisitorThatForksGoesOnOnlyInTheParent) {
  EXPECT_EQ(Victim(kForksAtTray, 0).wait(), 0);
}

void exit_at_tray(Progress& /*progress*/, std::uint64_t /*argument*/) {
  static Heap heap = open_small_heap();
  static ColdReader reader(heap);
  static std::uint64_t visited = 0;
  reader.visit_tray([](std::uint64_t key) {
    visited = key;
    if (std::atexit([] { reader.map.put(0, *reader.map.get(visited)); }) == 0)
      std::exit(0);  // NOLINT(concurrency-mt-unsafe)
  });
}
const VictimRole kExitsAtTray("exits-at-tray", exit_at_tray);

TEST_F(PassingReadTest, AVisitorThatExitsLeavesItsObjectToExitHandlers) {
  EXPECT_EQ(Victim(kExitsAtTray, 0).wait(), 0);
  EXPECT_TRUE(heap().root<Sheets>("sheets").contains(0));
}

}  // namespace
}  // namespace farheap::testing
