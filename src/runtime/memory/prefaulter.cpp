#include "runtime/memory/prefaulter.hpp"

#include <chrono>
#include <cstddef>

namespace farheap::runtime {
namespace {

constexpr auto kIdleTimeBeforeEnding = std::chrono::seconds(1);
// A program that locks its memory pays for the whole stack.
constexpr std::size_t kPrefaulterStackBytes = std::size_t{256} << 10;

}  // namespace

Prefaulter::~Prefaulter() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  woken_.notify_one();
  join();
}

void Prefaulter::join() {
  if (thread_) pthread_join(*thread_, nullptr);
  thread_.reset();
}

bool Prefaulter::wake() {
  const std::lock_guard lock(mutex_);
  has_work_ = true;
  if (is_running_) {
    woken_.notify_one();
    return true;
  }
  join();
  const auto main = [](void* self) -> void* {
    static_cast<Prefaulter*>(self)->run();
    return nullptr;
  };
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, kPrefaulterStackBytes);
  pthread_t thread{};
  is_running_ = pthread_create(&thread, &attributes, main, this) == 0;
  pthread_attr_destroy(&attributes);
  if (is_running_) thread_ = thread;
  return is_running_;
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
  is_running_ = false;
}

}  // namespace farheap::runtime
