#include "runtime/interface/caller.hpp"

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
  leave_gates(~gates_of_write_pins());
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
      "the body of atomically() can write only through its Group, and only to objects, hash maps "
      "and ordered maps; make other changes before or after it");
}

}  // namespace farheap::runtime

namespace farheap::detail {

WholeCall::WholeCall() : caller_(runtime::Caller::current()) {
  caller_.begin_scope(runtime::Caller::Scope::kCall);
}

WholeCall::~WholeCall() { caller_.end_scope(runtime::Caller::Scope::kCall); }

}  // namespace farheap::detail
