#include "runtime/interface/abandoned_calls.hpp"

namespace farheap {

void Mutex::unlist() noexcept {
  Mutex** link = &runtime::AbandonedCalls::first_locked;
  while (*link != this) link = &(*link)->next_listed_;
  *link = next_listed_;
  is_listed_ = false;
}

namespace runtime {

void AbandonedCalls::end_all() {
  while (OnAbandon* const newest = OnAbandon::first) {
    newest->unlink();
    newest->action_();
  }
  while (first_locked != nullptr) first_locked->unlock();
}

void AbandonedCalls::forget_all() {
  while (OnAbandon::first != nullptr) OnAbandon::first->unlink();
  while (first_locked != nullptr) first_locked->unlist();
}

}  // namespace runtime
}  // namespace farheap
