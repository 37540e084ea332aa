// Which types can be stored, and the bytes of those that are stored part by part. It needs no pool.
#include <gtest/gtest.h>

#include <array>
#include <atomic>
#include <bitset>
#include <chrono>
#include <complex>
#include <cstring>
#include <deque>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <unordered_map>
#include <variant>
#include <vector>

#include "farheap/detail/map_parts.hpp"
#include "farheap/unique_ptr.hpp"
#include "support/small_heap.hpp"

namespace farheap::storables {

using std::string;
using std::vector;
using testing::Person;

template <class T>
struct With {
  int before;
  T field;
};
template <class T>
class Hiding {
 public:
  explicit Hiding(T value) : value_(value) {}  // Not constexpr, so the class is not a literal type.
  T value() const { return value_; }

 private:
  T value_;
};
struct Base {
  std::uint64_t id;
};
template <class T>
struct Extending : Base {
  T field;
};
template <class T>
struct BesideUnion {
  union {
    std::int64_t number;
    double real;
  };
  T field;
};
template <class T>
struct BesideBits {
  unsigned flag : 1;
  T field;
};
class HiddenBits {
 public:
  explicit HiddenBits(std::uint64_t bits) : bits_(bits) {}
  std::uint64_t bits() const { return bits_; }

 private:
  std::uint64_t bits_ : 40;
};
struct TakesAnything {
  TakesAnything() = default;
  TakesAnything(const auto& /*anything*/) {}  // NOLINT(google-explicit-constructor)
  void operator&() const = delete;
  std::uint64_t value;
};
struct AnonymousStruct {
  int tag;
  __extension__ struct {
    int x, y;
  };
};
struct Interned {
  std::string_view text;
};
struct Padded {
  char grade;
  std::uint64_t id;
  friend bool operator==(const Padded&, const Padded&) = default;
};
struct PackedKey {
  char grade;
  std::uint64_t id;
  friend bool operator==(const PackedKey&, const PackedKey&) = default;
};
struct PackedReal {
  double value;
};
struct Tree {
  string name;
  vector<Tree> children;
  friend bool operator==(const Tree&, const Tree&) = default;
};
struct Customer {
  string name;
  std::optional<Person> agent;
  vector<vector<int>> baskets;
  std::map<string, std::variant<std::monostate, double, string>> notes;
  std::array<string, 2> lines;
  Ptr<Customer> referrer;
  friend bool operator==(const Customer&, const Customer&) = default;
};
struct WithArrays {
  char code[3];
  string names[2][2];
  friend bool operator==(const WithArrays&, const WithArrays&) = default;
};
struct Id {
  explicit Id(int number) : value(number) {}
  int value;
  friend bool operator==(const Id&, const Id&) = default;
};
struct Awkward {
  Id id;
  const string name;
  unsigned level : 3;
  friend bool operator==(const Awkward&, const Awkward&) = default;
};
struct Constructed {
  static constexpr std::size_t kFarheapFields = 2;
  Constructed() = default;
  explicit Constructed(string text) : name(std::move(text)), size(name.size()) {}
  string name;
  std::size_t size = 0;
  friend bool operator==(const Constructed&, const Constructed&) = default;
};
struct alignas(64) Wide {
  int number;
  friend bool operator==(const Wide&, const Wide&) = default;
};
struct TaggedVector : vector<int> {
  int tag;
};

}  // namespace farheap::storables

template <>
struct farheap::Codec<farheap::storables::Interned> : farheap::AsBytes {};
template <>
struct farheap::Codec<farheap::storables::PackedKey>
    : farheap::FieldCodec<farheap::storables::PackedKey> {};
template <>
struct farheap::Codec<farheap::storables::PackedReal>
    : farheap::FieldCodec<farheap::storables::PackedReal> {};

