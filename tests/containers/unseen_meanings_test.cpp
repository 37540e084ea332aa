// Stored bytes do not show what they mean: docs/limits.md.
#include <gtest/gtest.h>

#include <bit>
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

TEST_F(UnseenMeaningsTest, LimitACodecChangesItsMeaning) {
  heap().root<Price>("price").store({500, {}});
  close_heap();
  is_new_build = true;
  EXPECT_EQ(heap().root<Price>("price").load().cents, 5);
}

TEST_F(UnseenMeaningsTest, LimitAnIdIsReadAsAnotherTypeOfItsSize) {
  const ObjectId id = heap().make<double>(1.5).id();
  EXPECT_EQ(Ptr<std::int64_t>(id).load(), std::bit_cast<std::int64_t>(1.5));
  EXPECT_THROW((void)Ptr<std::int32_t>(id).load(), TypeMismatch);
}

}  // namespace
}  // namespace farheap::testing::unseen_meanings
