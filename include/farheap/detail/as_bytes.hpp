// Which types are whole in their own bytes: those that are trivially copyable, or would be but for
// their owning fields. A copy of such a field's bytes is a field that owns nothing.
#pragma once

#include <bit>
#include <cstring>
#include <memory>
#include <new>
#include <type_traits>
#include <utility>

#include "farheap/detail/owning_types.hpp"
#include "farheap/detail/parts.hpp"

namespace farheap::detail {

template <class T>
consteval bool copies_as_bytes();

template <class T>
constexpr bool make_constant() {
  [[maybe_unused]] const T value{};
  return true;
}

/// GCC 12 refuses the first form if the type has a destructor.
template <class T>
concept ConstantByDefault = requires {
  typename std::bool_constant<(static_cast<void>(T{}), true)>;
} || (HoldsClaims<T> && requires { typename std::bool_constant<make_constant<T>()>; });

struct Unassignable {
  const int number;
};

struct Uncopyable {  // NOLINT(*-special-member-*)
  Uncopyable(Uncopyable&&) = default;
  Uncopyable& operator=(Uncopyable&&) = default;
};

/// A part with owning fields is replaced by one that has none, and is as constant and as copyable.
template <
    class Part, class Plain = std::remove_all_extents_t<Part>,
    class Assignable = std::conditional_t<std::is_copy_assignable_v<Plain>, ObjectId, Uncopyable>,
    class Mutable = std::conditional_t<std::is_move_assignable_v<Plain>, Assignable, Unassignable>>
using WithoutFields =
    std::conditional_t<std::is_trivially_copyable_v<Part>, Part,
                       std::conditional_t<std::is_const_v<Plain>, const ObjectId, Mutable>>;

template <class T>
inline constexpr bool kWrapsTrivially = false;
template <template <class...> class Wrapper, class... Types>
inline constexpr bool kWrapsTrivially<Wrapper<Types...>> =
    std::is_trivially_copyable_v<Wrapper<WithoutFields<Types>...>>;

/// To Clang, one with a constant member of a class is not trivially copyable.
template <class Part>
struct StructOf {
  Part part;
};

// A field's constructors are `noexcept` and its assignments `constexpr`, and so are those that the
// compiler builds from them. A struct that differs from its parts in this has its own.
template <class T, class Plain = std::remove_all_extents_t<T>>
concept MayThrowWhenCopied =
    std::is_copy_constructible_v<Plain> != std::is_nothrow_copy_constructible_v<Plain> ||
    std::is_move_constructible_v<Plain> != std::is_nothrow_move_constructible_v<Plain>;

template <class T>
constexpr bool assign_constant() {
  T value{};
  T other{};
  value = std::move(other);
  return true;
}

template <class T, class... Types>
concept HasOwnAssignment =
    std::is_move_assignable_v<T> && !std::is_nothrow_move_assignable_v<T> && ConstantByDefault<T> &&
    !requires { typename std::bool_constant<assign_constant<T>()>; } &&
    requires { typename std::bool_constant<(assign_constant<StructOf<Types>>() && ...)>; };

/// A field's destructor is `constexpr`, and so is one that the compiler builds from it.
template <class T, class... Types>
concept HasOwnDestructor = std::is_aggregate_v<T> && !__is_literal_type(T) &&
                           ((__is_literal_type(Types) && !std::is_volatile_v<Types>) && ...);

template <class T, class... Types>
consteval bool parts_copy_as_bytes(TypeList<Types...> /*parts*/) {
  if constexpr ((std::is_trivially_copyable_v<Types> && ...) ||
                !(copies_as_bytes<std::remove_cv_t<Types>>() && ...)) {
    return false;
  } else if constexpr (kFormOf<T> == Form::kArray) {
    return true;
  } else if constexpr (kFormOf<T> == Form::kStruct) {
    return (kWrapsTrivially<StructOf<Types>> && ...) && !std::is_polymorphic_v<T> &&
           (!MayThrowWhenCopied<T> || (MayThrowWhenCopied<Types> || ...)) &&
           !HasOwnAssignment<T, Types...> && !HasOwnDestructor<T, Types...>;
  } else {
    return kWrapsTrivially<T>;
  }
}

// NOLINTBEGIN(bugprone-branch-clone): each test spares the compiler those after it.
template <class T>
consteval bool copies_as_bytes() {
  if constexpr (std::is_trivially_copyable_v<T>) {
    return true;
  } else if constexpr (!MayHaveParts<T> || kFormOf<T> == Form::kCollection) {
    return false;
  } else if constexpr (requires { Codec<T>::kCopiesAsBytes; }) {
    return Codec<T>::kCopiesAsBytes;
  } else if constexpr (kFormOf<T> != Form::kWhole) {
    return parts_copy_as_bytes<T>(PartsOf<T>{});
  } else if constexpr (!std::is_copy_constructible_v<T> || MayThrowWhenCopied<T> ||
                       std::is_polymorphic_v<T> || sizeof(T) < sizeof(ObjectId)) {
    return false;
  } else if constexpr (ListsOwned<T>) {
    return true;  // It is stored so only if its addresses can be seen, or it is vouched for.
  } else {
    return kHasOwnerMark<T>;
  }
}
// NOLINTEND(bugprone-branch-clone)

template <class T>
concept CopiesAsBytes = std::is_trivially_copyable_v<T> || copies_as_bytes<std::remove_cv_t<T>>();

template <CopiesAsBytes T, class Bytes>
[[gnu::always_inline]] inline T from_bytes(const Bytes& bytes) {
  if constexpr (std::is_trivially_copyable_v<T>) {
    return std::bit_cast<T>(bytes);
  } else {
    static_assert(sizeof(T) == sizeof(Bytes));
    alignas(T) unsigned char aligned[sizeof(T)];  // NOLINT(*-avoid-c-arrays)
    std::memcpy(aligned, &bytes, sizeof(T));
    if constexpr (std::is_copy_constructible_v<T>) {
      return *std::launder(reinterpret_cast<const T*>(aligned));
    } else {
      // An update remembers a field that is moved from, until that ends.
      const auto destroy = [](T* moved_from) { std::destroy_at(moved_from); };
      const std::unique_ptr<T, decltype(destroy)> value(std::launder(reinterpret_cast<T*>(aligned)),
                                                        destroy);
      return static_cast<T&&>(*value);
    }
  }
}

}  // namespace farheap::detail
