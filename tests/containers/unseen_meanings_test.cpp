// Known bugs where stored bytes do not show what they mean:
// journal/what-the-library-cannot-know.md.
#include <fmt/core.h>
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
struct Link {
  Ptr<int> target;
  std::string label;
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

// The old build wrote digits. The new one copies the pointer, and reads both.
template <>
struct farheap::Codec<farheap::testing::unseen_meanings::Link> {
  using Link = testing::unseen_meanings::Link;
  static constexpr bool kShowsPointers = true;

  static void encode(const Link& link, std::string& out) {
    const ObjectId id = link.target.id();
    testing::unseen_meanings::is_new_build
        ? out.append(reinterpret_cast<const char*>(&id), sizeof id)
        : out.append(fmt::format("{:20}{:20}", id.heap, id.number));
  }
  static Link decode(std::string_view bytes) {
    if (bytes.size() == sizeof(ObjectId)) return {Stored<Ptr<int>>::load(bytes), {}};
    const auto number = [&](std::size_t at) {
      return std::stoul(std::string(bytes.substr(at, 20)));
    };
    return {Ptr<int>({number(0), number(20)}), {}};
  }
};

namespace farheap::testing::unseen_meanings {
namespace {

class UnseenMeaningsTest : public SmallHeapTest {
 protected:
  UnseenMeaningsTest() { is_new_build = false; }

  void expect_wrongly_collected(Ptr<int> object) {
    close_heap();
    Heap::collect("test");
    heap();
    EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(object.exists()), "exists");
  }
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

TEST_F(UnseenMeaningsTest, KnownBugCollectFreesWhatAnotherHeapPointsTo) {
  const Ptr<int> object = heap().make<int>(1);
  open_small_heap("index").root<Ptr<int>>("pointer").store(object);
  heap().root<std::uint64_t>("number").store(object.id().number);
  expect_wrongly_collected(object);
}

TEST_F(UnseenMeaningsTest, KnownBugCollectFreesWhatAnOlderCodecHid) {
  const Ptr<int> object = heap().make<int>(1);
  heap().root<Link>("link").store({object, {}});
  is_new_build = true;
  expect_wrongly_collected(heap().root<Link>("link").load().target);
}

}  // namespace
}  // namespace farheap::testing::unseen_meanings
