// Where objects that were made together lie, and what a miss among them brings along.
#include <set>
#include <vector>

#include "base/pause_point.hpp"
#include "farheap/ptr.hpp"
#include "runtime/catalog/object_ids.hpp"
#include "runtime/heap/core_space.hpp"
#include "runtime/interface/open_heap.hpp"
#include "runtime/interface/space.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing {
namespace {

class MadeTogetherTest : public SmallHeapTest {
 protected:
  using Number = Ptr<std::uint64_t>;
  static constexpr std::size_t kObjects = 51'000;

  void SetUp() override {
    SmallHeapTest::SetUp();
    for (std::size_t i = 0; i < runtime::ObjectIds::kScatteredObjects; ++i) heap().make<int>(0);
    for (std::size_t i = 0; i < kObjects; ++i) numbers_.push_back(heap().make<std::uint64_t>(i));
  }
  void reopen() {
    close_heap();
    heap();
  }
  static protocol::ShardIndex shard_of(const auto& pointer) {
    const runtime::Space& objects = unwrap(pointer.space());
    return objects.heap().shard_of(objects.hash(pointer.key()));
  }
  std::uint64_t fetches_for(std::size_t i) {
    const std::uint64_t before = runtime::core_of(heap().objects()).stats().misses;
    EXPECT_EQ(numbers_.at(i).load(), i);
    return runtime::core_of(heap().objects()).stats().misses - before;
  }
  /// Far from each other, and in no line.
  static std::size_t start_of_record(std::size_t record) {
    std::size_t place = 1;
    for (std::size_t i = 0; i < record; ++i) place = place * 200 % 461;
    return (place * 64) + (record * record % 53);
  }
  /// A guess in the wrong order fetches objects that depend on the heap's random ID. These are
  /// beyond any block or stream that the other records can seem to form.
  static std::size_t start_of_lone_record(std::size_t record) { return 46'000 + (record * 1100); }
  void use_records(std::size_t objects_in_each) {
    for (int i = 0; i < 60; ++i) {
      const std::size_t first = start_of_record(records_++);
      for (std::size_t j = 0; j < objects_in_each; ++j) fetches_for(first + j);
    }
  }

  std::vector<Number> numbers_;
  std::size_t records_ = 0;
};

TEST_F(MadeTogetherTest, SmallObjectsShareShardsAndLargeOnesDoNot) {
  std::size_t changes = 0;
  std::set<protocol::ShardIndex> used;
  for (std::size_t i = 1; i < kObjects; ++i) {
    changes += shard_of(numbers_[i]) != shard_of(numbers_[i - 1]);
    used.insert(shard_of(numbers_[i]));
  }
  EXPECT_LT(changes, kObjects / 15);
  EXPECT_EQ(used.size(), unwrap(numbers_[0].space()).heap().shard_count());
  const auto make_large = [&] { return heap().make<std::string>(pattern(1, 3000)).id().number; };
  const std::uint64_t first = make_large();
  for (std::uint64_t i = 1; i < 20; ++i) EXPECT_EQ(make_large(), first + i);
}

TEST_F(MadeTogetherTest, AMissBringsAsManyNeighboursAsGetUsed) {
  on_new_thread([&] {
    reopen();
    for (const std::size_t objects : {4, 2, 1}) {
      use_records(objects);
      const std::size_t first = start_of_lone_record(objects);
      EXPECT_EQ(fetches_for(first), objects);
      if (objects > 1) {
        EXPECT_EQ(fetches_for(first + objects - 1), 0U);
      }
    }
  });
}

TEST_F(MadeTogetherTest, AnObjectThatArrivesJustAfterItsMissBringsNone) {
  on_new_thread([&] {
    reopen();
    use_records(4);
    const std::size_t first = start_of_lone_record(0);
    const PauseAction arrive("object.has_neighbours",
                             [&] { on_new_thread([&] { numbers_[first].load(); }); });
    EXPECT_EQ(fetches_for(first), 1U);
  });
}

TEST_F(MadeTogetherTest, ANeighbourThatHasChangedKeepsItsChange) {
  on_new_thread([&] {
    reopen();
    const std::size_t first = start_of_lone_record(0);
    numbers_[first + 1].store(7);
    numbers_[first + 2].free();
    use_records(4);
    EXPECT_EQ(fetches_for(first), 2U);
    EXPECT_EQ(numbers_[first + 1].load(), 7U);
    EXPECT_FALSE(numbers_[first + 2].exists());
  });
}

TEST_F(MadeTogetherTest, StreamsAreFoundAtAnyStride) {
  for (const std::size_t stride : {1, 7, 1100}) {
    reopen();
    on_new_thread([&] {
      for (std::size_t step = 0; step < 20; ++step) fetches_for(step * stride);
      static_cast<void>(numbers_[0].is_local());  // It stops further guesses.
      EXPECT_EQ(fetches_for(20 * stride), 0U) << stride;
    });
  }
}

}  // namespace
}  // namespace farheap::testing
