// Calls that must not fetch much more than they need.
#include <functional>
#include <numeric>

#include "base/pause_point.hpp"
#include "containers/cache/cache_entry.hpp"
#include "containers/root_stats.hpp"
#include "farheap/cache.hpp"
#include "farheap/remote.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing::moved_bytes {
namespace {

struct Pages : Cache<int, std::string> {
  Pages(const ObjectSpace& entries, std::uint64_t capacity_bytes)
      : Cache(entries, capacity_bytes), space(entries) {}
  void evict(int key) const { space.evict(containers::EntryKey(detail::KeyBytes<int>(key))); }

  ObjectSpace space;
};

class MovedBytesTest : public SmallHeapTest {
 protected:
  static constexpr int kPages = 2;
  static constexpr std::size_t kPageBytes = 50'000;
  static constexpr std::size_t kPageCharge = sizeof(int) + kPageBytes + kCacheEntryOverheadBytes;

  std::uint64_t misses() { return stats_of_root(heap(), "root").misses; }
  Pages full_remote_cache() {
    auto cache = heap().root<Pages>("root", kPages * kPageCharge);
    cache.clear();
    for (int key = 0; key < kPages; ++key) cache.put(key, pattern(key, kPageBytes));
    for (int key = 0; key < kPages; ++key) cache.evict(key);
    return cache;
  }
  // A cache fetches after all whenever a server is slow to answer.
  bool can_fetch_nothing(const std::function<void(Pages&)>& use) {
    for (int attempt = 0; attempt < 500; ++attempt) {
      Pages cache = full_remote_cache();
      const std::uint64_t before = misses();
      use(cache);
      if (misses() == before) return true;
    }
    return false;
  }
};

TEST_F(MovedBytesTest, ACacheFetchesNoLargeValueThatItDoesNotReturn) {
  EXPECT_TRUE(can_fetch_nothing([](Pages& cache) { EXPECT_TRUE(cache.contains(1)); }));
  EXPECT_TRUE(can_fetch_nothing([](Pages& cache) {
    EXPECT_TRUE(cache.erase(1));
    EXPECT_EQ(cache.used_bytes(), kPageCharge);
  }));
  EXPECT_TRUE(can_fetch_nothing([](Pages& cache) {
    cache.put(1, "short");
    EXPECT_EQ(cache.used_bytes(), 2 * kPageCharge - kPageBytes + 5);
    EXPECT_EQ(cache.get(1), "short");
  }));
  EXPECT_TRUE(can_fetch_nothing([](Pages& cache) {
    cache.put(kPages, pattern(kPages, kPageBytes));
    EXPECT_EQ(cache.size(), kPages);
    EXPECT_FALSE(cache.contains(0));
  }));
}

TEST_F(MovedBytesTest, ACacheIgnoresTheSizeOfAnEntryThatHasChangedAndLeftAgain) {
  Pages cache = full_remote_cache();
  PauseGate gate("cache.outlined");
  std::jthread eraser([&] { EXPECT_TRUE(cache.erase(1)); });
  gate.wait_until_reached();
  cache.put(1, pattern(1, kPageBytes - 1000));
  cache.evict(1);
  gate.release();
  eraser.join();
  EXPECT_EQ(cache.used_bytes(), kPageCharge);
}

TEST_F(MovedBytesTest, AMapsLoopBesideFlushesFetchesOnlyWhatHasChanged) {
  constexpr int kKeys = 20'000;
  constexpr int kChanged = 100;
  auto map = heap().root<HashMap<int, int>>("root");
  for (int key = 0; key < kKeys; ++key) map.put(key, 0);
  close_heap();
  map = heap().root<HashMap<int, int>>("root");
  int seen = 0;
  int newest = 0;
  for (const auto& [key, value] : map) {
    ASSERT_EQ(value, key < kChanged ? newest : 0);
    if (++seen % 1000 != 0) continue;
    ++newest;
    for (int changed = 0; changed < kChanged; ++changed) map.put(changed, newest);
    heap().flush();
    for (int changed = 0; changed < kChanged; ++changed) map.ref(changed).evict();
  }
  EXPECT_EQ(seen, kKeys);
  EXPECT_LT(misses(), kKeys / 20);
}

TEST_F(MovedBytesTest, AVectorOfSmallChunksHasEveryCallOfAnyOther) {
  using Small = Vector<std::int64_t, 256>;
  std::vector<std::int64_t> model(50'001);
  std::iota(model.begin(), model.end(), 0);
  auto vector = heap().root<Small>("root");
  for (const std::int64_t number : model) vector.push_back(number);
  for (int i = 0; i < 100; ++i, model.pop_back()) ASSERT_EQ(vector.pop_back(), model.back());
  vector.sort(std::greater());
  std::ranges::reverse(model);
  vector.update_chunks([](std::span<std::int64_t> chunk) {
    EXPECT_LE(chunk.size(), Small::kChunkElements);
    for (std::int64_t& number : chunk) number *= 2;
  });
  for (std::int64_t& number : model) number *= 2;
  close_heap();

  EXPECT_THROW(heap().root<Vector<std::int64_t>>("root"), TypeMismatch);
  vector = heap().root<Small>("root");
  EXPECT_EQ(vector.space().read(std::string(8, '\0')).bytes().size(), 256);
  EXPECT_TRUE(std::ranges::equal(std::as_const(vector), model));
  for (std::size_t index = 0; const std::int64_t number : vector.scan()) {
    ASSERT_EQ(number, model[index++]);
    if (index < model.size() && index % 7 == 0) vector[index] = ++model[index];
  }
  EXPECT_EQ(view_of(vector, field<std::int64_t>("n")).aggregate(col("n").sum()),
            Cell(std::reduce(model.begin(), model.end())));
}

TEST_F(MovedBytesTest, AVectorsBatchesCheckEveryIndexFirst) {
  auto vector = heap().root<Vector<std::uint64_t, 64>>("root");
  vector.resize(10'000);
  std::vector<std::uint64_t> indices(1000);
  std::vector<std::uint64_t> counts(vector.size());
  for (Dice dice(1); std::uint64_t& index : indices) ++counts[index = dice.below(counts.size())];
  const auto add_one = [](std::size_t, std::uint64_t& count) { ++count; };
  vector.update_many(indices, add_one);
  for (const std::uint64_t outside : {vector.size(), UINT64_MAX}) {
    indices.push_back(outside);
    vector.prefetch(indices);
    EXPECT_THROW(vector.update_many(indices, add_one), std::out_of_range);
    EXPECT_THROW(vector.get_many(indices), std::out_of_range);
    indices.pop_back();
  }
  const std::vector<std::uint64_t> found = vector.get_many(indices);
  for (std::size_t i = 0; i < indices.size(); ++i) ASSERT_EQ(found[i], counts[indices[i]]);
}

}  // namespace
}  // namespace farheap::testing::moved_bytes
