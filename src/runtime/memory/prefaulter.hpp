// A thread for the first touches of memory. A huge page can take tens of milliseconds, which
// neither a caller nor the background thread should wait. It exists only while memory is growing.
#pragma once

#include <pthread.h>

#include <condition_variable>
#include <functional>
#include <mutex>
#include <optional>
#include <utility>

namespace farheap::runtime {

class Prefaulter {
 public:
  /// `step` touches a little, and returns false if there was nothing to do.
  explicit Prefaulter(std::function<bool()> step) : step_(std::move(step)) {}
  Prefaulter(const Prefaulter&) = delete;
  Prefaulter& operator=(const Prefaulter&) = delete;
  ~Prefaulter();

  /// Has steps taken until none is left. For one thread, whose signal mask the new one inherits.
  /// False if the process may start no more threads.
  bool wake();
  /// Takes one on the caller's thread.
  bool step() const { return step_(); }

 private:
  void run();

  const std::function<bool()> step_;
  std::mutex mutex_;
  std::condition_variable woken_;
  bool has_work_ = false;
  bool is_stopping_ = false;
  /// While it runs.
  std::optional<pthread_t> thread_;
};

}  // namespace farheap::runtime
