// Where linked objects lie, what a miss on one brings along, and that it is never out of date.
#include <algorithm>
#include <array>
#include <functional>
#include <map>
#include <set>
#include <thread>
#include <vector>

#include "base/pause_point.hpp"
#include "farheap/ptr.hpp"
#include "runtime/heap/core_heap.hpp"
#include "runtime/heap/core_space.hpp"
#include "runtime/interface/open_heap.hpp"
#include "runtime/interface/space.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing {

struct ForkedNode {
  Ptr<ForkedNode> next;
  Ptr<ForkedNode> aside;
  std::uint64_t value = 0;
};

struct NodeReport {
  Ptr<ForkedNode> subject;
  std::array<char, 2000> text{};
};

namespace {

class FollowingPointersTest : public SmallHeapTest {
 protected:
  using Node = Ptr<ForkedNode>;
  static constexpr std::size_t kChains = 3001;
  static constexpr std::size_t kLength = 4;

  struct Chain {
    std::array<Node, kLength> nodes;
    Node aside;  // Of the first.
  };

  /// The nodes of a chain are made far apart in time, with no hint.
  void make_chains() {
    chains_.resize(kChains);
    for (std::size_t depth = kLength; depth-- > 0;) {
      for (Chain& chain : chains_) {
        const Node next = depth + 1 < kLength ? chain.nodes.at(depth + 1) : nullptr;
        chain.nodes.at(depth) =
            heap().make<ForkedNode>(next, depth == 0 ? chain.aside : nullptr, depth);
      }
      if (depth != 1) continue;
      for (Chain& chain : chains_) chain.aside = heap().make_near<ForkedNode>(chain.nodes[1].id());
    }
    close_heap();
    heap();
  }
  static protocol::ShardIndex shard_of(const auto& pointer) {
    const runtime::Space& objects = unwrap(pointer.space());
    return objects.heap().shard_of(objects.hash(pointer.key()));
  }
  static bool is_in_one_shard(const Chain& chain) {
    const auto is_there = [&](Node node) { return shard_of(node) == shard_of(chain.aside); };
    return std::ranges::all_of(chain.nodes, is_there);
  }
  /// In no order, and with none of its objects resident.
  const Chain& next_chain() {
    do {
      at_ = at_ * 14 % kChains;
    } while (!is_in_one_shard(chains_[at_]));
    for (const Node node : chains_[at_].nodes) node.evict();
    chains_[at_].aside.evict();
    return chains_[at_];
  }
  /// Each thread is new, and so is watched.
  void use_chains(int threads, const std::function<void(const Chain&)>& use) {
    for (; threads > 0; --threads) {
      std::vector<Chain> some(25);
      std::ranges::generate(some, [&] { return next_chain(); });
      on_new_thread([&] { std::ranges::for_each(some, use); });
    }
  }
  static void walk(const Chain& chain) {
    std::uint64_t depth = 0;
    for (Node at = chain.nodes[0]; at; at = at.load().next) EXPECT_EQ(at.load().value, depth++);
  }
  /// Which nodes a miss on a chain's first makes resident, and then its side object. It takes
  /// several, since a late read goes over a stream, which brings nothing.
  std::string brought_by_a_miss() {
    std::string marks = "---- -";
    for (int i = 0; i < 5; ++i) {
      const Chain& chain = next_chain();
      on_new_thread([&] { chain.nodes[0].load(); });
      for (std::size_t depth = 0; depth < kLength; ++depth) {
        if (chain.nodes.at(depth).is_local()) marks[depth] = 'x';
      }
      if (chain.aside.is_local()) marks.back() = 'x';
    }
    return marks;
  }

  std::vector<Chain> chains_;
  std::size_t at_ = 1;
};

TEST_F(FollowingPointersTest, AnObjectLiesWithWhatItPointsTo) {
  make_chains();
  EXPECT_GT(std::ranges::count_if(chains_, is_in_one_shard), kChains * 9 / 10);
}

TEST_F(FollowingPointersTest, ObjectsThatAllPointToOneStillFillShardsEvenly) {
  const Node hub = heap().make<ForkedNode>();
  std::map<protocol::ShardIndex, std::size_t> counts;
  std::set<Node> made;
  for (std::size_t i = 0; i < 32'000; ++i) {
    const Node node =
        i % 2 == 0 ? heap().make<ForkedNode>(hub) : heap().make_near<ForkedNode>(hub.id());
    ASSERT_TRUE(made.insert(node).second);
    ++counts[shard_of(node)];
  }
  EXPECT_LT(counts[shard_of(hub)], 750U);
}

// The others keep the pages of IDs turning. They may be far smaller, or soon freed.
TEST_F(FollowingPointersTest, ARareKindOfObjectThatPointsToOneStillFillsShardsEvenly) {
  std::vector<Node> old(4000);
  std::ranges::generate(old, [&] { return heap().make<ForkedNode>(); });
  const Node hub = old.front();
  std::size_t reports_with_hub = 0;
  Dice dice(1);
  for (std::size_t i = 0; i < 800; ++i) {
    for (int j = 0; j < 49; ++j) heap().make<ForkedNode>(old[dice.below(old.size())]);
    reports_with_hub += shard_of(heap().make<NodeReport>(hub)) == shard_of(hub) ? 1 : 0;
  }
  EXPECT_LT(reports_with_hub, 120U);
}

class PlacedObjectsTest : public FollowingPointersTest {
 protected:
  static constexpr std::size_t kPlaced = 14'000;  // More than a run of IDs gives.

