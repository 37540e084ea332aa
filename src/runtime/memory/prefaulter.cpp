#include "runtime/memory/prefaulter.hpp"

#include <chrono>
#include <cstddef>

#include "base/uncancellable.hpp"

namespace farheap::runtime {
namespace {

constexpr auto kIdleTimeBeforeEnding = std::chrono::seconds(1);
// A program that locks its memory pays for the whole stack.
constexpr std::size_t kPrefaulterStackBytes = std::size_t{256} << 10;

}  // namespace

Prefaulter::~Prefaulter() {
  const Uncancellable uncancellable;
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  woken_.notify_one();
  if (thread_) pthread_join(*thread_, nullptr);
}

bool Prefaulter::wake() {
  const std::lock_guard lock(mutex_);
  has_work_ = true;
  if (thread_) {
    woken_.notify_one();
    return true;
  }
  const auto main = [](void* self) -> void* {
    static_cast<Prefaulter*>(self)->run();
    return nullptr;
  };
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, kPrefaulterStackBytes);
  pthread_t thread{};
  if (pthread_create(&thread, &attributes, main, this) == 0) thread_ = thread;
  pthread_attr_destroy(&attributes);
  return thread_.has_value();
}

void Prefaulter::run() {
  pthread_setname_np(pthread_self(), "farheap-memory");
  std::unique_lock lock(mutex_);
  const auto is_called = [this] { return has_work_ || is_stopping_; };
  while (woken_.wait_for(lock, kIdleTimeBeforeEnding, is_called) && !is_stopping_) {
    has_work_ = false;
    lock.unlock();
    const bool worked = step_();
    lock.lock();
    has_work_ = has_work_ || worked;
  }
  if (is_stopping_) return;
  // Nobody may come to join it, as when the process exits with its runtime alive.
  pthread_detach(pthread_self());
  thread_.reset();
}

}  // namespace farheap::runtime
