// Dropping many values that each own many objects does not list all of those at once.
#include <atomic>
#include <vector>

#include "base/pause_point.hpp"
#include "farheap/farheap.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing::wide_owners {

std::atomic<int> parents_read{0};

struct Parent {
  std::vector<UniqueField<int>> children;

  void for_each_owned(auto visit) const {
    ++parents_read;
    visit(children);
  }
};

namespace {

class WideOwnersTest : public SmallHeapTest {
 protected:
  static constexpr int kParents = 6;

  Parent wide() {
    Parent parent;
    while (parent.children.size() < 1100) parent.children.emplace_back(make_unique<int>(heap()));
    return parent;
  }
  void expect_to_free_as_it_goes(FunctionRef<void()> drop_all) {
    std::atomic<int> read_before_a_free{0};
    const PauseAction note("owned.freeing", [&] {
      if (read_before_a_free == 0) read_before_a_free = parents_read.load();
    });
    parents_read = 0;
    drop_all();
    heap().flush();
    EXPECT_EQ(heap().objects().count(), 0U);
    EXPECT_LT(read_before_a_free, kParents);
  }
};

TEST_F(WideOwnersTest, AMapFreesAsItIsCleared) {
  auto hashed = heap().root<HashMap<int, Parent>>("hashed");
  for (int key = 0; key < kParents; ++key) hashed.put(key, wide());
  expect_to_free_as_it_goes([&] { hashed.clear(); });
}

TEST_F(WideOwnersTest, AListFreesAsItIsClearedOrRemoved) {
  auto list = heap().root<List<Parent>>("list");
  for (const bool removes : {false, true}) {
    for (int i = 0; i < kParents; ++i) list.push_back(wide());
    expect_to_free_as_it_goes([&] { removes ? void(heap().remove_root("list")) : list.clear(); });
  }
}

}  // namespace
}  // namespace farheap::testing::wide_owners
