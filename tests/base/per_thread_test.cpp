#include "base/per_thread.hpp"

#include <gtest/gtest.h>

#include <thread>

namespace farheap {
namespace {

struct CountedState {
  CountedState() { ++made; }
  CountedState(const CountedState&) = delete;
  CountedState& operator=(const CountedState&) = delete;
  ~CountedState() { ++ended; }

  static inline int made = 0;
  static inline int ended = 0;
};

TEST(PerThreadTest, StateThatALateDestructorAsksForEndsWithTheThread) {
  struct LateUser {
    ~LateUser() { per_thread<CountedState>(); }
  };
  std::thread([] {
    thread_local const LateUser late;
    per_thread<CountedState>();
  }).join();
  EXPECT_EQ(CountedState::made, 2);
  EXPECT_EQ(CountedState::ended, 2);
}

}  // namespace
}  // namespace farheap
