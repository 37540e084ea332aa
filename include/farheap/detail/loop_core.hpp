// What a `Loop` and its operations are, without their types.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <exception>
#include <functional>
#include <memory>
#include <optional>
#include <string>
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
  enum class Kind : std::uint8_t {
    /// These two go on if their operation is dropped. Only a deadline cuts a write short.
    kCall,
    kWrite,
    /// These two end with their operation, since the heap or the notes may end then too.
    kFlush,
    kBatch,
  };
  /// A container, and a key in it.
  using Target = std::pair<const void*, std::string>;

  explicit Work(Kind kind) : kind_(kind) {}
  Work(const Work&) = delete;
  Work& operator=(const Work&) = delete;
  virtual ~Work() = default;

  void set_waiter(std::function<void()> waiter);
  /// For a batch. If `throws`, its error is the operation's too.
  void finish_batch(const std::exception_ptr& batch_error, bool throws);
  /// The program has its outcome, or wants none. It ends as at its deadline.
  void cancel() noexcept;
  /// Its operation has ended with no outcome taken.
  void drop() noexcept;
  /// The program is about to get its error.
  virtual void note_error_told() {}

  bool is_done = false;
  std::exception_ptr error;

 private:
  friend class runtime::LoopDriver;
  /// The body of a call's task.
  virtual void run() {}

  struct WriteInLine : PlaceInLine {
    Work* write = nullptr;
  };

  const Kind kind_;
  std::shared_ptr<runtime::LoopDriver> loop_;
  /// Its deadline, and a serial number.
  std::pair<std::chrono::steady_clock::time_point, std::uint64_t> place_;
  std::function<void()> waiter_;
  /// These two are a write's.
  Target target_;
  WriteInLine in_line_;
  /// These four are a batch's.
  std::exception_ptr batch_error_;
  bool has_unmade_write_ = false;
  PipelineCore* pipeline_ = nullptr;
  VisitBatch* batch_ = nullptr;
  /// That of a call that has begun.
  runtime::Caller* task_ = nullptr;
  bool is_dropped_ = false;
};

template <class T>
class WorkFor : public Work {
 public:
  using Work::Work;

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
  CallWork(Work::Kind kind, Body body) : WorkFor<T>(kind), body_(std::move(body)) {}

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
  void start_call(const std::shared_ptr<Work>& work, Time deadline);
  /// It begins once the earlier writes and visits of that key are done.
  void start_write(const std::shared_ptr<Work>& work, Time deadline, const ObjectSpace& space,
                   std::string key);
  /// If `start` throws, nothing has changed.
  void start_batch(const std::shared_ptr<Work>& work, Time deadline, PipelineCore& pipeline,
                   FunctionRef<VisitBatch*()> start);

 private:
  std::shared_ptr<runtime::LoopDriver> driver_;
};

}  // namespace detail
}  // namespace farheap
