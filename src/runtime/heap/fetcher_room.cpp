// Answers that found no room. That usually passes in microseconds, so they are kept, and whoever
// polls tries again. Fetching them anew over a stream could take as long as a failover does.
#include <utility>

#include "base/units.hpp"
#include "runtime/heap/core_heap.hpp"
#include "runtime/heap/fetcher.hpp"

namespace farheap::runtime {
namespace {

// These lie outside the budget.
constexpr std::size_t kMostKeptAnswerBytes = 256 * kKiB;
constexpr Duration kLongestKeep = std::chrono::milliseconds(50);

}  // namespace

void Fetcher::keep_until_room(Fetch& fetch, bool exists, std::string_view value, Instant now) {
  take_over(fetch);
  KeptAnswer answer{&fetch, exists, std::string(value), now};
  if (kept_bytes_ + answer.bytes() > kMostKeptAnswerBytes) return give_up_on(answer);
  kept_bytes_ += answer.bytes();
  const std::lock_guard lock(mutex_);
  kept_.push_back(std::move(answer));
  engine_.background().keep_awake(heap_);
}

bool Fetcher::install_kept(Instant now) {
  std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock || kept_.empty()) return false;
  KeptAnswer answer = std::move(kept_.front());
  kept_.pop_front();
  lock.unlock();
  if (Entry* entry = engine_.try_allocate(allocation_for(*answer.fetch, answer.value.size()))) {
    install(*answer.fetch, *entry, answer.exists, answer.value, now);
  } else if (now - answer.since >= kLongestKeep) {
    give_up_on(answer);
  } else {
    lock.lock();
    kept_.push_front(std::move(answer));
    return false;
  }
  kept_bytes_ -= answer.bytes();
  return true;
}

// The stream's path can wait for as long as it takes, and says why if there is never room.
void Fetcher::give_up_on(const KeptAnswer& answer) {
  turn_to_stream(*answer.fetch, std::max<std::size_t>(answer.value.size(), 1));
}

}  // namespace farheap::runtime
