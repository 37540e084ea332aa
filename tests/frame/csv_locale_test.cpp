// CSV text means the same whatever locale the program has set.
#include <fmt/core.h>

#include <clocale>
#include <cstdlib>
#include <filesystem>

#include "frame/csv_fixture.hpp"

namespace farheap::testing {
namespace {

// NOLINTBEGIN(concurrency-mt-unsafe)
TEST_F(CsvTest, ADateFormatDoesNotFollowTheLocale) {
  const std::string folder = fmt::format("{}locales-{}", ::testing::TempDir(), getpid());
  std::filesystem::create_directory(folder);
  const std::string command = fmt::format("localedef -i en_GB -f ISO-8859-1 '{}/en_GB'", folder);
  ASSERT_EQ(std::system(command.c_str()), 0);
  setenv("LOCPATH", folder.c_str(), 1);
  ASSERT_NE(std::setlocale(LC_TIME, "en_GB"), nullptr);

  EXPECT_EQ(rows("day\n03/04/21\n", {.timestamp_formats = {{"day", "%x"}}}),
            rows("day\n2021-03-04\n"));
  std::setlocale(LC_TIME, "C");
  unsetenv("LOCPATH");
  std::filesystem::remove_all(folder);
}
// NOLINTEND(concurrency-mt-unsafe)

}  // namespace
}  // namespace farheap::testing
