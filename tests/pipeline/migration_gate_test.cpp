// A write beside a migration is either converted or refused, however it is made.
#include <gtest/gtest.h>

#include <atomic>
#include <chrono>
#include <exception>
#include <thread>
#include <vector>

#include "base/clock.hpp"
#include "base/pause_point.hpp"
#include "farheap/farheap.hpp"
#include "pipeline/room_hog.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing::migration_gate {
namespace {

using Numbers = HashMap<int, int>;
using runtime::HeapGate;

void copy_entries(Numbers& old, Numbers& fresh) {
  for (const auto& [key, value] : old) fresh.put(key, value);
}

class MigrationGateTest : public SmallHeapTest {
 protected:
  HeapGate& gate() { return unwrap(heap().objects()).gate(); }

  /// Runs `call` on another thread. It calls `half_way`, which returns once a migration has stalled
  /// behind it, or has wrongly gone on to the end of `convert`.
  template <class Root>
  void migrate_beside(auto call, auto convert) {
    std::atomic<bool> is_half_way{false};
    std::atomic<bool> is_converted{false};
    const auto half_way = [&, &shut = gate()] {
      if (is_half_way.exchange(true)) return;
      while (!is_converted && shut.stage(HeapGate::Keeper::kMigration) != HeapGate::Stage::kSifting)
        std::this_thread::yield();
    };
    const std::jthread caller([&] { EXPECT_NO_THROW(call(half_way)); });
    wait_until([&] { return is_half_way.load(); });
    migrate_root<Root, Root>(heap(), "root", 1, [&](Root& old, Root& fresh) {
      convert(old, fresh);
      is_converted = true;
    });
  }
};

TEST_F(MigrationGateTest, WaitsForARearrangement) {
  auto root = heap().root<Vector<int>>("root");
  root.append(std::vector{1, 2});
  const auto swap_slowly = [&](const auto& half_way) {
    root.rearrange([&](auto all) {
      const int first = all[0];
      const int second = all[1];
      all[0] = second;
      half_way();
      all[1] = first;
    });
  };
  migrate_beside<Vector<int>>(swap_slowly, [](const Vector<int>& old, Vector<int>& fresh) {
    fresh.append(std::vector<int>{old[0], old[1]});
  });
  const auto fresh = heap().root<Vector<int>>("root");
  EXPECT_EQ(fresh[0], 2);
  EXPECT_EQ(fresh[1], 1);
}

// Each update lasts until the next is inside, or else for longer than a drain's first try.
TEST_F(MigrationGateTest, GetsItsTurnAmongSlowUpdatesThatOverlap) {
  constexpr int kMostUpdates = 12;
  heap().root<Numbers>("root").put(1, 1);
  auto other = heap().root<Numbers>("other");
  std::atomic<int> begun{0};
  std::atomic<bool> is_converted{false};
  std::atomic<bool> is_over{false};
  const auto is_draining = [&, &shut = gate()] {
    return shut.stage(HeapGate::Keeper::kMigration) == HeapGate::Stage::kDraining;
  };
  const auto update_slowly = [&](int number) {
    other.update(number, [&](int&) {
      begun = number;
      while (!is_draining() && !is_converted && begun == number) std::this_thread::yield();
      const Instant end = Clock::now() + std::chrono::milliseconds(300);
      while (begun == number && Clock::now() < end) std::this_thread::yield();
    });
    is_converted.wait(false);  // Or a later thread could pass for this one.
  };
  const std::jthread starter([&] {
    std::vector<std::jthread> updaters;
    for (int number = 1; number <= kMostUpdates && !is_converted; ++number) {
      updaters.emplace_back(update_slowly, number);
      while (begun != number || !(is_draining() || is_converted)) std::this_thread::yield();
    }
    is_over = !is_converted;
  });
  wait_until([&] { return begun != 0; });
  migrate_root<Numbers, Numbers>(heap(), "root", 1, [&](Numbers&, Numbers&) {
    EXPECT_FALSE(is_over);
    is_converted = true;
    is_converted.notify_all();
  });
}

TEST_F(MigrationGateTest, WaitsForAClearOfOwners) {
  using Owners = HashMap<int, UniqueField<int>>;
  constexpr int kSeveralBatches = 600;
  auto root = heap().root<Owners>("root");
  for (int key = 0; key < kSeveralBatches; ++key) root.put(key, make_unique<int>(heap(), key));
  const auto clear_slowly = [&](const auto& half_way) {
    const PauseAction between_batches("owners.cleared_batch", half_way);
    root.clear();
  };
  migrate_beside<Owners>(clear_slowly, [](const Owners& old, Owners& fresh) {
    for (const auto& [key, field] : old) fresh.put(key, field);
  });
  EXPECT_EQ(heap().root<Owners>("root").size(), 0U);
}

TEST_F(MigrationGateTest, AcceptsNoCopyOfAUniqueFieldBeforeTheFreeze) {
  using Owners = HashMap<int, UniqueField<int>>;
  auto root = heap().root<Owners>("root");
  root.put(1, make_unique<int>(heap(), 1));
  const PauseAction before_the_freeze("freeze.awaiting",
                                      [&] { EXPECT_THROW(root.put(2, *root.get(1)), UsageError); });
  migrate_root<Owners, Owners>(heap(), "root", 1, [](const Owners& old, Owners& fresh) {
    for (const auto& [key, field] : old) fresh.put(key, field);
  });
}

// It flushes there, and a flush waits for that write's pin.
TEST_F(MigrationGateTest, HoldsUpNoWriteWhileItSettlesWhatWasCarriedOver) {
  using Owners = HashMap<int, UniqueField<int>>;
  heap().root<Owners>("root").put(1, make_unique<int>(heap(), 1));
  auto other = heap().root<Owners>("other");
  const PauseAction settling("carried.settling", [&] {
    on_new_thread([&] { other.put(1, make_unique<int>(heap(), 2)); });
  });
  migrate_root<Owners, Owners>(heap(), "root", 1, [](const Owners& old, Owners& fresh) {
    for (const auto& [key, field] : old) fresh.put(key, field);
  });
  EXPECT_EQ(other.get(1)->load(), 2);
}

TEST_F(MigrationGateTest, ComesAfterItsThreadsDroppedWrites) {
  auto root = heap().root<Numbers>("root");
  root.put(0, 0);
  root.ref(0).evict();  // An insert must now ask the pool.
  Loop loop;
  (void)loop.insert(root, 1, 1);
  migrate_root<Numbers, Numbers>(heap(), "root", 1, copy_entries);
  EXPECT_NO_THROW(heap().flush());
  EXPECT_EQ(heap().root<Numbers>("root").get(1), 1);
}

TEST_F(MigrationGateTest, DoesNotWaitForAnotherConversion) {
  for (const char* name : {"first", "second"}) heap().root<Numbers>(name).put(1, 1);
  migrate_root<Numbers, Numbers>(heap(), "first", 1, [&](Numbers& old, Numbers& fresh) {
    copy_entries(old, fresh);
    on_new_thread(
        [&] { EXPECT_TRUE((migrate_root<Numbers, Numbers>(heap(), "second", 1, copy_entries))); });
  });
  for (const char* name : {"first", "second"}) EXPECT_EQ(heap().root<Numbers>(name).get(1), 1);
}

/// Its first update stands for a migration that ends in the midst of a pipeline's turn.
struct EndTheRoot {
  using Note = int;
  void update(int /*key*/, int& number, Note& /*note*/) const noexcept {
    root->begin_ending();
    ++number;
  }

