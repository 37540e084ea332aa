// A callback of the program that runs while its caller holds what a flush needs. If it is stuck
// when another thread exits, that thread lets go of those things, so that the last flush can end.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "farheap/function_ref.hpp"
#include "runtime/interface/caller.hpp"

namespace farheap::runtime {

class HeapGate;

class RevocableCall {
 public:
  /// `let_go` may run on any thread, and must not wait.
  RevocableCall(const HeapGate& gate, FunctionRef<void()> let_go);
  RevocableCall(const RevocableCall&) = delete;
  RevocableCall& operator=(const RevocableCall&) = delete;
  ~RevocableCall() { try_end(); }

  /// False if `let_go` has run. Otherwise it never will.
  bool try_end();
  /// Call it before throwing, since an exception that nobody catches would cut that flush short.
  void await_revoking_flush() const;

  // For any thread. They concern only the caller's calls on the gate's heap.

  /// A number for the outermost one that is not revoked, which no later call has.
  static std::optional<std::uint64_t> outermost(Caller& caller, const HeapGate& gate);
  /// `flush` expires when the flush that needs this has ended.
  static void revoke(Caller& caller, const HeapGate& gate, const std::weak_ptr<void>& flush);

 private:
  Caller::RevocableCalls& calls_ = Caller::current().revocable_calls();
  const HeapGate& gate_;
  const FunctionRef<void()> let_go_;
  std::uint64_t number_ = 0;
  RevocableCall* outer_ = nullptr;
  bool has_ended_ = false;
  bool is_revoked_ = false;
  std::weak_ptr<void> revoking_flush_;
};

}  // namespace farheap::runtime
