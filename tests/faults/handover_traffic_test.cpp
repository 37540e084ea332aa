// A handover beside a program's traffic: it ends, and exactly the calls that returned survive.
#include <atomic>
#include <functional>
#include <future>
#include <memory>
#include <thread>
#include <utility>
#include <vector>

#include "base/pause_point.hpp"
#include "farheap/migrate.hpp"
#include "faults/fault_test.hpp"
#include "runtime/heap/core_heap.hpp"
#include "runtime/heap/core_space.hpp"

namespace farheap::faults {
namespace {

struct ChainLink {
  UniqueField<ChainLink> next;
};

class HandoverTraffic : public FaultTest {
 protected:
  using Numbers = HashMap<int, int>;

  /// An owner that a test holds at a pause point is silent.
  void start_and_open() {
    start({.servers = 2, .coordinator_flags = {"--owner-timeout", "60s"}});
    open();
  }
  static Heap ask() { return open_heap({.ask_for_handover = true, .wait_for_owner = 60s}); }

  /// Asks for the heap while each step is repeated on a thread of its own.
  static Heap ask_beside(const std::vector<std::function<void()>>& steps) {
    std::atomic<std::size_t> begun = 0;
    std::vector<std::jthread> threads;
    for (const auto& step : steps) {
      threads.emplace_back([&](const std::stop_token& stop) {
        try {
          for (step(), ++begun; !stop.stop_requested();) step();
        } catch (const HandedOver&) {  // NOLINT(bugprone-empty-catch): that ends each.
        }
      });
    }
    EXPECT_TRUE(eventually([&] { return begun == steps.size(); }));
    return ask();
  }

  /// `call` gets an action that asks for the heap the first time, and returns once the owner has
  /// tried to hand it over.
  Heap ask_in_the_midst_of(FunctionRef<void(const std::function<void()>&)> call) {
    const auto was_called_off = std::make_shared<std::atomic<bool>>();
    const PauseAction note("handover.called_off", [=] { *was_called_off = true; });
    std::future<Heap> next;
    const std::thread::id own_thread = std::this_thread::get_id();
    heap().flush();
    EXPECT_NO_THROW(call([&, own_thread] {
      if (std::this_thread::get_id() != own_thread || next.valid()) return;
      next = std::async(std::launch::async, ask);
      EXPECT_TRUE(eventually([&] { return *was_called_off || heap().is_handed_over(); }));
    }));
    return next.get();
  }

