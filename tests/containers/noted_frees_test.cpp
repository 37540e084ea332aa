// After a crash, a pass finishes the frees that groups have noted, while the program runs. It must
// spare each object that a lost plain write has left a pointer to.
#include <sys/wait.h>
#include <unistd.h>

#include <set>

#include "base/pause_point.hpp"
#include "containers/crash_test.hpp"
#include "farheap/farheap.hpp"
#include "runtime/formats/object_keys.hpp"
#include "runtime/interface/open_heap.hpp"
#include "support/as_named.hpp"

namespace farheap::testing::noted_frees {

struct Link {
  int tag = 0;
  Ptr<Link> next;
};

namespace {

using Tags = std::multiset<int>;

struct Roots {
  explicit Roots(Heap& heap)
      : map(heap.root<HashMap<int, Ptr<Link>>>("map")),
        ordered(heap.root<OrderedMap<int, Ptr<Link>>>("ordered")),
        cache(heap.root<Cache<int, Ptr<Link>>>("cache", 1 << 20)),
        vector(heap.root<Vector<Ptr<Link>>>("vector")),
        single(heap.root<Link>("single")) {}

  void unlink_all() {
    map.discard(0);
    ordered.erase(0);
    cache.erase(0);
    vector[0] = nullptr;
    as_named(single.write())->next = nullptr;
  }

  HashMap<int, Ptr<Link>> map;
  OrderedMap<int, Ptr<Link>> ordered;
  Cache<int, Ptr<Link>> cache;
  Vector<Ptr<Link>> vector;
  Ptr<Link> single;
};

[[noreturn]] void await_death(Progress& progress) {
  progress.flushed = 1;
  while (true) pause();
}

// Each root has a chain of two. It unlinks them, frees them and one other chain, and is killed with
// only the group saved.
const VictimRole kFreeing("freeing", [](Progress& progress, std::uint64_t) {
  Heap heap = open_small_heap();
  std::vector<Ptr<Link>> objects;
  const auto chain = [&](int tag) {
    objects.push_back(heap.make<Link>(tag));
    return objects.emplace_back(heap.make<Link>(tag, objects.back()));
  };
  Roots roots(heap);
  roots.map.put(0, chain(1));
  roots.ordered.put(0, chain(2));
  roots.cache.put(0, chain(3));
  roots.vector.push_back(chain(4));
  as_named(roots.single.write())->next = chain(5);
  const Ptr<int> groups = heap.root<int>("groups");
  chain(-1);
  heap.flush();

  const PauseAction no_barrier("flush.started", [] { wait_until([] { return false; }); });
  roots.unlink_all();
  heap.atomically([&](Group& group) {
    ++group.write(groups);
    for (const Ptr<Link> object : objects) group.free(object);
  });
  groups.evict();
  await_death(progress);
});

const VictimRole kDyingInPass("dying-in-pass", [](Progress& progress, std::uint64_t) {
  const PauseAction stop("collector.read_root", [&] { await_death(progress); });
  const Heap heap = open_small_heap();
  while (true) pause();
});

const VictimRole kUnlinking("unlinking", [](Progress& progress, std::uint64_t) {
  Heap heap = open_small_heap();
  Roots(heap).unlink_all();
  heap.flush();
  await_death(progress);
});

class NotedFreesTest : public CrashTest {
 protected:
  static Tags linked() { return {1, 1, 2, 2, 3, 3, 4, 4, 5, 5}; }

