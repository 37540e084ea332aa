// An object lives while any local field names it, and a close tells of owners that outlast it.
#include <gmock/gmock.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <functional>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/pause_point.hpp"
#include "farheap/cache.hpp"
#include "farheap/hash_map.hpp"
#include "farheap/list.hpp"
#include "farheap/migrate.hpp"
#include "farheap/queue.hpp"
#include "farheap/shared_ptr.hpp"
#include "farheap/vector.hpp"
#include "support/small_heap.hpp"
#include "support/victim.hpp"

namespace farheap::testing::inherited_claims {

struct Job {
  UniqueField<int> payload;
  SharedField<int> style;
};
struct Folder {
  std::string name;
  std::array<Job, 1> first;
  std::vector<Job> rest;
};
struct Chain {
  UniqueField<Chain> next;
};

namespace {

using Jobs = HashMap<int, Job>;

Job new_job(Heap& heap) { return {make_unique<int>(heap, 1), make_shared<int>(heap, 2)}; }

// NOLINTBEGIN(bugprone-use-after-move)
class InheritedClaimsTest : public SmallHeapTest {
 protected:
  Jobs jobs() { return heap().root<Jobs>("jobs"); }
  Job fresh() { return new_job(heap()); }
  std::uint64_t objects() {
    std::uint64_t count = 0;
    heap().for_each_object([&](ObjectId, std::string_view) { ++count; });
    return count;
  }
  void expect_kept_until_it_ends(Job copy) {
    heap().flush();
    EXPECT_TRUE(copy.payload.exists() && copy.style.exists());
    copy = {};
    EXPECT_EQ(objects(), 0U);
  }
  void expect_close_to_report(const std::string& owners) {
    EXPECT_THAT([&] { heap().close(); },
                ::testing::ThrowsMessage<Error>(::testing::HasSubstr(owners + " of its owning")));
    close_heap();
  }
};

TEST_F(InheritedClaimsTest, EveryKindOfCopyFromAMapKeepsTheObjects) {
  const std::vector<std::function<Job()>> reads = {
      [&] {
        auto found = jobs().get(1);
        return std::move(*found);
      },
      [&] { return jobs().at(1); },
      [&] { return jobs().ref(1).load(); },
      [&] {
        const auto first = jobs().begin();
        return first->second;
      },
      [&] {
        const auto guard = jobs().find(1);
        return Job{guard->payload, guard.load(&Job::style)};
      },
      [&] {
        auto guard = jobs().find_for_write(1);
        return Job(*guard);
      },
      [&] { return jobs().update(1, [](Job& job) { return job; }); }};
  for (const auto& read : reads) {
    jobs().put(1, fresh());
    Job copy = read();
    jobs().erase(1);
    expect_kept_until_it_ends(std::move(copy));
  }
}

TEST_F(InheritedClaimsTest, SoDoesOneFromAnyOtherContainer) {
  auto queue = heap().root<Queue<Job>>("queue");
  queue.push_back(fresh());
  Job copy = queue.front().load();
  (void)queue.pop_front();
  expect_kept_until_it_ends(std::move(copy));

  auto list = heap().root<List<Job>>("list");
  list.push_back(fresh());
  for (const Job& job : list) copy = job;
  list.clear();
  expect_kept_until_it_ends(std::move(copy));

  auto cache = heap().root<Cache<int, Job>>("cache", 1 << 20);
  cache.put(1, fresh());
  copy = *cache.get(1);
  cache.erase(1);
  expect_kept_until_it_ends(std::move(copy));
}

TEST_F(InheritedClaimsTest, FieldsThatAreDecodedAsBytesKeepTheirObjects) {
  const auto folder = heap().make<Folder>("name", std::array{fresh()}, std::vector{fresh()});
  const auto row = heap().make<std::vector<Job>>(std::vector{fresh()});
  std::optional<Folder> of_folder = folder.load();
  std::vector<Job> of_row = row.load();
  folder.free();
  row.free();
  EXPECT_EQ(objects(), 6U);
  of_folder.reset();
  of_row.clear();
  EXPECT_EQ(objects(), 0U);
}

TEST_F(InheritedClaimsTest, TheLastCopyFreesTheObjectAndAllThatItOwns) {
  auto chains = heap().root<HashMap<int, Chain>>("chains");
  std::vector<Chain> copies{{make_unique<Chain>(heap(), make_unique<Chain>(heap()))}};
  chains.put(1, copies[0]);
  copies.push_back(*chains.get(1));
  copies.push_back(copies[1]);
  chains.erase(1);
  for (; !copies.empty(); copies.erase(copies.begin())) EXPECT_EQ(objects(), 2U);
  EXPECT_EQ(objects(), 0U);
}

TEST_F(InheritedClaimsTest, ACopyCanBeStoredOnceItsElementHasGone) {
  const std::vector<std::function<void(Job&)>> stores = {
      [&](Job& copy) { jobs().put(2, copy); },
      [&](Job& copy) { jobs().update(2, [&](Job& job) { job = std::move(copy); }); },
      [&](Job& copy) { jobs().find_for_write(2).assign(copy); },
      [&](Job& copy) { jobs().put(2, Job{copy.payload.exchange(nullptr), copy.style}); },
      [&](Job& copy) {
        jobs().put(2, Job{});
        auto guard = jobs().find_for_write(2);
        *guard = std::move(copy);
      }};
  for (const auto& store : stores) {
    for (const bool reopens : {false, true}) {  // Its frees then need the pool.
      jobs().put(1, fresh());
      if (reopens) close_heap();
      Job copy = *jobs().get(1);
      jobs().erase(1);
      store(copy);
      copy = {};
      EXPECT_EQ(objects(), 2U);
      jobs().erase(2);
      EXPECT_EQ(objects(), 0U);
      heap().flush();
    }
  }
}

TEST_F(InheritedClaimsTest, OnlyOneCopyOfAUniqueFieldIsStored) {
  jobs().put(1, fresh());
  const Job first = *jobs().get(1), second = *jobs().get(1);
  EXPECT_THROW(jobs().put(2, first), UsageError);
  jobs().erase(1);
  jobs().put(2, first);
  EXPECT_THROW(jobs().put(3, second), UsageError);
}

TEST_F(InheritedClaimsTest, AStoredCopyOfASharedFieldIsOneMoreOwner) {
  jobs().put(1, fresh());
  jobs().put(2, Job{{}, jobs().get(1)->style});
  jobs().put(3, Job{});
  if (auto guard = jobs().find_for_write(3)) *guard = Job{{}, jobs().get(1)->style};
  heap().flush();
  for (const int key : {1, 2, 3}) {
    EXPECT_EQ(jobs().get(key)->style.share().owners(), 5U - key);
    jobs().erase(key);
  }
  EXPECT_EQ(objects(), 0U);
}

TEST_F(InheritedClaimsTest, AUniqueCopyCannotTakeWhatASharedOwnerLeft) {
  jobs().put(1, Job{make_unique<int>(heap(), 1), {}});
  const Job as_unique = *jobs().get(1);
  jobs().update(1, [](Job& job) { job.style.reset(job.payload.exchange(nullptr)); });
  jobs().erase(1);
  heap().flush();
  EXPECT_TRUE(as_unique.payload.exists());
  EXPECT_THROW(jobs().put(2, as_unique), UsageError);
}

TEST_F(InheritedClaimsTest, AnUpdateThatThrowsGivesACopyItsObjectsBack) {
  jobs().put(1, fresh());
  Job copy = *jobs().get(1);
  jobs().erase(1);
  const auto change = [&](Job& job) { job = std::move(copy), throw Unavailable("planted"); };
  EXPECT_THROW(jobs().update(2, change), Unavailable);
  expect_kept_until_it_ends(std::move(copy));
}

TEST_F(InheritedClaimsTest, ACopyThatWasCopiedIntoARefusedValueCanBeStoredAgain) {
  auto folders = heap().root<HashMap<int, Folder>>("folders");
  jobs().put(1, fresh());
  Job copy = *jobs().get(1);
  jobs().erase(1);
  std::string name(kMaxObjectBytes + 1, 'n');
  const auto change = [&](Folder& folder) { folder = {name, {}, {copy}}; };
  EXPECT_THROW(folders.update(1, change), InvalidArgument);
  name.clear();
  folders.update(1, change);
  folders.erase(1);
  expect_kept_until_it_ends(std::move(copy));
}

TEST_F(InheritedClaimsTest, ACopyThatIsMadeWhileTheFreeWaitsKeepsTheObject) {
  jobs().put(1, fresh());
  Job copy = *jobs().get(1);
  Job later;
  PauseGate gate("owners.inheriting");
  std::jthread eraser([&] { jobs().erase(1); });
  gate.wait_until_reached();
  later = copy;
  copy = {};
  gate.release();
  eraser.join();
  expect_kept_until_it_ends(std::move(later));
}

TEST_F(InheritedClaimsTest, ReorderingStoresFieldsAsTheyWere) {
  auto row = heap().root<Vector<Job>>("row");
  for (const int number : {3, 1, 2}) row.push_back(Job{make_unique<int>(heap(), number), {}});
  row.sort([](const Job& a, const Job& b) { return a.payload.load() < b.payload.load(); });
  row.rearrange([](auto& all) { std::rotate(all.begin(), all.begin() + 1, all.end()); });
  row.rearrange([&] { row.write(0, std::vector<Job>{row.at(1), row.at(0)}); });
  row.for_each_chunk([](std::span<const Job> chunk) {
    for (const Job& job : chunk) EXPECT_EQ(*job.payload.as_any_field().content, job.payload.id());
  });
  row.clear();
  EXPECT_EQ(objects(), 0U);
}

TEST_F(InheritedClaimsTest, ACopyThatOutlastsAMigrationFreesOnlyWhatThatDropped) {
  for (const int key : {1, 2}) jobs().put(key, fresh());
  std::vector<Job> copies{*jobs().get(1), *jobs().get(2)};
  close_heap();
  migrate_root<Jobs, Jobs>(heap(), "jobs", 1,
                           [](Jobs& old, Jobs& next) { next.put(1, *old.get(1)); });
  EXPECT_EQ(objects(), 4U);
  copies.clear();
  EXPECT_EQ(objects(), 2U);
  EXPECT_EQ(jobs().get(1)->payload.load(), 1);
}

// A crash could otherwise keep the new element and undo the erasure, and either would free it.
TEST_F(InheritedClaimsTest, StoringACopyMarksTheObjectAsMoving) {
  jobs().put(1, Job{make_unique<int>(heap(), 1), {}});
  const Job copy = *jobs().get(1);
  jobs().erase(1);
  std::atomic<int> marks = 0;
  const PauseAction count("marks.saving", [&] { ++marks; });
  jobs().put(2, copy);
  EXPECT_EQ(marks, 1);
}

const VictimRole kStorer("heir-storer", [](Progress& progress, std::uint64_t) {
  Heap heap = open_small_heap();
  auto queue = heap.root<Queue<Job>>("queue");
  auto jobs = heap.root<Jobs>("jobs");
  const Job copy = queue.at(0);
  queue.pop_front().reset();
  jobs.put(2, copy);
  jobs.ref(2).evict();
  ++progress.flushed;
  while (true) pause();
});

TEST_F(InheritedClaimsTest, ACrashThatKeepsBothElementsLeavesNeitherDangling) {
  heap().root<Queue<Job>>("queue").push_back(fresh());
  close_heap();
  Victim(kStorer, 0).kill_when([](const Progress& now) { return now.flushed != 0; });
  heap().root<Queue<Job>>("queue").clear();
  heap().flush();
  const Job stored = jobs().get(2).value();
  EXPECT_TRUE(stored.payload.exists() && stored.style.exists());
}

TEST_F(InheritedClaimsTest, ACloseLeavesWhatOnlyCopiesKeepAndSaysSo) {
  jobs().put(1, fresh());
  const Job copy = *jobs().get(1);
  jobs().erase(1);
  expect_close_to_report("2");
  EXPECT_EQ(objects(), 2U);
  EXPECT_EQ(copy.payload.load(), 1);
}

TEST_F(InheritedClaimsTest, ACloseFreesWhatOnlyIteratorsKeep) {
  for (const int key : {1, 2, 3}) jobs().put(key, fresh());
  auto finished = jobs().begin();
  const Job* last = nullptr;
  for (; finished != jobs().end(); ++finished) {
    last = &finished->second;
    jobs().erase(finished->first);
  }
  heap().flush();
  ASSERT_NE(last, nullptr);
  EXPECT_EQ(last->payload.load(), 1);
  const auto copied = finished;

  auto chains = heap().root<HashMap<int, Chain>>("chains");
  chains.put(1, {make_unique<Chain>(heap(), make_unique<Chain>(heap()))});
  const auto stopped = chains.begin();
  chains.clear();

  auto vector = heap().root<Vector<Job>>("vector");
  vector.push_back(fresh());
  auto scan = vector.scan();
  const auto scanning = scan.begin();
  vector.clear();
  EXPECT_NO_THROW(heap().close());
  close_heap();
  EXPECT_EQ(objects(), 0U);
  EXPECT_TRUE(copied == std::default_sentinel && stopped != std::default_sentinel &&
              scanning != std::default_sentinel);
}

TEST_F(InheritedClaimsTest, SoWithAnIteratorOfATemporary) {
  auto temporary = heap().temporary<Jobs>();
  temporary.put(1, fresh());
  const auto stopped = temporary.begin();
  EXPECT_NO_THROW(heap().close());
  close_heap();
  EXPECT_EQ(objects(), 0U);
  EXPECT_EQ(stopped->first, 1);
}

TEST_F(InheritedClaimsTest, ButNotWhatTheProgramHasCopiedFromOne) {
  jobs().put(1, fresh());
  const auto stopped = jobs().begin();
  const Job copy = stopped->second;
  jobs().erase(1);
  expect_close_to_report("2");
  EXPECT_EQ(objects(), 2U);
  EXPECT_EQ(copy.payload.load(), 1);
}

TEST_F(InheritedClaimsTest, ACloseReportsTheOwnersThatOutlastIt) {
  const UniquePtr<int> unique = make_unique<int>(heap(), 1);
  expect_close_to_report("1");
  const SharedPtr<int> shared = make_shared<int>(heap(), 2);
  jobs().put(1, Job{{}, shared});
  jobs().put(2, fresh());
  const Owned<Job> taken = jobs().take(2);
  expect_close_to_report("3");
  EXPECT_TRUE(jobs().contains(1));
  EXPECT_EQ(objects(), 4U);
}

TEST_F(InheritedClaimsTest, ACloseSaysNothingOfThoseThatLeakNothing) {
  Job stored = fresh();
  jobs().put(1, stored);
  const SharedPtr<int> share = jobs().get(1)->style.share();
  UniquePtr<int> released = make_unique<int>(heap(), 1);
  released.release().free();
  EXPECT_NO_THROW(close_heap());
  stored = {};
  jobs().erase(1);
  close_heap();
  EXPECT_EQ(objects(), 0U);
}

TEST_F(InheritedClaimsTest, ACloseReportsAShareThatHasBecomeTheLastOwner) {
  jobs().put(1, fresh());
  const SharedPtr<int> share = jobs().get(1)->style.share();
  jobs().erase(1);
  expect_close_to_report("1");
}
// NOLINTEND(bugprone-use-after-move)

}  // namespace
}  // namespace farheap::testing::inherited_claims
