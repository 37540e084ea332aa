// Fields that the library never sees stored take bounded memory, and still own their objects.
#include <absl/types/span.h>
#include <malloc.h>

#include <algorithm>
#include <list>
#include <optional>
#include <vector>

#include "base/units.hpp"
#include "farheap/hash_map.hpp"
#include "farheap/queue.hpp"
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

enum class Told : std::uint8_t { kNothing, kList, kLeave };

template <Told kTold>
class InVector {
 public:
  InVector() = default;
  explicit InVector(UniqueField<int> field) { add(field); }
  void add(UniqueField<int> field) { fields_.push_back(field); }
  int load() const { return fields_.at(0).load(); }
  void for_each_owned(auto visit) const
    requires(kTold == Told::kList)
  {
    visit(fields_);
  }

 private:
  friend Codec<InVector>;
  using Fields = std::vector<UniqueField<int>>;
  explicit InVector(Fields fields) : fields_(std::move(fields)) {}

  Fields fields_;
};
using HiddenInVector = InVector<Told::kNothing>;

struct PartlyHidden {
  UniqueField<int> shown;
  std::optional<HiddenInVector> hidden;
};

struct OptionalField {
  std::optional<UniqueField<int>> field;
};

struct BesideCodecs {
  OptionalField shown;
  std::vector<HiddenInVector> hidden;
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

template <farheap::testing::unstored_fields::Told kTold>
struct farheap::Codec<farheap::testing::unstored_fields::InVector<kTold>> {
  using Value = testing::unstored_fields::InVector<kTold>;
  using Fields = Stored<typename Value::Fields>;
  static constexpr bool kShowsPointers = true;
  static constexpr bool kLeavesOwnedToCollect = kTold == decltype(kTold)::kLeave;

  // The first byte leaves the fields unaligned.
  static void encode(const Value& value, std::string& out) {
    std::string scratch;
    out.append("v").append(Fields::bytes(value.fields_, scratch));
  }
  static Value decode(std::string_view bytes) { return Value(Fields::load(bytes.substr(1))); }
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

TEST_F(UnstoredFieldsTest, OneInAPrivateVectorIsRefusedAndKeepsItsClaim) {
  const UniqueField<int> field = make_unique<int>(heap(), 7);
  auto hiding = heap().root<HashMap<int, HiddenInVector>>("hiding");
  auto queue = heap().root<Queue<HiddenInVector>>("queue");
  EXPECT_THROW(hiding.put(1, HiddenInVector(field)), UsageError);
  EXPECT_THROW(hiding.update(1, [&](HiddenInVector& value) { value.add(field); }), UsageError);
  EXPECT_THROW(queue.push_back(HiddenInVector(field)), UsageError);
  EXPECT_THROW(heap().make<HiddenInVector>(field), UsageError);
  EXPECT_TRUE(hiding.empty() && queue.empty());

  auto listing = heap().root<HashMap<int, InVector<Told::kList>>>("listing");
  listing.put(1, InVector<Told::kList>(field));
  EXPECT_EQ(listing.get(1).value().load(), 7);
  listing.erase(1);
  heap().flush();
  EXPECT_EQ(objects(), 0U);
}

TEST_F(UnstoredFieldsTest, OneInAPrivateVectorIsToldFromThoseBesideIt) {
  auto map = heap().root<HashMap<int, PartlyHidden>>("map");
  PartlyHidden value{make_unique<int>(heap(), 1), HiddenInVector(make_unique<int>(heap(), 2))};
  EXPECT_THROW(map.put(1, value), UsageError);
  value.hidden.emplace();
  std::string scratch;
  EXPECT_NO_THROW(Stored<PartlyHidden>::bytes(value, scratch));
  map.put(2, value);
  EXPECT_EQ(map.get(2).value().shown.load(), 1);
}

TEST_F(UnstoredFieldsTest, TheBytesThatOneLeavesInAnOptionalAreNotRefused) {
  auto map = heap().temporary<HashMap<int, BesideCodecs>>();
  BesideCodecs from{{UniqueField<int>(make_unique<int>(heap(), 7))}, {HiddenInVector()}};
  const BesideCodecs to = from;
  from.shown.field = std::nullopt;
  EXPECT_NO_THROW(map.put(1, from));
  from.hidden.emplace_back(to.shown.field.value());
  EXPECT_THROW(map.put(1, from), UsageError);
  map.put(2, to);
  EXPECT_EQ(map.get(2).value().shown.field.value().load(), 7);
}

TEST_F(UnstoredFieldsTest, OneInAPrivateVectorCanBeLeftToCollect) {
  using Map = HashMap<int, InVector<Told::kLeave>>;
  for (const int key : {1, 2}) {
    heap().root<Map>("map").put(key, InVector<Told::kLeave>(make_unique<int>(heap(), key)));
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
