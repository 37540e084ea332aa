// The slot of the key that a batch is visiting, so that the visitor's access need not look for it.
// It is only a hint: whoever uses it checks the slot, and compares the key.
#pragma once

#include <cstdint>

#include "runtime/memory/index.hpp"

namespace farheap::runtime {

class CoreSpace;

struct FoundKey {
  static constinit thread_local FoundKey of_this_thread;

  /// Null if there is none.
  const CoreSpace* space;
  const Index::Slot* slot;
  std::uint64_t content;
};

inline constinit thread_local FoundKey FoundKey::of_this_thread{};

}  // namespace farheap::runtime
