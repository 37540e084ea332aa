// A heap that is restored from an export does not issue the IDs that were issued after the export.
#include <gtest/gtest-spi.h>

#include <set>
#include <vector>

#include "cli/shell.hpp"
#include "farheap/ptr.hpp"
#include "runtime/heap/id_blocks.hpp"
#include "runtime/heap/open_heap.hpp"
#include "runtime/heap/spare_copies.hpp"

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

TEST_F(RestoredIds, AnImportStartsAboveBlocksThatOnlyTheSpareCopiesKnowOf) {
  constexpr std::uint64_t kTakenWhileLost = 1000;
  const cluster::ScratchFolder folder;
  const std::string path = folder.path() / "export";
  heap().make<int>(0);
  runtime::SpareCopies(unwrap(heap().objects()).heap(), "id-block", UINT32_MAX)
      .write(kTakenWhileLost);
  close_heap();
  ASSERT_EQ(farheap({"heap", "export", "test", path}).status, 0);
  open_small_heap().destroy();
  ASSERT_EQ(farheap({"heap", "import", path}).status, 0);
  EXPECT_GT(heap().make<int>(0).id().number >> runtime::IdBlocks::kBlockBits, kTakenWhileLost);
}

TEST_F(RestoredIds, ImportsAndOpeningsLeaveTicketsRoomForTheirSerialNumbers) {
  Heap often_imported = open_small_heap("often imported");
  const runtime::IdBlocks blocks(often_imported.root_space("settings", "settings"));
  for (int import = 0; import < 1000; ++import) blocks.leap();
  EXPECT_LT(blocks.take(0, true).end, detail::kFirstSerialBit);

  const std::uint64_t first = heap().make<int>(0).id().number;
  std::uint64_t last = first;
  for (int opening = 0; opening < 5; ++opening) {
    close_heap();
    const std::uint64_t next = heap().make<int>(0).id().number;
    EXPECT_GT(next, std::exchange(last, next));
  }
  EXPECT_LT(last - first, std::uint64_t{1} << 24);
}

// Expected to fail: journal/bugs/two-imports-can-share-ids.md. A new heap has 128 leaps to draw
// from.
TEST_F(RestoredIds, KnownBugTwoImportsOfOneExportNeverTakeTheSameId) {
  constexpr std::size_t kImports = 129;
  std::set<std::uint64_t> last_ids;
  for (std::size_t import = 0; import < kImports; ++import) {
    const runtime::IdBlocks blocks(heap().root_space(std::to_string(import), "settings"));
    blocks.leap();
    last_ids.insert(blocks.take(/*has_taken=*/std::uint64_t{1} << 26, /*is_imported=*/true).end -
                    1);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(last_ids.size(), kImports), "last_ids");
}

TEST_F(RestoredIds, AnOwnerThatRunsOutTakesMoreWhichTheNextDoesNotIssue) {
  runtime::Catalog& catalog = unwrap(heap().objects()).heap().catalog();
  std::uint64_t last = catalog.new_id();
  const std::uint64_t beyond_its_first = last + runtime::IdBlocks::kFewestIds + 1;
  while (last < beyond_its_first) {
    const std::uint64_t next = catalog.new_id();
    ASSERT_GT(next, std::exchange(last, next));
  }
  close_heap();
  EXPECT_GT(heap().make<int>(0).id().number, last);
}

}  // namespace
}  // namespace farheap::testing
