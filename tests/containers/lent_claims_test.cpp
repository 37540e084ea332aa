// An object is never freed while a saved value, or one that an open write may go back to, owns it.
#include <unistd.h>

#include "base/pause_point.hpp"
#include "farheap/cache.hpp"
#include "farheap/hash_map.hpp"
#include "farheap/list.hpp"
#include "farheap/migrate.hpp"
#include "farheap/queue.hpp"
#include "farheap/shared_ptr.hpp"
#include "farheap/vector.hpp"
#include "support/as_named.hpp"
#include "support/copy_in_place.hpp"
#include "support/small_heap.hpp"
#include "support/victim.hpp"

namespace farheap::testing::lent_claims {

struct Job {
  UniqueField<int> payload;
  SharedField<int> style;
};
struct Node {
  UniqueField<Node> next;
};

namespace {

using Jobs = HashMap<int, Job>;

Job make_job(Heap& heap) { return {make_unique<int>(heap, 1), make_shared<int>(heap, 2)}; }
bool is_whole(const Job& job) {
  return job.payload && job.payload.exists() && job.style && job.style.exists();
}
std::size_t objects_in(Heap& heap) {
  std::size_t count = 0;
  heap.for_each_object([&](ObjectId, std::string_view) { ++count; });
  return count;
}
void on_another_thread(FunctionRef<void()> work) { std::jthread{work}; }

// Moves the job's objects to a queue, from which another thread drops them.
void hand_to_consumer(Heap& heap, Queue<Job>& work, Job& job) {
  Job moved;
  swap(moved.payload, job.payload);
  swap(moved.style, job.style);
  work.push_back(moved);
  on_another_thread([&] {
    (void)work.pop_front();
    heap.flush();
  });
}

[[noreturn]] void await_kill(Progress& progress) {
  ++progress.flushed;
  while (true) pause();
}
void run_and_kill(const VictimRole& role, std::uint64_t argument = 0) {
  Victim(role, argument).kill_when([](const Progress& now) { return now.flushed != 0; });
}

const VictimRole kInUpdate("lent-in-update", [](Progress& progress, std::uint64_t) {
  Heap heap = open_small_heap();
  auto work = heap.root<Queue<Job>>("work");
  heap.root<Jobs>("jobs").update(1, [&](Job& job) {
    hand_to_consumer(heap, work, job);
    await_kill(progress);
  });
});

class LentClaimsTest : public SmallHeapTest {
 protected:
  void SetUp() override {
    SmallHeapTest::SetUp();
    jobs().put(1, make_job(heap()));
    heap().flush();
  }
  Jobs jobs() { return heap().root<Jobs>("jobs"); }
  void expect_owned_once() {
    heap().flush();
    EXPECT_TRUE(is_whole(*jobs().get(1)));
    EXPECT_EQ(jobs().get(1)->style.share().owners(), 2U);
    jobs().erase(1);
    EXPECT_EQ(objects_in(heap()), 0U);
  }
};

TEST_F(LentClaimsTest, ACrashInTheUpdateFindsWhatAConsumerDropped) {
  close_heap();
  run_and_kill(kInUpdate);
  EXPECT_TRUE(is_whole(*jobs().get(1)));
}

TEST_F(LentClaimsTest, AnUpdateThatThrowsGetsBackWhatAConsumerDropped) {
  auto work = heap().root<Queue<Job>>("work");
  const auto refused = [&](Job& job) {
    hand_to_consumer(heap(), work, job);
    throw std::runtime_error("undone");
  };
  EXPECT_THROW(jobs().update(1, refused), std::runtime_error);
  expect_owned_once();
}

TEST_F(LentClaimsTest, AnUpdateThatReturnsFreesWhatAConsumerDropped) {
  auto work = heap().root<Queue<Job>>("work");
  jobs().update(1, [&](Job& job) { hand_to_consumer(heap(), work, job); });
  EXPECT_EQ(objects_in(heap()), 0U);
}

TEST_F(LentClaimsTest, ErasingACopyOfAGuardedValueFreesNothing) {
  auto history = heap().root<Jobs>("history");
  {
    auto job = jobs().find_for_write(1);
    history.put(1, *job);
    on_another_thread([&] { history.erase(1); });
  }
  EXPECT_THROW(heap().flush(), UnseenFailure);
  expect_owned_once();
}

TEST_F(LentClaimsTest, AChainCanBeFreedAfterAPrependThatThrew) {
  jobs().clear();
  auto chains = heap().root<HashMap<int, Node>>("chains");
  const auto prepend = [&](Node& head) {
    head.next.reset(make_unique<Node>(heap(), head.next.exchange(nullptr)));
  };
  for (int i = 0; i < 10; ++i) chains.update(1, prepend);
  for (const bool evicts : {false, true}) {
    const auto refused = [&](Node& head) {
      prepend(head);
      if (evicts) on_another_thread([&] { head.next.evict(); });
      throw std::runtime_error("undone");
    };
    EXPECT_THROW(chains.update(1, refused), std::runtime_error);
    heap().flush();
    EXPECT_EQ(objects_in(heap()), 10U);
  }
  close_heap();
  heap().root<HashMap<int, Node>>("chains").erase(1);
  EXPECT_EQ(objects_in(heap()), 0U);
}

TEST_F(LentClaimsTest, ProducersThatThrowBesideConsumersLeaveNoFieldDangling) {
  auto work = heap().root<Queue<Job>>("work");
  const Jobs all = jobs();
  const SharedPtr<int> style = make_shared<int>(heap(), 2);
  on_threads(4, [&](unsigned thread) {
    Dice dice(thread);
    Jobs mine = all.share();
    const int key = static_cast<int>(thread);
    for (int i = 0; i < 1500 && !HasFailure(); ++i) {
      mine.put(key,
               {make_unique<int>(heap(), i), dice.one_in(2) ? style : make_shared<int>(heap())});
      try {
        if (dice.one_in(3)) {
          work.push_back(*mine.find_for_write(key));
        } else {
          mine.update(key, [&](Job& job) {
            work.push_back(std::exchange(job, {}));
            std::this_thread::yield();
            if (dice.one_in(2)) throw std::runtime_error("undone");
          });
        }
      } catch (const std::runtime_error&) {  // NOLINT(bugprone-empty-catch)
      }
      while (const auto popped = work.pop_front()) EXPECT_TRUE(is_whole(*popped.get()));
      if (dice.one_in(100)) forgive_doubling([&] { heap().flush(); });
      const Job kept = *mine.get(key);
      EXPECT_TRUE(!kept.payload || is_whole(kept));
    }
  });
  forgive_doubling();
  jobs().clear();
  EXPECT_EQ(style.owners(), 1U);
}

class SharedFromUniqueTest : public LentClaimsTest {
 protected:
  Jobs readers() { return heap().root<Jobs>("readers"); }
  void share_with_three(Job& job) {
    const SharedPtr<int> payload = job.payload.exchange(nullptr);
    for (int i = 0; i < 3; ++i) readers().put(sent_++, Job{{}, payload});
  }
  void share_and_throw() {
    const auto refused = [&](Job& job) {
      share_with_three(job);
      throw std::runtime_error("undone");
    };
    EXPECT_THROW(jobs().update(1, refused), std::runtime_error);
  }
  void expect_object_to_outlast_each_reader() {
    for (int reader = 0; reader < sent_; ++reader) {
      EXPECT_TRUE(readers().get(reader)->style.exists()) << reader;
      readers().erase(reader);
    }
  }

