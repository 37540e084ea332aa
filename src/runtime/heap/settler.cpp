#include "runtime/heap/settler.hpp"

#include <mutex>

namespace farheap::runtime {

std::uint64_t Settler::request() {
  const std::lock_guard lock(lock_);
  if (is_due_.exchange(false) && requested_++ == finished_) background_.spawn([this] { run(); });
  return requested_;
}

bool Settler::is_idle() const {
  const std::lock_guard lock(lock_);
  return finished_ == requested_;
}

void Settler::run() {
  std::unique_lock lock(lock_);
  while (finished_ != requested_) {
    const std::uint64_t covered = requested_;
    lock.unlock();
    settle_();
    lock.lock();
    finished_ = covered;
  }
}

}  // namespace farheap::runtime
