// Turns a failed system call into a farheap exception.
#pragma once

#include <cerrno>
#include <string>
#include <string_view>
#include <system_error>

#include "farheap/errors.hpp"

namespace farheap {

inline bool is_out_of_descriptors(int error) { return error == EMFILE || error == ENFILE; }

inline std::string errno_text(int error = errno) {
  return std::generic_category().message(error) +
         (is_out_of_descriptors(error) ? " (no file descriptor is left: raise ulimit -n)" : "");
}

/// Throws "`what`: the system's reason".
template <class Exception = Error>
[[noreturn]] void throw_errno(std::string_view what, int error = errno) {
  throw Exception(std::string(what) + ": " + errno_text(error));
}

}  // namespace farheap
