// A restart may undo the pops since the last flush, and no others.
#include <gmock/gmock.h>

#include "chaos/script.hpp"

namespace farheap::chaos {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

class CheckFronts : public ::testing::Test, public Script {
 protected:
  CheckFronts() {
    call(Call::kFront, kAbsent);
    call(Call::kPop, 10);
    const Position barrier = begin(Call::kFlush);
    call(Call::kPop, 20);
    end(barrier);
    call(Call::kPop, 30);
  }

  void restart_at(Token front) {
    restart();
    call(Call::kFront, front);
  }
};

TEST_F(CheckFronts, APopThatNoFlushCoveredMayBeUndone) {
  restart_at(10);
  EXPECT_THAT(violations(), IsEmpty());
}

TEST_F(CheckFronts, AFlushedPopMayNot) {
  restart_at(kAbsent);
  EXPECT_THAT(violations(), ElementsAre(Violation::kWrongFront));
}

TEST_F(CheckFronts, NorMayOneThatARestartHasFound) {
  restart_at(20);
  EXPECT_THAT(violations(), IsEmpty());
  restart_at(10);
  EXPECT_THAT(violations(), ElementsAre(Violation::kWrongFront));
}

TEST_F(CheckFronts, NoElementGoesWithoutAPop) {
  restart_at(40);
  EXPECT_THAT(violations(), ElementsAre(Violation::kWrongFront));
}

TEST_F(CheckFronts, APopThatACrashCutShortMayCount) {
  begin(Call::kPop);
  restart_at(40);
  EXPECT_THAT(violations(), IsEmpty());
}

TEST_F(CheckFronts, AnOwnerSeesItsOwnPops) {
  call(Call::kFront, 20);
  EXPECT_THAT(violations(), ElementsAre(Violation::kWrongFront));
}

}  // namespace
}  // namespace farheap::chaos
