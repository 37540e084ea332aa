// After SIGKILL, no owning field dangles, and no count is too low.
#include <map>

#include "containers/crash_test.hpp"
#include "farheap/cache.hpp"
#include "farheap/hash_map.hpp"
#include "farheap/list.hpp"
#include "farheap/queue.hpp"
#include "farheap/shared_ptr.hpp"
#include "farheap/vector.hpp"

namespace farheap::testing::owners_crash {
namespace {

constexpr std::uint64_t kFlushPeriod = 1500;
constexpr std::uint64_t kHolders = 1000;

struct Holder {
  SharedField<std::uint64_t> shared;
  UniqueField<std::uint64_t> unique;
  // So that holders are evicted, and so saved, in no useful order.
  std::array<char, 16'000> padding{};
};
using Holders = HashMap<std::uint64_t, Holder>;

void play(Progress& progress, std::uint64_t round) {
  Heap heap = open_small_heap();
  auto holders = heap.root<Holders>("holders");
  Dice dice(round);
  run_until_killed(heap, progress, kFlushPeriod, [&](std::uint64_t step) {
    SharedPtr<std::uint64_t> owner;
    if (const auto from = holders.find(dice.scaled(10))) owner = from->shared.share();
    if (!owner || dice.one_in(3)) owner = make_shared<std::uint64_t>(heap, step);
    holders.update(dice.one_in(2) ? dice.scaled(9) : dice.below(kHolders), [&](Holder& holder) {
      holder.shared.reset(std::move(owner));
      holder.unique.reset(make_unique<std::uint64_t>(heap, step));
    });
  });
}
const VictimRole kOwners("owners", play);

// Objects wander among holders and a queue, with no flush between taking and storing.
using Waiting = Queue<UniqueField<std::uint64_t>>;

void play_moves(Progress& progress, std::uint64_t round) {
  Heap heap = open_small_heap();
  auto holders = heap.root<Holders>("holders");
  auto waiting = heap.root<Waiting>("waiting");
  Dice dice(round);
  run_until_killed(heap, progress, kFlushPeriod, [&](std::uint64_t step) {
    const std::uint64_t from = dice.below(kHolders);
    const std::uint64_t to = (from + 1 + dice.below(kHolders - 1)) % kHolders;
    UniquePtr<std::uint64_t> moved = holders.update(from, [&](Holder& holder) {
      return holder.unique.exchange(make_unique<std::uint64_t>(heap, step));
    });
    if (dice.one_in(3)) return waiting.push_back(std::move(moved));
    holders.update(to, [&](Holder& holder) {
      if (dice.one_in(2)) {
        auto other = holders.find_for_write(from);
        return swap(holder.unique, other->unique);
      }
      holder.unique.reset(std::move(moved));
      if (waiting.size() < 100) return;
      holder.unique.reset();
      holder.unique = *waiting.pop_front();
    });
  });
}
const VictimRole kMoves("moves", play_moves);

// Values are overwritten, erased, cut off, evicted and passed on, with no call to their fields.
struct Stores {
  explicit Stores(Heap& heap)
      : map(heap.root<Holders>("holders")),
        vector(heap.root<Vector<Holder>>("vector")),
        list(heap.root<List<Holder>>("list")),
        cache(heap.root<Cache<std::uint64_t, Holder>>("cache", 200 * sizeof(Holder))) {}

  template <class Visit>
  void for_each(Visit visit) const {
    for (const auto& [key, holder] : map) visit(holder);
    for (const Holder& holder : vector) visit(holder);
    for (const Holder& holder : list) visit(holder);
    for (std::uint64_t key = 0; key < kHolders; ++key) visit(cache.get(key).value_or(Holder{}));
  }