namespace farheap::storables {
namespace {

template <class T>
constexpr bool kRefusedAnywhere =
    !Storable<T> && !StorableKey<T> && !Storable<With<T>> && !StorableKey<With<T>> &&
    !Storable<With<With<T>>> && !Storable<std::array<T, 2>> && !Storable<std::optional<T>> &&
    !Storable<std::variant<int, T>> && !Storable<vector<With<T>>> &&
    !Storable<std::pair<string, T>> && !Storable<Hiding<T>> && !Storable<Extending<T>> &&
    !Storable<BesideUnion<T>> && !Storable<BesideBits<T>>;

static_assert(kRefusedAnywhere<std::string_view>);
static_assert(kRefusedAnywhere<std::span<const int>>);
static_assert(kRefusedAnywhere<const char*>);
static_assert(kRefusedAnywhere<void (*)()>);
static_assert(kRefusedAnywhere<vector<int>::iterator>);
static_assert(kRefusedAnywhere<std::reference_wrapper<int>>);
static_assert(!Storable<With<With<std::string_view>[2][3]>>);
static_assert(!Storable<With<int&>> && !Storable<Extending<const int&>>);
static_assert(!Storable<With<std::unique_ptr<int>>> && !Storable<With<UniquePtr<int>>>);
static_assert(!Storable<Hiding<string>> && !Storable<TaggedVector>);
static_assert(!Storable<std::set<int, bool (*)(int, int)>>);
static_assert(!Storable<Hiding<std::optional<double>>>, "its union might hold a pointer");

template <class T>
constexpr bool kFlatAnywhere =
    Flat<T> && Flat<With<T>> && Flat<std::array<T, 2>> && Flat<std::optional<T>> &&
    Sequence<vector<T>> && Flat<Extending<T>> && Flat<BesideUnion<T>> && Flat<BesideBits<T>>;

static_assert(kFlatAnywhere<std::uint64_t> && kFlatAnywhere<Ptr<Tree>>);
static_assert(kFlatAnywhere<std::optional<double>> && kFlatAnywhere<std::variant<long, double>>);
static_assert(kFlatAnywhere<std::chrono::sys_seconds> && kFlatAnywhere<std::bitset<70>>);
static_assert(kFlatAnywhere<std::complex<double>> && kFlatAnywhere<long double>);
static_assert(Flat<With<Hiding<double>>> && Flat<Extending<HiddenBits>>);
static_assert(Flat<With<std::atomic<long>>> == std::is_trivially_copyable_v<std::atomic<long>>);
static_assert(Flat<With<char[8 << 20]>> && Flat<AnonymousStruct>);
static_assert(kFlatAnywhere<TakesAnything> && detail::Reflectable<With<TakesAnything[2]>>);
static_assert(kFlatAnywhere<Interned> && StorableKey<Interned>, "it has opted out");

template <class T>
constexpr bool kNeverAKey = Storable<T> && !StorableKey<T> && !StorableKey<vector<T>> &&
                            !StorableKey<std::pair<string, T>> && !StorableKey<With<vector<T>>>;

static_assert(kNeverAKey<double> && kNeverAKey<With<float>> && kNeverAKey<PackedReal>);
static_assert(kNeverAKey<Padded> && kNeverAKey<BesideBits<unsigned>>);
static_assert(kNeverAKey<std::unordered_map<int, int>>);
static_assert(!StorableKey<std::optional<char>>);
static_assert(StorableKey<PackedKey> && StorableKey<Tree> && StorableKey<Person>);
static_assert(StorableKey<std::tuple<char, std::uint64_t, std::optional<int>, string>>);

template <class T>
string bytes_of(const T& value) {
  string scratch;
  return string(Stored<T>::bytes(value, scratch));
}

// Also that no shorter or longer bytes are taken for a value.
template <class T>
void expect_round_trip(const T& value) {
  static_assert(Encoded<T>);
  const string bytes = bytes_of(value);
  EXPECT_TRUE(Stored<T>::load(bytes) == value) << typeid(T).name();
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_THROW(Stored<T>::load(bytes.substr(0, size)), TypeMismatch) << typeid(T).name();
  }
  EXPECT_THROW(Stored<T>::load(bytes + '\0'), TypeMismatch) << typeid(T).name();
  EXPECT_NE(type_tag<T>(), "");
}

TEST(StorableTest, OrdinaryTypesComeBackEqual) {
  expect_round_trip(std::pair(7, 2.5));
  expect_round_trip(std::tuple(string("a\0b", 3), 'c', vector<double>{1, 2}));
  expect_round_trip(std::optional<string>());
  expect_round_trip(std::optional<string>(""));
  expect_round_trip(vector<vector<int>>{{}, {1}, vector<int>(200, 3)});
  expect_round_trip(vector<string>{"", "one"});
  expect_round_trip(vector<bool>{true, false, true});
  expect_round_trip(std::pair(vector<std::optional<int>>{1, {}}, vector<Id>{Id(4)}));
  expect_round_trip(std::tuple(std::set{3, 1}, std::deque{4, 5}, std::list<string>{"x"},
                               std::unordered_map<int, string>{{1, "a"}, {2, "b"}},
                               std::multimap<int, int>{{1, 9}, {1, 8}}, std::u16string(u"wide")));
  expect_round_trip(Tree{"root", {{"left", {{"leaf", {}}}}, {"right", {}}}});
  expect_round_trip(Customer{"Ann",
                             Person{"Bo", 4},
                             {{1, 2}, {}},
                             {{"none", {}}, {"real", 1.5}, {"text", "t"}},
                             {"1 Quay", "Hull"},
                             Ptr<Customer>(ObjectId{1, 2})});
  expect_round_trip(WithArrays{"ab", {{"a", "b"}, {"c", "d"}}});
  expect_round_trip(Awkward{Id(3), "name", 5});
  expect_round_trip(Constructed("text"));
  expect_round_trip(Wide{6});
  expect_round_trip(PackedKey{'a', 9});
}

// Release 0.3 stored such keys in the same way, and they must still be found.
TEST(StorableTest, AnEmptyPartTakesTheByteOfANumberThatSharesItsAddress) {
  using namespace std::string_literals;
  constexpr std::uint16_t kNumber = 0x0707;
  EXPECT_EQ(bytes_of(std::tuple(kNumber, std::monostate())), "\7\7\7"s);
  EXPECT_EQ(bytes_of(std::tuple(std::monostate(), kNumber)), "\7\7\7"s);
  EXPECT_EQ(bytes_of(vector{std::tuple(std::pair(kNumber, "x"s), std::monostate())}),
            "\1\7\7\1x\7"s);
  EXPECT_EQ(bytes_of(std::tuple("x"s, std::monostate())), "\1x\0"s);
}

TEST(StorableTest, AnyOtherEmptyPartIsAZero) {
  using namespace std::string_literals;
  using Cell = std::variant<std::monostate, string>;
  Cell cell;
  *reinterpret_cast<volatile char*>(&std::get<0>(cell)) = 'x';
  EXPECT_EQ(bytes_of(cell), "\0\0"s);
  std::pair nulls{vector<std::monostate>(2), string()};
  *reinterpret_cast<volatile char*>(nulls.first.data()) = 'x';
  EXPECT_EQ(bytes_of(nulls), "\2\0\0\0"s);
  EXPECT_EQ(Stored<Cell>::load("\0x"s), Cell()) << "as 0.3 stored it";
  expect_round_trip(vector<std::pair<std::tuple<>, std::tuple<>>>(3));
}

struct WithUnnamedBits {
  std::uint32_t id : 20;
  std::uint32_t : 12;
};

// Clang refuses such keys, and GCC cannot tell that they have padding.
template <class Key, class Make>
void expect_refused_or_alike(Make make) {
  if constexpr (StorableKey<Key>) {
    const auto bytes_over = [&](unsigned char filler) {
      WithUnnamedBits part{};
      std::memset(&part, filler, sizeof part);
      part.id = 7;
      const Key key = make(part);
      string scratch;
      return string(detail::bytes_of_key<Key>(key, scratch));
    };
    EXPECT_EQ(bytes_over(0), bytes_over(0xFF));
  }
}

TEST(StorableTest, UnnamedBitFieldsAreNoPartOfAKey) {
  using Bits = WithUnnamedBits;
  expect_refused_or_alike<Bits>([](const Bits& part) { return part; });
  expect_refused_or_alike<vector<Bits>>([](const Bits& part) { return vector(2, part); });
  expect_refused_or_alike<std::pair<string, Bits>>(
      [](const Bits& part) { return std::pair(string(), part); });
  expect_refused_or_alike<std::pair<string, vector<Bits>>>(
      [](const Bits& part) { return std::pair(string(), vector(2, part)); });
}

// Heaps keep these bytes.
TEST(StorableTest, TheBytesAreFixed) {
  using namespace std::string_literals;
  using Value = std::tuple<std::uint16_t, string, std::optional<char>, std::optional<char>,
                           std::variant<int, char>, vector<vector<char>>, Person>;
  EXPECT_EQ(bytes_of(Value{0x0102, "hi", 'x', {}, 'y', {{'p'}, {}}, {"Al", 7}}),
            "\2\1"
            "\2hi"
            "\1x"
            "\0"
            "\1y"
            "\2\1p\0"
            "\0047:Al"s);
  EXPECT_EQ(bytes_of(std::tuple(string(300, 'z'))), "\xAC\x02" + string(300, 'z'));
}

TEST(StorableTest, EqualKeysHaveEqualBytesWhateverTheirUnusedBytesHold) {
  PackedKey dirty;
  std::memset(&dirty, 0xFF, sizeof dirty);
  dirty.grade = 'a';
  dirty.id = 1;
  EXPECT_EQ(bytes_of(dirty), string("a\1\0\0\0\0\0\0\0", 9));

  std::tuple<std::optional<int>> emptied(-1);
  std::get<0>(emptied).reset();
  EXPECT_EQ(bytes_of(emptied), bytes_of(std::tuple<std::optional<int>>()));
}

TEST(StorableTest, ForeignBytesAreRefusedBeforeAnyLargeAllocation) {
  const string huge = "\xFF\xFF\xFF\xFF\x07";
  EXPECT_THROW(Stored<vector<string>>::load(huge), TypeMismatch);
  EXPECT_THROW(Stored<std::tuple<vector<double>>>::load(huge), TypeMismatch);
  EXPECT_THROW(Stored<vector<string>>::load(string(12, '\x80')), TypeMismatch);
  EXPECT_THROW(Stored<std::optional<string>>::load("\2"), TypeMismatch);
  EXPECT_THROW((Stored<std::variant<char, string>>::load("\2x")), TypeMismatch);
}

}  // namespace
}  // namespace farheap::storables
