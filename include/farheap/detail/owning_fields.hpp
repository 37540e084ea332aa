// The claims of a value's owning fields.
#pragma once

#include <ranges>
#include <string_view>
#include <vector>

#include "farheap/codec.hpp"
#include "farheap/detail/claims.hpp"
#include "farheap/detail/codec_calls.hpp"
#include "farheap/detail/field_walk.hpp"
#include "farheap/detail/owning_types.hpp"

namespace farheap::detail {

/// Calls `visit(AnyOwningField)` for each that is not null. It may change them only if the value
/// is not really const.
template <class T, class Visit>
void for_each_owning_field(const T& value, const Visit& visit) {
  walk_owning_fields(value, [&](const auto& typed, bool is_left_to_collect) {
    AnyOwningField field = typed.as_any_field();
    field.is_left_to_collect = is_left_to_collect;
    visit(field);
  });
}

/// The same for those through which the value has claims while it is stored.
template <class T, class Visit>
void for_each_claiming_field(const T& value, const Visit& visit) {
  for_each_owning_field(value, [&](const AnyOwningField& field) {
    if (!field.is_left_to_collect) visit(field);
  });
}

/// A copy for the library's own use, whose fields name nothing and so cost nothing.
template <class T>
T load_unnamed(std::string_view bytes) {
  if constexpr (HoldsClaims<T>) {
    const CodecCall call(CodecStep::kDecode);
    return Stored<T>::load(bytes);
  } else {
    return Stored<T>::load(bytes);
  }
}

template <class T>
void list_claims(std::string_view value, std::vector<Claim>& claims) {
  if constexpr (std::ranges::borrowed_range<T> && !ListsOwned<T>) {  // A span of packed elements
    list_claims<std::vector<std::ranges::range_value_t<T>>>(value, claims);
  } else {
    for_each_claiming_field(load_unnamed<T>(value),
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
