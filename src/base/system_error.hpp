// Turns a failed system call into a farheap exception.
#pragma once

#include <cerrno>
#include <string>
#include <string_view>
#include <system_error>

#include "farheap/errors.hpp"

namespace farheap {

/// Ends the text of the errors that a lack of descriptors causes.
inline constexpr std::string_view kOutOfDescriptorsHint =
    " (no file descriptor is left: raise ulimit -n)";

inline std::string errno_text(int error = errno) {
  std::string text = std::generic_category().message(error);
  if (error == EMFILE || error == ENFILE) text += kOutOfDescriptorsHint;
  return text;
}

/// Throws "`what`: the system's reason".
template <class Exception = Error>
[[noreturn]] void throw_errno(std::string_view what, int error = errno) {
  throw Exception(std::string(what) + ": " + errno_text(error));
}

}  // namespace farheap
