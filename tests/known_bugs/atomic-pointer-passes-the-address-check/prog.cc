#include <atomic>
#include <chrono>
#include <farheap/farheap.hpp>
#include <iostream>
#include <sstream>
#include <string>
#include <thread>
using namespace farheap;
using namespace std::chrono_literals;

struct Plan {
  int limit;
};
struct State {
  FIELD plan;
};

int main(int argc, char**) {
  auto heap = Heap::open("h");
  const auto state = heap.root<State>("state");
  const auto plan = std::make_unique<Plan>(Plan{100});
  auto guard = state.write();
  if (argc > 1) guard->plan = plan.get();
  const Plan* stored = guard->plan;
  std::cout << "it compiled, and the root holds the address " << stored
            << " where this process's plan is at " << plan.get() << "\n";
  return argc > 1 ? 0 : 10;
}
