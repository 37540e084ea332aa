// Keys that may be equal with other bytes. CMakeLists.txt compiles each case by itself.
#include <farheap/cache.hpp>
#include <farheap/hash_map.hpp>
#include <farheap/heap.hpp>
#include <farheap/ordered_map.hpp>

template <int kWhich>
struct Login {
  int user, visits;
  bool operator==(const Login& other) const { return user == other.user; }
};
using Plain = Login<0>;
using Vouched = Login<1>;
using Silent = Login<2>;
using Coded = Login<3>;

template <class T>
struct OwnCodec {
  static void encode(const T& value, std::string& out);
  static T decode(std::string_view bytes);
};
template <>
struct farheap::Codec<Vouched> : farheap::AsBytes {};
template <>
struct farheap::Codec<Silent> : OwnCodec<Silent> {};
template <>
struct farheap::Codec<Coded> : OwnCodec<Coded> {
  static constexpr bool kEncodesEqualKeysAlike = true;
};

template <class T>
struct Holder {
  T held;
  bool operator==(const Holder&) const = default;
  FARHEAP_EXACT_EQUALITY(Holder);
};

struct AnyCase : std::char_traits<char> {
  static int compare(const char* a, const char* b, std::size_t size);
};
struct Visit {
  int user, count;
};
template <>
struct std::equal_to<Visit> {
  bool operator()(Visit a, Visit b) const { return a.user == b.user; }
};
struct Signup {
  int user, attempt;
};
template <>
struct std::equal_to<Signup> {
  using first_argument_type = Signup;
  bool operator()(Signup a, Signup b) const { return a.user == b.user; }
};
struct Guest {
  int user, attempt;
};
template <>
struct std::equal_to<Guest> : std::binary_function<Guest, Guest, bool> {
  bool operator()(const Guest& a, const Guest& b) const { return a.user == b.user; }
};
template <>
struct std::hash<Guest> {
  std::size_t operator()(const Guest& guest) const { return guest.user; }
};
enum class Colour { kGrey, kGray };
bool operator==(Colour a, Colour b);
struct User {
  int id;
};
bool operator==(const std::pair<User, int>& a, const std::pair<User, int>& b);

struct Rank {
  int number;
  auto operator<=>(const Rank&) const = default;
};
template <>
struct std::less<Rank> {
  bool operator()(Rank a, Rank b) const { return a > b; }
};

template <class K>
using MapBy = farheap::HashMap<K, int>;

void use(farheap::Heap& heap) {
#if defined(KEY_IGNORES_A_FIELD)
  heap.temporary<MapBy<Plain>>();
#elif defined(CACHE_KEY_IGNORES_A_FIELD)
  heap.root<farheap::Cache<Plain, int>>("a", 1 << 20);
#elif defined(PART_OF_KEY_IGNORES_A_FIELD)
  heap.temporary<MapBy<std::pair<int, std::vector<Holder<Plain[2]>>>>>();
#elif defined(KEY_WITH_OWN_TRAITS)
  heap.temporary<MapBy<std::basic_string<char, AnyCase>>>();
#elif defined(KEY_WITH_OLD_STYLE_EQUAL_TO)
  heap.temporary<MapBy<Signup>>();
#elif defined(KEY_WITH_BINARY_FUNCTION)
  heap.temporary<MapBy<Guest>>();
#elif defined(KEY_WITH_OWN_EQUAL_TO)
  heap.temporary<MapBy<Visit>>();
#elif defined(KEY_WITH_OWN_LESS)
  heap.temporary<farheap::OrderedMap<Rank, int>>();
#elif defined(ENUM_KEY_WITH_EQUALITY)
  heap.temporary<MapBy<Colour>>();
#elif defined(PAIR_KEY_WITH_EQUALITY)
  heap.temporary<MapBy<std::pair<User, int>>>();
#elif defined(KEY_VOUCHED_ONLY_FOR_LAYOUT)
  heap.temporary<MapBy<Vouched>>();
#elif defined(KEY_WITH_UNUSED_CODEC)
  heap.temporary<MapBy<Holder<Coded>>>();
#elif defined(KEY_WITH_SILENT_CODEC)
  heap.temporary<MapBy<Silent>>();
#endif
}
