// An allowance limits one heap by listing it among the tenants, under a name that no tenant can
// have. A server of 0.4 finds no such tenant, and so ignores that limit.
#pragma once

#include <fmt/core.h>

#include <string>

#include "protocol/object.hpp"

namespace farheap::protocol {

inline std::string allowance_name(HeapId heap) { return fmt::format("\t{:x}", heap); }

}  // namespace farheap::protocol
