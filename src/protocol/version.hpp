// The order of the writes to one shard.
#pragma once

#include <compare>
#include <cstdint>

#include "protocol/wire.hpp"

namespace farheap::protocol {

/// Each owner numbers its writes from 1.
struct Version {
  std::uint64_t owner_epoch = 0;
  std::uint64_t number = 0;
  FARHEAP_FIELDS(owner_epoch, number)

  auto operator<=>(const Version&) const = default;
};

}  // namespace farheap::protocol