  Holders map;
  Vector<Holder> vector;
  List<Holder> list;
  Cache<std::uint64_t, Holder> cache;
};

void play_drops(Progress& progress, std::uint64_t round) {
  constexpr std::uint64_t kLongest = 100;
  Heap heap = open_small_heap();
  Stores stores(heap);
  Dice dice(round);
  run_until_killed(heap, progress, kFlushPeriod, [&](std::uint64_t step) {
    SharedPtr<std::uint64_t> owner;
    if (const auto from = stores.map.find(dice.scaled(8))) owner = from->shared.share();
    if (!owner || dice.one_in(3)) owner = make_shared<std::uint64_t>(heap, step);
    const Holder fresh{std::move(owner), make_unique<std::uint64_t>(heap, step)};
    const std::uint64_t key = dice.one_in(2) ? dice.scaled(8) : dice.below(kHolders);
    dice.one_in(3) ? stores.cache.put(key, fresh) : stores.map.put(key, fresh);
    if (dice.one_in(8)) stores.map.erase(dice.below(kHolders));
    if (dice.one_in(4)) stores.vector.push_back(stores.map.take(key).value_or({}));
    if (dice.one_in(8)) stores.list.push_front(stores.vector.pop_back().value_or({}));
    if (stores.vector.size() > kLongest) stores.vector.resize(kLongest / 2);
    if (stores.list.size() > kLongest) (void)stores.list.pop_back();
  });
}
const VictimRole kDrops("drops", play_drops);

using OwnersCrashTest = CrashTest;

TEST_F(OwnersCrashTest, DroppedValuesLeaveNoFieldDangling) {
  for (std::uint64_t round = 0; round < kRounds / 2; ++round) {
    SCOPED_TRACE(round);
    crash(kDrops, round, kFlushPeriod);
    Stores stores(heap());
    // Whatever the crash has doubled loses one of its fields.
    round % 2 == 0 ? stores.vector.clear() : stores.list.clear();
    std::map<ObjectId, std::uint64_t> fields;
    stores.for_each([&](const Holder& holder) {
      if (!holder.unique) return;
      ASSERT_TRUE(holder.unique.exists() && holder.shared.exists());
      ++fields[holder.shared.id()];
    });
    for (const auto& [id, count] : fields) ASSERT_GE(detail::count_owners(id), count);
  }
}

TEST_F(OwnersCrashTest, AFieldThatACrashDoubledCannotFreeTheOthersObject) {
  std::uint64_t doubled = 0;
  std::uint64_t freed = 0;
  for (std::uint64_t round = 0; round < kRounds; ++round) {
    SCOPED_TRACE(round);
    crash(kMoves, round, kFlushPeriod);
    auto holders = heap().root<Holders>("holders");
    std::map<ObjectId, std::uint64_t> fields;
    for (const auto& [key, holder] : holders) ++fields[holder.unique.id()];
    for (const auto& field : heap().root<Waiting>("waiting").scan()) ++fields[field.id()];
    fields.erase(ObjectId{});
    for (std::uint64_t key = round % 2; key < kHolders; key += 2) {
      const Ptr<std::uint64_t> object = holders.get(key).value_or(Holder{}).unique.get();
      if (!object) continue;
      if (auto holder = holders.find_for_write(key)) holder->unique.reset();
      if (--fields[object.id()] != 0) ++doubled;
      if (!object.exists()) ++freed;
    }
    for (const auto& [id, count] : fields) {
      ASSERT_TRUE(count == 0 || Ptr<std::uint64_t>(id).exists());
    }
  }
  EXPECT_GT(doubled, 0U);
  EXPECT_GT(freed, 0U);
}

TEST_F(OwnersCrashTest, CountsOnlyErrHigh) {
  std::uint64_t exact = 0;
  for (std::uint64_t round = 0; round < kRounds; ++round) {
    SCOPED_TRACE(round);
    crash(kOwners, round, kFlushPeriod);
    std::map<ObjectId, std::uint64_t> fields;
    for (const auto& [key, holder] : heap().root<Holders>("holders")) {
      ASSERT_TRUE(holder.unique.exists()) << key;
      ASSERT_TRUE(holder.shared.exists()) << key;
      ++fields[holder.shared.id()];
    }
    for (const auto& [id, count] : fields) {
      ASSERT_GE(detail::count_owners(id), count);
      exact += detail::count_owners(id) == count ? 1 : 0;
    }
  }
  EXPECT_GT(exact, 0U);
}

}  // namespace
}  // namespace farheap::testing::owners_crash
