// Known bugs where stored bytes do not show what they mean:
// journal/what-the-library-cannot-know.md.
#include <gtest/gtest-spi.h>

#include <cstdint>
#include <string>

#include "farheap/farheap.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing::unseen_meanings {

// What a new build would change.
bool is_new_build = false;

struct Price {
  int cents = 0;
  std::string currency;
};

}  // namespace farheap::testing::unseen_meanings

template <>
struct farheap::Codec<farheap::testing::unseen_meanings::Price> {
  using Price = testing::unseen_meanings::Price;
  static constexpr bool kShowsPointers = true;

  static int unit() { return testing::unseen_meanings::is_new_build ? 1 : 100; }
  static void encode(const Price& price, std::string& out) {
    out += std::to_string(price.cents / unit());
  }
  static Price decode(std::string_view bytes) {
    return {std::stoi(std::string(bytes)) * unit(), {}};
  }
};

namespace farheap::testing::unseen_meanings {
namespace {

class UnseenMeaningsTest : public SmallHeapTest {
 protected:
  UnseenMeaningsTest() { is_new_build = false; }
};

TEST_F(UnseenMeaningsTest, KnownBugACodecChangesItsMeaning) {
  heap().root<Price>("price").store({500, {}});
  close_heap();
  is_new_build = true;
  const int cents = heap().root<Price>("price").load().cents;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(cents, 500), "cents");
}

TEST_F(UnseenMeaningsTest, KnownBugAnIdIsReadAsAnotherType) {
  const Ptr<std::int64_t> misnamed(heap().make<double>(1.5).id());
  EXPECT_NONFATAL_FAILURE(EXPECT_THROW((void)misnamed.load(), TypeMismatch), "throws nothing");
}

}  // namespace
}  // namespace farheap::testing::unseen_meanings
