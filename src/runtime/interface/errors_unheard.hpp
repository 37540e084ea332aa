// Marks the calls whose exceptions never reach the program.
#pragma once

#include <exception>
#include <string>

#include "runtime/interface/unheard_scopes.hpp"

namespace farheap::runtime {

/// For a `catch (...)` around the program's own code.
inline std::string what_is_thrown() {
  try {
    throw;
  } catch (const std::exception& error) {
    return error.what();
  } catch (...) {
    return "an exception that is not a std::exception";
  }
}

/// While one exists, the errors of its caller's calls are swallowed before the program sees them.
/// It covers the tasks that the caller spawns meanwhile, and none of its thread's others.
class ErrorsUnheard {
 public:
  ErrorsUnheard() { ++unheard_scopes; }
  ErrorsUnheard(const ErrorsUnheard&) = delete;
  ErrorsUnheard& operator=(const ErrorsUnheard&) = delete;
  ~ErrorsUnheard() { --unheard_scopes; }

  static bool on_this_thread() { return unheard_scopes != 0; }
};

}  // namespace farheap::runtime
