#include "base/branch_free.hpp"

#include <gtest/gtest.h>

namespace farheap {
namespace {

struct PackedFlags {
  bool first : 1;
  bool second : 1;
};

[[gnu::noinline]] int choose_by_first(const PackedFlags& flags) {
  return choose(flags.first, 1, 2);
}

// Clang hands a bool to assembly in a register whose other bits may hold anything.
TEST(BranchFreeTest, ChoosesByItsConditionAlone) {
  const volatile bool yes = true;
  EXPECT_EQ(choose_by_first({yes, !yes}), 1);
  EXPECT_EQ(choose_by_first({!yes, yes}), 2);
}

}  // namespace
}  // namespace farheap
