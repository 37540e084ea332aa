#include "farheap/detail/fields.hpp"

#include <gtest/gtest.h>

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "farheap/unique_ptr.hpp"

namespace farheap::detail {
namespace {
namespace shapes {

struct Empty {};
struct Point {
  int x, y;
};
struct Mixed {
  std::string name;
  char code[100'000];
  Point corners[2][2];
  std::optional<int> maybe;
  std::array<int, 3> three;
  Empty nothing;
  std::vector<Mixed> children;
  UniqueField<Mixed> next;
};
struct NoDefault {
  explicit NoDefault(int /*unused*/) {}
};
struct NeedsValues {
  int first;
  NoDefault second;
  std::string third;
  std::optional<int> fourth;
};
struct HasInitialiser {
  int first;
  NoDefault second{1};
};
struct Refers {
  int& target;
};
struct Bits {
  unsigned low : 3;
  unsigned : 2;
  unsigned high : 5;
  Point point;
};
struct [[gnu::packed]] Packed {
  char tag;
  std::uint64_t number;
};
struct Tagged : Empty {
  int only;
};
struct TaggedTwice : Empty {
  Tagged inner;
};
union Either {
  int number;
  float real;
};
struct HoldsUnion {
  Either either;
};

struct Derived : Point {
  int z;
};
struct Anonymous {
  int tag;
  union {
    int number;
    float real;
  };
};
struct StartsAnonymous {
  union {
    int number;
    float real;
  };
};
struct HoldsAnonymous {
  StartsAnonymous inner;
  Derived derived[2];
};
struct ArrayAndNoDefault {
  int numbers[2];
  NoDefault last;
};

static_assert(std::is_same_v<FieldTypes<Empty>, TypeList<>>);
static_assert(
    std::is_same_v<FieldTypes<Mixed>,
                   TypeList<std::string, char[100'000], Point[2][2], std::optional<int>,
                            std::array<int, 3>, Empty, std::vector<Mixed>, UniqueField<Mixed>>>);
static_assert(std::is_same_v<FieldTypes<NeedsValues>,
                             TypeList<int, NoDefault, std::string, std::optional<int>>>);
static_assert(std::is_same_v<FieldTypes<HasInitialiser>, TypeList<int, NoDefault>>);
static_assert(std::is_same_v<FieldTypes<Refers>, TypeList<int&>>);
static_assert(std::is_same_v<FieldTypes<Bits>, TypeList<unsigned, unsigned, Point>>);
static_assert(std::is_same_v<FieldTypes<Packed>, TypeList<char, std::uint64_t>>);
static_assert(std::is_same_v<FieldTypes<Tagged>, TypeList<int>>);
static_assert(std::is_same_v<FieldTypes<TaggedTwice>, TypeList<Tagged>>);
static_assert(std::is_same_v<FieldTypes<HoldsUnion>, TypeList<Either>>);
static_assert(std::is_same_v<FieldTypes<HoldsAnonymous>, TypeList<StartsAnonymous, Derived[2]>>);

static_assert(!Reflectable<int> && !Reflectable<Either> && !Reflectable<std::array<int, 2>>);
static_assert(!Reflectable<std::string> && !Reflectable<NoDefault>);
static_assert(!Reflectable<Derived> && !Reflectable<ArrayAndNoDefault>);
static_assert(!Reflectable<Anonymous> && !Reflectable<StartsAnonymous>);

}  // namespace shapes

TEST(Fields, AreVisitedInOrderAndInPlace) {
  shapes::Point point{1, 2};
  int next = 10;
  for_each_field(point, [&](int& field) { field += std::exchange(next, 20); });
  EXPECT_EQ(point.x, 11);
  EXPECT_EQ(point.y, 22);
}

TEST(Fields, BitFieldsAreVisitedAsCopies) {
  const shapes::Bits bits{5, 17, {}};
  std::vector<unsigned> seen;
  for_each_field(bits, [&]<class Field>(const Field& field) {
    if constexpr (std::is_same_v<Field, unsigned>) {
      seen.push_back(field);
    } else {
      EXPECT_EQ(&field, &bits.point);
    }
  });
  EXPECT_EQ(seen, (std::vector<unsigned>{5, 17}));
}

}  // namespace
}  // namespace farheap::detail
