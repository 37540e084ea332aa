// A migration may give the program's types new names. A standard type's name is its meaning.
#pragma once

#include <string>

namespace farheap::runtime {

/// Whether a mangled name has only the standard library's classes in it, as a duration's does.
bool is_wholly_standard(const std::string& mangled);
/// False for two standard types with different ratios, even around a clock of the program's.
bool have_same_units(const std::string& mangled, const std::string& other);

}  // namespace farheap::runtime
