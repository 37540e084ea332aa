// A program whose codec could hide a pointer cannot collect.
#include <unistd.h>

#include <sstream>

#include "farheap/farheap.hpp"
#include "support/small_heap.hpp"
#include "support/victim.hpp"

namespace farheap::testing::hidden_pointers {

struct Spelt {
  Ptr<int> pointer;
};

}  // namespace farheap::testing::hidden_pointers

template <>
struct farheap::Codec<farheap::testing::hidden_pointers::Spelt> {
  using Spelt = testing::hidden_pointers::Spelt;

  static void encode(const Spelt& value, std::string& out) {
    const ObjectId id = value.pointer.id();
    out.append(std::to_string(id.heap)).append(" ").append(std::to_string(id.number));
  }
  static Spelt decode(std::string_view bytes) {
    ObjectId id;
    std::istringstream(std::string(bytes)) >> id.heap >> id.number;
    return {Ptr<int>(id)};
  }
};

namespace farheap::testing::hidden_pointers {
namespace {

using detail::may_hold_far_pointers;
static_assert(may_hold_far_pointers<std::vector<Spelt>>() && may_hold_far_pointers<ObjectId>());
static_assert(may_hold_far_pointers<std::unique_ptr<int>>());
static_assert(!may_hold_far_pointers<Person>() && !may_hold_far_pointers<std::chrono::seconds>());

const VictimRole kSpeller("speller", [](Progress& progress, std::uint64_t) {
  Heap heap = open_small_heap();
  const UniquePtr<int> owner = make_unique<int>(heap, 7);
  heap.root<Spelt>("spelt").store({owner.get()});
  heap.flush();
  progress.flushed = 1;
  while (true) pause();
});

using HiddenPointersTest = SmallHeapTest;

TEST_F(HiddenPointersTest, KeepTheirObjectsThroughACrash) {
  Victim(kSpeller, 0).kill_when([](const Progress& now) { return now.flushed != 0; });
  EXPECT_THROW(Heap::collect("test"), UsageError);
  EXPECT_EQ(heap().root<Spelt>("spelt").load().pointer.load(), 7);
}

}  // namespace
}  // namespace farheap::testing::hidden_pointers