 private:
  int sent_ = 0;
};

TEST_F(SharedFromUniqueTest, ARetryKeepsTheOwnersOfTheFirstTry) {
  share_and_throw();
  jobs().update(1, [&](Job& job) { share_with_three(job); });
  expect_object_to_outlast_each_reader();
}

TEST_F(SharedFromUniqueTest, TheFieldThatAnUndoneUpdateGetsBackFreesNothing) {
  share_and_throw();
  jobs().erase(1);
  expect_object_to_outlast_each_reader();
}

TEST_F(SharedFromUniqueTest, AnOldCopyCannotTakeTheSharedFieldsPlace) {
  const Job old{jobs().get(1)->payload, {}};
  jobs().update(1, [&](Job& job) {
    const SharedPtr<int> payload = job.payload.exchange(nullptr);
    job.style.reset(payload);
    readers().put(0, Job{{}, payload});
  });
  EXPECT_THROW(jobs().put(1, old), UsageError);
  jobs().erase(1);
  EXPECT_TRUE(readers().get(0)->style.exists());
}

TEST_F(SharedFromUniqueTest, GuardedCopiesOfBothKindsEachKeepTheObject) {
  const Job as_unique{jobs().get(1)->payload, {}};
  jobs().update(1, [](Job& job) { job.style.reset(job.payload.exchange(nullptr)); });
  const Job as_shared = *jobs().get(1);
  for (const int key : {2, 3}) jobs().put(key, Job{});
  copy_in_place(jobs().find_for_write(2), as_unique);
  jobs().erase(1);
  copy_in_place(jobs().find_for_write(3), as_shared);
  jobs().erase(2);
  EXPECT_TRUE(jobs().get(3)->style.exists());
}

TEST_F(LentClaimsTest, AGuardedCopyOfAnObjectThatIsBeingFreedBecomesNull) {
  const Ptr<int> object = jobs().get(1)->payload.get();
  jobs().put(2, Job{});
  PauseGate gate("owners.freeing");
  std::jthread eraser([&] { jobs().update(1, [](Job& job) { job.payload.reset(); }); });
  gate.wait_until_reached();
  // Only a program that keeps a field's bytes can make it so late.
  const Job copy{detail::from_bytes<UniqueField<int>>(object), {}};
  copy_in_place(jobs().find_for_write(2), copy);
  gate.release();
  eraser.join();
  EXPECT_FALSE(copy.payload.exists());
  EXPECT_FALSE(jobs().get(2)->payload);
}

TEST_F(LentClaimsTest, AMigrationCarriesOverBothOwnersOfADoubledObject) {
  const auto carry_over = [](Jobs& old, Jobs& fresh) {
    for (const auto& [key, job] : old) fresh.put(key, job);
  };
  jobs().put(2, Job{});
  const Job copy = *jobs().get(1);
  copy_in_place(jobs().find_for_write(2), copy);
  close_heap();
  EXPECT_TRUE((migrate_root<Jobs, Jobs>(heap(), "jobs", 1, carry_over)));
  jobs().erase(1);
  EXPECT_TRUE(is_whole(*jobs().get(2)));
}

// Values in one heap, whose objects are in another.
struct TwoHeaps {
  Heap index = open_small_heap("index");
  Heap bodies = open_small_heap("bodies");
  Jobs map = index.root<Jobs>("map");
  Vector<Job> vector = index.root<Vector<Job>>("vector");
  List<Job> list = index.root<List<Job>>("list");
  Cache<int, Job> cache = index.root<Cache<int, Job>>("cache", 1 << 20);
  Ptr<UniqueField<Job>> nested = index.root<UniqueField<Job>>("nested");

