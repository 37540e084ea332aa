// A call allocates no more than it reserves, and a constant, as values, columns or threads grow.
#include <chrono>
#include <cstdint>
#include <string>
#include <vector>

#include "allocations/allocation_peak.hpp"
#include "base/units.hpp"
#include "farheap/farheap.hpp"
#include "runtime/interface/open_heap.hpp"
#include "runtime/interface/space.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing {
namespace {

/// The parameter is the scale.
class ReservationsTest : public PoolTest, public ::testing::WithParamInterface<unsigned> {
 protected:
  using Files = HashMap<std::uint64_t, std::string>;
  static constexpr std::size_t kBudgetBytes = 32 * kMiB;
  static constexpr std::size_t kQueryBytes = kBudgetBytes / 4;
  /// For links, and for writes on their way to the pool.
  static constexpr std::size_t kConstantBytes = 12 * kMiB;
  static constexpr std::uint64_t kFiles = 48;

  void SetUp() override {
#ifdef FARHEAP_SANITIZED
    GTEST_SKIP() << "a sanitizer has its own allocator";
#else
    PoolTest::SetUp();
#endif
  }
  cluster::ClusterOptions pool_options() const override {
    return {.server = {.capacity_bytes = kGiB}};
  }
  static Heap open_heap() {
    return Heap::open("test", {.runtime = Runtime({.budget_bytes = kBudgetBytes})});
  }
  static std::size_t file_bytes() { return GetParam() * 400 * kKiB; }
  static void store_files() {
    Heap heap = open_heap();
    Files files = heap.root<Files>("files");
    for (std::uint64_t key = 0; key < kFiles; ++key) files.put(key, pattern(key, file_bytes()));
    heap.close();
  }
};

TEST_P(ReservationsTest, AScanHoldsOneLargePage) {
  store_files();
  Heap heap = open_heap();
  const Files files = heap.root<Files>("files");
  std::size_t bytes = 0;
  const std::size_t peak = peak_allocated_bytes([&] {
    for (ObjectScan scan = files.space().scan(); scan.next();) {
      bytes += scan.value().size();
      sleep_for(std::chrono::milliseconds(20));  // Whatever was asked for ahead may arrive.
    }
  });
  EXPECT_EQ(bytes, kFiles * file_bytes());
  // A page, and a frame from each server: one that seems silent has its request repeated.
  EXPECT_LT(peak, (4 * file_bytes()) + (4 * kMiB));
}

TEST_P(ReservationsTest, ACloneHoldsOneLargePage) {
  store_files();
  EXPECT_LT(peak_allocated_bytes([] { Heap::clone("test", "copy"); }),
            (2 * file_bytes()) + kConstantBytes);
  Heap copy = Heap::open("copy", {.runtime = Runtime({.budget_bytes = kBudgetBytes})});
  const Files files = copy.root<Files>("files");
  for (std::uint64_t key = 0; key < kFiles; ++key) {
    EXPECT_TRUE(files.get(key) == pattern(key, file_bytes()));
  }
}

// By then a reader asks for several pages at once.
TEST_P(ReservationsTest, LargeValuesAfterSmallOnesComeOneAtATime) {
  const std::size_t large_bytes = (GetParam() + 8) * kMiB;
  {
    Heap heap = open_heap();
    Files files = heap.root<Files>("files");
    std::vector<std::uint64_t> key_in_shard(unwrap(files.space()).heap().shard_count());
    for (std::uint64_t key = 0; key < 2000; ++key) {
      files.put(key, "small");
      const runtime::Space& space = unwrap(files.space());
      key_in_shard[space.heap().shard_of(space.hash(ObjectId{0, key}.key()))] = key;
    }
    for (const std::uint64_t key : std::span(key_in_shard).last(8))
      files.put(key, std::string(large_bytes, 'x'));
    heap.close();
  }
  EXPECT_LT(peak_allocated_bytes([] { Heap::clone("test", "copy"); }),
            (2 * large_bytes) + kConstantBytes);
  Heap copy = Heap::open("copy", {.runtime = Runtime({.budget_bytes = 8 * kBudgetBytes})});
  std::size_t bytes = 0;
  for (ObjectScan scan = copy.root<Files>("files").space().scan(); scan.next();)
    bytes += scan.value().size();
  EXPECT_EQ(bytes, (8 * large_bytes) + ((2000 - 8) * std::string_view("small").size()));
}

TEST_P(ReservationsTest, LoopsShareTheRoomForTheirPages) {
  constexpr std::uint64_t kKeys = 12'000;
  Heap heap = open_heap();
  Files files = heap.root<Files>("files");
  for (std::uint64_t key = 0; key < kKeys; ++key) files.put(key, pattern(key, 500));
  heap.close();
  heap = open_heap();
  const ObjectSpace space = heap.root<Files>("files").space();
  std::vector<ObjectScan> loops;
  const std::size_t peak = peak_allocated_bytes([&] {
    while (loops.size() < std::size_t{GetParam()} * 12) {
      ObjectScan& loop = loops.emplace_back(space.scan());
      for (std::uint64_t step = 0; step < kKeys / 4; ++step) ASSERT_TRUE(loop.next());
    }
  });
  EXPECT_LT(peak, kConstantBytes);
  std::vector<int> visits(kKeys);
  for (const auto& [key, value] : heap.root<Files>("files")) {
    ASSERT_TRUE(value == pattern(key, 500));
    ++visits.at(key);
  }
  EXPECT_EQ(visits, std::vector<int>(kKeys, 1));
}

TEST_P(ReservationsTest, CachesShareTheRoomForTheirPendingPuts) {
  using Texts = Cache<std::uint64_t, std::string>;
  constexpr std::uint64_t kKeys = 240;
  const auto open_caches = [](Heap& heap) {
    std::vector<Texts> caches;
    while (caches.size() < std::size_t{GetParam()} * 10) {
      caches.push_back(heap.root<Texts>(std::to_string(caches.size()), kGiB));
    }
    return caches;
  };
  Heap heap = open_heap();
  open_caches(heap);
  heap.close();
  heap = open_heap();
  std::vector<Texts> caches = open_caches(heap);
  const std::size_t peak = peak_allocated_bytes([&] {
    for (std::uint64_t key = 0; key < kKeys; ++key) {
      for (Texts& cache : caches) cache.put(key, pattern(key, 1000));
    }
  });
  EXPECT_LT(peak, (kBudgetBytes / 8) + kConstantBytes);
  for (std::uint64_t key = 0; key < kKeys; ++key) {
    for (Texts& cache : caches) ASSERT_TRUE(cache.get(key) == pattern(key, 1000));
  }
}

TEST_P(ReservationsTest, AWriteToSmallChunksPinsFewAtOnce) {
  Heap heap = open_heap();
  auto vector = heap.root<Vector<std::uint64_t, 64>>("vector");
  std::vector<std::uint64_t> values(std::size_t{GetParam()} * 70'000, 1);
  vector.append(values);
  heap.flush();
  values.assign(values.size(), 2);
  EXPECT_LT(peak_allocated_bytes([&] { vector.write(0, values); }), kConstantBytes);
  for (const std::uint64_t value : vector.scan()) ASSERT_EQ(value, 2U);
}

TEST_P(ReservationsTest, ComputedColumnsAreMadeASliceAtATime) {
  constexpr std::int64_t kRows = 12'000;
  const std::int64_t kinds = std::int64_t{GetParam()} * 100;
  Heap heap = open_heap();
  const Schema schema{{"kind", ColumnType::kInt64}};
  auto frame = heap.root<DataFrame>("frame", schema);
  Batch rows(schema);
  for (std::int64_t row = 0; row < kRows; ++row) rows.columns[0].push_int(row % kinds);
  frame.append(rows);
  FrameView wide = frame.select({"kind"});
  for (std::int64_t kind = 0; kind < kinds; ++kind) {
    wide = wide.with_column(std::to_string(kind), col("kind") == kind);
  }
  wide = wide.with_options({.threads = GetParam()});
  const std::size_t peak = peak_allocated_bytes([&] {
    EXPECT_EQ(wide.collect().aggregate(col("7").sum()), Cell(kRows / kinds));
    EXPECT_EQ(wide.sort({"kind"}).aggregate(col("7").sum()), Cell(kRows / kinds));
  });
  EXPECT_LT(peak, kQueryBytes + kConstantBytes);
}

TEST_P(ReservationsTest, AWideGroupByHasFewPartitions) {
  constexpr std::uint64_t kRows = 3000;
  Schema schema{{"key", ColumnType::kInt64}};
  std::vector<NamedAggregate> means;
  for (unsigned column = 0; column < GetParam() * 100; ++column) {
    schema.push_back({std::to_string(column), ColumnType::kInt64});
    means.push_back({std::to_string(column), col(std::to_string(column)).mean()});
  }
  Heap heap = open_heap();
  auto frame = heap.root<DataFrame>("frame", schema);
  Batch rows(schema);
  for (Column& column : rows.columns) {
    for (std::uint64_t row = 0; row < kRows; ++row) column.push_int(static_cast<std::int64_t>(row));
  }
  frame.append(rows);
  const std::size_t peak =
      peak_allocated_bytes([&] { EXPECT_EQ(frame.group_by({"key"}, means).size(), kRows); });
  EXPECT_LT(peak, kQueryBytes + kConstantBytes);
}

TEST_P(ReservationsTest, AQueryOfAVectorOfStringsCutsBatchesByBytes) {
  constexpr std::uint64_t kRows = 100;
  Heap heap = open_heap();
  auto texts = heap.root<Vector<std::string>>("texts");
  for (std::uint64_t row = 0; row < kRows; ++row) {
    texts.push_back(std::to_string(row).append(GetParam() * 60 * kKiB, 'x'));
  }
  heap.flush();
  const FrameView rows =
      view_of(texts, field<std::string>("text")).with_options({.threads = GetParam()});
  const std::size_t peak = peak_allocated_bytes([&] { EXPECT_EQ(rows.collect().size(), kRows); });
  EXPECT_LT(peak, kQueryBytes);
}

INSTANTIATE_TEST_SUITE_P(Tenfold, ReservationsTest, ::testing::Values(1U, 10U));

}  // namespace
}  // namespace farheap::testing
