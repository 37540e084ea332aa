// The exceptions that farheap throws. Each message says what happened and what to do.
#pragma once

#include <cstddef>
#include <exception>
#include <stdexcept>
#include <string>
#include <utility>

namespace farheap {

/// The base of every farheap exception.
class Error : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// The pool, or the tenant's quota, has no room for this allocation. Nothing was changed, though a
/// call that is documented to go step by step keeps its earlier steps.
class PoolFull : public Error {
 public:
  using Error::Error;
};

/// The pool did not answer, or a guard did not end, before the deadline. Nothing was lost, and the
/// call may be repeated.
class Unavailable : public Error {
 public:
  using Error::Error;
};

/// The call may have taken effect, or a part of it has. Look before you repeat it.
class OutcomeUnknown : public Error {
 public:
  using Error::Error;
};

/// A call that goes step by step has made its first steps, which stay, and none of the rest.
class PartlyDone : public OutcomeUnknown {
 public:
  PartlyDone(const std::string& message, std::size_t steps)
      : OutcomeUnknown(message), steps_(steps) {}
  /// For a call that takes a span of keys or entries, the index from which to go on.
  std::size_t steps() const { return steps_; }

 private:
  std::size_t steps_;
};

/// A task, operation or batch of this process has failed, and ended with its error never taken. So
/// its writes may be missing. The next flush or close throws this, once it has saved all others.
class UnseenFailure : public Error {
 public:
  UnseenFailure(const std::string& message, std::exception_ptr cause)
      : Error(message), cause_(std::move(cause)) {}  // NOLINT(bugprone-throw-keyword-missing)
  /// The first such error.
  std::exception_ptr cause() const { return cause_; }

 private:
  std::exception_ptr cause_;
};

/// The deadline of a query, or of one of a `Loop`'s operations, came first. What had not run by
/// then never will.
class DeadlinePassed : public Unavailable {
 public:
  using Unavailable::Unavailable;
};

/// A query was asked to stop, and has changed nothing.
class Cancelled : public Error {
 public:
  using Error::Error;
};

/// Every copy of the object is gone or corrupt.
class DataLost : public Error {
 public:
  using Error::Error;
};

/// Another process has taken the heap over, or it was removed. This handle is of no further use.
class Fenced : public Error {
 public:
  using Error::Error;
};

/// Another process has asked for the heap, and has it now. Every write that returned is saved.
class HandedOver : public Fenced {
 public:
  using Fenced::Fenced;
};

/// The heap has an owner that answers, or is silent and may be alive.
class HeapInUse : public Error {
 public:
  using Error::Error;
};

/// The named heap, root or object does not exist.
class NotFound : public Error {
 public:
  using Error::Error;
};

/// A root or object was opened as a different type from the one that it was made with.
class TypeMismatch : public Error {
 public:
  using Error::Error;
};

/// Guards pin the whole local budget, or one object is larger than it.
class BudgetExceeded : public Error {
 public:
  using Error::Error;
};

/// The key is wrong, or does not open this heap.
class AccessDenied : public Error {
 public:
  using Error::Error;
};

/// A setting, address, version or input file is wrong.
class InvalidArgument : public Error {
 public:
  using Error::Error;
};

/// The call breaks a rule of the API, such as flushing while holding a write guard.
class UsageError : public Error {
 public:
  using Error::Error;
};

/// The handle was made before a `fork()`, and this is the child. Open the heap, or another, anew.
class Forked : public UsageError {
 public:
  using UsageError::UsageError;
};

namespace detail {
/// Throws `UsageError`.
[[noreturn]] void throw_empty_handle();
}  // namespace detail

}  // namespace farheap
