// Fields that the library never sees stored take bounded memory, and still own their objects.
#include <absl/types/span.h>
#include <malloc.h>

#include <algorithm>
#include <list>
#include <vector>

#include "base/units.hpp"
#include "farheap/hash_map.hpp"
#include "farheap/shared_ptr.hpp"
#include "farheap/vector.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing::unstored_fields {

class Hidden {
 public:
  Hidden() = default;
  explicit Hidden(UniquePtr<int> owned) : field_(std::move(owned)) {}
  int load() const { return field_.load(); }

 private:
  UniqueField<int> field_;
};

class HiddenInVector {
 public:
  explicit HiddenInVector(UniquePtr<int> owned) { fields_.emplace_back(std::move(owned)); }
  int load() const { return fields_.at(0).load(); }

 private:
  friend Codec<HiddenInVector>;
  using Fields = std::vector<UniqueField<int>>;
  explicit HiddenInVector(Fields fields) : fields_(std::move(fields)) {}

  Fields fields_;
};

struct Pair {
  UniqueField<int> own;
  SharedField<int> common;
};

}  // namespace farheap::testing::unstored_fields

template <>
struct farheap::Codec<farheap::testing::unstored_fields::Hidden> {
  static constexpr bool kLeavesOwnedToCollect = true;
};

template <>
struct farheap::Codec<farheap::testing::unstored_fields::HiddenInVector> {
  using Value = testing::unstored_fields::HiddenInVector;
  static constexpr bool kShowsPointers = true;

  static void encode(const Value& value, std::string& out) {
    std::string scratch;
    out += Stored<Value::Fields>::bytes(value.fields_, scratch);
  }
  static Value decode(std::string_view bytes) { return Value(Stored<Value::Fields>::load(bytes)); }
};

namespace farheap::testing::unstored_fields {
namespace {

static_assert(!detail::HoldsClaims<Hidden>);

class UnstoredFieldsTest : public SmallHeapTest {
 protected:
  std::uint64_t objects() {
    std::uint64_t count = 0;
    heap().for_each_object([&](ObjectId, std::string_view) { ++count; });
    return count;
  }
};

TEST_F(UnstoredFieldsTest, ThoseInAClassThatCannotBeSeenIntoDoNotGrowTheProcess) {
#ifdef FARHEAP_SANITIZED
  GTEST_SKIP() << "the sanitizers have allocators of their own";
#endif
  auto map = heap().root<HashMap<int, Hidden>>("map");
  int key = 0;
  const auto allocated_after = [&](int stores) {
    for (; stores > 0; --stores, ++key) map.put(key, Hidden(make_unique<int>(heap(), key)));
    heap().flush();
    const struct mallinfo2 info = mallinfo2();
    return info.uordblks + info.hblkhd;
  };
  const std::size_t before = allocated_after(100'000);
  EXPECT_LT(allocated_after(500'000), before + 4 * kMiB);
  EXPECT_EQ(map.get(7)->load(), 7);
}

TEST_F(UnstoredFieldsTest, AnAppendFreesWhatItRefusesOfATemporaryContainer) {
  using Field = UniqueField<int>;
  const auto fresh = [&] { return Field(make_unique<int>(heap(), 1)); };
  auto fields = heap().root<Vector<Field>>("fields");
  fields.push_back(fresh());
  const Field copy = fields.at(0);
  EXPECT_THROW(fields.append(std::vector{fresh(), copy, fresh()}), UsageError);
  EXPECT_EQ(objects(), 1U);
  EXPECT_THROW(fields.append(std::list{fresh(), copy, fresh()}), UsageError);
  EXPECT_EQ(fields.size(), 2U);
  EXPECT_EQ(objects(), 2U);

  std::vector named{copy, fresh()};
  EXPECT_THROW(fields.append(named), UsageError);
  EXPECT_THROW(fields.append(std::span(named)), UsageError);
  EXPECT_THROW(fields.append(absl::MakeSpan(named)), UsageError);
  EXPECT_THROW(fields.append(named | std::views::take(2)), UsageError);
  fields.append(std::vector{named[1]});
  EXPECT_EQ(objects(), 3U);
}

TEST_F(UnstoredFieldsTest, AResizeFreesATemporaryThatItDoesNotStore) {
  using Field = UniqueField<int>;
  const auto fresh = [&] { return Field(make_unique<int>(heap(), 1)); };
  auto fields = heap().root<Vector<Field>>("fields");
  fields.resize(1, fresh());
  EXPECT_EQ(objects(), 1U);
  EXPECT_THROW(fields.resize(3, fresh()), UsageError);
  EXPECT_EQ(objects(), 1U);
  fields.resize(1, fresh());
  EXPECT_EQ(objects(), 1U);

  const Field named = fresh();
  fields.resize(1, named);
  fields.resize(2, named);
  EXPECT_EQ(objects(), 2U);
}

// The type should not compile, or the erasure should free the object.
TEST_F(UnstoredFieldsTest, KnownBugOneInAPrivateVectorIsFreedOnlyByCollect) {
  using Map = HashMap<int, HiddenInVector>;
  for (const int key : {1, 2}) {
    heap().root<Map>("map").put(key, HiddenInVector(make_unique<int>(heap(), key)));
  }
  heap().root<Map>("map").erase(1);
  heap().flush();
  EXPECT_EQ(objects(), 2U);
  close_heap();
  EXPECT_EQ(Heap::collect("test"), 1U);
  EXPECT_EQ(heap().root<Map>("map").get(2).value().load(), 2);
}

TEST_F(UnstoredFieldsTest, ManyThatAreHeldAtOnceAreEachStoredOrFreedOnce) {
  constexpr int kPairs = 60'000;
  auto map = heap().root<HashMap<int, Pair>>("map");
  constexpr int kSharesEach = 3000;  // Few enough that no ticket repeats.
  std::vector<SharedPtr<int>> common;
  std::vector<Pair> held;
  for (int i = 0; i < kPairs; ++i) {
    if (i % kSharesEach == 0) common.push_back(make_shared<int>(heap(), -1));
    held.push_back({make_unique<int>(heap(), i), common.back()});
  }
  std::ranges::shuffle(held, std::mt19937(1));
  on_threads(2, [&](unsigned thread) {
    for (int i = static_cast<int>(thread); i < kPairs; i += 2) {
      if (i % 3 == 0) map.put(i, held[i]);
      if (i % 3 == 1) {
        EXPECT_THROW(held[i].own.reset(), UsageError);
        Owned<Pair> owner(held[i]);
        owner->own.reset(), owner->common.reset();
      }
      if (i % 3 == 2) Owned<Pair>(held[i]).reset();
    }
  });
  EXPECT_EQ(objects(), kPairs / 3 + common.size());
  std::uint64_t owners = 0;
  for (const SharedPtr<int>& each : common) owners += each.owners();
  EXPECT_EQ(owners, kPairs / 3 + common.size());
  for (int i = 0; i < kPairs; i += 30) {
    EXPECT_THROW(map.put(-1, Pair{held[i].own, {}}), UsageError);
    held[i].own.reset();
  }
  EXPECT_EQ(objects(), kPairs / 3 + common.size());
  map.clear();
  common.clear();
  EXPECT_EQ(objects(), 0U);
}

}  // namespace
}  // namespace farheap::testing::unstored_fields
