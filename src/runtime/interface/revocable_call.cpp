#include "runtime/interface/revocable_call.hpp"

#include <thread>
#include <utility>

namespace farheap::runtime {

RevocableCall::RevocableCall(FunctionRef<void()> let_go) : let_go_(let_go) {
  if (calls_.innermost == nullptr) add_unshared(calls_.outermost_begun, 1U);
  while (!calls_.innermost.compare_exchange_weak(outer_, this)) {
  }
}

bool RevocableCall::try_end() {
  if (std::exchange(has_ended_, true)) return !is_revoked_;
  RevocableCall* expected = this;
  if (calls_.innermost.compare_exchange_strong(expected, outer_)) return true;
  while (!is_revoked_) std::this_thread::yield();
  return false;
}

void RevocableCall::revoke(Caller& caller) {
  RevocableCall* call = caller.revocable_calls().innermost.exchange(nullptr);
  while (call != nullptr) {
    call->let_go_();
    std::exchange(call, call->outer_)->is_revoked_ = true;
  }
}

}  // namespace farheap::runtime
