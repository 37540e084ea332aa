// Static objects end after the thread's own, and after `exit` has abandoned its calls and tasks.
#include <sysexits.h>

#include <array>
#include <atomic>
#include <chrono>
#include <cstdlib>
#include <functional>
#include <string>
#include <thread>

#include "farheap/farheap.hpp"
#include "support/as_named.hpp"
#include "support/pool_test.hpp"
#include "support/victim.hpp"

namespace farheap::testing {
namespace {

using namespace std::chrono_literals;
using ExitNumbers = HashMap<int, int>;
using ExitTexts = HashMap<int, std::string>;

constexpr int kPutsBeforeHandler = 100;

[[noreturn]] void exit_with(int status = 0) { std::exit(status); }  // NOLINT(concurrency-mt-unsafe)

struct Holding {
  UniqueField<int> number;
};

// With no end to the timeout, a wait for what `exit` has abandoned hangs the test.
struct StaticApp {
  explicit StaticApp(std::chrono::milliseconds timeout = 1h)
      : heap(Heap::open("exit", {.timeout = timeout})) {
    for (int key = 0; key < kPutsBeforeHandler; ++key) numbers.put(key, key);
  }
  StaticApp(const StaticApp&) = delete;
  StaticApp& operator=(const StaticApp&) = delete;
  ~StaticApp() { handler(); }

  WriteGuard<int> outlives_heap;
  Heap heap;
  ExitNumbers numbers = heap.root<ExitNumbers>("numbers");
  ExitTexts texts = heap.root<ExitTexts>("texts");
  WriteGuard<int> writing;
  WriteGuard<Holding> owning;
  ReadGuard<int> reading;
  std::thread worker;
  std::function<void()> handler = [] {};
};

// Each leaves -1 in key 0.
const std::array<void (*)(StaticApp&), 10> kGuardedEndings{
    [](StaticApp& app) {
      *(app.writing = app.numbers.find_for_write(0)) = -1;
      app.reading = app.numbers.find(1);
      exit_with();
    },
    [](StaticApp& app) {
      app.writing = app.numbers.find_for_write(0);
      app.handler = [&] { *app.writing = -1; };
      exit_with();
    },
    [](StaticApp& app) {
      *(app.outlives_heap = app.numbers.find_for_write(0)) = -1;
      exit_with();
    },
    [](StaticApp& app) {
      const auto holding = app.heap.root<Holding>("holding");
      as_named(holding.write())->number = make_unique<int>(app.heap, 1);
      app.owning = holding.write();
      app.owning->number = make_unique<int>(app.heap, 2);
      app.numbers.put(0, -1);
      exit_with();
    },
    [](StaticApp& app) {
      app.handler = [&] { app.numbers.put(0, -1); };
      const auto guard = app.numbers.find(0);
      exit_with();
    },
    [](StaticApp& app) {
      app.handler = [&] { app.numbers.put(0, -1); };
      for (int reads = 0; reads < 1000; ++reads) app.numbers.get(0);  // So the pin is biased.
      const auto guard = app.numbers.find(0);
      exit_with();
    },
    [](StaticApp& app) {
      app.texts.put(0, "short");
      app.handler = [&] {
        app.texts.put(0, "of another size");
        app.numbers.put(0, -1);
        app.heap.close();
      };
      const auto guard = app.texts.find(0);
      exit_with();
    },
    [](StaticApp& app) {
      app.handler = [&] {
        app.heap.flush();
        app.numbers.update(0, [](int& value) { --value; });
      };
      auto guard = app.numbers.find_for_write(0);
      *guard = 50;
      exit_with();
    },
    [](StaticApp& app) {
      const auto guard = app.numbers.find_for_write(0);
      app.worker = std::thread([&] { app.numbers.put(0, -1); });
      app.handler = [&] { app.worker.join(); };
      exit_with();
    },
    [](StaticApp& app) {
      const auto guard = app.numbers.find(0);
      TaskGroup tasks;
      tasks.spawn([&] { app.numbers.put(0, 50); });  // It waits, and holds off new readers.
      app.handler = [&] { app.numbers.put(0, *app.numbers.get(0) - 1); };
      exit_with();
    },
};

const VictimRole kGuardedEnding("guarded-ending", [](Progress& /*progress*/, std::uint64_t which) {
  static StaticApp app;
  kGuardedEndings.at(which)(app);
});

const VictimRole kFailingInUpdate("failing-in-update", [](Progress&, std::uint64_t) {
  static StaticApp app;
  app.numbers.update(0, [](int&) { exit_with(3); });
});

using WideJob = std::array<int, 250>;
constexpr int kJobs = 200;

struct BusyContainers {
  explicit BusyContainers(Heap& heap)
      : queue(heap.root<Queue<WideJob>>("queue")),
        vector(heap.root<Vector<WideJob>>("vector")),
        list(heap.root<List<WideJob>>("list")),
        sorted(heap.root<Vector<int>>("sorted")),
        cache(heap.root<Cache<int, int>>("cache", 1 << 20)) {}

