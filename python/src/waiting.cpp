#include "waiting.hpp"

#include <unistd.h>

#include <chrono>
#include <future>
#include <thread>

namespace farheap::python {
namespace {

constexpr std::chrono::milliseconds kBetweenSignalChecks{50};
constexpr std::chrono::milliseconds kTimeToStop{500};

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
  std::packaged_task<void()> task(
      [call = std::move(call)]() mutable { std::exchange(call, {})(); });
  std::future<void> outcome = task.get_future();
  std::thread worker(std::move(task));
  const auto ends_within = [&](std::chrono::milliseconds time) {
    const WithoutGil unlocked;
    if (outcome.wait_for(time) != std::future_status::ready) return false;
    worker.join();
    return true;
  };
  while (!ends_within(kBetweenSignalChecks)) {
    if (PyErr_CheckSignals() == 0) continue;
    const pybind11::error_already_set interruption;
    stop.request_stop();
    if (!ends_within(kTimeToStop)) worker.detach();
    throw pybind11::error_already_set(interruption);
  }
  outcome.get();
}

}  // namespace farheap::python
