// What a crash leaves unreachable stays until `Heap::collect`, which frees that and nothing else.
#include <gmock/gmock.h>
#include <unistd.h>

#include <functional>
#include <set>

#include "base/pause_point.hpp"
#include "containers/crash_test.hpp"
#include "farheap/farheap.hpp"
#include "runtime/formats/object_keys.hpp"
#include "runtime/interface/open_heap.hpp"
#include "support/as_named.hpp"

namespace farheap::testing::collector {

struct Node {
  int tag = 0;
  UniqueField<Node> child;
  Ptr<Node> parent;
  SharedField<Node> common;
};

class LeftToCollect {
 public:
  LeftToCollect() = default;
  explicit LeftToCollect(UniquePtr<Node> owned) : field_(std::move(owned)) {}
  void for_each_owned(auto visit) const { visit(field_); }

 private:
  UniqueField<Node> field_;
};

}  // namespace farheap::testing::collector

template <>
struct farheap::Codec<farheap::testing::collector::LeftToCollect> : farheap::AsBytes {
  static constexpr bool kLeavesOwnedToCollect = true;
};

namespace farheap::testing::collector {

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
    if (child) as_named(child.write())->parent = top.get();
  }
  return top;
}

/// Moves the value between two heaps by a swap of elements.
template <class Sequence, class Value>
void swap_into(Heap& to, Heap& from, Value value) {
  auto source = from.temporary<Sequence>();
  auto target = to.root<Sequence>(Sequence::type_tag());
  source.push_back(std::move(value));
  target.push_back({});
  std::ranges::swap(source.front(), target.front());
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
  as_named(shared.write())->common.reset(shared);
  [[maybe_unused]] const Node unstored{0, make_chain(heap, -3)};
  auto temporary = heap.temporary<Owners>();
  temporary.put(0, make_chain(heap, -4));

  heap.make<Node>(-5, make_chain(heap, -6));

  heap.root<Node>("single").store({1, make_chain(heap, 2, 3)});
  heap.root<Owners>("owners").put(0, make_chain(heap, 3, 300));
  const UniquePtr<Node> pointed_at = make_chain(heap, 4, 2);
  heap.root<Vector<Ptr<Node>>>("pointers").push_back(pointed_at.load().child.get());
  const UniquePtr<Node> in_key = make_chain(heap, 5);
  heap.root<HashMap<ObjectId, int>>("keys").put(in_key.id(), 0);
  heap.root<List<LeftToCollect>>("unlisted").push_back(LeftToCollect(make_chain(heap, 6)));
  heap.root<Cache<int, Named>>("named", 1 << 20).put(0, {"odd", make_chain(heap, 7)});
  auto ordered = heap.root<OrderedMap<ObjectId, Ptr<Node>>>("ordered");
  for (int i = 0; i < 300; ++i) ordered.put(heap.make<Node>(8).id(), heap.make<Node>(9));
  heap.root<Queue<Named>>("queue").push_back({"x", make_chain(heap, 10)});
  flush_and_await_death(heap, progress);
});

// The group makes each later opening look for frees to finish.
const VictimRole kHolding("holding", [](Progress& progress, std::uint64_t) {
  Heap heap = open_small_heap();
  const Ptr<Node> single = heap.root<Node>("single");
  const Ptr<int> freed = heap.make<int>();
  auto jobs = heap.root<Queue<Named>>("jobs");
  jobs.push_back({"job", make_chain(heap, 2, 2)});
  heap.root<Owners>("owners").put(0, make_chain(heap, 3));
  heap.flush();
  const UniquePtr<Node> local = make_chain(heap, 1);
  const auto popped = jobs.pop_front();
  const auto taken = heap.root<Owners>("owners").take(0);
  const SharedPtr<Node> shared = make_shared<Node>(heap, 4);
  heap.flush();

  const PauseAction no_barrier("flush.started", [] { wait_until([] { return false; }); });
  as_named(single.write())->tag = 0;
  const Ptr<Node> last = heap.make<Node>(5);
  heap.atomically([&](Group& group) { group.free(freed); });
  last.evict();
  heap.make<Node>(6).evict();
  // Those two may be saved ahead of the group. One in a later batch cannot be.
  heap.make<Node>(7).evict();
  progress.flushed = 1;
  while (true) pause();
});