  void fill() {
    map.put(1, make_job(bodies));
    vector.push_back(make_job(bodies));
    list.push_back(make_job(bodies));
    cache.put(1, make_job(bodies));
    nested.store(UniqueField(make_unique<Job>(index, make_job(bodies))));
  }
  std::vector<std::function<void()>> ways_to_drop() {
    return {[this] { map.erase(1); },
            [this] { (void)map.take(1); },
            [this] { map.put(1, Job{}); },
            [this] { *map.find_for_write(1) = {}; },
            [this] { (void)vector.pop_back(); },
            [this] { vector.clear(); },
            [this] { list.back().store(Job{}); },
            [this] { cache.erase(1); },
            [this] { as_named(nested.write())->reset(); }};
  }
  bool has_none_dangling() const {
    std::vector<Job> all{map.get(1).value_or(Job{}), cache.get(1).value_or(Job{})};
    for (const Job& job : vector) all.push_back(job);
    for (const Job& job : list) all.push_back(job);
    if (const auto field = nested.load()) all.push_back(field.load());
    return std::ranges::all_of(all, [](const Job& job) { return !job.payload || is_whole(job); });
  }
};

const VictimRole kTwoHeaps("lent-two-heaps", [](Progress& progress, std::uint64_t way) {
  TwoHeaps heaps;
  heaps.ways_to_drop().at(way)();
  heaps.bodies.flush();
  await_kill(progress);
});

using OtherHeapTest = SmallHeapTest;

TEST_F(OtherHeapTest, AnObjectLastsUntilItsHoldersHeapIsSaved) {
  const std::size_t ways = TwoHeaps().ways_to_drop().size();
  for (std::size_t way = 0; way < ways; ++way) {
    TwoHeaps().fill();
    run_and_kill(kTwoHeaps, way);
    EXPECT_TRUE(TwoHeaps().has_none_dangling()) << way;
  }
}

TEST_F(OtherHeapTest, AMigrationCarriesTheirFieldsOver) {
  Heap bodies = open_small_heap("bodies");
  for (const int key : {1, 2}) heap().root<Jobs>("jobs").put(key, make_job(bodies));
  const auto keep_first = [](Jobs& old, Jobs& fresh) { fresh.put(1, *old.get(1)); };
  const auto refused = [&](Jobs& old, Jobs& fresh) {
    keep_first(old, fresh);
    throw std::runtime_error("undone");
  };
  EXPECT_THROW((migrate_root<Jobs, Jobs>(heap(), "jobs", 1, refused)), std::runtime_error);
  EXPECT_EQ(objects_in(bodies), 4U);
  migrate_root<Jobs, Jobs>(heap(), "jobs", 1, keep_first);
  auto jobs = heap().root<Jobs>("jobs");
  EXPECT_EQ(objects_in(bodies), 2U);
  EXPECT_TRUE(is_whole(*jobs.get(1)));
  EXPECT_THROW(jobs.put(2, *jobs.get(1)), UsageError);
  jobs.erase(1);
  EXPECT_EQ(objects_in(bodies), 0U);
}

TEST_F(OtherHeapTest, AMigrationThatStoresCopiesInBothHeapsEnds) {
  Heap other = open_small_heap("other");
  heap().root<Jobs>("jobs").put(1, make_job(other));
  heap().root<Jobs>("jobs").put(2, make_job(heap()));
  migrate_root<Jobs, Jobs>(heap(), "jobs", 1, [&](Jobs& old, Jobs& fresh) {
    fresh.put(1, *old.get(1));
    other.root<Jobs>("jobs").put(2, *old.get(2));
  });
  auto jobs = heap().root<Jobs>("jobs");
  jobs.put(3, make_job(heap()));
  EXPECT_THROW(jobs.put(4, *jobs.get(3)), UsageError);
}

TEST_F(OtherHeapTest, ARemovalThatKeepsFindingNewElementsEnds) {
  Heap bodies = open_small_heap("bodies");
  const detail::ValueChange change(heap().objects());
  std::vector<UniquePtr<int>> seen;
  std::optional<UniqueField<int>> value;
  detail::start_moves(value, [&](auto take) {
    ASSERT_LT(seen.size(), 100U);
    const ObjectId newest = seen.emplace_back(make_unique<int>(bodies, 1)).id();
    take({reinterpret_cast<const char*>(&newest), sizeof newest});
  });
}

TEST_F(OtherHeapTest, ObjectsAreFreedWhicheverHeapClosesFirst) {
  for (const bool holders_first : {false, true}) {
    {
      TwoHeaps heaps;
      heaps.fill();
      for (const auto& drop : heaps.ways_to_drop()) drop();
      (holders_first ? heaps.index : heaps.bodies).close();
    }
    Heap bodies = open_small_heap("bodies");
    EXPECT_EQ(objects_in(bodies), 0U) << holders_first;
  }
}

}  // namespace
}  // namespace farheap::testing::lent_claims
