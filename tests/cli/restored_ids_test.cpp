// A heap that is restored from an export does not issue the IDs that were issued after the export.
#include <vector>

#include "cli/shell.hpp"
#include "farheap/ptr.hpp"

namespace farheap::testing {
namespace {

using RestoredIds = ShellTest;

TEST_F(RestoredIds, APointerFromAnotherLifeOfTheHeapIsNotFound) {
  const cluster::ScratchFolder folder;
  const std::string path = folder.path() / "export";
  const Ptr<int> exported = heap().make<int>(-1);
  close_heap();
  ASSERT_EQ(farheap({"heap", "export", "test", path}).status, 0);

  std::vector<Ptr<int>> of_other_lives;
  for (int life = 0; life < 4; ++life) {
    const Ptr<int> made = heap().make<int>(life);
    EXPECT_EQ(exported.load(), -1);
    for (const Ptr<int> stale : of_other_lives) EXPECT_THROW(stale.load(), NotFound);
    of_other_lives.push_back(made);
    close_heap();
    open_small_heap().destroy();
    ASSERT_EQ(farheap({"heap", "import", path}).status, 0);
  }
}

}  // namespace
}  // namespace farheap::testing
