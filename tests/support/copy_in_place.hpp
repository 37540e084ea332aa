// Stores a copy of a value's owning fields in the one way that a write guard cannot refuse.
#pragma once

#include <memory>
#include <string_view>

#include "farheap/guards.hpp"
#include "runtime/interface/unseen_failures.hpp"

namespace farheap::testing {

template <class T>
void construct_over(T& place, const T& copy) {
  std::destroy_at(&place);
  std::construct_at(&place, copy);
}

inline void forgive_doubling(FunctionRef<void()> flush) try {
  flush();
} catch (const UnseenFailure& failure) {
  if (std::string_view(failure.what()).find("a copy of an owning field") == std::string_view::npos)
    throw;
}

inline void forgive_doubling() {
  forgive_doubling([] { runtime::throw_unseen_failures(runtime::failures_seen()); });
}

/// It ends the guard, and takes the failure that the next flush would throw.
template <class T>
void copy_in_place(WriteGuard<T> guard, const T& copy) {
  if (!guard) guard.assign(T{});
  construct_over(*guard, copy);
  guard.reset();
  forgive_doubling();
}

}  // namespace farheap::testing
