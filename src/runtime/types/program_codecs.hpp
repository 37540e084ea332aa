// The types that this program has a `Codec` of its own for, by mangled name. Each is noted when the
// program or its shared object is loaded. A name that is too long for a key ends in its hash.
// Thread-safe.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace farheap::runtime {

/// Whether any of the codecs may hide a far pointer.
bool program_hides_pointers();
std::vector<std::string> codecs_that_hide_pointers();
/// Whether the program has a codec for the type, and that hides no pointer.
bool program_shows_pointers_of(std::string_view type);

}  // namespace farheap::runtime