  void add(int number) {
    queue.push_back({number});
    vector.push_back({number});
    list.push_back({number});
    sorted.push_back(-number);
    cache.put(number, number);
  }

  Queue<WideJob> queue;
  Vector<WideJob> vector;
  List<WideJob> list;
  Vector<int> sorted;
  Cache<int, int> cache;
};

// Nothing is local, so each task is left in the middle of a call, with its container's lock.
const VictimRole kBesideTasks("beside-tasks", [](Progress& progress, std::uint64_t has_handler) {
  static StaticApp app;
  static BusyContainers busy(app.heap);
  TaskGroup tasks;
  tasks.spawn([&] {
    for (int key = kJobs;; ++key) {
      progress.started = key;
      busy.cache.put(key, key);
    }
  });
  // Even the first put may wait for credit, and the exit would give it up.
  wait_until([&] { return progress.started > kJobs; });
  const auto repeat = [&](auto call) {
    tasks.spawn([call] {
      for (int i = 0; i < kJobs / 2; ++i) call();
    });
  };
  repeat([] { busy.queue.pop_front(); });
  repeat([] { busy.vector.pop_back(); });
  repeat([] { busy.list.pop_front(); });
  tasks.spawn([] {
    busy.sorted.rearrange([] {
      busy.sorted[0] = 7;
      sleep_for(1h);
    });
  });
  if (has_handler != 0) {
    std::atexit([] { busy.add(-1); });  // NOLINT(cert-err33-c)
  }
  exit_with();
});

Batch thousand_rows() {
  Batch rows(Schema{{"number", ColumnType::kInt64}});
  for (std::int64_t number = 0; number < 1000; ++number) rows.push_back({number});
  return rows;
}

// The handler repeats each call, and leaves -1 in key 0 if all of them answer rightly.
const VictimRole kRepeatingCalls("repeating-calls", [](Progress&, std::uint64_t) {
  static StaticApp app;
  static auto cache = app.heap.root<Cache<int, int>>("cache", 1 << 20);
  static auto frame = app.heap.root<DataFrame>("frame");
  static const Batch rows = thousand_rows();
  TaskGroup tasks;
  tasks.spawn([] { app.numbers.size(); });
  tasks.spawn([] { cache.get_or_compute(1, [] { return sleep_for(1h), 1; }); });
  tasks.spawn([] { frame.append(rows); });
  std::atexit([] {  // NOLINT(cert-err33-c)
    const std::uint64_t rows_before = frame.size();
    frame.append(rows);
    if (app.numbers.size() == kPutsBeforeHandler && frame.size() == rows_before + rows.size() &&
        cache.get_or_compute(1, [] { return 2; }) == 2) {
      app.numbers.put(0, -1);
    }
  });
  exit_with();
});

const VictimRole kBesideStuckThread("beside-stuck-thread", [](Progress&, std::uint64_t) {
  Heap heap = Heap::open("exit", {.timeout = 2s});
  static std::atomic<bool> is_stuck{false};
  std::thread([queue = heap.root<Queue<int>>("numbered")]() mutable {
    queue.push_back(0);
    queue.push_back(1);
    queue[1].update([](int&) {
      is_stuck = true;
      std::this_thread::sleep_for(1h);
    });
  }).detach();
  wait_until([] { return is_stuck.load(); });
  auto numbers = heap.root<ExitNumbers>("numbers");
  for (int key = 0; key < kPutsBeforeHandler; ++key) numbers.put(key, key);
  exit_with();
});

class ExitHandlerTest : public PoolTest {
 protected:
  static void expect_puts(Heap& heap, int first) {
    const auto numbers = heap.root<ExitNumbers>("numbers");
    EXPECT_EQ(numbers.get(0), first);
    for (int key = 1; key < kPutsBeforeHandler; ++key) ASSERT_EQ(numbers.get(key), key);
  }
};

TEST_F(ExitHandlerTest, EndsStaticGuardsAndPassesThoseThatNeverEnd) {
  for (std::uint64_t which = 0; which < kGuardedEndings.size(); ++which) {
    SCOPED_TRACE(which);
    ASSERT_EQ(Victim(kGuardedEnding, which).wait(), 0);
    Heap heap = Heap::open("exit");
    expect_puts(heap, -1);
    heap.destroy();
  }
}

TEST_F(ExitHandlerTest, AStaticHeapIsSavedThoughTheProgramFails) {
  ASSERT_EQ(Victim(kFailingInUpdate, 0).wait(), 3);
  Heap heap = Heap::open("exit");
  expect_puts(heap, 0);
}

TEST_F(ExitHandlerTest, NeedsNoLockThatAWaitingTaskHas) {
  for (const std::uint64_t has_handler : {0, 1}) {
    SCOPED_TRACE(has_handler);
    {
      Heap heap = Heap::open("exit");
      BusyContainers busy(heap);
      for (int number = 0; number < kJobs; ++number) busy.add(number);
    }
    Victim victim(kBesideTasks, has_handler);
    ASSERT_EQ(victim.wait(), 0);
    Heap heap = Heap::open("exit");
    expect_puts(heap, 0);
    BusyContainers busy(heap);
    const int last = has_handler != 0 ? -1 : kJobs - 1;
    EXPECT_EQ(WideJob(busy.queue.back())[0], last);
    EXPECT_EQ(WideJob(busy.list.back())[0], last);
    EXPECT_EQ(WideJob(busy.vector.back())[0] == -1, has_handler != 0);
    EXPECT_EQ(busy.sorted.at(0), 0);
    EXPECT_EQ(busy.sorted.size(), kJobs + has_handler);
    EXPECT_EQ(busy.cache.get(last), last);
    const auto unfinished = static_cast<int>(victim.progress().started);
    ASSERT_GT(unfinished, kJobs);
    for (int key = 0; key < unfinished; ++key) ASSERT_EQ(busy.cache.get(key), key);
    heap.destroy();
  }
}

TEST_F(ExitHandlerTest, CanRepeatTheCallsThatTasksWereIn) {
  {
    Heap earlier = Heap::open("exit");  // So the calls need the pool.
    earlier.root<ExitNumbers>("numbers");
    earlier.root<DataFrame>("frame").append(thousand_rows());
  }
  ASSERT_EQ(Victim(kRepeatingCalls, 0).wait(), 0);
  Heap heap = Heap::open("exit");
  expect_puts(heap, -1);
}

TEST_F(ExitHandlerTest, SavesEveryObjectThoughAnotherThreadHoldsUpAContainer) {
  ASSERT_EQ(Victim(kBesideStuckThread, 0).wait(), 0);
  Heap heap = Heap::open("exit");
  EXPECT_EQ(heap.root<Queue<int>>("numbered").size(), 2U);
  expect_puts(heap, 0);
}

}  // namespace
}  // namespace farheap::testing
