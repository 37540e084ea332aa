// What an operator can learn of its caller, through an argument that the caller converts.
#pragma once

#include <string_view>

/// The default argument that makes a `Site` from the caller's file. Clang and GCC 12 each take the
/// other's form for the file of the declaration.
#ifdef __clang__
#define FARHEAP_CALLER(Site) Site()
#else
#define FARHEAP_CALLER(Site) __builtin_FILE()
#endif

namespace farheap::detail {

struct CallSite {
  // NOLINTNEXTLINE(google-explicit-constructor)
  consteval CallSite(const char* file = __builtin_FILE()) {
    const std::string_view path = file;
    const std::string_view folder = path.substr(0, path.rfind('/') + 1);
    is_library = folder.ends_with("/bits/") || path.ends_with("/ranges") ||
                 path.ends_with("/type_traits") || folder.ends_with("farheap/detail/");
  }

  /// Whether it is in the standard library or this one.
  bool is_library = false;
};

/// It has no definition, so a constant expression that calls it is an error that shows the call.
void refused(const char* advice);

/// `std::invoke` applies a pointer to a member through `*`, and no loop takes its result there.
struct OnlyInInvoke {
  // NOLINTNEXTLINE(google-explicit-constructor)
  consteval OnlyInInvoke(const char* file = __builtin_FILE()) {
    if (!CallSite(file).is_library) {
      refused("Read one field with x.load(&T::field), or name the element: `auto&& x = *it`");
    }
  }
};

}  // namespace farheap::detail
