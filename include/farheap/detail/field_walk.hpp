// Finds the `UniqueField`s and `SharedField`s in a value. Whether a type has any is known at
// compile time, so one that has none pays nothing.
#pragma once

#include <concepts>
#include <tuple>
#include <type_traits>
#include <variant>

#include "farheap/detail/owning_types.hpp"
#include "farheap/detail/parts.hpp"
#include "farheap/object_id.hpp"

namespace farheap::detail {

struct AnyOwningField;

/// A class that derives from a field may have room for another, and then lists both.
template <class T>
concept IsOwningField = sizeof(T) < 2 * sizeof(ObjectId) && requires(const T& field) {
  { field.as_any_field() } -> std::same_as<AnyOwningField>;
};

/// Calls `visit(field, is_left_to_collect)` for each, even if it is null.
template <bool kIsLeftToCollect = false, class T, class Visit>
void walk_all_owning_fields(const T& value, const Visit& visit) {
  [[maybe_unused]] const auto enter = [&](const auto& part) {
    walk_all_owning_fields<(kIsLeftToCollect || LeavesOwnedToCollect<T>)>(part, visit);
  };
  if constexpr (!HoldsClaims<T>) {
    return;
  } else if constexpr (IsOwningField<T>) {
    visit(value, kIsLeftToCollect);
  } else if constexpr (ListsOwned<T>) {
    value.for_each_owned(enter);
  } else if constexpr (kFormOf<T> == Form::kTuple) {
    std::apply([&](const auto&... parts) { (enter(parts), ...); }, value);
  } else if constexpr (kFormOf<T> == Form::kOptional) {
    if (value) enter(*value);
  } else if constexpr (kFormOf<T> == Form::kVariant) {
    std::visit(enter, value);
  } else if constexpr (Reflectable<T>) {
    for_each_field(value, enter);
  } else {
    for (const auto& element : value) enter(element);
  }
}

/// The same for each that is not null.
template <class T, class Visit>
void walk_owning_fields(const T& value, const Visit& visit) {
  walk_all_owning_fields(value, [&](const auto& field, bool is_left_to_collect) {
    if (field) visit(field, is_left_to_collect);
  });
}

/// For a value that has been decoded, which may have run no field's constructor.
template <class T>
void name_objects(const T& value) {
  walk_owning_fields(value, [](const auto& field, bool) { field.name_own_object(); });
}

}  // namespace farheap::detail
