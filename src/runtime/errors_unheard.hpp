// Marks the calls whose exceptions never reach the program.
#pragma once

#include <exception>
#include <string>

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

/// While one exists, the errors of this thread's calls are swallowed before the program sees them.
class ErrorsUnheard {
 public:
  ErrorsUnheard() { ++count; }
  ErrorsUnheard(const ErrorsUnheard&) = delete;
  ErrorsUnheard& operator=(const ErrorsUnheard&) = delete;
  ~ErrorsUnheard() { --count; }

  static bool on_this_thread() { return count != 0; }

 private:
  static constinit inline thread_local int count = 0;
};

}  // namespace farheap::runtime
