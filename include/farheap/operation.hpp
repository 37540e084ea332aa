// A call that a `Loop` has in progress, and the time by which it must end.
#pragma once

#include <algorithm>
#include <chrono>
#include <concepts>
#include <coroutine>
#include <exception>
#include <memory>
#include <type_traits>
#include <utility>

#include "farheap/detail/loop_core.hpp"
#include "farheap/detail/temporaries.hpp"
#include "farheap/duration.hpp"
#include "farheap/errors.hpp"

namespace farheap {

/// A point in time, or a length of time from now. By default there is none. The heap's timeout
/// applies as well.
class Deadline {
 public:
  using Clock = std::chrono::steady_clock;

  Deadline() = default;
  template <class Unit>
  Deadline(const std::chrono::time_point<Clock, Unit>& time)  // NOLINT(*-explicit-constructor)
      : time_(detail::saturated<Clock::time_point>(time)) {}
  template <class Rep, class Period>
  Deadline(const std::chrono::duration<Rep, Period>& from_now)  // NOLINT(*-explicit-constructor)
      : time_(Clock::now()) {
    time_ += std::min<Clock::duration>(Saturating<Clock::duration>(from_now),
                                       Clock::time_point::max() - time_);
  }

  Clock::time_point time() const { return time_; }

 private:
  Clock::time_point time_ = Clock::time_point::max();
};

/// It is in progress from when it is made. `co_await` gives its result, or throws its error. Only
/// its loop's thread may use it.
template <class T>
class [[nodiscard]] Operation {
 public:
  /// An empty one, to assign to. Its calls throw `UsageError`.
  Operation() = default;
  explicit Operation(std::shared_ptr<detail::WorkFor<T>> work) : work_(std::move(work)) {}
  Operation(Operation&&) noexcept = default;
  Operation& operator=(Operation&& other) noexcept {
    const Operation replaced(std::exchange(work_, std::exchange(other.work_, nullptr)));
    return *this;
  }
  /// Nothing is resumed. A write or a call goes on, and a batch or a flush ends as in `cancel`. If
  /// a write is then not made, that becomes an `UnseenFailure`.
  ~Operation() {
    if (work_) work_->drop();
  }

  /// Gives it up, whether or not it has been made, and leaves this empty. It ends as at its
  /// deadline, which waits for a visitor that is running, but never for the pool.
  void cancel() noexcept {
    if (const auto ended = std::exchange(work_, nullptr)) ended->cancel();
  }

  bool is_done() const { return work().is_done; }
  /// In place of `co_await`: has a later `Loop::poll` call `resume()`, once this is done.
  template <std::invocable Resume>
  void when_done(Resume resume) & {
    if constexpr (std::is_copy_constructible_v<Resume>) {
      work().set_waiter(std::move(resume));
    } else {
      when_done([shared = std::make_shared<Resume>(std::move(resume))] { (*shared)(); });
    }
  }
  template <std::invocable Resume>
  FARHEAP_REFUSED(
      "nothing is resumed once the operation has ended. Keep it, and call take() in the function")
  void when_done(Resume resume) &&;
  /// Returns the result or throws the error, and leaves this empty. It must be done.
  T take() {
    if (!is_done()) throw UsageError("this operation is not done; co_await it, or use when_done");
    const auto ended = std::exchange(work_, nullptr);
    ended->cancel();
    if (ended->error) {
      ended->note_error_told();
      std::rethrow_exception(ended->error);
    }
    if constexpr (!std::is_void_v<T>) return std::move(*ended->result);
  }

  auto operator co_await() { return Awaiter{this}; }

 private:
  struct Awaiter {
    bool await_ready() const { return operation->is_done(); }
    void await_suspend(std::coroutine_handle<> waiter) const { operation->when_done(waiter); }
    T await_resume() const { return operation->take(); }

    Operation* operation;
  };

  detail::WorkFor<T>& work() const {
    if (!work_) throw UsageError("this operation is empty: it was moved, or its result was taken");
    return *work_;
  }

  std::shared_ptr<detail::WorkFor<T>> work_;
};

}  // namespace farheap
