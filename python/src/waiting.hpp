// How calls wait: never with the GIL, and on the main thread only until Ctrl-C.
#pragma once

#include <pybind11/pybind11.h>

#include <chrono>
#include <functional>
#include <memory>
#include <optional>
#include <stop_token>
#include <type_traits>
#include <utility>

namespace farheap::python {

inline constexpr std::chrono::milliseconds kBetweenSignalChecks{50};
inline constexpr std::chrono::milliseconds kTimeToStop{500};

// Before 3.14, an interpreter that is exiting unwinds a daemon thread when it next takes the GIL.
// Destructors would then run without that. So the thread sleeps for ever instead, as it does since.

/// For whatever may run Python code.
pybind11::object call_python(const pybind11::object& callable, const pybind11::tuple& arguments);
/// Null at the end.
pybind11::object next_of(const pybind11::handle& iterator);

/// Releases the GIL for its life, if this thread has it.
class WithoutGil {
 public:
  WithoutGil();
  WithoutGil(const WithoutGil&) = delete;
  WithoutGil& operator=(const WithoutGil&) = delete;
  ~WithoutGil();

 private:
  PyThreadState* state_ = nullptr;
};

/// For a call that takes a round trip or so.
template <class Call>
auto short_call(Call call) {
  const WithoutGil unlocked;
  return call();
}

/// Whether this is the thread on which Python runs signal handlers.
bool takes_signals();

/// Needs the GIL if `takes_signals()`. If a signal's handler raises, it requests `stop`, gives the
/// call a moment to end, and throws `error_already_set`. A call that is still waiting for the pool
/// then ends by itself, so it must own all that it uses, and use no Python object.
void run_interruptibly(std::function<void()> call, std::stop_source stop);

/// Starts such a call, and waits only a moment for it.
void run_briefly(std::function<void()> call);

/// `run_interruptibly`, for a call that takes a `std::stop_token`, and may give a result.
template <class Call>
auto long_call(Call call) {
  using Result = std::invoke_result_t<Call&, std::stop_token>;
  if constexpr (std::is_void_v<Result>) {
    const std::stop_source stop;
    run_interruptibly(std::bind_front(std::move(call), stop.get_token()), stop);
  } else {
    auto result = std::make_shared<std::optional<Result>>();
    long_call([result, call = std::move(call)](const std::stop_token& token) mutable {
      result->emplace(call(token));
    });
    return std::move(*result).value();
  }
}

}  // namespace farheap::python
