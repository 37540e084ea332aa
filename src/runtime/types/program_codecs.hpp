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
/// Whether the program's codec for the type hides no pointer, and says that no earlier one did.
bool program_vouches_for_old_values(std::string_view type);
std::string fit_for_a_key(std::string_view type);

}  // namespace farheap::runtime
