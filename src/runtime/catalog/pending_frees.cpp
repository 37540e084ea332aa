#include "runtime/catalog/pending_frees.hpp"

#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>

#include <algorithm>
#include <cstdio>
#include <iterator>
#include <utility>

#include "base/pause_point.hpp"
#include "base/uncancellable.hpp"
#include "farheap/errors.hpp"
#include "runtime/catalog/catalog.hpp"
#include "runtime/interface/caller.hpp"
#include "runtime/interface/errors_unheard.hpp"
#include "runtime/interface/open_heap.hpp"

namespace farheap::runtime {
namespace {

constexpr std::int64_t kBytesPerClaim = sizeof(detail::Claim) + 2;
constexpr std::size_t kBudgetBytesPerClaim = 16 * kBytesPerClaim;
constexpr std::int64_t kBytesPerAwait = 256;
constexpr std::ptrdiff_t kClaimsPerTurn = 256;

}  // namespace

bool PendingFrees::try_add(const detail::Claim& claim, Budget& budget, EndClaims end) {
  std::unique_lock lock(mutex_);
  if (catalog_.is_stopped() || claims_.size() >= budget.limit_bytes() / kBudgetBytesPerClaim) {
    return false;
  }
  add(lock, claim, budget, end);
  return true;
}

void PendingFrees::add_awaited(AwaitClaims await, Budget& budget, EndClaims end) {
  std::unique_lock lock(mutex_);
  if (catalog_.is_stopped()) return;
  awaited_.push_back(std::move(await));
  budget.charge(kBytesPerAwait);
  add(lock, {}, budget, end);
}

void PendingFrees::postpone(std::function<bool()> is_due, AwaitClaims await, OpenHeap& heap,
                            EndClaims end) {
  std::unique_lock lock(mutex_);
  if (catalog_.is_stopped()) return;
  Caller::count_background_free();
  postponed_.push_back({std::move(is_due), std::move(await), Clock::now() + heap.timeout() / 4});
  heap.budget().charge(kBytesPerAwait);
  if (has_postponed_.exchange(true)) return;
  lock.unlock();
  catalog_.spawn_chore(
      [this, &budget = heap.budget(), end] { add_postponed_when_due(budget, end); });
}

void PendingFrees::add_postponed_when_due(Budget& budget, EndClaims end) {
  std::unique_lock lock(mutex_);
  for (; !postponed_.empty(); postponed_.pop_front(), ++postponed_ended_) {
    Postponed& next = postponed_.front();
    lock.unlock();
    wait_until([&] {
      return next.is_due() || catalog_.is_stopped() ||
             (catalog_.is_finishing() && Clock::now() >= next.overdue_at);
    });
    if (next.is_due()) add_awaited(std::move(next.await), budget, end);
    budget.charge(-kBytesPerAwait);
    lock.lock();
  }
  has_postponed_ = false;
}

void PendingFrees::await_postponed(OpenHeap& heap) const {
  std::unique_lock lock(mutex_);
  if (postponed_.empty()) return;
  const std::uint64_t added = postponed_ended_ + postponed_.size();
  lock.unlock();
  heap.start_flush();  // The caller may be about to flush, and saving must not wait for another
                       // heap.
  heap.wait_for_task([&] {
    const std::lock_guard held(mutex_);
    return postponed_ended_ >= added || Clock::now() >= postponed_.front().overdue_at;
  });
}

void PendingFrees::add(std::unique_lock<std::mutex>& lock, const detail::Claim& claim,
                       Budget& budget, EndClaims end) {
  Caller::count_background_free();
  claims_.push_back(claim);
  ++added_;
  budget.charge(kBytesPerClaim);
  const bool was_running = std::exchange(running_, true);
  lock.unlock();
  if (!was_running) catalog_.spawn_chore([this, &budget, end] { run(budget, end); });
}

bool PendingFrees::has_awaited() const {
  const std::lock_guard lock(mutex_);
  return !awaited_.empty();
}

bool PendingFrees::may_free(ObjectId id) const {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(claims_, [&](const detail::Claim& claim) {
    return claim.id.number == 0 || claim.list_held != nullptr || claim.id == id;
  });
}

void PendingFrees::add_temporary(const Space& temporary) {
  const std::lock_guard lock(mutex_);
  Caller::count_background_free();
  temporaries_.emplace_back(&temporary, temporaries_added_++);
  has_temporaries_ = true;
}

void PendingFrees::remove_temporary(const Space& temporary) {
  const std::lock_guard lock(mutex_);
  const auto found = std::ranges::find_if(
      temporaries_, [&](const auto& entry) { return entry.first == &temporary; });
  if (found != temporaries_.end()) temporaries_.erase(found);
  has_temporaries_ = !temporaries_.empty();
}

std::uint64_t PendingFrees::temporaries_added() const {
  const std::lock_guard lock(mutex_);
  return temporaries_added_;
}

bool PendingFrees::has_removed_temporaries(std::uint64_t first_added) const {
  const std::lock_guard lock(mutex_);
  return temporaries_.empty() || temporaries_.front().second >= first_added;
}

void PendingFrees::note_failure(ObjectId id, std::string_view cause) {
  const std::lock_guard lock(mutex_);
  if (failures_++ != 0) return;
  first_failure_ = fmt::format("object {}: {}", id.number, cause);
}

void PendingFrees::report_failures(std::string_view heap_name, std::int64_t owners_left) {
  std::unique_lock lock(mutex_);
  if (failures_ == 0 && owners_left <= 0) return;
  std::string message = fmt::format("heap \"{}\" has saved every write", heap_name);
  if (owners_left > 0) {
    message += fmt::format(
        " and is closed, but {} of its owning pointers or unstored fields were still alive, so "
        "their objects stay until Heap::collect frees them; end, reset or release those first",
        owners_left);
  }
  if (failures_ != 0) {
    message += fmt::format(
        ", but could not free {} of the objects whose owners have gone; they and what they own "
        "stay until Heap::collect frees them. The first was {}",
        std::exchange(failures_, 0), first_failure_);
  }
  lock.unlock();
  if (!ErrorsUnheard::on_this_thread()) throw Error(message);
  const Uncancellable uncancellable;
  std::fprintf(stderr, "farheap: %s\n", message.c_str());
}

std::vector<detail::Claim> PendingFrees::next_batch(std::ptrdiff_t ended) {
  const std::lock_guard lock(mutex_);
  claims_.erase(claims_.begin(), claims_.begin() + ended);
  ended_ += static_cast<std::uint64_t>(ended);
  running_ = !claims_.empty();
  return {claims_.begin(), claims_.begin() + std::min(std::ssize(claims_), kClaimsPerTurn)};
}

void PendingFrees::await_claims(std::vector<detail::Claim>& batch, Budget& budget) {
  const auto is_null = [](const detail::Claim& claim) { return claim.id.number == 0; };
  for (std::size_t left = std::erase_if(batch, is_null); left != 0; --left) {
    std::unique_lock lock(mutex_);
    const AwaitClaims await = std::move(awaited_.front());
    lock.unlock();
    std::ranges::copy(await(), std::back_inserter(batch));
    budget.charge(-kBytesPerAwait);
    lock.lock();
    awaited_.pop_front();
  }
}

void PendingFrees::run(Budget& budget, EndClaims end) {
  Caller& caller = Caller::current();
  caller.set_guard_waits(&guard_waits_);
  const absl::Cleanup leave = [&] { caller.set_guard_waits(nullptr); };
  for (std::ptrdiff_t count = 0;; yield()) {
    std::vector<detail::Claim> batch = next_batch(count);
    if (batch.empty()) return;
    count = std::ssize(batch);
    await_claims(batch, budget);
    end(batch, catalog_);
    budget.charge(-count * kBytesPerClaim);
  }
}

void Catalog::await_pending_frees() {
  // These come first, since they add claims. They may flush, which would wait for a write pin.
  if (pending_frees_.has_temporaries() && !heap_.is_guarded_by_caller() &&
      Caller::current().write_pins() == 0) {
    const std::uint64_t ended = pending_frees_.temporaries_added();
    heap_.wait_for_task([&] { return pending_frees_.has_removed_temporaries(ended); });
  }
  if (Caller::current().write_pins() == 0 && !heap_.is_guarded_by_caller())
    pending_frees_.await_postponed(heap_);
  const std::uint64_t added = pending_frees_.added();
  if (pending_frees_.ended() >= added || heap_.is_guarded_by_caller()) return;
  // They may be waiting for what the caller is writing.
  if (Caller::current().write_pins() != 0 && pending_frees_.has_awaited()) return;
  // Frees may go on for long with nothing to save.
  for (std::uint64_t ended = 0; (ended = pending_frees_.ended()) < added;) {
    heap_.wait_for_task([&] { return pending_frees_.ended() != ended; },
                        &pending_frees_.guard_waits());
  }
}

void Catalog::await_pending_frees_until(FunctionRef<bool()> is_enough) {
  const bool is_writing = Caller::current().write_pins() != 0;
  const bool is_guarding = heap_.is_guarded_by_caller();
  const auto must_stop = [&] {
    return is_enough() || (is_writing && pending_frees_.has_awaited()) ||
           (is_guarding && pending_frees_.guard_waits().is_held_up());
  };
  const auto await = [&](FunctionRef<bool()> is_done) {
    while (!is_done() && !must_stop()) {
      pause_point("frees.awaited");
      bool has_moved = false;
      heap_.wait_for_task_in_write([&, ended = pending_frees_.ended()] {
        return has_moved = has_moved || pending_frees_.ended() != ended || is_done() || must_stop();
      });
    }
  };
  const std::uint64_t temporaries = pending_frees_.temporaries_added();
  // A read guard may be on one of them.
  if (Caller::current().read_pins() == 0)
    await([&] { return pending_frees_.has_removed_temporaries(temporaries); });
  const std::uint64_t added = pending_frees_.added();
  await([&] { return pending_frees_.ended() >= added; });
}

}  // namespace farheap::runtime
