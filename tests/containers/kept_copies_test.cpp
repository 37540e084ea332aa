// Every read gives a copy that keeps its objects, even if its element goes while the copy is made.
#include <atomic>
#include <functional>
#include <optional>
#include <span>
#include <stdexcept>
#include <thread>
#include <vector>

#include "base/pause_point.hpp"
#include "farheap/cache.hpp"
#include "farheap/hash_map.hpp"
#include "farheap/list.hpp"
#include "farheap/queue.hpp"
#include "farheap/shared_ptr.hpp"
#include "farheap/task.hpp"
#include "farheap/vector.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing::kept_copies {

struct Job {
  UniqueField<int> payload;
};

namespace {

using Jobs = HashMap<int, Job>;
using Visit = std::function<void(const Job&)>;

class KeptCopiesTest : public SmallHeapTest {
 protected:
  Job job(int number) { return {make_unique<int>(heap(), number)}; }
  std::uint64_t objects() {
    std::uint64_t count = 0;
    heap().for_each_object([&](ObjectId, std::string_view) { ++count; });
    return count;
  }
  /// Another thread calls `write` once `read` has an element's bytes, and before it has named their
  /// object. Returns the payloads that `read` visits.
  static std::vector<int> read_beside(const std::function<void()>& write,
                                      const std::function<void(const Visit&)>& read) {
    std::atomic<bool> has_written = false;
    const PauseAction at_naming("owners.naming", [&] {
      if (!has_written.exchange(true)) std::thread(write).join();
    });
    std::vector<int> payloads;
    read([&](const Job& seen) { payloads.push_back(seen.payload.load()); });
    EXPECT_TRUE(has_written);
    return payloads;
  }
};

TEST_F(KeptCopiesTest, ARunOfElementsKeepsItsObjects) {
  auto row = heap().root<Vector<Job>>("row");
  auto moved = heap().root<Jobs>("moved");
  const std::vector<std::function<void(const Visit&)>> reads = {
      [&](const Visit& visit) {
        std::vector<Job> copies(1);
        row.read(0, copies);
        visit(copies[0]);
      },
      [&](const Visit& visit) {
        row.for_each_chunk([&](std::span<const Job> chunk) { visit(chunk[0]); });
      },
      [&](const Visit& visit) {
        for (const Job& element : row.scan()) visit(element);
      }};
  for (const auto& read : reads) {
    row.push_back(job(7));
    read([&](const Job& element) {
      row.store(0, Job{});
      moved.put(1, element);
    });
    EXPECT_EQ(moved.at(1).payload.load(), 7);
    row.clear();
    moved.clear();
    EXPECT_EQ(objects(), 0U);
  }
}

TEST_F(KeptCopiesTest, ARunThatFailsLeavesNoFieldThatKeepsNothing) {
  auto row = heap().root<Vector<Job, 64>>("row");
  std::vector<Job> copies(2 * row.kChunkElements);
  while (row.size() < copies.size()) row.push_back(job(7));
  row.settled_size();
  int chunks = 0;
  const PauseAction at_naming("owners.naming", [&] {
    if (++chunks == 2) throw Unavailable("planted");
  });
  EXPECT_THROW(row.read(0, copies), Unavailable);
  row.clear();
  for (const Job& copy : copies) EXPECT_TRUE(!copy.payload || copy.payload.exists());
}

TEST_F(KeptCopiesTest, AnObjectCannotBecomeUniqueBesideAScanOfItsSharedField) {
  auto row = heap().root<Vector<SharedField<int>>>("row");
  auto styles = heap().root<HashMap<int, SharedField<int>>>("styles");
  UniquePtr<int> owner = make_unique<int>(heap(), 1);
  const auto share = [&](SharedField<int>& slot) {
    SharedField<int> stored = (slot.reset(std::move(owner)), slot).share();
    row.push_back(std::move(stored));
    throw std::range_error("undone");
  };
  EXPECT_THROW(styles.update(1, share), std::range_error);
  ASSERT_TRUE(owner);
  row.for_each_chunk([&](std::span<const SharedField<int>>) {
    row.clear();
    EXPECT_THROW(UniqueField<int>{std::move(owner)}, UsageError);
  });
}

TEST_F(KeptCopiesTest, AScanKeepsNothingOnceItHasEnded) {
  auto row = heap().root<Vector<Job>>("row");
  row.push_back(job(1));
  auto scan = row.scan();
  for ([[maybe_unused]] const Job& element : scan) row.store(0, Job{});
  EXPECT_EQ(objects(), 0U);
}

TEST_F(KeptCopiesTest, ALoopOverAMapSeesAWriteThatOvertakesIt) {
  const auto jobs = [&] { return heap().root<Jobs>("jobs"); };
  const std::vector<std::function<void(const Visit&)>> reads = {
      [&](const Visit& visit) {
        for (const auto& entry : jobs()) visit(entry.second);
      },
      [&](const Visit& visit) {
        jobs().erase_if([&](const auto& entry) { return visit(entry.second), false; });
      }};
  for (const auto& read : reads) {
    for (const bool is_remote : {false, true}) {
      jobs().put(1, job(1));
      if (is_remote) close_heap();
      EXPECT_EQ(read_beside([&] { jobs().put(1, job(2)); }, read), std::vector{2});
      if (is_remote) close_heap();
      EXPECT_EQ(read_beside([&] { jobs().erase(1); }, read), std::vector<int>());
      EXPECT_EQ(objects(), 0U);
    }
  }
}

TEST_F(KeptCopiesTest, AReadOfAVectorSeesAWriteThatOvertakesIt) {
  auto row = heap().root<Vector<Job>>("row");
  row.push_back(job(1));
  row.settled_size();
  for (int i = 0; i < 3; ++i) row.at(0);  // Its line is then cached.
  EXPECT_EQ(
      read_beside([&] { row.store(0, job(2)); }, [&](const Visit& visit) { visit(row.at(0)); }),
      std::vector{2});
}

TEST_F(KeptCopiesTest, AReadOfAQueueSeesAPopThatOvertakesIt) {
  for (int number = 0; number < 4; ++number)
    heap().root<Queue<Job>>("queue").push_back(job(number));
  close_heap();
  auto queue = heap().root<Queue<Job>>("queue");
  const auto pop = [&] { queue.pop_front().reset(); };
  EXPECT_EQ(read_beside(pop, [&](const Visit& visit) { visit(queue.at(0)); }), std::vector{1});
  EXPECT_THROW(read_beside(pop, [&](const Visit& visit) { visit(*queue.begin()); }),
               std::out_of_range);
  const auto scan = [&](const Visit& visit) {
    for (const Job& element : queue.scan()) visit(element);
  };
  EXPECT_THROW(read_beside(pop, scan), std::out_of_range);
}

TEST_F(KeptCopiesTest, ARemovalFromAListSeesAWriteThatOvertakesIt) {
  auto list = heap().root<List<Job>>("list");
  list.push_back(job(1));
  const auto read = [&](const Visit& visit) {
    list.remove_if([&](const Job& element) { return visit(element), false; });
  };
  EXPECT_EQ(read_beside([&] { list.store(list.begin(), job(2)); }, read), std::vector{2});
  EXPECT_EQ(read_beside([&] { list.erase(list.begin()); }, read), std::vector<int>());
}

TEST_F(KeptCopiesTest, AComputedValueIsKeptForThoseWhoWaitForIt) {
  auto cache = heap().root<Cache<int, Job>>("cache", 1 << 20);
  std::atomic<bool> is_computing = false;
  std::atomic<bool> is_awaited = false;
  const auto compute = [&] {
    is_computing = true;
    wait_until([&] { return is_awaited.load(); });
    return job(7);
  };
  TaskGroup tasks;
  tasks.spawn([&] {
    cache.get_or_compute(1, compute);
    cache.erase(1);
  });
  tasks.spawn([&] {
    wait_until([&] { return is_computing.load(); });
    is_awaited = true;
    const Job computed = cache.get_or_compute(1, compute);
    EXPECT_TRUE(computed.payload.exists());
  });
  tasks.wait();
  cache.clear();
  EXPECT_EQ(objects(), 0U);
}

}  // namespace
}  // namespace farheap::testing::kept_copies
