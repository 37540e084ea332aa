// What a `Loop` and its operations are, without their types.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <exception>
#include <functional>
#include <memory>
#include <optional>
#include <type_traits>
#include <utility>

#include "farheap/detail/pipeline_core.hpp"
#include "farheap/function_ref.hpp"

namespace farheap {

namespace runtime {
class Caller;
class LoopDriver;
}  // namespace runtime

namespace detail {

/// An operation's state, which it shares with its loop.
class Work : public std::enable_shared_from_this<Work> {
 public:
  Work() = default;
  Work(const Work&) = delete;
  Work& operator=(const Work&) = delete;
  virtual ~Work() = default;

  void set_waiter(std::function<void()> waiter);
  void finish();
  /// Nobody waits for it any more.
  void abandon() noexcept;
  /// The program is about to get its error.
  virtual void note_error_told() {}

  bool is_done = false;
  std::exception_ptr error;

 private:
  friend class runtime::LoopDriver;
  /// The body of a call's task.
  virtual void run() {}

  std::shared_ptr<runtime::LoopDriver> loop_;
  /// Its deadline, and a serial number.
  std::pair<std::chrono::steady_clock::time_point, std::uint64_t> place_;
  std::function<void()> waiter_;
  /// These two are a batch's.
  PipelineCore* pipeline_ = nullptr;
  VisitBatch* batch_ = nullptr;
  /// That of a call that has begun.
  runtime::Caller* task_ = nullptr;
  bool may_be_cut_short_ = true;
};

template <class T>
class WorkFor : public Work {
 public:
  template <class Body>
  void keep_result_of(Body&& body) noexcept {
    try {
      if constexpr (std::is_void_v<T>) {
        std::forward<Body>(body)();
      } else {
        result.emplace(std::forward<Body>(body)());
      }
    } catch (...) {
      error = std::current_exception();
    }
  }

  std::optional<std::conditional_t<std::is_void_v<T>, std::nullptr_t, T>> result;
};

template <class T, class Body>
class CallWork final : public WorkFor<T> {
 public:
  explicit CallWork(Body body) : body_(std::move(body)) {}

 private:
  // What the body has captured ends in the task, since a destructor may wait too.
  void run() override {
    this->keep_result_of(*body_);
    body_.reset();
  }

  std::optional<Body> body_;
};

struct LoopMember {
  PipelineCore* core;
  /// As `Pipeline::poll`, and its part that hands finished batches over.
  std::function<bool()> poll;
  std::function<bool()> finish_batches;
};

/// Copies share one loop.
class LoopCore {
 public:
  using Time = std::chrono::steady_clock::time_point;

  LoopCore();

  int descriptor() const;
  bool poll();
  std::size_t in_progress() const;
  void close() noexcept;

  void add(LoopMember pipeline);
  void remove(PipelineCore& pipeline) noexcept;
  void start_call(const std::shared_ptr<Work>& work, Time deadline, bool may_be_cut_short);
  /// If `start` throws, nothing has changed.
  void start_batch(const std::shared_ptr<Work>& work, Time deadline, PipelineCore& pipeline,
                   FunctionRef<VisitBatch*()> start);

 private:
  std::shared_ptr<runtime::LoopDriver> driver_;
};

}  // namespace detail
}  // namespace farheap
