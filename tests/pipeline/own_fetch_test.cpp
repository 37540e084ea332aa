// A pipeline's own fetches, and its visits to objects that are not worth keeping, which run on the
// reply.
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
  /// Returns the key of a new remote object.
  std::uint64_t make_cold() {
    const std::uint64_t key = keys_++;
    map.put(key, {key});
    map.ref(key).evict();
    make_objects_pass();
    return key;
  }
  /// Starts a visit to one. The first turn sends its read.
  std::uint64_t start_cold() {
    const std::uint64_t key = make_cold();
    start(key);
    return key;
  }
  /// Returns the key of a visit whose own fetch is under way.
  std::uint64_t start_own_fetch() {
    for (;; finish()) {
      const std::uint64_t key = start_cold();
      pipeline_.poll();
      if (const runtime::Fetch* fetch = fetch_of(key); fetch && !fetch->is_for_anyone()) return key;
    }
  }
  /// Holds a visit's thread at `point` of its own fetch, while another runs `action`.
  NumberReads::Visit visit_beside(const std::string& point,
                                  const std::function<void(std::uint64_t key)>& action) {
    for (bool has_run = false; !has_run;) {
      const std::uint64_t key = start_cold();
      const PauseAction pause(point, [&] {
        if (!std::exchange(has_run, true)) on_new_thread([&] { action(key); });
      });
      finish_slowly();
    }
    return last_;
  }
  /// Runs `action` in a visitor whose value is on the reply. A slow one's read is shared.
  NumberReads::Visit visit_reply(const std::function<void(std::uint64_t key)>& action) {
    for (bool has_run = false; !has_run; in_visitor_ = nullptr) {
      const std::uint64_t key = start_cold();
      in_visitor_ = [&] {
        has_run = fetch_of(key) != nullptr;
        if (has_run) action(key);
      };
      finish_slowly();
    }
    return last_;
  }

  /// Unlike `is_local`, it counts one that came while eviction was behind, into the reserve.
  bool has_entry(std::uint64_t key) const {
    return runtime::Index::is_entry_for(engine_.store().index.peek(hash_of(key)), hash_of(key));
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
  /// A reply that is there when the thread comes back is never late.
  void finish_slowly() {
    pipeline_.poll();
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
    finish();
  }
  void make_objects_pass() {
    do {
      for (int i = 0; i < 100; ++i, ++keys_) {
        map.put(keys_, {keys_});
        map.get(keys_);
      }
      report_no_reuse();
    } while (!engine_.store().admission.lets_pass());
  }
  std::uint64_t hash_of(std::uint64_t key) const {
    return space_.hash({reinterpret_cast<const char*>(&key), sizeof key});
  }
  const runtime::Fetch* fetch_of(std::uint64_t key) const {
    const std::uint64_t content = engine_.store().index.peek(hash_of(key));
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

class OwnFetchTest : public SmallHeapTest {};

TEST_F(OwnFetchTest, AnObjectIsKeptOnlyOnceItHasComeBack) {
  ColdReader reader(heap());
  const NumberReads::Visit first = reader.visit_reply([](std::uint64_t) {});
  EXPECT_EQ(first.note, first.key);
  EXPECT_FALSE(reader.has_entry(first.key));
  const std::uint64_t misses = heap().stats().total.misses;
  for (int i = 0; i < 10; ++i) {
    reader.start(first.key);
    EXPECT_EQ(reader.finish().note, first.key);
  }
  EXPECT_TRUE(reader.has_entry(first.key));
  EXPECT_LT(heap().stats().total.misses - misses, 10U);
}

/// The parameter is where the fetch's thread stops.
class StoppedOwnerTest : public OwnFetchTest, public ::testing::WithParamInterface<std::string> {};
INSTANTIATE_TEST_SUITE_P(Points, StoppedOwnerTest,
                         ::testing::Values("direct.sending", "direct.answered",
                                           "reading.beginning"));

TEST_P(StoppedOwnerTest, AReplyIsNotUsedOnceANewerValueHasComeAndGone) {
  ColdReader reader(heap());
  const NumberReads::Visit visit = reader.visit_beside(GetParam(), [&](std::uint64_t key) {
    reader.map.put(key, {0});
    reader.map.ref(key).evict();
  });
  EXPECT_EQ(visit.outcome, VisitOutcome::kVisited);
  EXPECT_EQ(visit.note, 0U);
}

TEST_P(StoppedOwnerTest, AReplyIsNotUsedAfterAClear) {
  ColdReader reader(heap());
  EXPECT_EQ(reader.visit_beside(GetParam(), [&](std::uint64_t) { reader.map.clear(); }).outcome,
            VisitOutcome::kAbsent);
}

TEST_P(StoppedOwnerTest, ItKeepsNobodyFromTheObject) {
  ColdReader reader(heap());
  const NumberReads::Visit visit = reader.visit_beside(GetParam(), [&](std::uint64_t key) {
    reader.map.update(key, [](Sheet& sheet) { ++sheet.number; });
  });
  EXPECT_EQ(visit.note, visit.key + 1);
}

TEST_P(StoppedOwnerTest, ItKeepsNoOtherPipelineFromTheObject) {
  ColdReader reader(heap());
  const NumberReads::Visit visit = reader.visit_beside(GetParam(), [&](std::uint64_t key) {
    const std::function<void()> nothing;
    NumberReads other(reader.map, {&nothing});
    const NumberReads::Visit same{key};
    other.start({&same, 1}, [&](auto visits, const auto&) { EXPECT_EQ(visits[0].note, key); });
    other.wait();
  });
  EXPECT_EQ(visit.note, visit.key);
}

TEST_F(OwnFetchTest, APipelineThatStopsPollingKeepsNobodyFromItsObject) {
  ColdReader reader(heap());
  const std::uint64_t key = reader.start_own_fetch();
  reader.map.update(key, [](Sheet& sheet) { ++sheet.number; });
  EXPECT_EQ(reader.finish().note, key + 1);
}

/// A read brings back how many updates have run.
struct CountUpdates {
  using Note = int;
  void read(std::uint64_t key, const Sheet& /*sheet*/, Note& note) const {
    // The turn's replies come meanwhile.
    if (key == 0) std::this_thread::sleep_for(std::chrono::milliseconds(2));
    note = *updates;
  }
  void update(std::uint64_t /*key*/, Sheet& /*sheet*/, Note& /*note*/) const { ++*updates; }

  int* updates = nullptr;
};

// The update loses its object after every turn, until it goes back to its sender unmade. One of the
// reads gets its own reply in just that turn.
TEST_F(OwnFetchTest, AReadOnItsReplyDoesNotOvertakeAnUpdate) {
  using Counting = Pipeline<std::uint64_t, Sheet, CountUpdates>;
  constexpr int kMostTurns = 8;
  ColdReader reader(heap());
  int updates = 0;
  Counting pipeline(reader.map, {&updates});
  for (int attempt = 0; attempt < 5 * kMostTurns; ++attempt) {
    const std::uint64_t key = reader.make_cold();
    const std::array<Counting::Visit, 3> visits{{{.key = key, .writes = true}, {key}, {0}}};
    pipeline.start(std::span(visits).first(1), [](auto, const auto&) {});
    for (int turn = 0; turn <= attempt % kMostTurns; ++turn) {
      pipeline.poll();
      reader.map.put(key, {}, Access::kOnce);
      reader.map.ref(key).evict();
    }
    reader.map.put(0, {});
    pipeline.start(std::span(visits).last(2),
                   [=](auto done, const auto&) { EXPECT_EQ(done[0].note, attempt + 1); });
    pipeline.wait();
  }
}

TEST_F(OwnFetchTest, WritersWaitForTheVisitor) {
  ColdReader reader(heap());
  for (const bool is_blind : {true, false}) {
    PauseGate waiting("reading.awaited");
    std::atomic<bool> has_written = false;
    std::jthread writer;
    const NumberReads::Visit visit = reader.visit_reply([&](std::uint64_t key) {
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

TEST_F(OwnFetchTest, AVisitorThatThrowsLeavesItsObjectFree) {
  ColdReader reader(heap());
  const NumberReads::Visit visit =
      reader.visit_reply([](std::uint64_t) { throw std::runtime_error("no"); });
  EXPECT_EQ(visit.outcome, VisitOutcome::kFailed);
  EXPECT_EQ(reader.map.get(visit.key)->number, visit.key);
}

TEST_F(OwnFetchTest, PutsThatWaitForTheVisitorHoldNoMemory) {
  constexpr unsigned kPuts = 256;
  const std::string large(2 * kSmallBudgetBytes / kPuts, 'x');
  ColdReader reader(heap());
  const ObjectSpace space = reader.map.space();
  std::atomic<unsigned> waiting_or_ended = 0;
  const PauseAction count("reading.awaited", [&] { ++waiting_or_ended; });
  const auto put = [&](std::uint64_t key) {
    EXPECT_NO_THROW(space.put({reinterpret_cast<const char*>(&key), sizeof key}, large));
    ++waiting_or_ended;
  };
  std::jthread writer;
  reader.visit_reply([&](std::uint64_t key) {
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

TEST_F(OwnFetchTest, AReplyIsNotUsedAfterTheHeapHasClosed) {
  ColdReader reader(heap());
  reader.start_own_fetch();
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
class ColdObjectTest : public OwnFetchTest, public ::testing::WithParamInterface<unsigned> {};
INSTANTIATE_TEST_SUITE_P(Readers, ColdObjectTest, ::testing::Values(1, 3));

TEST_P(ColdObjectTest, ThreadsThatMeetAtColdObjectsSeeTheNewestValues) {
  constexpr std::uint64_t kFirstKey = 1'000'000'000;
  constexpr std::uint64_t kInProgress = 4;
  ColdReader reader(heap());
  std::vector<SheetWrites> writes(3000);
  // These leave no ghosts, for which they would be kept when they came back.
  for (std::uint64_t i = 0; i < writes.size(); ++i)
    reader.map.put(kFirstKey + i, {}, Access::kOnce);
  reader.visit_reply([](std::uint64_t) {});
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

void fork_on_reply(Progress& /*progress*/, std::uint64_t /*argument*/) {
  Heap heap = open_small_heap();
  pid_t child = -1;
  try {
    ColdReader reader(heap);
    const NumberReads::Visit visit = reader.visit_reply([&](std::uint64_t) { child = fork(); });
    int status = -1;
    if (child > 0) waitpid(child, &status, 0);
    std::_Exit(status == 0 && visit.note == visit.key ? 0 : 1);
  } catch (const Forked&) {
    std::_Exit(child == 0 ? 0 : 1);
  }
}
const VictimRole kForksOnReply("forks-on-reply", fork_on_reply);

TEST_F(OwnFetchTest, AVisitorThatForksGoesOnOnlyInTheParent) {
  EXPECT_EQ(Victim(kForksOnReply, 0).wait(), 0);
}

void exit_on_reply(Progress& /*progress*/, std::uint64_t /*argument*/) {
  static Heap heap = open_small_heap();
  static ColdReader reader(heap);
  static std::uint64_t visited = 0;
  reader.visit_reply([](std::uint64_t key) {
    visited = key;
    if (std::atexit([] { reader.map.put(0, *reader.map.get(visited)); }) == 0)
      std::exit(0);  // NOLINT(concurrency-mt-unsafe)
  });
}
const VictimRole kExitsOnReply("exits-on-reply", exit_on_reply);

TEST_F(OwnFetchTest, AVisitorThatExitsLeavesItsObjectToExitHandlers) {
  EXPECT_EQ(Victim(kExitsOnReply, 0).wait(), 0);
  EXPECT_TRUE(heap().root<Sheets>("sheets").contains(0));
}

}  // namespace
}  // namespace farheap::testing
