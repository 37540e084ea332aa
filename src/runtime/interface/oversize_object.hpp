// The `BudgetExceeded` that no wait can end, since one object is larger than the budget.
#pragma once

#include <cstddef>
#include <string>

#include "farheap/errors.hpp"

namespace farheap::runtime {

class OversizeObject : public BudgetExceeded {
 public:
  OversizeObject(const std::string& message, std::size_t value_bytes)
      : BudgetExceeded(message), value_bytes_(value_bytes) {}

  std::size_t value_bytes() const { return value_bytes_; }

 private:
  std::size_t value_bytes_;
};

}  // namespace farheap::runtime
