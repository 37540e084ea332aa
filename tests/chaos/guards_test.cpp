// A write guard has its key to itself, and a cache's entry is not seen after its lifetime.
#include <gmock/gmock.h>

#include "chaos/script.hpp"

namespace farheap::chaos {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

class CheckGuards : public ::testing::Test, public Script {
 protected:
  void overlap(Call first, Call second) {
    const Position began = begin(first);
    call(second);
    end(began);
  }
};

TEST_F(CheckGuards, ReadersShareAndWritersTakeTurns) {
  overlap(Call::kShare, Call::kShare);
  call(Call::kExclude);
  call(Call::kExclude);
  begin(Call::kExclude);
  key.index = 1;
  begin(Call::kExclude);
  restart();
  call(Call::kShare);
  EXPECT_THAT(violations(), IsEmpty());
}

TEST_F(CheckGuards, NobodyIsBesideAWriter) {
  overlap(Call::kExclude, Call::kShare);
  overlap(Call::kShare, Call::kExclude);
  overlap(Call::kExclude, Call::kExclude);
  overlap(Call::kShare, Call::kClaim);
  EXPECT_EQ(violations(), std::vector(4, Violation::kSharedWriteGuard));
}

TEST_F(CheckGuards, NobodySeesTheOldValueOnceAnUpdateHasChangedIt) {
  const Token old = put();
  const auto read_during_update = [&](Token seen, Outcome outcome) {
    const Position claim = begin(Call::kClaim);
    call(Call::kShare, seen);
    end(claim, old, outcome);
  };
  read_during_update(old, Outcome::kDeclined);
  read_during_update(old + 1, Outcome::kOk);
  EXPECT_THAT(violations(), IsEmpty());
  read_during_update(old, Outcome::kOk);
  EXPECT_THAT(violations(), ElementsAre(Violation::kSharedWriteGuard));
}

TEST(CheckExpiries, ALifetimeRunsFromThePutsEndToTheReadsBeginning) {
  Script script;
  script.key.container = Container::kExpiries;
  const Token value = script.begin(Call::kPut);
  script.now_us += kEntryLifetimeUs;
  script.end(value);
  script.now_us += kEntryLifetimeUs;
  const Position read = script.begin(Call::kRead);
  script.now_us += kEntryLifetimeUs / 10;
  script.end(read, value);
  EXPECT_THAT(script.violations(), IsEmpty());
  script.restart();
  script.read(value);
  EXPECT_THAT(script.violations(), ElementsAre(Violation::kExpiredValue));
}

}  // namespace
}  // namespace farheap::chaos