  runtime::Space* root = nullptr;
};

TEST_F(MigrationGateTest, NoVisitUpdatesARootThatHasEnded) {
  using Updates = Pipeline<int, int, EndTheRoot>;
  auto root = heap().root<Numbers>("root");
  std::vector<Updates::Visit> visits;
  for (int key = 0; key < 8; ++key) {
    root.put(key, 0);
    visits.push_back({.key = key, .writes = true});
  }
  Updates pipeline(root, EndTheRoot{&unwrap(root.space())});
  int visited = 0;
  pipeline.start(visits, [&](std::span<Updates::Visit> done, const std::exception_ptr& error) {
    EXPECT_TRUE(error);
    for (const auto& visit : done) visited += visit.outcome == VisitOutcome::kVisited ? 1 : 0;
  });
  pipeline.wait();
  EXPECT_EQ(visited, 1);
}

TEST_F(MigrationGateTest, APutThatHasWaitedForRoomChecksAgain) {
  heap().root<Numbers>("root").put(1, 1);
  close_heap();
  auto root = heap().root<Numbers>("root");
  runtime::CoreSpace& space = runtime::core_of(root.space());
  RoomHog hog;
  bool has_waited = false;
  const PauseAction waiting("room.needed", [&, caller = std::this_thread::get_id()] {
    if (std::this_thread::get_id() != caller) return;
    hog.give_back();
    const bool is_outside_gate = !gate().has_inside(runtime::Caller::current());
    if (is_outside_gate && !std::exchange(has_waited, true)) space.freeze({});
  });
  // The object comes into the reserve for misses, from which it must move to be written.
  for (; !has_waited; root.ref(1).evict()) {
    hog.take_all(space, runtime::Urgency::kNormal);
    ASSERT_EQ(root.get(1), 1);
    hog.take_all(space, runtime::Urgency::kNormal);
    try {
      root.put(1, 1);
      EXPECT_FALSE(has_waited);
    } catch (const UsageError&) {
      EXPECT_TRUE(has_waited);
    }
    hog.give_back();
  }
  space.thaw({});
}

TEST_F(MigrationGateTest, AnOldObjectTakesNoWritesUntilItIsFreed) {
  const Ptr<int> old = heap().root<int>("root");
  std::atomic<bool> is_cut_off{true};
  const PauseAction outage("migrate.freeing", [&] {
    if (is_cut_off) throw Unavailable("the pool is out of reach");
  });
  EXPECT_TRUE((migrate_root<int, std::int64_t>(heap(), "root", 1, [](int n) { return n; })));
  EXPECT_THROW(old.store(1), UsageError);
  is_cut_off = false;
  wait_until([&] { return !unwrap(heap().objects()).has_frozen_keys(); });
  EXPECT_FALSE(old.exists());
}

}  // namespace
}  // namespace farheap::testing::migration_gate
