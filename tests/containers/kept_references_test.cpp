// References and views that outlast what they came from: docs/limits.md. tests/statements has more.
#include <absl/base/config.h>
#include <gtest/gtest.h>

#include <any>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <ranges>
#include <regex>
#include <span>
#include <string>
#include <string_view>
#include <system_error>
#include <tuple>
#include <vector>

#include "farheap/farheap.hpp"
#include "support/small_heap.hpp"

#ifdef ABSL_HAVE_ADDRESS_SANITIZER
#include <sanitizer/asan_interface.h>
#endif

// Outside `farheap`, whose own types are trusted.
namespace kept_references {

struct Point {
  int x, y;
};
template <class... Fields>
class Private {
  std::tuple<Fields...> fields_;
};
class Coordinate {
 public:
  explicit Coordinate(const Point& point) : x_(&point.x) {}
  int x() const { return *x_; }

 private:
  const int* x_;
};
class Label {
 public:
  FARHEAP_HOLDS_NO_VIEW(Label);
  explicit Label(std::string text) : text_(std::move(text)) {}
  std::string text() const { return text_; }

 private:
  std::string text_;
};
class Parsed {
 public:
  explicit Parsed(std::size_t number) : number_(number) {}
  std::optional<std::size_t> number() const { return number_; }

 private:
  std::optional<std::size_t> number_;
};
FARHEAP_HOLDS_NO_VIEW(Parsed);
struct Declared;

inline auto letters_of(const std::string& text) {
  return std::views::iota(0, 3) | std::views::transform([&text](int i) { return text[i]; });
}

}  // namespace kept_references

namespace farheap::testing::kept {
namespace {

using namespace kept_references;  // NOLINT(google-build-using-namespace)

class KeptReferencesTest : public SmallHeapTest {
 protected:
  template <class Result, class Element = std::string>
  static constexpr bool kRefused = detail::may_refer_into<Result, Element>();

  /// Under AddressSanitizer it must be reported. Otherwise it shows a later element.
  static void expect_spoilt(const int& reference, [[maybe_unused]] int value) {
#ifdef ABSL_HAVE_ADDRESS_SANITIZER
    EXPECT_TRUE(__asan_address_is_poisoned(&reference));
#else
    EXPECT_GT(reference, value);
#endif
  }
};

TEST_F(KeptReferencesTest, ATransformIsRefusedIfItsResultCouldHideAView) {
  EXPECT_TRUE((kRefused<Private<std::string_view, std::string>>));
  EXPECT_TRUE(kRefused<std::vector<Private<std::string>>>);
  EXPECT_TRUE((kRefused<Coordinate, Point>));
  EXPECT_TRUE(kRefused<std::smatch>);
  EXPECT_TRUE(kRefused<std::sregex_iterator>);
  EXPECT_TRUE(kRefused<std::ranges::subrange<std::sregex_token_iterator>>);
  EXPECT_TRUE(kRefused<const void*>);
  EXPECT_TRUE(kRefused<std::function<char()>>);
  EXPECT_TRUE(kRefused<std::any>);
  EXPECT_TRUE(kRefused<std::unique_ptr<std::string_view>>);
  EXPECT_TRUE(kRefused<decltype(letters_of(""))>);
  EXPECT_TRUE((kRefused<const int*, int>));
  EXPECT_TRUE((kRefused<std::tuple<const int&>, int>));
}

TEST_F(KeptReferencesTest, ATransformMayReturnValuesAndWhatIsVouchedFor) {
  EXPECT_FALSE(kRefused<std::filesystem::path>);
  EXPECT_FALSE(kRefused<std::error_code>);
  EXPECT_FALSE(kRefused<std::regex>);
  EXPECT_FALSE(kRefused<std::shared_ptr<const std::string>>);
  EXPECT_FALSE(kRefused<std::optional<Label>>);
  EXPECT_FALSE(kRefused<UniquePtr<int>>);
  EXPECT_FALSE(kRefused<const Declared*>);
  EXPECT_FALSE((kRefused<std::span<const int>, int>));
  EXPECT_FALSE((kRefused<const char*, char>));

  const std::string name(100, 'a');
  auto names = heap().temporary<Vector<std::string>>();
  names.push_back(name);
  const auto label = [](const std::string& text) { return Label(text); };
  const auto parse = [](const std::string& text) { return Parsed(text.size()); };
  EXPECT_EQ((names | std::views::transform(label)).front().text(), name);
  EXPECT_EQ((names | std::views::transform(parse)).front().number(), name.size());
}

TEST_F(KeptReferencesTest, LimitAMapsEntryLastsThroughOneStep) {
  auto map = heap().temporary<OrderedMap<int, int>>();
  for (int i = 0; i < 3; ++i) map.put(i, i);
  auto at = map.begin();
  const int& first = at->second;
  ++at;
  EXPECT_EQ(first, 0);
  ++at;
  expect_spoilt(first, 0);
}

TEST_F(KeptReferencesTest, LimitAScanReusesItsBuffer) {
  constexpr int kElements = 100'000;
  auto numbers = heap().temporary<Vector<int>>();
  numbers.append(std::views::iota(0, kElements));
  auto scan = numbers.scan();
  auto at = scan.begin();
  const int& first = *at;
  std::ranges::advance(at, kElements - 1);
  expect_spoilt(first, 0);
}

}  // namespace
}  // namespace farheap::testing::kept
