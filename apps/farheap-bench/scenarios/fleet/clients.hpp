// A fleet's client processes, which obey each order together, with a thread for each heap.
//
// Make it before any thread or pool, because it forks.
#pragma once

#include <sys/types.h>

#include <condition_variable>
#include <cstdint>
#include <deque>
#include <exception>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "harness/child_process.hpp"
#include "scenarios/fleet/orders.hpp"
#include "scenarios/fleet/workload.hpp"

namespace farheap::bench::fleet {

class Clients {
 public:
  explicit Clients(const Workload& workload);
  ~Clients();
  Clients(const Clients&) = delete;
  Clients& operator=(const Clients&) = delete;

  /// Lets the processes run, with these "NAME=value" settings, then opens and fills their heaps.
  Report start(const std::vector<std::string>& environment);
  /// Returns when every heap has obeyed. Throws the first error that any met.
  Outcome order(const Order& order);
  Outcome serve(double seconds, Instant probe_at = {});

  const std::vector<pid_t>& pids() const { return pids_; }
  /// Over all orders so far.
  std::uint64_t wrong() const { return wrong_; }

 private:
  void attend(ChildProcess& process, const std::vector<std::string>& environment);
  void await_answers(std::unique_lock<std::mutex>& lock);

  const Workload& workload_;
  std::deque<ChildProcess> processes_;
  std::vector<pid_t> pids_;
  std::uint64_t wrong_ = 0;

  std::mutex mutex_;
  std::condition_variable ordered_;
  std::condition_variable answered_;
  Order order_;
  std::uint64_t order_number_ = 0;
  std::size_t answers_ = 0;
  std::size_t ended_ = 0;
  Outcome outcome_;
  std::exception_ptr failure_;
  std::vector<std::jthread> attendants_;
};

}  // namespace farheap::bench::fleet
