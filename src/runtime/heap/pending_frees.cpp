#include "runtime/heap/pending_frees.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cstdio>
#include <iterator>
#include <utility>

#include "farheap/errors.hpp"
#include "runtime/errors_unheard.hpp"
#include "runtime/heap/open_heap.hpp"

namespace farheap::runtime {
namespace {

constexpr std::int64_t kBytesPerClaim = sizeof(detail::Claim) + 2;
constexpr std::size_t kBudgetBytesPerClaim = 16 * kBytesPerClaim;
constexpr std::ptrdiff_t kClaimsPerTurn = 256;

}  // namespace

bool PendingFrees::try_add(const detail::Claim& claim, Arena& arena, EndClaims end) {
  {
    const std::lock_guard lock(mutex_);
    if (catalog_.is_stopped() || claims_.size() >= arena.limit_bytes() / kBudgetBytesPerClaim) {
      return false;
    }
    claims_.push_back(claim);
    ++added_;
    arena.charge(kBytesPerClaim);
    if (std::exchange(running_, true)) return true;
  }
  catalog_.spawn_chore([this, &arena, end] { run(arena, end); });
  return true;
}

bool PendingFrees::has(ObjectId id) const {
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(
      claims_, [&](const detail::Claim& claim) { return detail::without_ticket(claim.id) == id; });
}

void PendingFrees::note_failure(ObjectId id, std::string_view cause) {
  const std::lock_guard lock(mutex_);
  if (failures_++ != 0) return;
  first_failure_ = fmt::format("object {}: {}", detail::without_ticket(id).number, cause);
}

void PendingFrees::report_failures(std::string_view heap_name) {
  std::unique_lock lock(mutex_);
  if (failures_ == 0) return;
  const std::string message = fmt::format(
      "heap \"{}\" has saved every write, but could not free {} of the objects whose owners have "
      "gone; they and what they own stay until Heap::collect frees them. The first was {}",
      heap_name, std::exchange(failures_, 0), first_failure_);
  lock.unlock();
  if (!ErrorsUnheard::on_this_thread()) throw Error(message);
  std::fprintf(stderr, "farheap: %s\n", message.c_str());
}

std::vector<detail::Claim> PendingFrees::next_batch(std::ptrdiff_t ended) {
  const std::lock_guard lock(mutex_);
  claims_.erase(claims_.begin(), claims_.begin() + ended);
  ended_ += static_cast<std::uint64_t>(ended);
  running_ = !claims_.empty();
  return {claims_.begin(), claims_.begin() + std::min(std::ssize(claims_), kClaimsPerTurn)};
}

void PendingFrees::run(Arena& arena, EndClaims end) {
  for (std::ptrdiff_t count = 0;; yield()) {
    std::vector<detail::Claim> batch = next_batch(count);
    if (batch.empty()) return;
    count = std::ssize(batch);
    end(batch, catalog_);
    arena.charge(-count * kBytesPerClaim);
  }
}

void Catalog::await_pending_frees() {
  const std::uint64_t added = pending_frees_.added();
  if (pending_frees_.ended() >= added || heap_.is_guarded_by_caller()) return;
  heap_.wait_for_pool([&] { return pending_frees_.ended() >= added; });
}

}  // namespace farheap::runtime
