// A free that the pool is not there for is made when it returns.
#include "farheap/shared_ptr.hpp"
#include "faults/fault_test.hpp"

namespace farheap::faults::paused_owners {
namespace {

using PausedOwners = FaultTest;

TEST_F(PausedOwners, WhatAnErasedValueOwnedIsFreedWhenThePoolReturns) {
  using Owners = HashMap<int, SharedField<int>>;
  start(2);
  open();
  heap().root<Owners>("owners").put(1, make_shared<int>(heap(), 7));
  open({.timeout = kShortDeadline});
  auto owners = heap().root<Owners>("owners");
  const Ptr<int> object = owners.get(1)->get();

  stage().pause(kCoordinator);
  for (const std::size_t index : {0, 1}) stage().pause(server(index));
  EXPECT_TRUE(owners.erase(1));
  stage().resume(kCoordinator);
  for (const std::size_t index : {0, 1}) stage().resume(server(index));
  insist([&] { heap().close(); });
  open();
  EXPECT_FALSE(object.exists());
}

}  // namespace
}  // namespace farheap::faults::paused_owners
