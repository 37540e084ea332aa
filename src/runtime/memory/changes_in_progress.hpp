// The changes that any thread or task of the process was making, or about to make, at one time.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "runtime/memory/pin_table.hpp"

namespace farheap::runtime {

class ChangesInProgress {
 public:
  ChangesInProgress();
  bool have_ended();

 private:
  /// A writer is first seen by its lookup slot, and from before it clears that, by its table.
  std::vector<const ThreadHazards*> looking_up_;
  std::optional<std::vector<std::shared_ptr<PinTable>>> changing_;
};

}  // namespace farheap::runtime
