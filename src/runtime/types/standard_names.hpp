// A migration may give the program's types new names. A standard type's name is its meaning.
#pragma once

#include <string>

namespace farheap::runtime {

/// Whether a mangled name has only the standard library's classes in it, as a duration's does.
bool is_wholly_standard(const std::string& mangled);

}  // namespace farheap::runtime
