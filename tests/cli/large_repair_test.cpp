// A repair onto a disk, of a page that is larger than the disk's backlog may be.
#include <cstdlib>

#include "cli/shell.hpp"
#include "support/victim.hpp"

namespace farheap::testing {
namespace {

constexpr std::size_t kOverwriteBytes = 33 * kMiB;

class LargeRepair : public ShellTest {
 protected:
  cluster::ClusterOptions pool_options() const override {
    return {.servers = 2, .server = {.capacity_bytes = 512 * kMiB, .disk = true}};
  }
};

// It ends before the servers hear that the overwrite is saved, so they keep both values.
const VictimRole kLargeOverwriter("large-overwriter", [](Progress& /*progress*/, std::uint64_t) {
  Heap heap = Heap::open("test", {.runtime = Runtime({.budget_bytes = 256 * kMiB})});
  auto map = heap.root<HashMap<int, std::string>>("map");
  for (const std::size_t bytes : {std::size_t{1}, kOverwriteBytes}) {
    map.put(1, std::string(bytes, 'v'));
    heap.flush();
  }
  std::_Exit(0);
});

TEST_F(LargeRepair, OfAValueAndTheOneThatItReplacedEnds) {
  pool().wait_until_healthy();
  ASSERT_EQ(Victim(kLargeOverwriter, 0).wait(), 0);
  pool().kill(NodeKind::kServer, 0);
  ASSERT_TRUE(eventually([&] {
    return farheap({"server", "forget", pool().address(NodeKind::kServer, 0)}).status == 0;
  }));
  pool().add_server(pool().options().server);
  EXPECT_NO_THROW(pool().wait_until_healthy());
}

}  // namespace
}  // namespace farheap::testing
