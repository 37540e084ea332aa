// Sizes and durations, read and printed.
#include "base/units.hpp"

#include <gtest/gtest.h>

#include "farheap/errors.hpp"

namespace farheap {
namespace {

using namespace std::chrono_literals;

TEST(UnitsTest, ParsesSizes) {
  EXPECT_EQ(parse_bytes("48GiB"), 48 * kGiB);
  EXPECT_EQ(parse_bytes("1.5 mib"), 1536 * kKiB);
  EXPECT_EQ(parse_bytes("30GB"), 30'000'000'000);
  EXPECT_EQ(parse_bytes("0"), 0);
  EXPECT_EQ(parse_bytes("18446744073709551615B"), UINT64_MAX);
}

TEST(UnitsTest, RefusesWhatIsNotASize) {
  for (const char* text :
       {"", "GiB", "-1", "4G", "4 gigs", "nan", "inf", "1e3", "16384PiB", "1,5MiB"}) {
    EXPECT_THROW(parse_bytes(text), InvalidArgument) << text;
  }
}

TEST(UnitsTest, PrintsSizes) {
  EXPECT_EQ(format_bytes(17), "17 B");
  EXPECT_EQ(format_bytes(1536 * kKiB), "1.5 MiB");
  EXPECT_EQ(format_bytes(48 * kGiB), "48 GiB");
  EXPECT_EQ(format_bytes(UINT64_MAX), "16 EiB");
}

TEST(UnitsTest, ParsesAndPrintsDurations) {
  EXPECT_EQ(parse_duration("10us"), 10us);
  EXPECT_EQ(parse_duration("1m30.5s"), 90500ms);
  EXPECT_EQ(parse_duration("9999999999999999h"), 24h * 3650);
  for (const char* text : {"", "10", "-1s", "inf", "5 parsecs"}) {
    EXPECT_THROW(parse_duration(text), InvalidArgument) << text;
  }
  EXPECT_EQ(format_duration(10us), "10us");
  EXPECT_EQ(format_duration(1'523'456us), "1.52s");
  EXPECT_EQ(format_duration(125'400ms), "2m5s");
}

}  // namespace
}  // namespace farheap
