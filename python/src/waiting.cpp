#include "waiting.hpp"

#include <unistd.h>

#include <chrono>
#include <future>
#include <thread>

namespace farheap::python {
namespace {

constexpr std::chrono::milliseconds kBetweenSignalChecks{50};
constexpr std::chrono::milliseconds kTimeToStop{500};

/// Runs a call on a thread, and destroys it there. If this goes first, the call carries on.
class Worker {
 public:
  explicit Worker(std::function<void()> call) {
    std::packaged_task<void()> task(
        [call = std::move(call)]() mutable { std::exchange(call, {})(); });
    outcome_ = task.get_future();
    thread_ = std::thread(std::move(task));
  }
  Worker(const Worker&) = delete;
  Worker& operator=(const Worker&) = delete;
  ~Worker() {
    if (thread_.joinable()) thread_.detach();
  }

  bool ends_within(std::chrono::milliseconds time) {
    const WithoutGil unlocked;
    if (outcome_.wait_for(time) != std::future_status::ready) return false;
    thread_.join();
    return true;
  }
  void rethrow() { outcome_.get(); }

 private:
  std::future<void> outcome_;
  std::thread thread_;
};

}  // namespace

WithoutGil::WithoutGil() {
  if (Py_IsInitialized() != 0 && PyGILState_Check() != 0) state_ = PyEval_SaveThread();
}

WithoutGil::~WithoutGil() {
  if (state_ == nullptr) return;
  try {
    PyEval_RestoreThread(state_);
  } catch (...) {
    // Before 3.14, an interpreter that is exiting unwinds a daemon thread here, which would abort.
    for (;;) pause();
  }
}

bool takes_signals() { return gettid() == getpid() && Py_IsInitialized() != 0; }

void run_interruptibly(std::function<void()> call, std::stop_source stop) {
  if (!takes_signals()) return short_call(std::move(call));
  Worker worker(std::move(call));
  while (!worker.ends_within(kBetweenSignalChecks)) {
    if (PyErr_CheckSignals() == 0) continue;
    const pybind11::error_already_set interruption;
    stop.request_stop();
    worker.ends_within(kTimeToStop);
    throw pybind11::error_already_set(interruption);
  }
  worker.rethrow();
}

void run_briefly(std::function<void()> call) { Worker(std::move(call)).ends_within(kTimeToStop); }

}  // namespace farheap::python
