// No call of the library is a cancellation point, since it may be doing other threads' work, or be
// in a destructor. So whatever could reach one does it in such a scope.
// scripts/check_process_state.py looks for those that lack it.
#pragma once

#include <pthread.h>

namespace farheap {

/// A `pthread_cancel` waits until this has ended, for the program's next cancellation point.
class Uncancellable {
 public:
  Uncancellable() { pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &before_); }
  Uncancellable(const Uncancellable&) = delete;
  Uncancellable& operator=(const Uncancellable&) = delete;
  ~Uncancellable() { pthread_setcancelstate(before_, nullptr); }

 private:
  int before_ = PTHREAD_CANCEL_ENABLE;
};

}  // namespace farheap
