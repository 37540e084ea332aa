// The marks that say, in the pool, whose owners are changing.
#include "containers/ownership/owner_marks.hpp"

#include <future>
#include <vector>

#include "base/pause_point.hpp"
#include "runtime/formats/object_keys.hpp"
#include "runtime/heap/core_heap.hpp"
#include "runtime/interface/open_heap.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing::owner_marks {
namespace {

using OwnerMarksTest = SmallHeapTest;

TEST_F(OwnerMarksTest, AFlushErasesNoMarkThatAChangeBesideItNeeds) {
  const ObjectId id = heap().make<int>(1).id();
  auto& marks = containers::OwnerMarks::of_heap(id.heap);
  runtime::OpenHeap& inside = unwrap(heap().objects()).heap();
  const ObjectSpace stored = inside.handle(inside.space(runtime::kMarksContainer, ""));
  heap().flush();

  PauseGate new_period("marks.new_period");
  PauseGate settled("marks.settled");
  auto flushing = std::async(std::launch::async, [&] { heap().flush(); });
  new_period.wait_until_reached();
  marks.open_change(id.number);
  marks.close_change(id.number);
  new_period.release();
  settled.wait_until_reached();
  marks.open_change(id.number);
  settled.release();
  flushing.get();
  EXPECT_EQ(stored.count(), 1U);

  marks.close_change(id.number);
  heap().flush();
  EXPECT_EQ(stored.count(), 0U);
}

TEST_F(OwnerMarksTest, AMarkIsErasedOnlyOnceTheFreesOfItsFlushAreSaved) {
  const ObjectId shared = heap().make<int>(1).id();
  const Ptr<int> holder = heap().make<int>(2);
  auto& marks = containers::OwnerMarks::of_heap(shared.heap);
  runtime::OpenHeap& inside = unwrap(heap().objects()).heap();
  const runtime::CoreSpace& stored = runtime::core_of(inside.space(runtime::kMarksContainer, ""));
  heap().flush();

  std::vector<bool> were_marks_held;
  {
    const PauseAction look("flush.erased",
                           [&] { were_marks_held.push_back(stored.has_held_erasures()); });
    marks.open_change(shared.number);
    holder.free();
    marks.close_change(shared.number);
    heap().flush();
    wait_until([&] { return !runtime::core_of(inside).barrier().is_running(); });
  }
  ASSERT_FALSE(were_marks_held.empty());
  EXPECT_TRUE(were_marks_held.front());
  EXPECT_FALSE(were_marks_held.back());
}

}  // namespace
}  // namespace farheap::testing::owner_marks