  void SetUp() override {
    FollowingPointersTest::SetUp();
    std::vector<Node> old(4000);
    std::ranges::generate(old, [&] { return heap().make<ForkedNode>(); });
    Dice dice(1);
    std::ranges::generate(made_, [&] { return heap().make<ForkedNode>(old[dice.below(3900)]); });
    close_heap();
  }
  /// How many were neither resident nor on their way when a new thread came to them.
  std::size_t unforeseen() {
    const Heap roomy = Heap::open("test", {.runtime = Runtime({.budget_bytes = 256 << 20})});
    std::size_t count = 0;
    on_new_thread([&] {
      runtime::CoreSpace& objects = runtime::core_of(made_[0].space());
      for (const Node node : made_) {
        count += objects.heap().engine().store().index.peek(objects.hash(node.key())) == 0 ? 1 : 0;
        node.load();
      }
    });
    RecordProperty("unforeseen", static_cast<int>(count));
    return count;
  }

  std::vector<Node> made_{kPlaced};
};

TEST_F(PlacedObjectsTest, AreStreamedInTheOrderOfTheirMaking) { EXPECT_LT(unforeseen(), 1000U); }

TEST_F(PlacedObjectsTest, AreStreamedInTheReverseOrder) {
  std::ranges::reverse(made_);
  EXPECT_LT(unforeseen(), 1000U);
}

TEST_F(FollowingPointersTest, AMissBringsWhatTheProgramHasBeenUsing) {
  make_chains();
  EXPECT_EQ(brought_by_a_miss(), "x--- -");
  use_chains(3, walk);
  EXPECT_EQ(brought_by_a_miss(), "xxxx -");
  use_chains(24, [](const Chain& chain) { chain.nodes[0].load().aside.load(); });
  EXPECT_EQ(brought_by_a_miss(), "x--- x");
  use_chains(24, [](const Chain& chain) { chain.nodes[0].load(); });
  EXPECT_EQ(brought_by_a_miss(), "x--- -");
}

TEST_F(FollowingPointersTest, AWidthOfOneKeepsAnyChainOnOneServer) {
  Heap narrow = Heap::open(
      "narrow", {.runtime = Runtime({.budget_bytes = kSmallBudgetBytes}), .read_width = 1});
  std::vector<Node> nodes;
  for (std::size_t i = 0; i < 20 * 50; ++i) nodes.push_back(narrow.make<ForkedNode>());
  for (std::size_t i = 0; i + 50 < nodes.size(); ++i) nodes[i].store({.next = nodes[i + 50]});
  for (int round = 0; round < 2; ++round) {
    for (const Node node : nodes) node.evict();
    on_new_thread([&] {
      for (Node at = nodes[0]; at;) at = at.load().next;
      for (Node at = nodes[7]; at;) at = at.load().next;
    });
  }
  // A late read goes to a second copy.
  bool brought_all = false;
  for (std::size_t head = 20; head < 40 && !brought_all; ++head) {
    for (const Node node : nodes) node.evict();
    on_new_thread([&] { nodes[head].load(); });
    brought_all = nodes[head + (19 * 50)].is_local();
  }
  EXPECT_TRUE(brought_all);
}

/// The parameter is where the reply waits while another thread changes an object that is in it.
class FollowingRaceTest : public FollowingPointersTest,
                          public ::testing::WithParamInterface<const char*> {
 protected:
  /// Returns the object.
  Node race(const std::function<void(Node)>& change) {
    make_chains();
    use_chains(3, walk);
    Node changed;
    // The background thread may take a reply, and the change needs that thread.
    for (int tries = 0; tries < 50 && !changed; ++tries) {
      const Chain& chain = next_chain();
      on_new_thread([&] {
        const PauseAction pause(GetParam(), [&, reader = std::this_thread::get_id()] {
          if (std::this_thread::get_id() != reader || changed) return;
          changed = chain.nodes[3];
          on_new_thread([&] { change(changed); });
        });
        chain.nodes[0].load();
      });
    }
    EXPECT_TRUE(changed);
    return changed;
  }
  static void write(Node node) { node.store({.value = 77}); }
};

INSTANTIATE_TEST_SUITE_P(Points, FollowingRaceTest,
                         ::testing::Values("followed.arrived", "followed.copied"));

TEST_P(FollowingRaceTest, AResidentCopyWins) {
  const Node node = race(write);
  EXPECT_EQ(node.load().value, 77U);
  node.evict();
  EXPECT_EQ(node.load().value, 77U);
}

TEST_P(FollowingRaceTest, ACopyThatWasSavedAndEvictedWins) {
  const Node node = race([](Node changed) {
    write(changed);
    changed.evict();
  });
  EXPECT_EQ(node.load().value, 77U);
}

TEST_P(FollowingRaceTest, AFreeWins) { EXPECT_FALSE(race(&Node::free).exists()); }

TEST_P(FollowingRaceTest, AFreeThatWasSavedAndEvictedWins) {
  const Node node = race([&](Node freed) {
    freed.free();
    heap().flush();
    heap().flush();
    freed.evict();
  });
  EXPECT_FALSE(node.exists());
}

}  // namespace
}  // namespace farheap::testing
