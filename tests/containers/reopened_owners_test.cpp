// An owner belongs to one opening of its heap, and frees nothing in a later one.
#include <gmock/gmock.h>

#include <array>
#include <chrono>
#include <latch>
#include <thread>
#include <utility>

#include "farheap/hash_map.hpp"
#include "farheap/shared_ptr.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing::reopened_owners {
namespace {

using Field = UniqueField<int>;
using Fields = HashMap<int, Field>;
using Shares = HashMap<int, SharedField<int>>;

class ReopenedOwnersTest : public SmallHeapTest {
 protected:
  /// It gives the opening of `heap()` no time to save anything.
  Heap take_over() {
    Heap later = Heap::open("test", {.take_over = true, .wait_for_owner = std::chrono::seconds(0)});
    try {
      while (true) heap().root_names();
    } catch (const Fenced&) {
      return later;
    }
  }
};

// Each object comes to be stored in the later opening, as it would if its removal had been lost.
TEST_F(ReopenedOwnersTest, ThoseOfAFencedOpeningFreeNothing) {
  UniquePtr<int> unique = make_unique<int>(heap(), 0);
  SharedPtr<int> shared = make_shared<int>(heap(), 1);
  Owned<Field> owned(make_unique<int>(heap(), 2));
  Field loose = make_unique<int>(heap(), 3);
  const std::array objects{unique.get(), shared.get(), owned->get(), loose.get()};
  heap().flush();

  Heap later = take_over();
  auto fields = later.root<Fields>("fields");
  for (const Ptr<int> object : objects) fields.put(object.load(), UniquePtr<int>(object));
  unique.reset();
  shared.reset();
  owned.reset();
  EXPECT_THROW(fields.put(9, Field(loose)), UsageError);
  loose = {};
  for (const Ptr<int> object : objects) EXPECT_TRUE(object.exists());
  fields.clear();
  for (const Ptr<int> object : objects) EXPECT_FALSE(object.exists());
}

TEST_F(ReopenedOwnersTest, AnEarlierOwnerIsNotStored) {
  UniquePtr<int> unique = make_unique<int>(heap(), 0);
  const SharedPtr<int> shared = make_shared<int>(heap(), 1);
  const Ptr<int> object = unique.get();
  EXPECT_THROW(close_heap(), Error);
  close_heap();
  auto fields = heap().root<Fields>("fields");
  EXPECT_THROW(fields.put(0, std::move(unique)), UsageError);
  EXPECT_THROW(heap().root<Shares>("shares").put(0, shared), UsageError);
  EXPECT_TRUE(object.exists());
}

TEST_F(ReopenedOwnersTest, OneOfALaterOpeningThatHasClosedSaysSo) {
  heap().flush();
  Heap later = take_over();
  UniquePtr<int> unique = make_unique<int>(later, 0);
  EXPECT_THROW(later.close(), Error);
  EXPECT_THAT([&] { const Field field(std::move(unique)); },
              ::testing::ThrowsMessage<UsageError>(::testing::HasSubstr("closed")));
}

TEST_F(ReopenedOwnersTest, AnEarlierShareCountsForNothing) {
  heap().root<Shares>("shares").put(0, make_shared<int>(heap(), 7));
  const SharedPtr<int> share = heap().root<Shares>("shares").get(0)->share();
  close_heap();
  heap().root<Shares>("shares").erase(0);
  EXPECT_FALSE(share.exists());
}

TEST_F(ReopenedOwnersTest, AGuardOfAFencedOpeningGivesUpNothing) {
  struct Slot {
    Field reset, exchanged;
  };
  const auto slot = heap().root<Slot>("slot");
  slot.store({make_unique<int>(heap(), 1), make_unique<int>(heap(), 2)});
  heap().flush();
  std::latch writing(1);
  std::latch reopened(1);
  std::jthread worker([&] {
    auto guard = slot.write();
    guard->reset.reset();
    writing.count_down();
    reopened.wait();
    EXPECT_THROW((void)guard->exchanged.exchange(nullptr), Fenced);
  });
  writing.wait();
  const Heap later = take_over();
  reopened.count_down();
  worker.join();
  EXPECT_TRUE(slot.load().reset.exists());
  EXPECT_TRUE(slot.load().exchanged.exists());
}

}  // namespace
}  // namespace farheap::testing::reopened_owners
