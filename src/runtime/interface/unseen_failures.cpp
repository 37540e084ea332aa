#include "runtime/interface/unseen_failures.hpp"

#include <fmt/core.h>

#include <atomic>
#include <cstdint>
#include <cstdio>
#include <mutex>
#include <optional>
#include <string>
#include <utility>

#include "base/fork.hpp"
#include "base/spin_lock.hpp"
#include "base/uncancellable.hpp"
#include "farheap/errors.hpp"
#include "runtime/interface/errors_unheard.hpp"

namespace farheap::runtime {
namespace {

class UnseenFailures {
 public:
  void add(std::string description, std::exception_ptr error) {
    const std::lock_guard lock(lock_);
    if (count_++ != seen_) return;
    std::swap(first_, error);  // The one before ends outside the lock.
    description_ = std::move(description);
  }
  std::uint64_t seen() const { return seen_; }
  std::optional<UnseenFailure> take(std::uint64_t seen_before) {
    const std::lock_guard lock(lock_);
    if (count_ <= seen_before) return std::nullopt;
    seen_ = count_;
    return UnseenFailure(fmt::format("writes may be missing, because the program never took the "
                                     "errors of {} failed task(s), operation(s) or batch(es). "
                                     "Wait for each before it ends. The first was {}",
                                     count_ - seen_before, description_),
                         first_);
  }

  std::atomic<std::int64_t> dropped_writes{0};
  std::atomic<std::int64_t> held_task_errors{0};

 private:
  SpinLock lock_;
  std::uint64_t count_ = 0;
  std::atomic<std::uint64_t> seen_{0};
  std::exception_ptr first_;
  std::string description_;
};

bool hides_loss(const std::exception_ptr& error, bool has_unmade_write) try {
  std::rethrow_exception(error);
} catch (const VisitorExited&) {
  return false;
} catch (const HandedOver&) {
  return has_unmade_write;
} catch (const Fenced&) {
  return true;
} catch (...) {
  return has_unmade_write;
}

}  // namespace

void report_unseen_failure(std::string_view what, const std::exception_ptr& error) try {
  std::rethrow_exception(error);
} catch (...) {
  per_process<UnseenFailures>().add(fmt::format("{}: {}", what, what_is_thrown()), error);
}

void report_unseen_batch(const std::exception_ptr& error, bool has_unmade_write) {
  if (error && hides_loss(error, has_unmade_write))
    report_unseen_failure("a pipeline's batch", error);
}

std::uint64_t failures_seen() { return per_process<UnseenFailures>().seen(); }

void throw_unseen_failures(std::uint64_t seen) {
  if (ErrorsUnheard::on_this_thread()) return;
  if (const auto failure = per_process<UnseenFailures>().take(seen)) throw UnseenFailure(*failure);
}

void count_dropped_writes(int change) { per_process<UnseenFailures>().dropped_writes += change; }

void count_held_task_errors(int change) {
  per_process<UnseenFailures>().held_task_errors += change;
}

bool print_unseen_failures() {
  if (per_process<UnseenFailures>().dropped_writes.exchange(0) > 0) {
    report_unseen_failure("a loop's dropped write",
                          std::make_exception_ptr(Error("the process exited before it was made")));
  }
  if (per_process<UnseenFailures>().held_task_errors.exchange(0) > 0) {
    report_unseen_failure(
        "a task",
        std::make_exception_ptr(Error("the process exited while its group held its error")));
  }
  const auto failure = per_process<UnseenFailures>().take(failures_seen());
  const Uncancellable uncancellable;
  if (failure) std::fprintf(stderr, "farheap: %s\n", failure->what());
  return failure.has_value();
}

}  // namespace farheap::runtime
