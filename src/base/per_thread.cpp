#include "base/per_thread.hpp"

#include <pthread.h>

#include "base/check.hpp"

namespace farheap {
namespace {

constinit thread_local AtThreadEnd* first_armed = nullptr;

}  // namespace

void AtThreadEnd::arm() {
  static const pthread_key_t kKey = [] {
    pthread_key_t key{};
    FARHEAP_CHECK(pthread_key_create(&key, &run_all) == 0);
    return key;
  }();
  if (std::exchange(is_armed_, true)) return;
  next_ = std::exchange(first_armed, this);
  FARHEAP_CHECK(pthread_setspecific(kKey, this) == 0);
}

// An action may arm others.
void AtThreadEnd::run_all(void* /*value*/) {
  while (AtThreadEnd* const newest = first_armed) {
    first_armed = newest->next_;
    newest->is_armed_ = false;
    newest->action_();
  }
}

}  // namespace farheap
