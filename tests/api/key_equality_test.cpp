// A map finds every key that is equal by its `==`. tests/refused has the keys that do not compile.
#include <bitset>
#include <chrono>
#include <set>

#include "farheap/farheap.hpp"
#include "support/small_heap.hpp"

// Types in the library's namespace are exempt.
namespace key_equality {

struct Login {
  int user, visits;
  bool operator==(const Login& other) const { return user == other.user; }
};
struct Visit {
  Login login;
  int page;
  bool operator==(const Visit&) const = default;
};
FARHEAP_EXACT_EQUALITY(Visit);

template <class T>
struct Path {
  T step;
  std::vector<Path> branches;
  bool operator==(const Path&) const = default;
  FARHEAP_EXACT_EQUALITY(Path);
};

}  // namespace key_equality

template <>
struct farheap::Codec<key_equality::Login> {
  static constexpr bool kEncodesEqualKeysAlike = true;
  static void encode(const key_equality::Login& key, std::string& out) {
    out += std::to_string(key.user);
  }
  static key_equality::Login decode(std::string_view bytes) {
    return {std::stoi(std::string(bytes)), 0};
  }
};
template <>
struct farheap::Codec<key_equality::Visit> : farheap::FieldCodec<key_equality::Visit> {};

namespace key_equality {
namespace {

class KeyEqualityTest : public farheap::testing::SmallHeapTest {
 protected:
  template <class K>
  void expect_found(const K& stored, const K& equal, const K& other) {
    const auto check = [&](auto map) {
      map.put(stored, 7);
      EXPECT_EQ(map.get(equal), 7);
      EXPECT_FALSE(map.contains(other));
    };
    check(heap().temporary<farheap::HashMap<K, int>>());
    check(heap().temporary<farheap::Cache<K, int>>(1 << 20));
  }
};

TEST_F(KeyEqualityTest, ACodecLeavesOutWhatEqualityIgnores) {
  expect_found<Login>({1, 0}, {1, 1}, {2, 0});
  expect_found<Visit>({{1, 0}, 5}, {{1, 1}, 5}, {{1, 0}, 6});
  expect_found<std::vector<Login>>({{1, 0}}, {{1, 1}}, {{2, 0}});
  expect_found<Path<Login>>({{1, 0}, {}}, {{1, 1}, {}}, {{2, 0}, {}});
}

TEST_F(KeyEqualityTest, OneLineAdmitsAnExactEqualityEvenInAFunction) {
  struct Point {
    int x, y;
    bool operator==(const Point&) const = default;
  };
  FARHEAP_AS_BYTES(Point);
  FARHEAP_EXACT_EQUALITY(Point);
  expect_found<Point>({1, 2}, {1, 2}, {1, 3});
}

TEST_F(KeyEqualityTest, AKeyWithNoEqualityOfTheProgramsNeedsNothing) {
  enum Unscoped : std::uint8_t { kOnly };
  struct Uncompared {
    Login login;
  };
  using Key = std::tuple<int, Unscoped, Uncompared, std::byte, std::errc, std::bitset<64>,
                         std::chrono::sys_days, std::chrono::year_month_day, farheap::ObjectId,
                         farheap::Ptr<Login>, std::set<std::u8string>, std::array<char, 2>,
                         std::optional<int>, std::variant<std::monostate, std::vector<bool>>>;
  auto map = heap().temporary<farheap::HashMap<Key, int>>();
  map.put(Key(), 7);
  EXPECT_EQ(map.get(Key()), 7);
}

}  // namespace
}  // namespace key_equality
