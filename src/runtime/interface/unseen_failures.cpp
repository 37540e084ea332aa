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
  void add(std::string description, const std::exception_ptr& error) {
    const std::lock_guard lock(lock_);
    if (count_++ != 0) return;
    first_ = error;
    description_ = std::move(description);
  }
  std::optional<UnseenFailure> take() {
    const std::lock_guard lock(lock_);
    if (count_ == 0) return std::nullopt;
    return UnseenFailure(fmt::format("writes may be missing, because the program never took the "
                                     "errors of {} failed task(s), operation(s) or batch(es). "
                                     "Wait for each before it ends. The first was {}",
                                     std::exchange(count_, 0), description_),
                         std::exchange(first_, nullptr));
  }

  std::atomic<std::int64_t> dropped_writes{0};

 private:
  SpinLock lock_;
  std::uint64_t count_ = 0;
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

void throw_unseen_failures() {
  if (ErrorsUnheard::on_this_thread()) return;
  if (const auto failure = per_process<UnseenFailures>().take()) throw UnseenFailure(*failure);
}

void count_dropped_writes(int change) { per_process<UnseenFailures>().dropped_writes += change; }

bool print_unseen_failures() {
  if (per_process<UnseenFailures>().dropped_writes.exchange(0) > 0) {
    report_unseen_failure("a loop's dropped write",
                          std::make_exception_ptr(Error("the process exited before it was made")));
  }
  const auto failure = per_process<UnseenFailures>().take();
  const Uncancellable uncancellable;
  if (failure) std::fprintf(stderr, "farheap: %s\n", failure->what());
  return failure.has_value();
}

}  // namespace farheap::runtime
