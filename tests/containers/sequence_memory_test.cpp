// A call on a whole sequence takes bounded memory outside the budget.
#include <malloc.h>

#include <algorithm>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/pause_point.hpp"
#include "base/units.hpp"
#include "farheap/shared_ptr.hpp"
#include "farheap/vector.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing::sequence_memory {
namespace {

struct Cell {
  SharedField<int> style;
  SharedField<int> font;
};

template <class Friends>
struct User {
  std::uint64_t rank = 0;
  Friends friends;
};

class SequenceMemoryTest : public SmallHeapTest {
 protected:
  /// Zero under the sanitizers, which have allocators of their own.
  static std::size_t allocated_bytes() {
#ifdef FARHEAP_SANITIZED
    return 0;
#else
    const struct mallinfo2 info = mallinfo2();
    return info.uordblks + info.hblkhd;
#endif
  }
  /// Sorts elements that take 20 MB or more once decoded. It first compares when it holds a run.
  template <class Friends>
  void expect_bounded_sort(const Friends& friends) {
    auto users = heap().temporary<Vector<User<Friends>>>();
    for (std::uint64_t i = 0; i < 500; ++i) users.push_back({i * 7919 % 500, friends});
    heap().flush();
    const std::size_t before = allocated_bytes();
    std::optional<std::size_t> with_run;
    users.sort([&](const auto& a, const auto& b) {
      if (!with_run) with_run = allocated_bytes();
      return a.rank < b.rank;
    });
    EXPECT_LT(*with_run, before + (kSmallBudgetBytes / 2));
    std::uint64_t rank = 0;
    for (const auto& user : users.scan()) {
      ASSERT_EQ(user.rank, rank++);
      ASSERT_EQ(user.friends, friends);
    }
  }
};

TEST_F(SequenceMemoryTest, AResizeKeepsNoRecordOfEachSharedField) {
  constexpr std::uint64_t kCells = 200'000;
  auto cells = heap().root<Vector<Cell>>("cells");
  const auto style = make_shared<int>(heap(), 1);
  const auto font = make_shared<int>(heap(), 2);
  const std::size_t before = allocated_bytes();
  std::size_t most = 0;
  {
    const PauseAction measure("sequence.growing",
                              [&] { most = std::max(most, allocated_bytes()); });
    cells.resize(kCells, Cell{style, font});
  }
  EXPECT_LT(most, before + (6 * kMiB));
  EXPECT_EQ(style.owners(), kCells + 1);
  cells.clear();
  EXPECT_EQ(font.owners(), 1U);
}

TEST_F(SequenceMemoryTest, AResizeThatThrowsLeavesASharedObjectItsOldOwners) {
  auto cells = heap().root<Vector<Cell>>("cells");
  auto style = make_shared<int>(heap(), 1);
  Cell cell{style, style};
  {
    int chunks = 0;
    const PauseAction fail("sequence.growing", [&] {
      if (++chunks == 3) throw PoolFull("injected");
    });
    EXPECT_THROW(cells.resize(100'000, cell), PoolFull);
  }
  EXPECT_TRUE(cells.empty());
  EXPECT_EQ(style.owners(), 3U);
  Owned<Cell>(cell).reset();
  EXPECT_EQ(style.owners(), 1U);
  const Ptr<int> object = style.get();
  style.reset();
  EXPECT_FALSE(object.exists());
}

TEST_F(SequenceMemoryTest, ASortCountsElementsAsTheyAreOnceDecoded) {
  std::set<int> numbers;
  for (int i = 0; i < 1000; ++i) numbers.insert(i);
  expect_bounded_sort(numbers);
  expect_bounded_sort(std::map<int, std::vector<std::string>>{{1, std::vector<std::string>(2000)}});
}

}  // namespace
}  // namespace farheap::testing::sequence_memory
