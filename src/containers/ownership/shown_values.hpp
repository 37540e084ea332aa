// The values that read guards show in place, for farheap/detail/showing_pin.hpp. Thread-safe.
#pragma once

#include <string_view>

namespace farheap::containers {

/// The caller is about to change this value, so its read guards on it name the objects.
void name_in_own_guards(std::string_view value);

}  // namespace farheap::containers
