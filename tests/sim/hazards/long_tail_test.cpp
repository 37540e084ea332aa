// A crashed owner's tails are larger than what its successor may hold.
#include <malloc.h>

#include "base/units.hpp"
#include "sim/hazards/hazard_test.hpp"

namespace farheap::sim {
namespace {

class LongTails : public Hazard {
 protected:
  static constexpr Key kValues = 64;
  static constexpr std::size_t kValueBytes = 512 * kKiB;

  /// With `lagging`, that server gets none of the values.
  void write_and_crash(std::optional<std::size_t> lagging = {}) {
    std::vector<Change> changes;
    for (Key key = 0; key < kValues; ++key) changes.push_back({kKeys + key, kValueBytes});
    const Ticket write = owner->write(changes, 1s);
    ASSERT_TRUE(eventually([&] { return write->paid; }));
    if (lagging) {
      world.run_for(990ms);
      sim.network.block(owner->address(), server_address(*lagging));
      world.run_for(100ms);
    } else {
      ASSERT_EQ(await(write), Outcome::kOk);
    }
    crash_owner();
  }

  void open_until(const std::function<bool()>& condition) {
    owner = &sim.start_owner();
    ASSERT_TRUE(eventually(condition));
  }

  /// A sanitizer's allocator shows nothing here.
  static std::size_t allocated_bytes() { return mallinfo2().uordblks + mallinfo2().hblkhd; }
};

// The simulated network holds one server's answers too, which real ones would send one by one.
TEST_F(LongTails, AreLevelledInLessMemoryThanTheyTake) {
  start({.servers = 8, .shards = 64, .page_bytes = 256 * kKiB});
  write_and_crash();
  const std::size_t before = allocated_bytes();
  std::size_t most = before;
  open_until([&] {
    most = std::max(most, allocated_bytes());
    return owner->opened() == Outcome::kOk;
  });
  EXPECT_LT(most - before, kValues * kValueBytes);
  audit(sim);
}

TEST_F(LongTails, AreLevelledThoughOnlyOneMemberHasThem) {
  start({.servers = 2, .shards = 2, .page_bytes = 256 * kKiB});
  write_and_crash(1);
  reopen();
  audit(sim);
}

TEST_F(LongTails, AreLevelledThoughTheLinksBreakHalfway) {
  start({.servers = 2, .shards = 2, .page_bytes = 256 * kKiB});
  write_and_crash(1);
  open_until([&] { return sim.servers[1]->balance().used_bytes > 12 * kMiB; });
  sim.network.reset_streams(owner->address());
  ASSERT_TRUE(eventually([&] { return owner->opened() == Outcome::kOk; }));
  audit(sim);
}

}  // namespace
}  // namespace farheap::sim