const VictimRole kCollecting("collecting", [](Progress& progress, std::uint64_t has_freed) {
  const PauseAction stop(has_freed != 0 ? "collector.freed" : "collector.read_root", [&] {
    progress.flushed = 1;
    while (true) pause();
  });
  Heap::collect("test", {}, kNoPointersElsewhere);
});

struct Holder {
  Node node;
  std::array<char, 16'000> padding{};
};
using Holders = HashMap<std::uint64_t, Holder>;
constexpr std::uint64_t kHolders = 1000;
constexpr std::uint64_t kFlushPeriod = 1500;

// It makes, shares, moves and drops.
const VictimRole kChurning("churning", [](Progress& progress, std::uint64_t round) {
  Heap heap = open_small_heap();
  auto holders = heap.root<Holders>("holders");
  Dice dice(round);
  run_until_killed(heap, progress, kFlushPeriod, [&](std::uint64_t) {
    SharedPtr<Node> common;
    if (const auto from = holders.find(dice.below(kHolders))) common = from->node.common.share();
    if (!common || dice.one_in(3)) common = make_shared<Node>(heap, 1, make_chain(heap, 1));
    UniquePtr<Node> moved = holders.update(dice.below(kHolders), [&](Holder& holder) {
      if (holder.node.child && holder.node.child.load().child.load().tag != 1) std::abort();
      return holder.node.child.exchange(make_chain(heap, 1, 2));
    });
    holders.put(dice.below(kHolders), {{0, std::move(moved), nullptr, std::move(common)}});
  });
});

constexpr int kElements = 10'000;