  static std::size_t count_objects(Heap& owner) {
    std::size_t objects = 0;
    owner.for_each_object([&](ObjectId, std::string_view) { ++objects; });
    return objects;
  }
};

TEST_F(HandoverTraffic, AFreeThatItCutsShortFailsNoClose) {
  start_and_open();
  UniquePtr<ChainLink> chain;
  std::vector<Ptr<ChainLink>> links;
  for (int link = 0; link < 500; ++link) {
    chain = make_unique<ChainLink>(heap(), ChainLink{std::move(chain)});
    links.push_back(chain.get());
  }
  for (const Ptr<ChainLink> link : links) link.evict();
  PauseGate sealed("handover.sealed");
  auto next = std::async(std::launch::async, ask);
  sealed.wait_until_reached();
  auto ended = std::async(std::launch::async, [&] { const auto last = std::move(chain); });
  ended.wait_for(100ms);
  sealed.release();
  ended.get();
  next.get();
  EXPECT_NO_THROW(heap().close());
}

TEST_F(HandoverTraffic, APushDuringTheLastFlushIsSavedOrRefused) {
  start_and_open();
  auto pushed = heap().root<Vector<int>>("pushed");
  auto outer = heap().root<Numbers>("outer");
  outer.put(0, 0);
  pushed.push_back(0);
  heap().flush();
  std::future<Heap> next;
  PauseGate paused("handover.paused");
  outer.update(0, [&](int&) {
    next = std::async(std::launch::async, ask);
    paused.wait_until_reached();
    pushed.push_back(1);  // It opens the way for pushes that take no pin.
  });
  PauseGate snapshot("sequence.snapshot");
  paused.release();
  snapshot.wait_until_reached();
  auto late = std::async(std::launch::async, [&] { pushed.push_back(2); });
  late.wait_for(20ms);
  snapshot.release();
  std::size_t returned = 3;
  try {
    late.get();
  } catch (const HandedOver&) {
    --returned;
  }
  EXPECT_EQ(next.get().root<Vector<int>>("pushed").size(), returned);
}

TEST_F(HandoverTraffic, EndsBesideUpdatesOfAnotherHeapAndOfATemporaryThatWriteARoot) {
  start_and_open();
  Heap other = open_heap({}, "other");
  auto elsewhere = other.root<Numbers>("elsewhere");
  auto temporary = heap().temporary<Numbers>();
  auto root = heap().root<Numbers>("root");
  std::vector<std::atomic<int>> returned(4);
  std::vector<std::function<void()>> steps;
  for (int key = 0; key < std::ssize(returned); ++key) {
    steps.emplace_back([&, key] {
      (key % 2 == 0 ? elsewhere : temporary).update(key, [&](int&) {
        std::this_thread::sleep_for(1ms);
        root.put(key, returned[key] + 1);
        ++returned[key];
      });
    });
  }
  Heap next = ask_beside(steps);
  for (int key = 0; key < std::ssize(returned); ++key)
    EXPECT_EQ(next.root<Numbers>("root").get(key), returned[key].load());
}

TEST_F(HandoverTraffic, EndsThoughAGuardOnAnotherHeapOutlastsAWrite) {
  start_and_open();
  Heap other = open_heap({}, "other");
  const auto guard = other.root<int>("guarded").write();
  heap().root<Numbers>("root").put(1, 1);
  EXPECT_EQ(std::async(std::launch::async, [] { return ask().root<Numbers>("root").size(); }).get(),
            1U);
}

TEST_F(HandoverTraffic, EndsBesideThreadsThatShareOneEndOfAQueue) {
  start_and_open();
  auto slots = heap().root<Queue<int>>("slots");
  slots.append(std::vector(100, 0));
  std::atomic<std::uint64_t> in_hand = 0;
  const auto pop_and_push = [&] {
    const int slot = slots.pop_back().value();
    try {
      slots.push_back(slot);
    } catch (const HandedOver&) {
      ++in_hand;
      throw;
    }
  };
  Heap next = ask_beside(std::vector<std::function<void()>>(32, pop_and_push));
  EXPECT_EQ(next.root<Queue<int>>("slots").size() + in_hand, 100U);
}

TEST_F(HandoverTraffic, AWriteUnderAReadGuardPassesIfAGroupWaitsForThatGuard) {
  start_and_open();
  auto prices = heap().root<Numbers>("prices");
  prices.put(0, 1);
  prices.put(1, 1);
  PauseGate paused("handover.paused");
  auto price = prices.find(0);
  std::atomic<bool> has_begun = false;
  auto group = std::async(std::launch::async, [&] {
    heap().atomically([&](Group& changes) {
      has_begun = true;
      changes.put(prices, 0, 2);
    });
  });
  ASSERT_TRUE(eventually([&] { return has_begun.load(); }));
  auto next = std::async(std::launch::async, ask);
  paused.wait_until_reached();
  std::atomic<bool> has_passed = false;
  std::jthread release([&] {
    EXPECT_TRUE(eventually([&] { return has_passed.load(); }));
    paused.release();
  });
  prices.put(1, 3);
  has_passed = true;
  price.reset();
  group.get();
  EXPECT_THAT(next.get().root<Numbers>("prices").get_many(std::vector{0, 1}),
              ::testing::ElementsAre(2, 3));
}

TEST_F(HandoverTraffic, EndsThoughAThreadHasEndedInAGroup) {
  start_and_open();
  auto numbers = heap().root<Numbers>("numbers");
  numbers.put(0, 1);
  TaskGroup left;
  std::jthread([&] {
    left.spawn([&] {
      heap().atomically([&](Group& group) {
        group.put(numbers, 0, 2);
        wait_until([] { return false; });
      });
    });
  }).join();
  EXPECT_EQ(ask().root<Numbers>("numbers").get(0), 1);
}

TEST_F(HandoverTraffic, EndsBesideUpdatesThatWaitForAnotherThreadsWrite) {
  start_and_open();
  auto numbers = heap().root<Numbers>("numbers");
  auto others = heap().root<Numbers>("others");
  std::atomic<int> pauses = 0;
  const PauseAction count("handover.paused", [&] { ++pauses; });
  int returned = 0;
  Heap next = ask_beside({[&] {
    const runtime::OpenChange batch(runtime::core_of(heap().objects()).heap().gate());
    // Each call but the first spans the start of a pause.
    for (const int before = pauses; returned != 0 && pauses == before;)
      std::this_thread::sleep_for(1ms);
    std::jthread([&] { others.put(returned, 0); }).join();
    numbers.put(returned, 0);
    ++returned;
  }});
  EXPECT_EQ(next.root<Numbers>("numbers").size(), static_cast<std::size_t>(returned));
}

TEST_F(HandoverTraffic, ACloseEndsBesideAnUpdateThatWaitsForAnotherThreadsWrite) {
  start_and_open();
  auto numbers = heap().root<Numbers>("numbers");
  std::promise<void> is_inside;
  std::promise<void> is_shut;
  const PauseAction note("close.shut", [&] { is_shut.set_value(); });
  const std::jthread updater([&] {
    numbers.update(0, [&](int&) {
      is_inside.set_value();
      is_shut.get_future().wait();
      std::jthread([&] { numbers.put(1, 1); }).join();
    });
  });
  is_inside.get_future().wait();
  heap().close();
  EXPECT_EQ(open_heap().root<Numbers>("numbers").size(), 2U);
}

TEST_F(HandoverTraffic, EndsBesideLongCallsThatOverlap) {
  start_and_open();
  auto numbers = heap().root<Numbers>("numbers");
  std::atomic<int> returned = 0;
  // The two threads' calls end 2 s apart.
  const auto calls = [&](Instant first_end) {
    return [&, end = first_end, is_first = true]() mutable {
      if (std::exchange(is_first, false)) return;
      const runtime::OpenChange batch(runtime::core_of(heap().objects()).heap().gate());
      for (; Clock::now() < end; std::this_thread::sleep_for(1ms)) numbers.put(returned++, 0);
      end += 4s;
    };
  };
  Heap next = ask_beside({calls(Clock::now() + 2s), calls(Clock::now() + 4s)});
  EXPECT_EQ(next.root<Numbers>("numbers").size(), static_cast<std::size_t>(returned));
}

TEST_F(HandoverTraffic, EndsBesideStalledCallsThatOverlap) {
  start_and_open();
  auto numbers = heap().root<Numbers>("numbers");
  std::atomic<int> returned = 0;
  const auto calls = [&](Duration delay) {
    return [&, delay, is_first = true]() mutable {
      if (std::exchange(is_first, false)) return std::this_thread::sleep_for(delay);
      const runtime::OpenChange batch(runtime::core_of(heap().objects()).heap().gate());
      std::this_thread::sleep_for(1600ms);
      numbers.put(returned++, 0);
    };
  };
  Heap next = ask_beside({calls(0ms), calls(800ms)});
  EXPECT_EQ(next.root<Numbers>("numbers").size(), static_cast<std::size_t>(returned));
}

TEST_F(HandoverTraffic, ABatchEndsFirst) {
  start_and_open();
  auto numbers = heap().root<Numbers>("numbers");
  for (int key = 0; key < 10; ++key) numbers.put(key, key);
  Heap next = ask_in_the_midst_of([&](const auto& ask_now) {
    int seen = 0;
    numbers.erase_if([&](const auto&) {
      if (++seen == 5) ask_now();
      return true;
    });
  });
  EXPECT_EQ(next.root<Numbers>("numbers").size(), 0U);
}

TEST_F(HandoverTraffic, AMigrationEndsFirst) {
  using Wider = HashMap<int, std::int64_t>;
  start_and_open();
  heap().root<Numbers>("numbers").put(1, 2);
  Heap next = ask_in_the_midst_of([&](const auto& ask_now) {
    migrate_root<Numbers, Wider>(heap(), "numbers", 1, [&](Numbers& /*old*/, Wider& fresh) {
      fresh.put(0, 0);
      ask_now();
      fresh.put(1, 2);
    });
  });
  EXPECT_EQ(next.root<Wider>("numbers").size(), 2U);
}

TEST_F(HandoverTraffic, ASortEndsFirst) {
  start_and_open();
  auto turns = heap().root<Vector<int>>("turns");
  turns.append(std::vector{3, 2, 1});
  Heap next = ask_in_the_midst_of([&](const auto& ask_now) {
    turns.sort([&](int left, int right) {
      ask_now();
      return left < right;
    });
  });
  EXPECT_EQ(next.root<Vector<int>>("turns").at(0), 1);
}

TEST_F(HandoverTraffic, AClearOfOwnersEndsFirst) {
  start_and_open();
  auto vector = heap().root<Vector<ChainLink>>("vector");
  for (int i = 0; i < 10; ++i) vector.push_back(ChainLink{make_unique<ChainLink>(heap())});
  Heap next = ask_in_the_midst_of([&](const auto& ask_now) {
    const PauseAction freeing("remains.freeing", ask_now);
    vector.clear();
  });
  EXPECT_EQ(count_objects(next), 0U);

  heap() = std::move(next);
  auto map = heap().root<HashMap<int, ChainLink>>("map");
  for (int key = 0; key < 1000; ++key) map.put(key, ChainLink{make_unique<ChainLink>(heap())});
  next = ask_in_the_midst_of([&](const auto& ask_now) {
    const PauseAction freeing("owners.cleared_batch", ask_now);
    map.clear();
  });
  EXPECT_EQ(count_objects(next), 0U);
}

TEST_F(HandoverTraffic, TheFreesOfAnEraseEndFirst) {
  start_and_open();
  auto chains = heap().root<HashMap<int, ChainLink>>("chains");
  UniquePtr<ChainLink> rest;
  for (int i = 0; i < 10; ++i) rest = make_unique<ChainLink>(heap(), std::move(rest));
  chains.put(0, ChainLink{std::move(rest)});
  Heap next = ask_in_the_midst_of([&](const auto& ask_now) {
    const PauseAction freeing("owned.freeing", ask_now);
    chains.erase(0);
  });
  EXPECT_EQ(count_objects(next), 0U);
}

TEST_F(HandoverTraffic, FreesWhatTemporariesOwnUnseenByTheirReaders) {
  start_and_open();
  auto map = heap().temporary<HashMap<int, ChainLink>>();
  auto vector = heap().temporary<Vector<ChainLink>>();
  for (int key = 0; key < 100; ++key) {
    map.put(key, ChainLink{make_unique<ChainLink>(heap())});
    vector.push_back(ChainLink{make_unique<ChainLink>(heap())});
  }
  Heap next =
      ask_beside({[&] { ASSERT_TRUE(map.contains(0)); }, [&] { ASSERT_EQ(vector.size(), 100U); }});
  EXPECT_EQ(count_objects(next), 0U);
  EXPECT_NO_THROW(heap().close());
}

// As a service does that ends when `is_handed_over()` turns true.
TEST_F(HandoverTraffic, FreesWhatATemporaryOwnsThatEndsJustAfterTheSeal) {
  start_and_open();
  auto map = heap().temporary<HashMap<int, ChainLink>>();
  for (int key = 0; key < 1000; ++key) map.put(key, ChainLink{make_unique<ChainLink>(heap())});
  std::future<Heap> asked;
  {
    PauseGate sealed("handover.sealed");
    asked = std::async(std::launch::async, ask);
    sealed.wait_until_reached();
    EXPECT_TRUE(heap().is_handed_over());
    map = {};
  }
  Heap next = asked.get();
  EXPECT_EQ(count_objects(next), 0U);
  EXPECT_NO_THROW(heap().close());
}

TEST_F(HandoverTraffic, ASealedOwnerLetsGoBeforeTheAskerGivesUp) {
  start_and_open();
  auto map = heap().temporary<HashMap<int, ChainLink>>();
  map.put(0, ChainLink{make_unique<ChainLink>(heap())});
  const auto has_asked = std::make_shared<std::atomic<bool>>();
  const PauseAction slow("temporary.freeing",
                         [=] { wait_until([&] { return has_asked->load(); }); });
  try {
    open_heap({.ask_for_handover = true, .wait_for_owner = 1s});
  } catch (const HeapInUse&) {
    EXPECT_FALSE(heap().is_handed_over());
  }
  *has_asked = true;
}

TEST_F(HandoverTraffic, AFlushedOwnerNeedsNoPoolThatCanSave) {
  start_and_open();
  heap().root<Numbers>("numbers").put(1, 2);
  heap().flush();
  stage().kill(server(0));
  ASSERT_TRUE(eventually(
      [&] { return !runtime::core_of(heap().objects()).heap().lost_shards().can_others_save(); }));
  Heap next = ask();
  EXPECT_EQ(next.root<Numbers>("numbers").get(1), 2);
  next.close();
}

TEST_F(HandoverTraffic, AWriteThatWaitsKeepsItsDeadline) {
  start_and_open();
  auto numbers = heap().root<Numbers>("numbers");
  for (int key = 0; key < 2000; ++key) numbers.put(key, 0);  // So that each shard has credit.
  std::future<Heap> next;
  Loop loop;
  Operation<void> put;
  PauseGate saved("handover.saved");
  next = std::async(std::launch::async, ask);
  saved.wait_until_reached();
  put = loop.put(numbers, -1, 1, 5ms);
  ASSERT_TRUE(eventually([&] {
    loop.poll();
    return put.is_done();
  }));
  EXPECT_THROW(put.take(), DeadlinePassed);
  saved.release();
  EXPECT_FALSE(next.get().root<Numbers>("numbers").contains(-1));
}

TEST_F(HandoverTraffic, ACachesFirstHitDoesNotWait) {
  start_and_open();
  auto cache = heap().root<Cache<int, int>>("cache", kMiB);
  cache.put(1, 1);
  std::future<Heap> next;
  std::future<bool> hit;
  PauseGate saved("handover.saved");
  next = std::async(std::launch::async, ask);
  saved.wait_until_reached();
  hit = std::async(std::launch::async, [&] { return cache.get(1) == 1; });
  ASSERT_EQ(hit.wait_for(60s), std::future_status::ready);
  EXPECT_TRUE(hit.get());
}

TEST_F(HandoverTraffic, AnIntervalFlushGoesOnBesideAFreeThatWaitsForAGuard) {
  start({.servers = 2, .coordinator_flags = {"--owner-timeout", "60s"}});
  const auto flushes = std::make_shared<std::atomic<int>>();
  const PauseAction count("interval.flushed", [flushes] { ++*flushes; });
  open({.flush_interval = 10ms});
  auto owners = heap().temporary<HashMap<int, ChainLink>>();
  UniquePtr<ChainLink> owner = make_unique<ChainLink>(heap());
  const Ptr<ChainLink> owned = owner.get();
  owners.put(0, ChainLink{std::move(owner)});
  const auto guard = owned.read();
  owners = heap().temporary<HashMap<int, ChainLink>>();  // The background frees what it owned.
  heap().root<Numbers>("numbers").put(1, 1);
  const int before = *flushes;
  ASSERT_TRUE(eventually([&] { return *flushes >= before + 2; }));
  Heap next = open_heap({.take_over = true, .wait_for_owner = 0ms});
  EXPECT_EQ(next.root<Numbers>("numbers").get(1), 1);
}

}  // namespace
}  // namespace farheap::faults
