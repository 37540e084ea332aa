#include "runtime/interface/caller.hpp"

#include <algorithm>
#include <mutex>

#include "base/bits.hpp"
#include "farheap/detail/whole_call.hpp"
#include "farheap/errors.hpp"

namespace farheap::runtime {

constinit thread_local Caller* running_caller = nullptr;

void Caller::check_may_flush() const {
  if (write_pins() == 0) return;
  throw UsageError(
      "a flush cannot start while the caller holds a write guard, and neither can size(), "
      "iteration or remove_root(), which flush; release the guard first");
}

// The actions make the frees that belong to the write.
void Caller::end_write_with_actions() {
  begin_scope(Scope::kCall);
  add_unshared(writes_begun_, ~0U);
  run_due_actions();
  end_scope(Scope::kCall);
}

void Caller::leave_unused_gates_slowly() {
  if (scopes_ != 0 || reasons_to_look_ != 0) return;
  const auto is_unused = [this](Gates gate) { return !may_have_write_pin_in(gate); };
  for_each_bit(gates_ & ~kListedGate, [&](std::size_t bit) {
    if (is_unused(only_bit(bit))) leave_gates(only_bit(bit));
  });
  if (gates_ >= kListedGate) leave_listed_if(is_unused);
}

void Caller::enter_gates_of(const Caller& holder) {
  const Gates set = holder.gates();
  std::vector<Gates> listed;
  if (set >= kListedGate) {
    const std::lock_guard lock(holder.listed_gates_lock_);
    listed = holder.listed_gates_;
  }
  newest_gates_ = kAllGates;
  enter_all(set, listed);
}

void Caller::enter_all(Gates set, std::span<const Gates> listed) {
  const Gates before = gates();
  const std::lock_guard lock(listed_gates_lock_);
  if (before < kListedGate) listed_gates_.clear();
  for (const Gates gate : listed) {
    if (std::ranges::count(listed_gates_, gate) == 0) listed_gates_.push_back(gate);
  }
  gates_.store(before | set, std::memory_order_release);
}

bool Caller::is_inside_listed(Gates gate) const {
  if (gates() < kListedGate) return false;
  const std::lock_guard lock(listed_gates_lock_);
  return std::ranges::count(listed_gates_, gate) != 0;
}

void Caller::leave_gate(Gates gate) {
  gate > kListedGate ? leave_listed_if([gate](Gates each) { return each == gate; })
                     : leave_gates(gate);
}

void Caller::leave_listed_if(FunctionRef<bool(Gates)> test) {
  const std::lock_guard lock(listed_gates_lock_);
  std::erase_if(listed_gates_, test);
  if (listed_gates_.empty()) leave_gates(kListedGate);
}

std::exception_ptr deadline_error() {
  return std::make_exception_ptr(
      DeadlinePassed("the deadline has passed; what had not run by then never will"));
}

void Caller::check_not_cut_short() const {
  if (is_cut_short_) std::rethrow_exception(deadline_error());
}

void Caller::throw_inside_group() {
  throw UsageError(
      "the body of atomically() can write only through its Group, and only to objects, hash maps, "
      "ordered maps and ListMaps; make other changes before or after it");
}

}  // namespace farheap::runtime

namespace farheap::detail {

WholeCall::WholeCall() : caller_(runtime::Caller::current()) {
  caller_.begin_scope(runtime::Caller::Scope::kCall);
}

// A conversion may make and free objects in other heaps, which must then outlast it too.
WholeCall::~WholeCall() {
  if (const auto kept = caller_.kept_gates(); kept != 0) [[unlikely]]
    caller_.set_kept_gates(kept | caller_.gates());
  caller_.end_scope(runtime::Caller::Scope::kCall);
}

}  // namespace farheap::detail
