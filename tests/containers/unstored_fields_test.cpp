// What becomes of fields that are not stored, or that their class keeps from the library.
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
  void for_each_owned(auto visit) const { visit(field_); }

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

class HiddenById {
 public:
  explicit HiddenById(UniquePtr<int> owned) { fields_.emplace_back(std::move(owned)); }
  int load() const { return fields_.at(0).load(); }
  ObjectId id() const { return fields_.at(0).id(); }

 private:
  std::vector<UniqueField<int>> fields_;
};

struct Pair {
  UniqueField<int> own;
  SharedField<int> common;
};

}  // namespace farheap::testing::unstored_fields

template <>
struct farheap::Codec<farheap::testing::unstored_fields::Hidden> : farheap::AsBytes {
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

template <>
struct farheap::Codec<farheap::testing::unstored_fields::HiddenById> {
  using Value = testing::unstored_fields::HiddenById;
  static constexpr bool kShowsPointers = true;

  static void encode(const Value& value, std::string& out) {
    std::string scratch;
    out += Stored<ObjectId>::bytes(value.id(), scratch);
  }
  static Value decode(std::string_view bytes) {
    return Value(UniquePtr<int>(Ptr<int>(Stored<ObjectId>::load(bytes))));
  }
};

namespace farheap::testing::unstored_fields {
namespace {

class UnstoredFieldsTest : public SmallHeapTest {
 protected:
  std::uint64_t objects() {
    std::uint64_t count = 0;
    heap().for_each_object([&](ObjectId, std::string_view) { ++count; });
    return count;
  }
};

TEST_F(UnstoredFieldsTest, ThoseInAClassThatLeavesThemToCollectDoNotGrowTheProcess) {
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

TEST_F(UnstoredFieldsTest, OneThatACodecHidesIsRefused) {
  auto in_vectors = heap().root<HashMap<int, HiddenInVector>>("in vectors");
  EXPECT_THROW(in_vectors.put(1, HiddenInVector(make_unique<int>(heap(), 1))), UsageError);
  auto by_ids = heap().root<HashMap<int, HiddenById>>("by IDs");
  EXPECT_THROW(by_ids.put(1, HiddenById(make_unique<int>(heap(), 1))), UsageError);
  EXPECT_TRUE(in_vectors.empty() && by_ids.empty());
  EXPECT_EQ(objects(), 0U);
}

TEST_F(UnstoredFieldsTest, OneThatACodecMakesFromAStoredIdFreesNothing) {
  const Ptr<int> object = heap().make<int>(7);
  const Ptr<HiddenById> stored(heap().make<ObjectId>(object.id()).id());
  for (int i = 0; i < 2; ++i) EXPECT_EQ(stored.load().load(), 7);
  EXPECT_TRUE(object.exists());
}

TEST_F(UnstoredFieldsTest, ManyThatAreHeldAtOnceAreEachStoredOrFreedOnce) {
  constexpr int kPairs = 60'000;
  auto map = heap().root<HashMap<int, Pair>>("map");
  constexpr int kSharesEach = 3000;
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
      if (i % 3 == 1) held[i].own.reset(), held[i].common.reset();
      if (i % 3 == 2) Owned<Pair>(std::move(held[i])).reset();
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
  held.clear();
  common.clear();
  EXPECT_EQ(objects(), 0U);
}

}  // namespace
}  // namespace farheap::testing::unstored_fields
