// Each compiler names and numbers lambdas in its own way, and an edit elsewhere can renumber them.
// So a type that is declared inside one is known by its own name alone.
#pragma once

#include <string>
#include <string_view>

namespace farheap::runtime {

/// Takes a demangled name, and puts `{lambda}` for the whole scope of each such type in it.
std::string without_lambda_scopes(std::string_view spelling);

/// What to compare in place of a mangled name. It is that name, unless it has such a type in it.
std::string comparable_name(const std::string& mangled);

}  // namespace farheap::runtime
