#include "scenarios/miss_ratio/s3_fifo.hpp"

#include <algorithm>

namespace farheap::bench {

bool S3Fifo::access(std::uint32_t key, std::uint32_t bytes) {
  const auto [entry, missed] = objects_.try_emplace(key, Object{.bytes = bytes});
  Object& object = entry->second;
  if (missed) {
    if (const auto ghost = ghost_numbers_.find(key); ghost != ghost_numbers_.end()) {
      ghost_bytes_ -= ghosts_[ghost->second - ghosts_dropped_].bytes;
      ghost_numbers_.erase(ghost);
      object.in_main = true;
    }
    push(key, object);
  } else {
    object.hits = std::min(object.hits + 1, 3);
    queue_of(object).bytes = queue_of(object).bytes - object.bytes + bytes;
    object.bytes = bytes;
  }
  while (small_.bytes + main_.bytes > capacity_bytes_) evict_one();
  return !missed;
}

void S3Fifo::push(std::uint32_t key, const Object& object) {
  queue_of(object).keys.push_back(key);
  queue_of(object).bytes += object.bytes;
}

void S3Fifo::evict_one() {
  Queue& queue = small_.bytes > capacity_bytes_ / 10 || main_.keys.empty() ? small_ : main_;
  const std::uint32_t key = queue.keys.front();
  Object& object = objects_.at(key);
  queue.keys.pop_front();
  queue.bytes -= object.bytes;
  if (object.hits >= (object.in_main ? 1 : hits_to_stay_)) {
    object.hits = object.in_main ? object.hits - 1 : 0;
    object.in_main = true;
    push(key, object);
    return;
  }
  if (!object.in_main) remember({key, object.bytes});
  objects_.erase(key);
}

// The ghosts stand for as many bytes as the main queue holds.
void S3Fifo::remember(Ghost ghost) {
  ghost_numbers_[ghost.key] = ghosts_dropped_ + ghosts_.size();
  ghosts_.push_back(ghost);
  ghost_bytes_ += ghost.bytes;
  for (; ghost_bytes_ > capacity_bytes_ / 10 * 9; ghosts_.pop_front(), ++ghosts_dropped_) {
    const auto live = ghost_numbers_.find(ghosts_.front().key);
    if (live == ghost_numbers_.end() || live->second != ghosts_dropped_) continue;
    ghost_bytes_ -= ghosts_.front().bytes;
    ghost_numbers_.erase(live);
  }
}

}  // namespace farheap::bench
