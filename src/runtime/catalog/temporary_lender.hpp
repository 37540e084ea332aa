// Where the temporaries of a published heap go, since it can hold none itself.
#pragma once

#include "farheap/object_space.hpp"

namespace farheap::runtime {

class TemporaryLender {
 public:
  virtual ~TemporaryLender() = default;

  virtual ObjectSpace lend_temporary() = 0;
  /// The published heap has closed.
  virtual void end() noexcept = 0;
};

}  // namespace farheap::runtime
