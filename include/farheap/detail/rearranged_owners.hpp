// Inside a rearrangement, elements move as copies, and their claims stay with the sequence, whose
// undo copy has them too. So no claim may leave an element, or come into one.
#pragma once

#include "farheap/detail/owning_writes.hpp"

namespace farheap::detail {

/// Throws `UsageError` unless the field is a mere copy.
void require_mere_copy(const AnyOwningField& field);

template <class T>
void require_mere_copies(const T& value) {
  for_each_owning_field(value, &require_mere_copy);
}

/// Calls `change(value)` on a copy that is lent no claim. If that throws, or is refused, what it
/// moved into the copy goes back.
template <class T>
void change_rearranged(T& value, const auto& change) {
  OwningChange<T> moves;
  moves.lend(value);  // It replaces no value, so this only begins to note what is moved.
  try {
    change(value);
    require_mere_copies(value);
  } catch (...) {
    moves.give_back(value);
    moves.fail_update();
    throw;
  }
  leave_claims(value);
}

}  // namespace farheap::detail
