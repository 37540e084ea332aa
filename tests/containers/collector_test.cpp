// After a crash, the owned objects that nothing reaches are freed, and no others.
//
// A process that has had owners in a heap makes no pass there, so victims do all the making.
#include <unistd.h>

#include <set>

#include "base/pause_point.hpp"
#include "containers/crash_test.hpp"
#include "farheap/farheap.hpp"
#include "runtime/heap/open_heap.hpp"

namespace farheap::testing::collector {

struct Node {
  int tag = 0;
  UniqueField<Node> child;
  Ptr<Node> parent;
  SharedField<Node> common;
};

class Unlisted {
 public:
  Unlisted() = default;
  explicit Unlisted(UniquePtr<Node> owned) : field_(std::move(owned)) {}

 private:
  UniqueField<Node> field_;
};

struct Named {
  std::string name;
  UniqueField<Node> node;
};

namespace {

using Tags = std::multiset<int>;
using Owners = HashMap<int, UniqueField<Node>>;

UniquePtr<Node> make_chain(Heap& heap, int tag, int length = 1) {
  UniquePtr<Node> top;
  for (; length > 0; --length) {
    const Ptr<Node> child = top.get();
    top = make_unique<Node>(heap, tag, std::move(top));
    if (child) child.write()->parent = top.get();
  }
  return top;
}

[[noreturn]] void flush_and_await_death(Heap& heap, Progress& progress) {
  heap.flush();
  progress.flushed = 1;
  while (true) pause();
}

const VictimRole kIdler("idler", [](Progress& progress, std::uint64_t) {
  Heap heap = open_small_heap();
  flush_and_await_death(heap, progress);
});

// Objects with a negative tag are garbage once it is dead.
const VictimRole kOneOfEach("one-of-each", [](Progress& progress, std::uint64_t) {
  Heap heap = open_small_heap();
  const UniquePtr<Node> local = make_chain(heap, -1, 300);
  const SharedPtr<Node> shared = make_shared<Node>(heap, -2);
  shared.write()->common.reset(shared);
  [[maybe_unused]] const Node unstored{0, make_chain(heap, -3)};
  auto temporary = heap.temporary<Owners>();
  temporary.put(0, make_chain(heap, -4));

  heap.make<Node>(1, make_chain(heap, 2, 3));
  heap.root<Owners>("owners").put(0, make_chain(heap, 3, 300));
  const UniquePtr<Node> pointed_at = make_chain(heap, 4, 2);
  heap.root<Vector<Ptr<Node>>>("pointers").push_back(pointed_at->child.get());
  const UniquePtr<Node> in_key = make_chain(heap, 5);
  heap.root<HashMap<ObjectId, int>>("keys").put(in_key.id(), 0);
  heap.root<List<Unlisted>>("unlisted").push_back(Unlisted(make_chain(heap, 6)));
  heap.root<Cache<int, Named>>("named", 1 << 20).put(0, {"odd", make_chain(heap, 7)});
  flush_and_await_death(heap, progress);
});

enum class Escape : std::uint8_t { kNone, kReleased, kInOtherHeap, kGuardInOtherHeap, kAbandoned };

const VictimRole kEscaping("escaping", [](Progress& progress, std::uint64_t argument) {
  using enum Escape;
  const auto escape = static_cast<Escape>(argument);
  Heap heap = open_small_heap();
  Heap other = open_small_heap("other");
  UniquePtr<Node> owner = make_chain(heap, static_cast<int>(argument), 2);
  if (escape == kReleased) {
    (void)owner.release();
  } else if (escape == kInOtherHeap) {
    other.root<Queue<Node>>("queue").push_back({0, std::move(owner)});
  } else if (escape == kGuardInOtherHeap) {
    other.root<Node>("node").write()->child.reset(std::move(owner));
  } else if (escape == kAbandoned) {
    heap.root<Owners>("owners").put(0, std::move(owner));
    heap.abandon_root("owners");
  }
  other.flush();
  flush_and_await_death(heap, progress);
});

struct Holder {
  Node node;
  std::array<char, 16'000> padding{};
};
using Holders = HashMap<std::uint64_t, Holder>;
constexpr std::uint64_t kHolders = 1000;
constexpr std::uint64_t kFlushPeriod = 1500;

// It makes, shares, moves and drops, while the pass for the last crash runs.
const VictimRole kChurning("churning", [](Progress& progress, std::uint64_t round) {
  Heap heap = open_small_heap();
  auto holders = heap.root<Holders>("holders");
  Dice dice(round);
  run_until_killed(heap, progress, kFlushPeriod, [&](std::uint64_t) {
    SharedPtr<Node> common;
    if (const auto from = holders.find(dice.below(kHolders))) common = from->node.common.share();
    if (!common || dice.one_in(3)) common = make_shared<Node>(heap, 1, make_chain(heap, 1));
    UniquePtr<Node> moved = holders.update(dice.below(kHolders), [&](Holder& holder) {
      if (holder.node.child && holder.node.child->child->tag != 1) std::abort();
      return holder.node.child.exchange(make_chain(heap, 1, 2));
    });
    holders.put(dice.below(kHolders), {{0, std::move(moved), nullptr, std::move(common)}});
  });
});

const VictimRole kStoring("storing", [](Progress& progress, std::uint64_t) {
  Heap heap = open_small_heap();
  heap.root<Owners>("owners").put(0, make_chain(heap, 1, 2));
  const UniquePtr<Node> pointed_at = make_chain(heap, 2);
  heap.root<HashMap<int, Ptr<Node>>>("pointers").put(0, pointed_at.get());
  const UniquePtr<Node> garbage = make_chain(heap, -1);
  flush_and_await_death(heap, progress);
});

constexpr int kElements = 10'000;

// Only the copy is left with the elements, and its blocks end at every place within one.
const VictimRole kRearranging("rearranging", [](Progress& progress, std::uint64_t) {
  Heap heap = open_small_heap();
  auto vector = heap.root<Vector<Named>>("vector");
  for (int i = 0; i < kElements; ++i)
    vector.push_back({std::string(i % 3, 'x'), make_chain(heap, 1)});
  vector.rearrange([&] {
    std::fill(vector.begin(), vector.end(), Named{});
    flush_and_await_death(heap, progress);
  });
});

// More words of IDs than the table has room for under the smallest budget.
constexpr int kScattered = 5000;

const VictimRole kScattering("scattering", [](Progress& progress, std::uint64_t) {
  Heap heap = open_small_heap();
  auto owners = heap.root<Owners>("owners");
  std::vector<UniquePtr<Node>> garbage;
  UniquePtr<Node> chain;
  for (int i = 0; i < kScattered; ++i) {
    chain = make_unique<Node>(heap, 1, std::move(chain));
    if (i % 100 == 99) owners.put(i, std::exchange(chain, nullptr));
    if (i % 1000 == 0) garbage.push_back(make_chain(heap, -1));
    for (int skipped = 0; skipped < 63; ++skipped) make_unique<char>(heap);
  }
  flush_and_await_death(heap, progress);
});

const VictimRole kUnlisting("unlisting", [](Progress& progress, std::uint64_t) {
  Heap heap = open_small_heap();
  auto map = heap.root<HashMap<int, Unlisted>>("map");
  for (int i = 0; i < 50'000; ++i) map.put(0, Unlisted(make_chain(heap, 1)));
  heap.close();
  progress.flushed = 1;
});

class CollectorTest : public CrashTest {
 protected:
  void run_and_kill(const VictimRole& role, auto argument) {
    close_heap();
    Victim(role, static_cast<std::uint64_t>(argument)).kill_when([](const Progress& now) {
      return now.flushed != 0;
    });
  }
  Tags tags() {
    Tags found;
    heap().for_each_object(
        [&](ObjectId, std::string_view bytes) { found.insert(Stored<Node>::load(bytes).tag); });
    return found;
  }
  ObjectSpace container(protocol::ContainerId id) {
    return unwrap(heap().objects()).heap().spaces().open(id, "");
  }
};

TEST_F(CollectorTest, FreesWhatOnlyTheDeadProcessHeldAndNothingElse) {
  run_and_kill(kOneOfEach, 0);
  Tags expected{1, 2, 2, 2, 4, 4, 5, 6, 7};
  for (int i = 0; i < 300; ++i) expected.insert(3);
  EXPECT_EQ(tags(), expected);
  close_heap();
  EXPECT_EQ(heap().objects().count(), expected.size()) << "a count is left";
}

TEST_F(CollectorTest, SparesObjectsWhoseOwnerIsOutOfItsSight) {
  using enum Escape;
  Tags expected;
  for (const Escape escape : {kReleased, kInOtherHeap, kGuardInOtherHeap, kAbandoned}) {
    run_and_kill(kEscaping, escape);
    run_and_kill(kEscaping, kNone);
    expected.insert({static_cast<int>(escape), static_cast<int>(escape)});
    EXPECT_EQ(tags(), expected);
  }
}

TEST_F(CollectorTest, CrashesAtAnyInstantLeaveJustWhatIsReachable) {
  for (std::uint64_t round = 0; round < kRounds; ++round) {
    SCOPED_TRACE(round);
    crash(kChurning, round, kFlushPeriod);
    if (round % 4 != 3) continue;
    std::set<ObjectId> listed;
    heap().for_each_object([&](ObjectId id, std::string_view) { listed.insert(id); });
    std::set<ObjectId> reached;
    const std::function<void(const Node&)> visit = [&](const Node& node) {
      for (const Ptr<Node> next : {node.child.get(), node.parent, node.common.get()}) {
        if (next && reached.insert(next.id()).second) visit(next.load());
      }
    };
    for (const auto& [key, holder] : heap().root<Holders>("holders")) visit(holder.node);
    EXPECT_GT(reached.size(), kHolders);
    EXPECT_TRUE(listed == reached) << listed.size() << " exist, of which " << reached.size();
    for (ObjectScan marks = container(runtime::kMarksContainer).scan(); marks.next();) {
      const auto object = Stored<std::uint64_t>::load(marks.key().substr(0, sizeof(std::uint64_t)));
      ASSERT_TRUE(listed.contains({listed.begin()->heap, object})) << "a mark is left";
    }
  }
}

TEST_F(CollectorTest, SparesWhatTheProgramTakesOutBeforeThePassGetsThere) {
  run_and_kill(kStoring, 0);
  std::atomic<bool> taken{false};
  const PauseAction hold("collector.started", [&] { wait_until([&] { return taken.load(); }); });
  const Owned<UniqueField<Node>> fetched = heap().root<Owners>("owners").take(0);
  auto pointers = heap().root<HashMap<int, Ptr<Node>>>("pointers");
  for (const auto& [key, scanned] : pointers) pointers.discard(key);
  heap().flush();
  taken = true;
  EXPECT_EQ(tags(), (Tags{1, 1, 2}));
}

TEST_F(CollectorTest, SparesTheOwnersOfAProcessThatOpensItsHeapAgain) {
  UniquePtr<Node> owner = make_chain(heap(), 1);
  run_and_kill(kIdler, 0);
  EXPECT_EQ(tags(), Tags{1});
}

TEST_F(CollectorTest, SeesPointersInTheCopyOfARearrangement) {
  run_and_kill(kRearranging, 0);
  EXPECT_EQ(tags().size(), kElements);
}

TEST_F(CollectorTest, TakesAHeapInPartsIfItsTableDoesNotFitTheBudget) {
  run_and_kill(kScattering, 0);
  for (int crashes = 0; tags().contains(-1); ++crashes) {
    ASSERT_LT(crashes, 200);
    run_and_kill(kIdler, 0);
  }
  EXPECT_EQ(tags().size(), kScattered);
}

TEST_F(CollectorTest, RunsAfterACrashUntilOnePassHasFinished) {
  run_and_kill(kStoring, 0);
  std::atomic<int> passes{0};
  std::atomic<bool> holds{true};
  const PauseAction count("collector.started", [&] {
    ++passes;
    wait_until([&] { return !holds; });
  });
  unwrap(heap().objects()).heap().catalog().collector().stop_pass();
  holds = false;
  close_heap();
  EXPECT_EQ(tags(), (Tags{1, 1, 2}));
  close_heap();
  tags();
  EXPECT_EQ(passes, 2);
}

TEST_F(CollectorTest, RunsWithNoCrashAfterManyFieldsThatNoClassListed) {
  run_and_kill(kUnlisting, 0);
  EXPECT_EQ(tags().size(), 1U);
}

TEST_F(CollectorTest, OnlyAHeapThatHasOwnedObjectsKeepsOlderLibrariesOut) {
  const auto format = [&] { return std::string(container(0).read("format").bytes()); };
  heap().make<int>();
  close_heap();
  EXPECT_EQ(format(), "2");
  make_unique<int>(heap());
  close_heap();
  EXPECT_EQ(format(), "4");
}

}  // namespace
}  // namespace farheap::testing::collector
