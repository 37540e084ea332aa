// The two processes of `big-heap`: one that loads and serves until it is killed, and one that
// checks.
#pragma once

#include <chrono>
#include <functional>

#include "base/clock.hpp"
#include "harness/report.hpp"
#include "job/crew.hpp"
#include "scenarios/big_heap/ledger.hpp"

namespace farheap::bench::big_heap {

struct Plan {
  CrewOptions crew{.tasks = 256, .observer = true};
  double rate = 2e6;
  /// Of the warm-up, and of the steady run.
  Duration length = std::chrono::seconds(60);
};

struct Faults {
  /// Returns once a server has been lost and everything is on two copies again.
  std::function<Report()> lose_a_server;
  /// Kills this process. The report is its result.
  std::function<void(const Report&)> crash;
};

void serve_until_killed(const Plan& plan, const Ledger& ledger, const Faults& faults);
Report reopen_and_check(const Plan& plan, const Ledger& ledger);

}  // namespace farheap::bench::big_heap
