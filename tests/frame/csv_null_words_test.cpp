// A bare null word among quoted text may be either, so the program must say which.
#include <gmock/gmock.h>

#include "frame/csv_fixture.hpp"

namespace farheap::testing {
namespace {

TEST_F(CsvTest, ABareNullWordIsInDoubtBesideQuotedNamesWithSpaces) {
  for (const std::string name : {"Ann", "Ann Lee"}) {
    const std::string text = "id,name\n1,\"" + name + "\"\n2,NULL\n";
    EXPECT_THAT(fault(text), ::testing::HasSubstr("null_words_in_strings")) << name;
    for (const bool is_null : {false, true}) {
      EXPECT_EQ(load(text, {.null_words_in_strings = is_null}).filter(col("name").is_null()).size(),
                is_null ? 1 : 0);
    }
  }
}

}  // namespace
}  // namespace farheap::testing
