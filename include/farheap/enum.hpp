// Declares enumerations that a root can hold. docs/reference/types.md has the rules.
//
// C++20 cannot list an enumeration's names, so a root could not tell that a new program has
// renumbered them. These macros declare the same type as the plain form does, and list them too:
//
//   FARHEAP_ENUM(State, int, kNew, kPaid, kShipped = 200);  // enum class State : int {...};
//
// They work in a namespace, a class or a function, for up to 1,024 enumerators.
#pragma once

#include <string>
#include <type_traits>
#include <vector>

namespace farheap::detail {

/// `Enumerator{"kB = kA"} << kB = kA` notes the value of `kB`, and ignores its initialiser.
struct Enumerator {
  template <class Enum>
  Enumerator operator<<(Enum enumerator) const {
    return {declaration, std::to_string(+static_cast<std::underlying_type_t<Enum>>(enumerator))};
  }
  // NOLINTNEXTLINE(misc-unconventional-assign-operator,*-c-copy-assignment-signature)
  Enumerator operator=(const auto& /*initialiser*/) const&& { return *this; }

  /// It starts with the name.
  const char* declaration;
  std::string value;
};

// A class or a function cannot specialise a trait. But naming `Declares<T, Note>` anywhere defines
// a function, whose type then gives the note.
#pragma GCC diagnostic push
#ifndef __clang__
#pragma GCC diagnostic ignored "-Wnon-template-friend"
#pragma GCC diagnostic ignored "-Wunused-function"
#endif
template <class T>
struct NoteKey {
  friend auto note_on(NoteKey);
};
template <class T, class Note>
struct Declares {
  friend auto note_on(NoteKey<T> /*key*/) { return std::type_identity<Note>(); }
};
#pragma GCC diagnostic pop

template <class T>
using NoteOn = typename decltype(note_on(NoteKey<T>()))::type;

template <class T>
concept ListsEnumerators = requires { NoteOn<T>::farheap_enumerators(); };

}  // namespace farheap::detail

// NOLINTBEGIN(*-macro-usage, *-macro-parentheses)

/// `enum class Name : Type {...}`
#define FARHEAP_ENUM(Name, Type, ...)     \
  enum class Name : Type { __VA_ARGS__ }; \
  FARHEAP_DETAIL_LIST_ENUMERATORS(Name, Type, __VA_ARGS__)

/// `enum Name : Type {...}`
#define FARHEAP_UNSCOPED_ENUM(Name, Type, ...) \
  enum Name : Type { __VA_ARGS__ };            \
  FARHEAP_DETAIL_LIST_ENUMERATORS(Name, Type, __VA_ARGS__)

// clang-format off
// In an unscoped twin, the compiler numbers them again, and each initialiser finds its names.
#define FARHEAP_DETAIL_LIST_ENUMERATORS(Name, Type, ...)                           \
  _Pragma("GCC diagnostic push") _Pragma("GCC diagnostic ignored \"-Wshadow\"")    \
  struct FarheapTwinOf##Name {                                                     \
    enum Name : Type { __VA_ARGS__ };                                              \
    [[maybe_unused]] static auto farheap_enumerators()                             \
        -> ::std::vector<::farheap::detail::Enumerator> {                          \
      return {FARHEAP_DETAIL_SCAN_1024(FARHEAP_DETAIL_EACH(__VA_ARGS__))};         \
    }                                                                              \
  };                                                                               \
  _Pragma("GCC diagnostic pop")                                                    \
  static_assert(sizeof(::farheap::detail::Declares<Name, FarheapTwinOf##Name>) != 0)

// Each scan of the text lets the recursion take one more step.
#define FARHEAP_DETAIL_EACH(...) __VA_OPT__(FARHEAP_DETAIL_FIRST(__VA_ARGS__,))
#define FARHEAP_DETAIL_FIRST(first, ...) \
  FARHEAP_DETAIL_ONE(first) __VA_OPT__(FARHEAP_DETAIL_REST FARHEAP_DETAIL_CALL (__VA_ARGS__))
#define FARHEAP_DETAIL_ONE(...) __VA_OPT__(::farheap::detail::Enumerator{#__VA_ARGS__, {}} << __VA_ARGS__,)
#define FARHEAP_DETAIL_REST() FARHEAP_DETAIL_FIRST
#define FARHEAP_DETAIL_CALL ()
#define FARHEAP_DETAIL_SCAN_1(...) __VA_ARGS__
#define FARHEAP_DETAIL_SCAN_4(...) FARHEAP_DETAIL_SCAN_1(FARHEAP_DETAIL_SCAN_1(FARHEAP_DETAIL_SCAN_1(FARHEAP_DETAIL_SCAN_1(__VA_ARGS__))))
#define FARHEAP_DETAIL_SCAN_16(...) FARHEAP_DETAIL_SCAN_4(FARHEAP_DETAIL_SCAN_4(FARHEAP_DETAIL_SCAN_4(FARHEAP_DETAIL_SCAN_4(__VA_ARGS__))))
#define FARHEAP_DETAIL_SCAN_64(...) FARHEAP_DETAIL_SCAN_16(FARHEAP_DETAIL_SCAN_16(FARHEAP_DETAIL_SCAN_16(FARHEAP_DETAIL_SCAN_16(__VA_ARGS__))))
#define FARHEAP_DETAIL_SCAN_256(...) FARHEAP_DETAIL_SCAN_64(FARHEAP_DETAIL_SCAN_64(FARHEAP_DETAIL_SCAN_64(FARHEAP_DETAIL_SCAN_64(__VA_ARGS__))))
#define FARHEAP_DETAIL_SCAN_1024(...) FARHEAP_DETAIL_SCAN_256(FARHEAP_DETAIL_SCAN_256(FARHEAP_DETAIL_SCAN_256(FARHEAP_DETAIL_SCAN_256(__VA_ARGS__))))
// clang-format on

// NOLINTEND(*-macro-usage, *-macro-parentheses)
