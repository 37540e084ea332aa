// A deposed owner that could be reached must be refused once its successor's open has returned.
#include <gmock/gmock.h>

#include "chaos/script.hpp"

namespace farheap::chaos {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

class CheckFences : public ::testing::Test, public Script {
 protected:
  CheckFences() { episodes = {{.deposed = {{"heap", 1}}}}; }

  void take_over() {
    restart();
    owner = 1;
  }
};

TEST_F(CheckFences, ALocalCallAfterTheNewOpenMustBeRefused) {
  take_over();
  call(Call::kTouch, kAbsent, Outcome::kFenced);
  EXPECT_THAT(violations(), IsEmpty());
  EXPECT_EQ(check().fenced_calls, 1);
  call(Call::kTouch);
  call(Call::kRead, kAbsent, Outcome::kUnavailable);
  EXPECT_THAT(violations(), ElementsAre(Violation::kUnfencedOwner, Violation::kUnfencedOwner));
}

TEST_F(CheckFences, ACallThatBeganBeforeItMayEndAfter) {
  const Position began = begin(Call::kRead);
  take_over();
  end(began);
  EXPECT_THAT(violations(), IsEmpty());
}

TEST_F(CheckFences, AnotherFaultMayHaveKeptTheOwnerFromHearing) {
  take_over();
  read(kAbsent);
  EXPECT_THAT(violations(), ElementsAre(Violation::kUnfencedOwner));
  episodes.front().excuses_delay = true;
  EXPECT_THAT(violations(), IsEmpty());
  episodes = {{.deposed = {{"another", 1}}}};
  EXPECT_THAT(violations(), IsEmpty());
}

}  // namespace
}  // namespace farheap::chaos
