#include "runtime/tasks/core_waiter.hpp"

#include <gtest/gtest.h>

#include <thread>

#include "base/cpus.hpp"

namespace farheap::runtime {
namespace {

TEST(CoreWaiter, HasCompanyOnlyWhileAnotherWaitsOnItsCore) {
  const Cpus cpus = allowed_cpus();
  std::jthread([&] {
    pin_thread({cpus.front()});
    const CoreWaiter first;
    EXPECT_FALSE(first.has_company());
    for (const int cpu : {cpus.front(), cpus.back()}) {
      std::jthread([&] {
        pin_thread({cpu});
        const CoreWaiter second;
        EXPECT_EQ(second.has_company(), cpu == cpus.front());
        EXPECT_EQ(first.has_company(), cpu == cpus.front());
      }).join();
    }
    EXPECT_FALSE(first.has_company());
  }).join();
}

}  // namespace
}  // namespace farheap::runtime
