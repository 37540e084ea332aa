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

template <bool kStatesSize>
class PrivateSet {
 public:
  explicit PrivateSet(std::set<int> numbers = {}) : numbers_(std::move(numbers)) {}
  const std::set<int>& numbers() const { return numbers_; }
  bool operator==(const PrivateSet&) const = default;

 private:
  std::set<int> numbers_;
};

}  // namespace farheap::testing::sequence_memory

// The one that states its size stores only a count, and so defeats any guess.
template <bool kStatesSize>
struct farheap::Codec<farheap::testing::sequence_memory::PrivateSet<kStatesSize>> {
  using Set = testing::sequence_memory::PrivateSet<kStatesSize>;
  static constexpr bool kShowsPointers = true;

  static void encode(const Set& set, std::string& out) {
    out.append(std::to_string(set.numbers().size()))
        .append(kStatesSize ? 0 : set.numbers().size(), ' ');
  }
  static Set decode(std::string_view bytes) {
    std::set<int> numbers;
    for (int left = std::stoi(std::string(bytes)); left-- != 0;)
      numbers.insert(numbers.begin(), left);
    return Set(std::move(numbers));
  }
  static std::size_t allocated_bytes(const Set& set)
    requires kStatesSize
  {
    return 48 * set.numbers().size();
  }
};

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
  cell = {};
  EXPECT_EQ(style.owners(), 1U);
  const Ptr<int> object = style.get();
  style.reset();
  EXPECT_FALSE(object.exists());
}

TEST_F(SequenceMemoryTest, ASortCountsElementsAsTheyAreOnceDecoded) {
  std::set<int> numbers;
  for (int i = 0; i < 1000; ++i) numbers.insert(i);
  expect_bounded_sort(numbers);
  expect_bounded_sort(PrivateSet<false>(numbers));
  expect_bounded_sort(PrivateSet<true>(numbers));
  expect_bounded_sort(std::map<int, std::vector<std::string>>{{1, std::vector<std::string>(2000)}});
}

}  // namespace
}  // namespace farheap::testing::sequence_memory
