// Pipelines whose threads stop polling, end, fork or exit while visits are in progress.
#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <chrono>
#include <cstdlib>
#include <future>
#include <optional>
#include <thread>
#include <vector>

#include "farheap/pipeline.hpp"
#include "farheap/task.hpp"
#include "support/small_heap.hpp"
#include "support/victim.hpp"

namespace farheap::testing {
namespace {

struct Twins {
  std::uint64_t first = 0;
  std::uint64_t second = 0;

  friend bool operator==(const Twins&, const Twins&) = default;
};
using TwinMap = HashMap<std::uint64_t, Twins>;

template <bool kIsNoexcept>
struct Raise {
  /// Whether to exit when the change is half made.
  using Note = bool;
  static void update(std::uint64_t /*key*/, Twins& twins, Note& exits) noexcept(kIsNoexcept) {
    ++twins.first;
    if (exits) std::exit(0);  // NOLINT(concurrency-mt-unsafe)
    ++twins.second;
  }
};
template <bool kIsNoexcept = false>
using Raises = Pipeline<std::uint64_t, Twins, Raise<kIsNoexcept>>;

/// Keys 0 and 1 are saved as ones, and are twos now.
TwinMap unsaved_twos(Heap& heap) {
  auto map = heap.root<TwinMap>("twins");
  for (const std::uint64_t key : {0U, 1U}) map.put(key, {1, 1});
  heap.flush();
  for (const std::uint64_t key : {0U, 1U}) map.put(key, {2, 2});
  return map;
}

template <class Line>
void start_raise(Line& pipeline, bool exits = false) {
  const typename Line::Visit visit{.key = 0, .note = exits, .writes = true};
  pipeline.start({&visit, 1}, [](auto, const auto&) {});
}

/// Keeps the visit from its key for so long that it is left to a task.
template <class Line>
void hold_up(Line& pipeline, const TwinMap& map) {
  const auto guard = map.find(0);
  for (int polls = 0; polls < 30; ++polls) {
    pipeline.poll();
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
}

template <bool kIsNoexcept>
void exit_in_visitor(Progress& /*progress*/, std::uint64_t is_held_up) {
  static Heap heap = open_small_heap();
  static const TwinMap map = unsaved_twos(heap);
  static Raises<kIsNoexcept> pipeline(map);
  start_raise(pipeline, true);
  if (is_held_up != 0) hold_up(pipeline, map);
  pipeline.wait();
}
const VictimRole kExitsInVisitor("exits-in-visitor", exit_in_visitor<false>);
const VictimRole kExitsInNoexceptVisitor("exits-in-noexcept-visitor", exit_in_visitor<true>);

struct StayHalfWay {
  using Note = bool;
  void update(std::uint64_t /*key*/, Twins& twins, Note& /*note*/) const noexcept {
    ++twins.first;
    *is_inside = true;
    for (;;) std::this_thread::sleep_for(std::chrono::hours(1));
  }

  std::atomic<bool>* is_inside = nullptr;
};

// With no end to the timeout, a flush that waits for the visitor hangs the test.
const VictimRole kExitsBesideVisitor("exits-beside-visitor", [](Progress&,
                                                                std::uint64_t is_held_up) {
  Heap heap = Heap::open("test", {.timeout = std::chrono::hours(1)});
  const TwinMap map = unsaved_twos(heap);
  std::atomic<bool> is_inside{false};
  std::thread([&] {
    // LeakSanitizer does not look at the stack of a thread that stays in a task.
    static auto& pipeline =
        *new Pipeline<std::uint64_t, Twins, StayHalfWay>(map, StayHalfWay{&is_inside});
    start_raise(pipeline);
    if (is_held_up != 0) hold_up(pipeline, map);
    pipeline.wait();
  }).detach();
  wait_until([&] { return is_inside.load(); });
  std::exit(0);  // NOLINT(concurrency-mt-unsafe)
});

class PipelineEndingTest : public SmallHeapTest {
 protected:
  std::optional<Twins> twins(std::uint64_t key) { return heap().root<TwinMap>("twins").get(key); }
};

TEST_F(PipelineEndingTest, AnExitInAVisitorUndoesItsChangeAndSavesEarlierWrites) {
  for (const std::uint64_t is_held_up : {0U, 1U}) {
    EXPECT_EQ(Victim(kExitsInVisitor, is_held_up).wait(), 0) << is_held_up;
    EXPECT_EQ(twins(0), (Twins{2, 2})) << is_held_up;
    close_heap();
  }
}

TEST_F(PipelineEndingTest, AnExitBesideAVisitorThatStaysSavesTheValueFromBeforeIt) {
  for (const std::uint64_t is_held_up : {0U, 1U}) {
    EXPECT_EQ(Victim(kExitsBesideVisitor, is_held_up).wait(), 0) << is_held_up;
    EXPECT_EQ(twins(0), (Twins{2, 2})) << is_held_up;
    close_heap();
  }
}

TEST_F(PipelineEndingTest, AnExitInANoexceptVisitorDoesTheSame) {
  for (const std::uint64_t is_held_up : {0U, 1U}) {
    EXPECT_EQ(Victim(kExitsInNoexceptVisitor, is_held_up).wait(), 0) << is_held_up;
    EXPECT_EQ(twins(0), (Twins{2, 2})) << is_held_up;
    EXPECT_EQ(twins(1), (Twins{2, 2})) << is_held_up;
    close_heap();
  }
}

TEST_F(PipelineEndingTest, AThreadLocalOneFinishesItsVisitsAsItsThreadEnds) {
  const TwinMap map = unsaved_twos(heap());
  // This thread frees a lower thread number than the pipeline's.
  std::promise<void> has_number;
  std::promise<void> may_end;
  std::jthread earlier([&] {
    map.get(1);
    has_number.set_value();
    may_end.get_future().wait();
  });
  has_number.get_future().wait();
  std::jthread([&] {
    thread_local Raises<> pipeline(map);
    start_raise(pipeline);
    hold_up(pipeline, map);
    may_end.set_value();
    earlier.join();
  }).join();
  EXPECT_EQ(twins(0), (Twins{3, 3}));
}

TEST_F(PipelineEndingTest, AVisitThatIsATaskOfAnotherLiveThreadFailsAndNeverRuns) {
  const TwinMap map = unsaved_twos(heap());
  std::optional<Raises<>> pipeline(std::in_place, map);
  start_raise(*pipeline);
  hold_up(*pipeline, map);
  on_new_thread([&] { pipeline.reset(); });
  yield();
  EXPECT_THROW(heap().flush(), UnseenFailure);
  EXPECT_EQ(twins(0), (Twins{2, 2}));
}

TEST_F(PipelineEndingTest, OneThatOutlivesItsThreadFinishesItsVisitsAsItEnds) {
  const TwinMap map = unsaved_twos(heap());
  {
    Raises<> pipeline(map);
    std::jthread([&] { start_raise(pipeline); }).join();
  }
  EXPECT_EQ(twins(0), (Twins{3, 3}));
}

TEST_F(PipelineEndingTest, AThreadThatStopsPollingKeepsNoReaderOut) {
  const TwinMap map = unsaved_twos(heap());
  Raises<> pipeline(map);
  start_raise(pipeline);
  hold_up(pipeline, map);
  EXPECT_EQ(std::async(std::launch::async, [&] { return map.get(0); }).get(), (Twins{2, 2}));
  pipeline.wait();
  EXPECT_EQ(twins(0), (Twins{3, 3}));
}

TEST_F(PipelineEndingTest, AChildCallsNoneOfItsParentsFunctions) {
  Raises<> pipeline(unsaved_twos(heap()));
  pid_t child = -1;
  pipeline.start({}, [&](auto, const auto&) { child = fork(); });
  pipeline.start({}, [&](auto, const auto&) {
    if (child == 0) _exit(1);
  });
  try {
    pipeline.wait();
  } catch (const Forked&) {
    _exit(child == 0 ? 0 : 1);
  }
  if (child == 0) _exit(2);
  int status = -1;
  ASSERT_EQ(waitpid(child, &status, 0), child);
  EXPECT_EQ(status, 0);
}

TEST_F(PipelineEndingTest, AVisitorsChildLeavesTheDestructor) {
  struct Fork {
    using Note = pid_t*;
    static void read(std::uint64_t /*key*/, const Twins& /*twins*/, Note& child) {
      if (*child == -1) *child = fork();
      if (*child == 0) alarm(30);
    }
  };
  using Forks = Pipeline<std::uint64_t, Twins, Fork>;
  const TwinMap map = unsaved_twos(heap());
  map.ref(1).evict();
  pid_t child = -1;
  const std::vector<Forks::Visit> visits = {{0, &child}, {1, &child}};
  Forks(map).start(visits, [](auto, const auto&) {});
  if (child == 0) _exit(0);
  int status = -1;
  ASSERT_EQ(waitpid(child, &status, 0), child);
  EXPECT_EQ(status, 0);
}

}  // namespace
}  // namespace farheap::testing
