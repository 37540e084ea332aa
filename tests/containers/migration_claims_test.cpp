// Copies of owning fields that a migration stores anywhere but in its successor, and the objects of
// a temporary that has ended.
#include "farheap/hash_map.hpp"
#include "farheap/migrate.hpp"
#include "farheap/queue.hpp"
#include "farheap/unique_ptr.hpp"
#include "support/small_heap.hpp"
#include "support/victim.hpp"

namespace farheap::testing::migration_claims {
namespace {

using Field = UniqueField<std::int64_t>;
using Fields = HashMap<int, Field>;
using Successor = HashMap<std::int64_t, Field>;
using Wrapped = HashMap<int, UniqueField<Field>>;
struct Bulky {
  Field field;
  std::array<char, 2000> notes{};
};

constexpr int kJobs = 50;

enum Route : std::uint8_t { kStraight, kThroughTemporary, kInNewObject, kToSuccessor };

void split(Heap& heap, Route route, FunctionRef<void()> at_the_end) {
  migrate_root<Fields, Successor>(heap, "jobs", 1, [&](Fields& old, Successor& fresh) {
    auto other = heap.root<Fields>("other");
    auto staged = heap.temporary<Queue<Field>>();
    for (const auto& [key, field] : old) {
      if (route == kStraight) other.put(key, field);
      if (route == kToSuccessor) fresh.put(key, field);
      if (route == kInNewObject)
        heap.root<Wrapped>("wrapped").put(key, make_unique<Field>(heap, field));
      if (route != kThroughTemporary) continue;
      staged.push_back(field);
      other.put(key, *staged.pop_front());
    }
    at_the_end();
  });
}

const VictimRole kSplitter("migration-splitter", [](Progress& progress, std::uint64_t route) {
  Heap heap = open_small_heap();
  split(heap, static_cast<Route>(route), [&] {
    heap.flush();
    heap.flush();  // A move's own mark has now gone.
    while (true) ++progress.started;
  });
});

class MigrationClaimsTest : public SmallHeapTest {
 protected:
  std::vector<Ptr<std::int64_t>> fill(int jobs) {
    std::vector<Ptr<std::int64_t>> payloads;
    for (int key = 0; key < jobs; ++key) {
      auto payload = make_unique<std::int64_t>(heap(), key);
      payloads.push_back(payload.get());
      heap().root<Fields>("jobs").put(key, std::move(payload));
    }
    return payloads;
  }
  static std::ptrdiff_t existing(const std::vector<Ptr<std::int64_t>>& payloads) {
    return std::ranges::count_if(payloads, [](const auto& payload) { return payload.exists(); });
  }
  void crash_and_split_again(Route route) {
    close_heap();
    Victim(kSplitter, route).kill_when([](const Progress& now) { return now.started > 0; });
    split(heap(), route, [] {});
  }
  void remove_roots() {
    heap().root<Successor>("jobs").clear();
    heap().root<Fields>("other").clear();
    heap().root<Wrapped>("wrapped").clear();
  }
};

class MigrationRouteTest : public MigrationClaimsTest,
                           public ::testing::WithParamInterface<Route> {};

TEST_P(MigrationRouteTest, ACrashAndASecondRunFreeNothingThatIsOwned) {
  const auto payloads = fill(kJobs);
  crash_and_split_again(GetParam());
  EXPECT_EQ(existing(payloads), kJobs);
}

TEST_P(MigrationRouteTest, WithNoCrashEachObjectEndsWithOneOwner) {
  const auto payloads = fill(kJobs);
  split(heap(), GetParam(), [] {});
  close_heap();
  heap();
  EXPECT_EQ(existing(payloads), kJobs);
  remove_roots();
  EXPECT_EQ(existing(payloads), 0);
}

INSTANTIATE_TEST_SUITE_P(Routes, MigrationRouteTest,
                         ::testing::Values(kStraight, kThroughTemporary, kInNewObject,
                                           kToSuccessor));

TEST_F(MigrationClaimsTest, ACrashLeavesNoDoubtAboutCopiesInTheSuccessor) {
  const auto payloads = fill(kJobs);
  crash_and_split_again(kToSuccessor);
  remove_roots();
  EXPECT_EQ(existing(payloads), 0);
}

TEST_F(MigrationClaimsTest, AFailureBesideALargeTemporaryLeavesTheOldRootItsObjects) {
  constexpr int kManyJobs = 6000;
  const auto payloads = fill(kManyJobs);
  const auto stage_and_fail = [&](Fields& old, Successor& /*fresh*/) {
    auto staged = heap().temporary<Queue<Bulky>>();
    for (const auto& [key, field] : old) staged.push_back({field});
    throw std::invalid_argument("it cannot be converted");
  };
  EXPECT_THROW((migrate_root<Fields, Successor>(heap(), "jobs", 1, stage_and_fail)),
               std::invalid_argument);
  close_heap();
  auto jobs = heap().root<Fields>("jobs");
  EXPECT_EQ(existing(payloads), kManyJobs);
  jobs.clear();
  EXPECT_EQ(existing(payloads), 0);
}

TEST_F(MigrationClaimsTest, TheObjectsOfATemporaryThatHasEndedAreGone) {
  std::vector<Ptr<std::int64_t>> payloads;
  {
    auto jobs = heap().temporary<HashMap<int, Bulky>>();
    for (int key = 0; key < 6000; ++key) {
      auto payload = make_unique<std::int64_t>(heap(), key);
      payloads.push_back(payload.get());
      jobs.put(key, {std::move(payload)});
    }
  }
  EXPECT_EQ(existing(payloads), 0);
}

}  // namespace
}  // namespace farheap::testing::migration_claims
