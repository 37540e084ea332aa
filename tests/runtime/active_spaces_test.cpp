#include "runtime/heap/active_spaces.hpp"

#include <gtest/gtest.h>

namespace farheap::runtime {
namespace {

constexpr protocol::ContainerId kMember = 7;

TEST(ActiveSpaces, AContainerLeavesOnlyWhenItHasNoWork) {
  ActiveSpaces active;
  ActiveSpaces::Flag flag{false};
  active.add(kMember, flag);
  active.remove_if(kMember, flag, [] { return false; });
  EXPECT_TRUE(flag.load());
  EXPECT_EQ(active.first_after({}), kMember);
  active.remove_if(kMember, flag, [] { return true; });
  EXPECT_FALSE(flag.load());
  EXPECT_FALSE(active.first_after({}).has_value());
}

TEST(ActiveSpaces, ABarrierThatHoldsAForgottenContainerLeavesItsSuccessorActive) {
  ActiveSpaces active;
  ActiveSpaces::Flag forgotten{false};
  ActiveSpaces::Flag successor{false};
  active.add(kMember, forgotten);
  active.remove(kMember, forgotten);
  active.add(kMember, successor);
  active.remove_if(kMember, forgotten, [] { return true; });
  EXPECT_EQ(active.first_after({}), kMember);
}

}  // namespace
}  // namespace farheap::runtime
