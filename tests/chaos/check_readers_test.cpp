// The check of the record that a published table's readers keep.
#include <gmock/gmock.h>

#include <sstream>

#include "check/check.hpp"

namespace farheap::chaos {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::Pair;

Report check_record(const std::string& lines) {
  std::istringstream record("p published 1 10\n" + lines);
  Report report;
  check_readers(record, report);
  return report;
}

TEST(ReadersRecord, AnOpenThatOverlapsAPublicationMayGiveEitherVersion) {
  const Report report = check_record(
      "a asks\nb asks\nb opened 2 20\np published 2 20\na opened 1 10\na read 5\nb read 2\n");
  EXPECT_THAT(report.counts, IsEmpty());
  EXPECT_EQ(report.published_reads, 7U);
  EXPECT_EQ(report.published_versions, 2U);
}

TEST(ReadersRecord, ALaterOpenMustGiveTheNewOne) {
  for (const std::string news : {"p published 2 20\n", "b asks\nb opened 2 20\n"}) {
    EXPECT_THAT(check_record(news + "a asks\na opened 1 10\n").counts,
                ElementsAre(Pair(Violation::kStaleRead, 1)));
  }
}

TEST(ReadersRecord, AVersionHasOneBuildAndAReadersOwnFindingCounts) {
  EXPECT_THAT(check_record("a asks\na opened 1 11\na violated 3 key 7\n").counts,
              ElementsAre(Pair(Violation::kTornValue, 1), Pair(Violation::kReusedId, 1)));
}

}  // namespace
}  // namespace farheap::chaos
