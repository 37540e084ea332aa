// Finds the `UniqueField`s and `SharedField`s in a value. Whether a type has any is known at
// compile time, so one that has none pays nothing.
#pragma once

#include <optional>
#include <ranges>
#include <string_view>
#include <tuple>
#include <type_traits>
#include <utility>
#include <variant>
#include <vector>

#include "farheap/codec.hpp"
#include "farheap/detail/claims.hpp"
#include "farheap/detail/owning_types.hpp"
#include "farheap/detail/parts.hpp"

namespace farheap::detail {

/// A class that derives from a field may have room for another, and then lists both.
template <class T>
concept IsOwningField = sizeof(T) < 2 * sizeof(ObjectId) && requires(const T& field) {
  { field.as_any_field() } -> std::same_as<AnyOwningField>;
};

/// Calls `visit(AnyOwningField)` for each that is not null. It may change them only if the value
/// is not really const.
template <bool kIsLeftToCollect = false, class T, class Visit>
void for_each_owning_field(const T& value, const Visit& visit) {
  [[maybe_unused]] const auto enter = [&](const auto& part) {
    for_each_owning_field<(kIsLeftToCollect || LeavesOwnedToCollect<T>)>(part, visit);
  };
  if constexpr (!HoldsClaims<T>) {
    return;
  } else if constexpr (IsOwningField<T>) {
    if (!value) return;
    AnyOwningField field = value.as_any_field();
    field.is_left_to_collect = kIsLeftToCollect;
    visit(field);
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

/// The same for those through which the value has claims while it is stored.
template <class T, class Visit>
void for_each_claiming_field(const T& value, const Visit& visit) {
  for_each_owning_field(value, [&](const AnyOwningField& field) {
    if (!field.is_left_to_collect) visit(field);
  });
}

template <class T>
void list_claims(std::string_view value, std::vector<Claim>& claims) {
  if constexpr (std::ranges::borrowed_range<T> && !ListsOwned<T>) {  // A span of packed elements
    list_claims<std::vector<std::ranges::range_value_t<T>>>(value, claims);
  } else {
    for_each_claiming_field(Stored<T>::load(value),
                            [&](const AnyOwningField& field) { claims.push_back(field.claim); });
  }
}

/// Null for a type that holds no claims.
template <class T>
constexpr ListClaims claims_lister() {
  if constexpr (HoldsClaims<T>) {
    return &list_claims<T>;
  } else {
    return nullptr;
  }
}

template <class T>
Claim claim_on(ObjectId id, Sharing sharing, Opening opening) {
  return {id, sharing, opening, claims_lister<T>()};
}

}  // namespace farheap::detail
