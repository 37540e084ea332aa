// After SIGKILL, no owning field dangles, and no count is too low.
#include <map>

#include "containers/crash_test.hpp"
#include "farheap/hash_map.hpp"
#include "farheap/shared_ptr.hpp"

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

using OwnersCrashTest = CrashTest;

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
