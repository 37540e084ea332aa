// A callback of the program that runs while its caller holds what a flush needs. If it is stuck
// when another thread exits, that thread lets go of those things, so that the last flush can end.
#pragma once

#include <atomic>

#include "farheap/function_ref.hpp"
#include "runtime/interface/caller.hpp"

namespace farheap::runtime {

class RevocableCall {
 public:
  /// `let_go` may run on any thread, and must not wait.
  explicit RevocableCall(FunctionRef<void()> let_go);
  RevocableCall(const RevocableCall&) = delete;
  RevocableCall& operator=(const RevocableCall&) = delete;
  ~RevocableCall() { try_end(); }

  /// False if `let_go` has run. Otherwise it never will.
  bool try_end();

  /// For any thread. It revokes all of the caller's calls.
  static void revoke(Caller& caller);

 private:
  Caller::RevocableCalls& calls_ = Caller::current().revocable_calls();
  const FunctionRef<void()> let_go_;
  RevocableCall* outer_ = nullptr;
  bool has_ended_ = false;
  std::atomic<bool> is_revoked_{false};
};

}  // namespace farheap::runtime