// Only the copy is left with the elements, and its blocks end at every place within one.
const VictimRole kRearranging("rearranging", [](Progress& progress, std::uint64_t) {
  Heap heap = open_small_heap();
  auto vector = heap.root<Vector<Named>>("vector");
  for (int i = 0; i < kElements; ++i)
    vector.push_back({std::string(i % 3, 'x'), make_chain(heap, 1)});
  vector.rearrange([&](auto all) {
    std::fill(all.begin(), all.end(), Named{});
    flush_and_await_death(heap, progress);
  });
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
  std::uint64_t collect(std::size_t budget_bytes = kSmallBudgetBytes) {
    close_heap();
    return Heap::collect("test", {.runtime = Runtime({.budget_bytes = budget_bytes})},
                         kNoPointersElsewhere);
  }
  ObjectSpace container(protocol::ContainerId id) {
    return unwrap(heap().objects()).heap().open_space(id, "");
  }
};

Tags reachable_of_each() {
  Tags tags{1, 2, 2, 2, 4, 4, 5, 6, 7, 10};
  for (int i = 0; i < 300; ++i) tags.insert({3, 8, 9});
  return tags;
}

TEST_F(CollectorTest, WhatWasInHandAtAFlushOutlastsTwoCrashesAndAClose) {
  run_and_kill(kHolding, 0);
  const Tags expected{0, 1, 2, 2, 3, 4, 5, 6, 7};
  EXPECT_EQ(tags(), expected);
  run_and_kill(kIdler, 0);
  EXPECT_EQ(tags(), expected);
  close_heap();

  EXPECT_TRUE(heap().root<Queue<Named>>("jobs").empty());
  Tags read;
  heap().for_each_object([&](ObjectId id, std::string_view) {
    const Node node = Ptr<Node>(id).load();
    read.insert(node.tag);
    EXPECT_TRUE(!node.child || node.child.load().parent.id() == id);
  });
  EXPECT_EQ(read, expected);
}

TEST_F(CollectorTest, FreesWhatNoRootReachesAndNothingElse) {
  run_and_kill(kOneOfEach, 0);
  const Tags expected = reachable_of_each();
  const std::size_t before = tags().size();
  EXPECT_EQ(before, expected.size() + 305);
  EXPECT_EQ(collect(), before - expected.size());
  EXPECT_EQ(tags(), expected);
  EXPECT_EQ(heap().objects().count(), expected.size()) << "a count is left";
  EXPECT_EQ(collect(), 0U);
}

TEST_F(CollectorTest, SparesWhatTheCallerKeepsAndWhatThatReaches) {
  const ObjectId kept = make_chain(heap(), 1, 500).release().id();
  heap().make<Node>(-1);
  close_heap();
  const auto fail = [](ObjectId, std::string_view) -> bool { throw std::range_error("no"); };
  EXPECT_THROW(Heap::collect("test", {}, fail), std::range_error);
  EXPECT_EQ(Heap::collect("test", {}, [&](ObjectId id, std::string_view) { return id == kept; }),
            1U);
  EXPECT_EQ(tags().count(1), 500U);
}

TEST_F(CollectorTest, NeedsToBeToldWhatAnotherHeapOwnsHoweverItCameToOwnIt) {
  using Store = std::function<void(Heap&, UniquePtr<Node>)>;
  const std::vector<Store> stores{
      [](Heap& to, auto node) { to.root<Owners>("map").put(0, std::move(node)); },
      [](Heap& to, auto node) {
        as_named(to.root<Node>("single").write())->child.reset(std::move(node));
      },
      [](Heap& to, auto node) { to.make<Node>(0, std::move(node)); },
      [](Heap& to, auto node) { to.root<Queue<Named>>("queue").push_back({"", std::move(node)}); },
      [](Heap& to, auto node) { to.root<List<Named>>("list").push_back({"", std::move(node)}); },
      [](Heap& to, auto node) {
        to.root<Cache<int, Named>>("cache", 1 << 20).put(0, {"", std::move(node)});
      },
      [](Heap& to, auto node) {
        as_named(to.root<Node>("sharer").write())->common.reset(SharedPtr<Node>(std::move(node)));
      },
      [&](Heap& to, auto node) {
        auto from = heap().make<Node>(0, std::move(node)).write();
        auto holder = to.root<Node>("swapped").write();
        std::swap(holder->child, from->child);
      },
      [&](Heap& to, auto node) { swap_into<Vector<Node>>(to, heap(), Node{0, std::move(node)}); },
      [&](Heap& to, auto node) { swap_into<Queue<Named>>(to, heap(), Named{"", std::move(node)}); },
      [&](Heap& to, auto node) { swap_into<List<Named>>(to, heap(), Named{"", std::move(node)}); }};
  for (const Store& store : stores) {
    SCOPED_TRACE(&store - stores.data());
    Heap owner = open_small_heap("the owner");
    UniquePtr<Node> node = make_chain(heap(), 1);
    const ObjectId owned = node.id();
    store(owner, std::move(node));
    owner.close();
    close_heap();

    EXPECT_NO_THROW(Heap::collect("the owner", {}, kNoPointersElsewhere));
    EXPECT_THAT([] { Heap::collect("test", {}, kNoPointersElsewhere); },
                ::testing::ThrowsMessage<UsageError>(::testing::HasSubstr("the owner")));
    Heap::collect("test", {}, [&](ObjectId id, std::string_view) { return id == owned; });
    EXPECT_EQ(tags(), Tags{1});
    close_heap();
    open_small_heap().destroy();
  }
}

TEST_F(CollectorTest, NoOpeningFinishesAFreeWhosePointerWasUnderAGuardInAnotherHeap) {
  Heap holder = open_small_heap("holder");
  const Ptr<int> pointer = heap().make<int>(7);
  const auto root = holder.root<Ptr<int>>("root");
  root.store(pointer);
  holder.flush();
  auto guard = root.write();
  *guard = nullptr;
  heap().atomically([&](Group& group) { group.free(pointer); });
  unwrap(heap().objects()).heap().save_queued();
  Heap successor = Heap::open("test", {.take_over = true, .wait_for_owner = Milliseconds(0)});
  int objects = 0;
  successor.for_each_object([&](ObjectId, std::string_view) { ++objects; });
  EXPECT_EQ(objects, 1);
  guard.reset();
  EXPECT_THROW(heap().flush(), Fenced);
}

TEST_F(CollectorTest, RefusesAHeapThatIsInUseOrAbsent) {
  const UniquePtr<Node> local = make_chain(heap(), 1);
  heap().flush();
  EXPECT_THROW(Heap::collect("test", {}, kNoPointersElsewhere), HeapInUse);
  EXPECT_THROW(Heap::collect("absent", {}, kNoPointersElsewhere), NotFound);
  EXPECT_EQ(local.load().tag, 1);
}

TEST_F(CollectorTest, CanBeRepeatedAfterItCrashes) {
  run_and_kill(kOneOfEach, 0);
  for (const bool has_freed : {false, true}) run_and_kill(kCollecting, has_freed);
  EXPECT_EQ(tags(), reachable_of_each());
  collect();
  EXPECT_EQ(heap().objects().count(), reachable_of_each().size()) << "a count is left";
}

TEST_F(CollectorTest, OneThatFailsMidwayLeavesNothingDangling) {
  (void)make_chain(heap(), 1, 100).release();
  {
    int freed = 0;
    const PauseAction fail("collector.freed_one", [&] {
      if (++freed == 50) throw Unavailable("the pool went away");
    });
    EXPECT_THROW(collect(), Unavailable);
  }
  heap().for_each_object([](ObjectId, std::string_view bytes) {
    const Node node = Stored<Node>::load(bytes);
    EXPECT_TRUE((!node.child || node.child.exists()) && (!node.parent || node.parent.exists()));
  });
}

TEST_F(CollectorTest, LeavesJustWhatIsReachableAfterCrashesAtAnyInstant) {
  for (std::uint64_t round = 0; round < kRounds; ++round) {
    SCOPED_TRACE(round);
    crash(kChurning, round, kFlushPeriod);
    if (round % 4 != 3) continue;
    collect();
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

TEST_F(CollectorTest, SeesPointersInTheCopyOfARearrangement) {
  run_and_kill(kRearranging, 0);
  EXPECT_EQ(collect(), 0U);
  EXPECT_EQ(tags().size(), kElements);
}

TEST_F(CollectorTest, FreesWhatAClassThatListsNoFieldsHasDropped) {
  for (int i = 0; i < 5000; ++i) {
    heap().root<HashMap<int, LeftToCollect>>("map").put(0, LeftToCollect(make_chain(heap(), i)));
  }
  collect();
  EXPECT_EQ(tags(), Tags{4999});
}

TEST_F(CollectorTest, FreesNothingIfItsTableDoesNotFitTheBudget) {
  const ObjectId garbage = heap().make<Node>(-1).id();
  {
    // Each of these takes a word of the table.
    auto pointers = heap().root<Vector<ObjectId>>("pointers");
    for (std::uint64_t i = 1; i < 40'000; ++i) {
      pointers.push_back({garbage.heap, garbage.number + (64 * i)});
    }
  }
  EXPECT_THROW(collect(), BudgetExceeded);
  EXPECT_EQ(tags(), Tags{-1});
  EXPECT_EQ(collect(4 * kSmallBudgetBytes), 1U);
}

TEST_F(CollectorTest, OwnedObjectsKeepNoOlderLibraryOut) {
  heap().root<Owners>("owners").put(0, make_chain(heap(), 1));
  collect();
  EXPECT_EQ(container(0).read("format").bytes(), "2");
}

}  // namespace
}  // namespace farheap::testing::collector
