// A timestamp format that cannot mean what it says is refused.
#include <gmock/gmock.h>

#include "frame/csv_fixture.hpp"

namespace farheap::testing {
namespace {

TEST_F(CsvTest, AFormatGivesEachFieldOnce) {
  const std::string text = "at\n2023-01-19 10:05\n";
  for (const char* format : {"%F %H:%m", "%Y-%M-%d %R"}) {
    EXPECT_THAT(fault(text, {.timestamp_format = format}), ::testing::HasSubstr("twice")) << format;
  }
  EXPECT_EQ(load(text, {.timestamp_format = "%F %H:%M"}).size(), 1);
}

}  // namespace
}  // namespace farheap::testing
