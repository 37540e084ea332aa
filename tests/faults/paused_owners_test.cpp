// Dropping a local value does not wait for the pool, and what it owned is freed when that returns.
#include <future>
#include <thread>

#include "farheap/queue.hpp"
#include "farheap/shared_ptr.hpp"
#include "faults/fault_test.hpp"
#include "runtime/catalog/catalog.hpp"
#include "runtime/formats/object_keys.hpp"
#include "runtime/heap/core_heap.hpp"
#include "support/as_named.hpp"
#include "support/victim.hpp"

namespace farheap::faults::paused_owners {

struct Branch {
  UniqueField<int> leaf;
};
struct Link {
  UniqueField<Link> next;
};
struct Holder {
  UniqueField<int> plain;
  UniqueField<Branch> branch;
  SharedField<int> alone;
  SharedField<int> common;
};

namespace {

using Holders = HashMap<int, Holder>;

const testing::VictimRole kErasingAndExiting("erasing-and-exiting", [](testing::Progress&,
                                                                       std::uint64_t) {
  Heap heap = Heap::open("test");
  testing::as_named(heap.root<Link>("chain").write())->next.reset();
  std::exit(0);  // NOLINT(concurrency-mt-unsafe)
});

class PausedOwners : public FaultTest {
 protected:
  void pause_the_pool() {
    stage().pause(kCoordinator);
    for (const std::size_t index : {0, 1}) stage().pause(server(index));
  }
  void resume_the_pool() {
    stage().resume(kCoordinator);
    for (const std::size_t index : {0, 1}) stage().resume(server(index));
  }
  void use_up_credit() {
    runtime::CoreSpace& space = runtime::core_of(heap().objects());
    for (int key = 0; key < 5000; ++key) {
      for (std::uint64_t bytes = kMiB; bytes != 0; bytes /= 2) {
        while (space.heap().try_charge(space, space.hash(std::to_string(key)), bytes)) {
        }
      }
    }
  }
  Holder make_holder(const SharedPtr<int>& common) {
    return {make_unique<int>(heap(), 1), make_unique<Branch>(heap(), make_unique<int>(heap(), 2)),
            make_shared<int>(heap(), 3), common};
  }
  std::size_t objects() {
    std::size_t count = 0;
    heap().for_each_object([&](ObjectId, std::string_view) { ++count; });
    return count;
  }
};

TEST_F(PausedOwners, WhatAnErasedValueOwnedIsFreedWhenThePoolReturns) {
  using Owners = HashMap<int, SharedField<int>>;
  start(2);
  open();
  heap().root<Owners>("owners").put(1, make_shared<int>(heap(), 7));
  open({.timeout = kShortDeadline});
  auto owners = heap().root<Owners>("owners");
  const Ptr<int> object = owners.get(1)->get();

  pause_the_pool();
  EXPECT_TRUE(owners.erase(1));
  resume_the_pool();
  insist([&] { heap().close(); });
  open();
  EXPECT_FALSE(object.exists());
}

TEST_F(PausedOwners, AnExitWithoutACloseFinishesTheFreesThatWereLeftToTheBackground) {
  start(2);
  open();
  UniquePtr<Link> chain;
  for (int i = 0; i < 2000; ++i) chain = make_unique<Link>(heap(), std::move(chain));
  testing::as_named(heap().root<Link>("chain").write())->next.reset(std::move(chain));
  heap().close();
  EXPECT_THAT(
      [] { testing::Victim(kErasingAndExiting, 0).kill_when([](const auto&) { return false; }); },
      ::testing::ThrowsMessage<std::runtime_error>(::testing::HasSubstr("status 0")));
  open();
  EXPECT_EQ(objects(), 1U);
}

TEST_F(PausedOwners, LocalValuesAreDroppedWithoutWaitingForWhatTheyOwn) {
  constexpr int kHolders = 900;
  start(2);
  open();
  Ptr<Holder> single;
  {
    const SharedPtr<int> common = make_shared<int>(heap(), 4);
    auto holders = heap().root<Holders>("holders");
    for (int key = 0; key < kHolders; ++key) holders.put(key, make_holder(common));
    single = heap().make<Holder>(make_holder(common));
  }
  open({.timeout = 1h});  // So a call that waited for the pool would hang the test.
  auto holders = heap().root<Holders>("holders");
  for (int key = 0; key < kHolders; ++key) ASSERT_TRUE(holders.get(key));
  ASSERT_TRUE(single.exists());

  pause_the_pool();
  for (int key = 0; key < kHolders; key += 3) {
    EXPECT_TRUE(holders.erase(key));
    holders.put(key + 1, Holder{});
    *holders.find_for_write(key + 2) = Holder{};
  }
  single.free();
  resume_the_pool();
  EXPECT_EQ(objects(), 0U);
}

TEST_F(PausedOwners, APopOrASwapThatWaitsForThePoolHoldsUpNoNeighbour) {
  start(2);
  open();
  for (int i = 0; i < 10; ++i) {
    heap().root<Queue<Branch>>("queue").push_back({make_unique<int>(heap(), i)});
  }
  for (const bool swaps : {false, true}) {
    open({.timeout = 1h});
    auto queue = heap().root<Queue<Branch>>("queue");
    ASSERT_TRUE(queue[0].load().leaf);

    pause_the_pool();
    use_up_credit();
    const std::jthread mover([&] { swaps ? swap(queue[1], queue[2]) : void(queue.pop_back()); });
    std::this_thread::sleep_for(100ms);
    const auto used = std::async(std::launch::async, [&] { queue[0].update([](Branch&) {}); });
    EXPECT_EQ(used.wait_for(10s), std::future_status::ready) << swaps;
    resume_the_pool();
  }
}

TEST_F(PausedOwners, AFieldThatAGuardAssignsIsKeptAndCounted) {
  start(2);
  open();
  for (const int key : {1, 2}) {
    heap().root<Holders>("holders").put(key, make_holder(make_shared<int>(heap(), key)));
  }
  open({.timeout = kShortDeadline});
  auto holders = heap().root<Holders>("holders");
  Holder other = *holders.get(2);
  ASSERT_TRUE(holders.contains(1));

  pause_the_pool();
  if (auto guard = holders.find_for_write(1)) guard->common = other.common;
  resume_the_pool();
  insist([&] { heap().close(); });
  open();
  holders = heap().root<Holders>("holders");
  holders.erase(2);
  ASSERT_EQ(holders.get(1)->common, other.common);
  EXPECT_EQ(other.common.share().owners(), 2U);
  other = {};
  holders.erase(1);
  EXPECT_EQ(objects(), 0U);
}

TEST_F(PausedOwners, ASwapBetweenGuardsIsMarkedWithoutThePool) {
  start(2);
  open();
  for (const int key : {1, 2}) heap().root<Holders>("holders").put(key, make_holder(nullptr));
  open({.timeout = kShortDeadline});
  auto holders = heap().root<Holders>("holders");
  ASSERT_TRUE(holders.contains(1) && holders.contains(2));
  const runtime::CoreSpace& marks = runtime::core_of(
      runtime::core_of(heap().objects()).heap().space(runtime::kMarksContainer, ""));
  const auto marks_made = [&] { return marks.stats().write_backs; };

  pause_the_pool();
  std::swap(testing::as_named(holders.find_for_write(1))->plain,
            testing::as_named(holders.find_for_write(2))->plain);
  EXPECT_GE(marks_made(), 2U);
  resume_the_pool();
}

TEST_F(PausedOwners, AResetThatFailsLosesNoOwner) {
  start(2);
  open({.timeout = kShortDeadline});
  const auto remote_chain = [&] {
    UniquePtr<Link> chain = make_unique<Link>(heap(), make_unique<Link>(heap()));
    chain.evict();
    return chain;
  };
  UniquePtr<Link> pointer = remote_chain();
  Owned<UniqueField<Link>> field(remote_chain());

  pause_the_pool();
  EXPECT_THROW(pointer.reset(), Unavailable);
  EXPECT_NO_THROW(field->reset());
  resume_the_pool();
  insist([&] { pointer.reset(); });
  insist([&] { heap().flush(); });
  EXPECT_EQ(objects(), 0U);
}

TEST_F(PausedOwners, AFlushWaitsForAFreeThatFoundNoRoomInLineAndTimedOut) {
  start(2);
  open({.timeout = kShortDeadline});
  std::vector<UniquePtr<Link>> owners(30'000);
  for (UniquePtr<Link>& owner : owners) owner = make_unique<Link>(heap());
  insist([&] { heap().flush(); });
  for (const UniquePtr<Link>& owner : owners) owner.evict();
  const runtime::PendingFrees& frees =
      runtime::core_of(heap().objects()).heap().catalog().pending_frees();

  pause_the_pool();
  for (Duration took{}; took < kShortDeadline / 2;) {
    ASSERT_FALSE(owners.empty());
    const std::uint64_t awaited = frees.added();
    const Instant started = Clock::now();
    owners.pop_back();
    took = Clock::now() - started;
    EXPECT_EQ(frees.added(), awaited + 1);
  }
  resume_the_pool();
  insist([&] { heap().flush(); });
  EXPECT_EQ(frees.ended(), frees.added());
  EXPECT_EQ(objects(), owners.size());
}

TEST_F(PausedOwners, ExistsWaitsForTheFreeOfARemoteOwner) {
  start(2);
  open({.timeout = kShortDeadline});
  const auto root = heap().root<Link>("chain");
  testing::as_named(root.write())->next.reset(make_unique<Link>(heap(), make_unique<Link>(heap())));
  const Ptr<Link> child = root.load().next.load().next.get();
  root.load().next.evict();
  ASSERT_TRUE(child.exists());

  pause_the_pool();
  testing::as_named(root.write())->next.reset();
  EXPECT_THROW(child.exists(), Unavailable);
  resume_the_pool();
  insist([&] { EXPECT_FALSE(child.exists()); });
}

}  // namespace
}  // namespace farheap::faults::paused_owners
