// Writes the few small records that even a full pool must take.
#pragma once

#include <optional>
#include <string_view>

#include "runtime/interface/space.hpp"

namespace farheap::runtime {

/// As `ObjectSpace::put_first`, but it spends no credit.
inline void put_first_unpaid(Space& space, std::string_view key, std::string_view value = {}) {
  WritePin pin = space.overwrite(key, std::nullopt, Access::kOnce);
  space.resize(pin, value.size(), value, /*unpaid=*/true);
  pin.save_first();
}

}  // namespace farheap::runtime
