// Lets a test use a guard for one expression, where a program must give it a name.
#pragma once

namespace farheap::testing {

template <class Guard>
Guard& as_named(Guard&& guard) {  // NOLINT(*-missing-std-forward)
  return static_cast<Guard&>(guard);
}

}  // namespace farheap::testing
