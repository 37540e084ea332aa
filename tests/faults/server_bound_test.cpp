// Real servers stay within the bound that docs/internals/server.md states, and go on working there.
#include <deque>

#include "faults/fault_test.hpp"
#include "faults/server_memory.hpp"

namespace farheap::faults {
namespace {

#ifdef FARHEAP_SANITIZED
// ThreadSanitizer's shadow is several times the memory in use.
constexpr std::uint64_t kMarginBytes = 2800 * kMiB;
#else
constexpr std::uint64_t kMarginBytes = 100 * kMiB;
#endif
constexpr std::uint64_t kLargeServerBytes = 256 * kMiB;
constexpr std::size_t kLargestBytes = 60 * kMiB;

/// A program whose heap holds a few very large objects.
class LargeObjects {
 public:
  explicit LargeObjects(const std::string& name)
      : heap_(Heap::open(name, {.runtime = Runtime({.budget_bytes = 320 * kMiB})})),
        map_(heap_.root<HashMap<std::uint64_t, std::string>>("map")) {}

  /// Returns whether the pool had room.
  bool add(std::size_t bytes) {
    try {
      map_.put(sizes_.size(), std::string(bytes, fill_));
    } catch (const PoolFull&) {
      return false;
    }
    sizes_.push_back(bytes);
    map_.space().evict(key_of(sizes_.size() - 1));
    return true;
  }

  void overwrite_all() {
    ++fill_;
    for (std::uint64_t key = 0; key < sizes_.size(); ++key) {
      map_.put(key, std::string(sizes_[key], fill_));
      map_.space().evict(key_of(key));
    }
  }

  void check_all() {
    for (std::uint64_t key = 0; key < sizes_.size(); ++key) {
      EXPECT_TRUE(map_.get(key) == std::string(sizes_[key], fill_)) << key;
      map_.space().evict(key_of(key));
    }
  }

 private:
  static std::string key_of(std::uint64_t key) {
    return {reinterpret_cast<const char*>(&key), sizeof key};
  }

  Heap heap_;
  HashMap<std::uint64_t, std::string> map_;
  std::vector<std::size_t> sizes_;
  char fill_ = 'a';
};

class ServerBound : public FaultTest {
 protected:
  void fill_with_large_objects(std::size_t servers) {
    start(servers, kLargeServerBytes);
    for (const char* name : {"a", "b", "c"}) programs_.emplace_back(name);
    std::size_t turn = 0;
    for (std::size_t bytes = kLargestBytes; bytes > 2 * kMiB; bytes /= 4) {
      while (programs_[turn % programs_.size()].add(bytes)) ++turn;
    }
    ASSERT_GE(turn, 3U);
  }

  void in_all_programs_at_once(void (LargeObjects::*step)()) {
    std::vector<std::jthread> threads;
    for (LargeObjects& program : programs_) {
      threads.emplace_back([&] { EXPECT_NO_THROW((program.*step)()); });
    }
  }

  void expect_within_bound(std::size_t first_server, std::uint64_t capacity_bytes) {
    for (std::size_t index = first_server; index < pool().count(NodeKind::kServer); ++index) {
      EXPECT_TRUE(
          stayed_within(pool().pid(NodeKind::kServer, index), capacity_bytes, kMarginBytes));
    }
  }

  void TearDown() override {
    programs_.clear();
    FaultTest::TearDown();
  }

 private:
  std::deque<LargeObjects> programs_;
};

TEST_F(ServerBound, AFullServerOverwritesAndReadsLargeObjectsForSeveralPrograms) {
  fill_with_large_objects(2);
  in_all_programs_at_once(&LargeObjects::overwrite_all);
  in_all_programs_at_once(&LargeObjects::check_all);
  expect_within_bound(0, kLargeServerBytes);
}

TEST_F(ServerBound, AFullPoolOfLargeObjectsLosesAServer) {
  fill_with_large_objects(4);
  const std::uint64_t lost_bytes = summary_of(0).used_bytes;
  const auto survivors_bytes = [&] {
    return summary_of(1).used_bytes + summary_of(2).used_bytes + summary_of(3).used_bytes;
  };
  const std::uint64_t before = survivors_bytes();
  stage().kill(server(0));
  in_all_programs_at_once(&LargeObjects::check_all);
  // The last shards are a quarter of a server each, and may fit nowhere.
  EXPECT_TRUE(eventually([&] { return survivors_bytes() >= before + (lost_bytes / 4); }));
  EXPECT_EQ(pool().status().lost_shards, 0U);
  expect_within_bound(1, kLargeServerBytes);
}

// Each map has a table in most shards that it touches, which costs more than its entries there.
TEST_F(ServerBound, ManySmallMapsAreRefusedWhenThePoolIsFullAndAllThatWereTakenAreSaved) {
  constexpr std::uint64_t kServerBytes = 16 * kMiB;
  constexpr std::uint64_t kEntries = 16;
  using Map = HashMap<std::uint64_t, std::uint64_t>;
  start(3, kServerBytes);
  // It is large enough that nothing is written back before the flush.
  Heap heap = Heap::open("maps", {.runtime = Runtime({.budget_bytes = 512 * kMiB})});
  std::uint64_t whole_maps = 0;
  const auto make_maps = [&] {
    for (; whole_maps < 50'000; ++whole_maps) {
      Map map = heap.root<Map>(std::to_string(whole_maps));
      for (std::uint64_t key = 0; key < kEntries; ++key) map.put(key, whole_maps);
    }
  };
  EXPECT_THROW(make_maps(), PoolFull);
  heap.close();
  EXPECT_GT(whole_maps, 2000U);
  for (std::size_t index = 0; index < 3; ++index) {
    EXPECT_TRUE(stayed_within(pool().pid(NodeKind::kServer, index), kServerBytes, 24 * kMiB));
  }

  heap = Heap::open("maps");
  for (std::uint64_t number = 0; number < whole_maps; number += 97) {
    EXPECT_EQ(heap.root<Map>(std::to_string(number)).size(), kEntries);
  }
}

}  // namespace
}  // namespace farheap::faults
