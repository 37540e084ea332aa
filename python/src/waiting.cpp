#include "waiting.hpp"

#include <unistd.h>

#include <chrono>
#include <future>
#include <thread>

#include "runtime/api/process_heaps.hpp"

namespace farheap::python {
namespace {

/// For a call of Python's C interface, which throws nothing else.
auto never_unwound(auto call) {
  try {
    return call();
  } catch (...) {
    for (;;) pause();
  }
}

pybind11::object result_of(auto call) {
  auto result = pybind11::reinterpret_steal<pybind11::object>(never_unwound(call));
  if (!result && PyErr_Occurred() != nullptr) throw pybind11::error_already_set();
  return result;
}

// PyGILState_Check says yes for good once there has been a subinterpreter.
bool has_gil() {
  const PyThreadState* running = pybind11::detail::get_thread_state_unchecked();
  return running != nullptr && running == PyGILState_GetThisThreadState();
}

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

pybind11::object call_python(const pybind11::object& callable, const pybind11::tuple& arguments) {
  return result_of([&] { return PyObject_CallObject(callable.ptr(), arguments.ptr()); });
}

pybind11::object next_of(const pybind11::handle& iterator) {
  return result_of([&] { return PyIter_Next(iterator.ptr()); });
}

WithoutGil::WithoutGil() {
  if (Py_IsInitialized() != 0 && has_gil()) state_ = PyEval_SaveThread();
}

WithoutGil::~WithoutGil() {
  if (state_ != nullptr) never_unwound([this] { PyEval_RestoreThread(state_); });
}

bool takes_signals() { return gettid() == getpid() && Py_IsInitialized() != 0; }

void run_interruptibly(std::function<void()> call, std::stop_source stop) {
  if (!takes_signals()) return short_call(std::move(call));
  Worker worker(std::move(call));
  while (!worker.ends_within(kBetweenSignalChecks)) {
    if (PyErr_CheckSignals() == 0) continue;
    const pybind11::error_already_set interruption;
    runtime::note_dropped_errors();
    stop.request_stop();
    worker.ends_within(kTimeToStop);
    throw pybind11::error_already_set(interruption);
  }
  worker.rethrow();
}

void run_briefly(std::function<void()> call) { Worker(std::move(call)).ends_within(kTimeToStop); }

}  // namespace farheap::python
