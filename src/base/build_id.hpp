// Tells one build of a program from another.
#pragma once

#include <optional>
#include <string>

namespace farheap {

/// A digest of the linker's build IDs of the program and every shared library that it has loaded.
/// Nothing if one of them has none.
std::optional<std::string> build_id();

}  // namespace farheap
