// The process's one list of failures that ended with nobody to throw them to.
//
// Whatever stores an error for the program, and ends before the program has taken it, reports it
// here. It stays until a flush or a close throws it, and otherwise fails the exit. Thread-safe.
#pragma once

#include <cstdint>
#include <exception>
#include <string_view>

#include "farheap/errors.hpp"

namespace farheap::runtime {

/// `what` names the work that failed, such as "a task".
void report_unseen_failure(std::string_view what, const std::exception_ptr& error);

/// The program has itself called `exit` in this batch's visitor, so it needs no telling.
class VisitorExited : public Unavailable {
 public:
  VisitorExited() : Unavailable("an exit cut the visitor short") {}
};

/// For a batch of visits, which matters only if a write was not made or the heap was taken over.
void report_unseen_batch(const std::exception_ptr& error, bool has_unmade_write);

/// Counts the dropped writes that have yet to be made. An exit with any left is such a failure.
void count_dropped_writes(int change);

/// Counts the task groups that hold an error for the program. So is an exit with any left.
void count_held_task_errors(int change);

/// How many failures have left the list. A flush asks as it begins, since it must not pass over
/// those that another flush takes meanwhile.
std::uint64_t failures_seen();
/// Throws `UnseenFailure` for any but the first `seen`, and empties the list, unless the program
/// would not hear.
void throw_unseen_failures(std::uint64_t seen);

/// For the exit. Prints the list on standard error and empties it. False if it was empty.
bool print_unseen_failures();

}  // namespace farheap::runtime
