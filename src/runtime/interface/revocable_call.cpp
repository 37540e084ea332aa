#include "runtime/interface/revocable_call.hpp"

#include <mutex>
#include <utility>

#include "runtime/interface/heap_gate.hpp"

namespace farheap::runtime {

RevocableCall::RevocableCall(const HeapGate& gate, FunctionRef<void()> let_go)
    : gate_(gate), let_go_(let_go) {
  const std::lock_guard lock(calls_.lock);
  // NOLINTBEGIN(*-prefer-member-initializer): they need the lock.
  number_ = ++calls_.begun;
  outer_ = std::exchange(calls_.innermost, this);
  // NOLINTEND(*-prefer-member-initializer)
}

bool RevocableCall::try_end() {
  if (std::exchange(has_ended_, true)) return !is_revoked_;
  const std::lock_guard lock(calls_.lock);
  calls_.innermost = outer_;
  return !is_revoked_;
}

void RevocableCall::await_revoking_flush() const {
  wait_no_later_than(Instant::max(), [this] { return revoking_flush_.expired(); });
}

std::optional<std::uint64_t> RevocableCall::outermost(Caller& caller, const HeapGate& gate) {
  // This also passes over a thread that a fork left behind with its lock held.
  if (!gate.has_inside(caller)) return std::nullopt;
  Caller::RevocableCalls& calls = caller.revocable_calls();
  const std::lock_guard lock(calls.lock);
  std::optional<std::uint64_t> number;
  for (const RevocableCall* call = calls.innermost; call != nullptr; call = call->outer_) {
    if (&call->gate_ == &gate && !call->is_revoked_) number = call->number_;
  }
  return number;
}

void RevocableCall::revoke(Caller& caller, const HeapGate& gate, const std::weak_ptr<void>& flush) {
  Caller::RevocableCalls& calls = caller.revocable_calls();
  const std::lock_guard lock(calls.lock);
  for (RevocableCall* call = calls.innermost; call != nullptr; call = call->outer_) {
    if (&call->gate_ != &gate || std::exchange(call->is_revoked_, true)) continue;
    call->revoking_flush_ = flush;
    call->let_go_();
  }
}

}  // namespace farheap::runtime
