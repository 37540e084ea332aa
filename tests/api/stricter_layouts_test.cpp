// Changes that 0.5.0 did not notice are refused, and the roots that it stored still open.
#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include <array>
#include <atomic>
#include <chrono>
#include <set>
#include <string>
#include <vector>

#include "farheap/farheap.hpp"
#include "runtime/interface/open_heap.hpp"
#include "runtime/interface/space.hpp"
#include "support/small_heap.hpp"

// These names are part of what 0.5.0 stored.
namespace depot {

template <int kWidth>
struct Page {
  std::array<char, 65'536> bytes;
  unsigned level : kWidth;
};
struct Account {
  __int128_t balance;
};
template <class Unit>
struct Job {
  Unit timeout;
};
struct Clock {};
struct Text {
  std::string characters;
};
FARHEAP_ENUM(Reversed, int, kLow, kHigh);
FARHEAP_ENUM(Restated, int, kLow, kHigh);
FARHEAP_ENUM(Ordinary, int, kLow, kHigh);
inline bool operator<(Reversed a, Reversed b) { return static_cast<int>(a) > static_cast<int>(b); }
inline bool operator<(Restated a, Restated b) { return static_cast<int>(a) < static_cast<int>(b); }
struct Falling {
  std::set<int, std::greater<>> numbers;
};
struct Growing {
  std::set<int> numbers;
};
struct OwnTraits : std::char_traits<char> {};
bool operator<(const std::pair<Ordinary, char>& a, const std::pair<Ordinary, char>& b);

}  // namespace depot

template <>
struct farheap::Codec<depot::Text> {
  static void encode(const depot::Text& text, std::string& out) { out += "#" + text.characters; }
  static depot::Text decode(std::string_view bytes) { return {std::string(bytes.substr(1))}; }
};