  void SetUp() override {
    CrashTest::SetUp();
    run_and_kill(kFreeing);
  }
  void run_and_kill(const VictimRole& role) {
    close_heap();
    Victim(role, 0).kill_when([](const Progress& now) { return now.flushed != 0; });
  }
  /// Opens the heap, and lets its pass begin when `action` has ended.
  void before_the_pass(FunctionRef<void()> action) {
    std::atomic<bool> done{false};
    const PauseAction hold("collector.started", [&] { wait_until([&] { return done.load(); }); });
    action();
    done = true;
    tags();
  }
  Tags tags() {
    Tags found;
    heap().for_each_object([&](ObjectId, std::string_view bytes) {
      if (bytes.size() == sizeof(Link)) found.insert(Stored<Link>::load(bytes).tag);
    });
    found.erase(0);
    return found;
  }
  std::uint64_t notes() {
    return unwrap(heap().objects()).heap().open_space(runtime::kNotesContainer, "").count();
  }
};

TEST_F(NotedFreesTest, AreFinishedUnlessAPointerHasComeBackEvenIfAPassCrashes) {
  run_and_kill(kDyingInPass);
  EXPECT_EQ(tags(), linked());
  EXPECT_EQ(notes(), 0U);
}

TEST_F(NotedFreesTest, AnObjectThatCameBackIsAnOrdinaryOneAgain) {
  EXPECT_EQ(tags(), linked());
  run_and_kill(kUnlinking);
  EXPECT_EQ(tags(), linked());
}

TEST_F(NotedFreesTest, SpareWhatTheProgramTakesOutBeforeThePassGetsThere) {
  before_the_pass([&] {
    Roots roots(heap());
    for (const auto& [key, pointer] : roots.map) EXPECT_TRUE(pointer);
    roots.unlink_all();
    heap().flush();
  });
  EXPECT_EQ(tags(), linked());
}

TEST_F(NotedFreesTest, SpareWhatTheProgramHasFromAnAgent) {
  Ptr<Link> moved;
  before_the_pass([&] {
    auto map = heap().root<HashMap<int, Ptr<Link>>>("map");
    moved = Stored<Ptr<Link>>::load(read_part(map, 0, 0, sizeof moved).value());
    map.discard(0);
    heap().flush();
  });
  as_named(heap().root<Link>("other").write())->next = moved;
  ASSERT_TRUE(moved.exists());
  close_heap();
  EXPECT_EQ(tags(), linked());
}

TEST_F(NotedFreesTest, AreFinishedByTheParentOfAFork) {
  before_the_pass([&] {
    heap();
    const pid_t child = fork();
    if (child == 0) {
      try {
        tags();
      } catch (const Forked&) {
        _exit(0);
      }
      _exit(1);
    }
    int status = -1;
    waitpid(child, &status, 0);
    EXPECT_EQ(status, 0);
  });
  EXPECT_EQ(tags(), linked());
}

TEST_F(NotedFreesTest, AreFinishedBeforeCollectAsksWhatToKeep) {
  EXPECT_EQ(Heap::collect("test", {}, [](ObjectId, std::string_view) { return true; }), 0U);
  EXPECT_EQ(tags(), linked());
}

constexpr int kRows = 60;
constexpr int kInRow = 64;
constexpr int kFreedInRow = 20;

const VictimRole kThinning("thinning", [](Progress& progress, std::uint64_t) {
  Heap heap = open_small_heap();
  auto kept = heap.root<Vector<Ptr<int>>>("kept");
  const Ptr<char> groups = heap.root<char>("groups");
  std::vector<Ptr<int>> freed;
  for (int i = 0; i < kRows * kInRow; ++i) {
    Ptr<int> object = heap.make<int>(i);
    if (i % kInRow == kFreedInRow) freed.push_back(std::exchange(object, nullptr));
    kept.push_back(object);
  }
  heap.flush();

  const PauseAction no_barrier("flush.started", [] { wait_until([] { return false; }); });
  kept.push_back(nullptr);
  heap.atomically([&](Group& group) {
    ++group.write(groups);
    for (const Ptr<int> object : freed) group.free(object);
  });
  groups.evict();
  await_death(progress);
});

/// The parameter is where the pass waits while the program reads.
class NotedFreesAndGuessesTest : public CrashTest,
                                 public ::testing::WithParamInterface<std::string> {};

TEST_P(NotedFreesAndGuessesTest, ReadingTheObjectsAroundThemKeepsNone) {
  Victim(kThinning, 0).kill_when([](const Progress& now) { return now.flushed != 0; });
  std::atomic<bool> is_held{false};
  std::atomic<bool> done{false};
  const PauseAction hold(GetParam(), [&] {
    is_held = true;
    wait_until([&] { return done.load(); });
  });
  const auto kept = heap().root<Vector<Ptr<int>>>("kept");
  wait_until([&] { return is_held.load(); });
  const auto read = [&](int i) {
    if (const Ptr<int> object = kept[i]) {
      EXPECT_EQ(object.load(), i);
    }
  };
  // Pairs, so that a miss comes to bring the next object, and then a stream.
  for (int row = 12; row < kRows; ++row) {
    for (const int i : {0, 1}) read((row * kInRow) + (row * row % 17) + i);
  }
  read((10 * kInRow) + kFreedInRow - 1);
  for (int i = 0; i < 4 * kInRow; ++i) read(i);
  done = true;

  std::vector<int> stayed;
  heap().for_each_object([&](ObjectId, std::string_view bytes) {
    if (bytes.size() == sizeof(int) && Stored<int>::load(bytes) % kInRow == kFreedInRow)
      stayed.push_back(Stored<int>::load(bytes) / kInRow);
  });
  EXPECT_EQ(stayed, std::vector<int>());
}

INSTANTIATE_TEST_SUITE_P(During, NotedFreesAndGuessesTest,
                         ::testing::Values("collector.started", "collector.read_root"));

}  // namespace
}  // namespace farheap::testing::noted_frees