namespace farheap::testing::stricter_layouts {
namespace {

static_assert(detail::holds_address<std::atomic<const int*>>() && Flat<std::atomic<std::int64_t>>);
static_assert(detail::program_decides_order<std::basic_string<char, depot::OwnTraits>>() &&
              detail::program_decides_order<std::pair<depot::Ordinary, char>>());

/// The tag of a build in which the type `New` still has the name of `Old`.
template <class Container, class New, class Old>
std::string tag_with_old_name() {
  return absl::StrReplaceAll(Container::type_tag(), {{typeid(New).name(), typeid(Old).name()}});
}

class StricterLayouts : public SmallHeapTest {
 protected:
  /// Each root's keys were then last checked by another build.
  void restart_as_another_build(const ObjectSpace& root) {
    const ObjectSpace settings = unwrap(root).heap().space(0, "").unowned_handle();
    const std::string key = std::string("keys").append(ObjectId{0, unwrap(root).id()}.key());
    if (settings.read(key)) settings.put(key, "the earlier build");
    close_heap();
  }
};

TEST_F(StricterLayouts, ABitFieldOfALargeStructWithNoStoredWidthMustBeConfirmed) {
  using Wide = HashMap<int, depot::Page<12>>;
  const std::string released = absl::StrReplaceAll(Wide::type_tag(), {{":12-bit:524288", ""}});
  ASSERT_NE(released, Wide::type_tag());
  Wide(heap().root_space("pages", released)).put(1, {{}, 1000});
  const auto narrow =
      tag_with_old_name<HashMap<int, depot::Page<8>>, depot::Page<8>, depot::Page<12>>();
  EXPECT_THROW(heap().root_space("pages", narrow), TypeMismatch);
  EXPECT_THROW(heap().root<Wide>("pages"), TypeMismatch);
  confirm_root_type<Wide>(heap(), "pages");
  EXPECT_EQ(heap().root<Wide>("pages").get(1).value().level, 1000);
  EXPECT_THROW(heap().root_space("pages", narrow), TypeMismatch);
}

TEST_F(StricterLayouts, ANumberThatWasStoredUnderAnotherAbiIsRefused) {
  using Letters = HashMap<int, char>;
  const std::string foreign = absl::StrReplaceAll(
      Letters::type_tag(), {{"is signed", "is unsigned"}, {"is unsigned", "is signed"}});
  heap().root_space("letters", foreign);
  EXPECT_THROW(heap().root<Letters>("letters"), TypeMismatch);
  EXPECT_THROW(
      (migrate_root<Letters, HashMap<int, int>>(heap(), "letters", 1, [](auto&, auto&) {})),
      TypeMismatch);
  heap().root_space("letters", foreign);

  // Release 0.7 kept no record, and the first opening makes one.
  heap().root_space("released", "HashMap<i[4],c[1]>");
  heap().root<Letters>("released");
  EXPECT_THROW(heap().root_space("released", foreign), TypeMismatch);

  const auto in_another_format = [](const std::string& tag) {
    return absl::StrReplaceAll(tag, {{"x87", "binary128"}, {"binary128", "x87"}});
  };
  for (const std::string& tag : {type_tag<long double>(), type_tag<std::array<long double, 2>>()}) {
    heap().root_space("wide", in_another_format(tag));
    EXPECT_THROW(heap().root_space("wide", tag), TypeMismatch);
    heap().remove_root("wide");
  }
}

TEST_F(StricterLayouts, WideIntegersOpenWhicheverBuildStoredThem) {
  using Accounts = HashMap<__int128_t, depot::Account>;
  const std::string account = "N5depot7AccountE[16]\2struct N5depot7AccountE 16 - 1:balance:0\n";
  const std::string gnu = "HashMap<n[16]," + account + "int - 16 -\n\n\3>";
  const std::string strict =
      "HashMap<n[16]\2opaque n 16 -\n\n\3," + account + "opaque n 16 -\n\n\3>";
  EXPECT_EQ(Accounts::type_tag(), gnu);
  for (const std::string& released : {gnu, strict}) {
    Accounts(heap().root_space("accounts", released)).put(1, {42});
    EXPECT_TRUE(heap().root<Accounts>("accounts").get(1).value().balance == 42);
    EXPECT_THROW(heap().root_space("accounts", absl::StrReplaceAll(gnu, {{"\nint", "\nuint"}})),
                 TypeMismatch);
    heap().remove_root("accounts");
  }
}

TEST_F(StricterLayouts, WhatAnAtomicPointerLeadsToIsSeen) {
  const std::string tag = type_tag<std::atomic<Ptr<depot::Account>>>();
  const std::size_t target = tag.find(" 1\npointer");
  ASSERT_NE(target, std::string::npos);
  heap().root_space("latest", tag.substr(0, target) + "\n\n\3");
  heap().root_space("latest", tag);
  EXPECT_THROW(heap().root_space("latest", absl::StrReplaceAll(tag, {{"balance", "debt"}})),
               TypeMismatch);
}

TEST_F(StricterLayouts, AMigrationTakesNoStandardTypeForAnother) {
  using std::chrono::milliseconds;
  using std::chrono::seconds;
  using Coarse = HashMap<int, depot::Job<seconds>>;
  using Fine = HashMap<int, depot::Job<milliseconds>>;
  const auto never = [](auto&, auto&) { ADD_FAILURE() << "it was converted"; };
  heap().root<Coarse>("skipped");
  EXPECT_THROW((migrate_root<Fine, HashMap<int, int>>(heap(), "skipped", 2, never)), TypeMismatch);
  EXPECT_TRUE((migrate_root<Coarse, Fine>(heap(), "skipped", 1, [](auto&, auto&) {})));
  heap().root<Fine>("new");
  EXPECT_FALSE((migrate_root<Coarse, Fine>(heap(), "new", 1, never)));

  using Early = HashMap<int, std::chrono::time_point<depot::Clock, seconds>>;
  using Late = HashMap<int, std::chrono::time_point<depot::Clock, milliseconds>>;
  heap().root<Early>("times");
  EXPECT_THROW((migrate_root<Late, Fine>(heap(), "times", 2, never)), TypeMismatch);
}

TEST_F(StricterLayouts, StringsThatHadACodecCanBeMigratedAsAStructWithIt) {
  using Notes = HashMap<int, depot::Job<depot::Text>>;
  Notes(heap().root_space("notes", tag_with_old_name<Notes, depot::Text, std::string>()))
      .put(1, {{"hello"}});
  ASSERT_THROW(heap().root<Notes>("notes"), TypeMismatch);
  migrate_root<Notes, Notes>(heap(), "notes", 1, [](Notes& old, Notes& fresh) {
    for (const auto& [key, note] : old) fresh.put(key, note);
  });
  EXPECT_EQ(heap().root<Notes>("notes").get(1).value().timeout.characters, "hello");

  using Lines = HashMap<int, std::vector<depot::Text>>;
  heap().root_space(
      "lines", absl::StrReplaceAll(
                   tag_with_old_name<Lines, std::vector<depot::Text>, std::vector<std::string>>(),
                   {{typeid(depot::Text).name(), typeid(std::string).name()}}));
  EXPECT_TRUE((migrate_root<Lines, Lines>(heap(), "lines", 1, [](auto&, auto&) {})));
}

TEST_F(StricterLayouts, KeysAreCheckedOnceTheirOperatorIsRemoved) {
  using Plain = OrderedMap<depot::Ordinary, int>;
  const auto open_without_operator = [&]<class Key>(const char* name, Key high) {
    auto before = heap().root<OrderedMap<Key, int>>(name);
    before.put(Key::kLow, 0);
    before.put(high, 1);
    restart_as_another_build(before.space());
    return Plain(heap().root_space(name, tag_with_old_name<Plain, depot::Ordinary, Key>()));
  };
  EXPECT_THROW(open_without_operator("reversed", depot::Reversed::kHigh), TypeMismatch);
  const Plain same = open_without_operator("restated", depot::Restated::kHigh);
  EXPECT_EQ(same.get(depot::Ordinary::kHigh), 1);
  EXPECT_FALSE(detail::had_program_in_keys(same.space()));
}

TEST_F(StricterLayouts, KeysAreCheckedOnceTheirSetLosesItsComparison) {
  using Plain = HashMap<depot::Growing, int>;
  auto before = heap().root<HashMap<depot::Falling, int>>("sets");
  before.put({{1, 2}}, 0);
  restart_as_another_build(before.space());
  const std::string tag = tag_with_old_name<Plain, depot::Growing, depot::Falling>();
  EXPECT_THROW(Plain::check_stored(heap().root_space("sets", tag)), TypeMismatch);
  EXPECT_NO_THROW(heap().root_space("sets", tag));
}

}  // namespace
}  // namespace farheap::testing::stricter_layouts
