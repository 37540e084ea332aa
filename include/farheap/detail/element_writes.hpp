// Updates, assigns and swaps one element of any container. A `Place` names the element, and has
// `store` and `update`. Those of sequences also have `load` and the calls that swaps need.
#pragma once

#include <optional>
#include <string_view>
#include <type_traits>
#include <utility>

#include "farheap/detail/owning_writes.hpp"
#include "farheap/detail/parts.hpp"
#include "farheap/detail/typed_bytes.hpp"
#include "farheap/errors.hpp"

namespace farheap::detail {

/// Calls `change(T&)` atomically, and returns its result.
template <class T, class Change>
auto update_element(const auto& place, Change&& change) {  // NOLINT(*-missing-std-forward)
  using Result = std::remove_cvref_t<std::invoke_result_t<Change&, T&>>;
  if constexpr (std::is_void_v<Result>) {
    place.update(change);
  } else {
    std::optional<Result> result;
    place.update([&](T& value) { result.emplace(change(value)); });
    return std::move(*result);  // NOLINT(bugprone-unchecked-optional-access)
  }
}

/// An algorithm that assigns may hold a copy of the owner that it overwrites, to store later.
template <class T>
void assign_owner(const auto& place, const T& value) {
  if (!place.is_rearranging()) {
    throw UsageError(
        "`=` on an element with owning fields could free an object that is only being moved. "
        "Overwrite it with store() or update(), and move elements with swap, sort() or inside "
        "rearrange()");
  }
  place.store(value);
}
template <class T>
void assign_owner(const auto& place, std::type_identity_t<T>&& value) {  // NOLINT(*-not-moved)
  assign_owner<T>(place, *Expiring(value));
}

/// Whether its `=` is known to copy every part. An aggregate that declares one loses its move
/// constructor, so it then moves by copying, and one that moves more safely than it copies has
/// none.
template <class T>
consteval bool assigns_every_part() {
  constexpr bool kHasImplicitCalls = std::is_aggregate_v<T> && std::is_copy_constructible_v<T> &&
                                     std::is_nothrow_move_constructible_v<T> &&
                                     !std::is_nothrow_copy_constructible_v<T> &&
                                     !std::is_assignable_v<T&, Inconvertible>;
  if constexpr (std::is_trivially_copy_assignable_v<T> || kFormOf<T> == Form::kCollection) {
    return true;
  } else if constexpr (kFormOf<T> == Form::kWhole ||
                       (kFormOf<T> == Form::kStruct && !kHasImplicitCalls)) {
    return false;
  } else {
    return []<class... Types>(TypeList<Types...>) {
      return (assigns_every_part<Types>() && ...);
    }(PartsOf<T>{});
  }
}

/// Does what `element = operand` does on a `T&`. An `=` of the program's own may keep a part of the
/// old value, so it runs inside an update.
template <class T, class U>
void assign_element(const auto& place, U&& operand) {
  constexpr bool kIsWhole = std::is_same_v<std::remove_cvref_t<U>, T>;
  constexpr bool kKeepsNothing = std::is_scalar_v<T> || kFormOf<T> == Form::kCollection;
  if constexpr (HoldsClaims<T>) {
    assign_owner<T>(place, std::forward<U>(operand));
  } else if constexpr (std::is_same_v<U, T> && !std::is_trivially_copyable_v<T>) {
    // It moves only afterwards, since an update may run twice, and a store may throw.
    assign_element<T>(place, std::as_const(operand));
    leave_moved_from(operand);
  } else if constexpr (kIsWhole && (assigns_every_part<T>() || !std::is_copy_assignable_v<T>)) {
    place.store(operand);
  } else if constexpr (kKeepsNothing) {
    T value{};
    value = std::forward<U>(operand);
    place.store(value);
  } else {
    place.update([&](T& value) { value = operand; });
  }
}

template <class T, class Place>
void swap_elements(const Place& a, const Place& b) {
  if constexpr (HoldsClaims<T>) {
    if (!a.is_rearranged_with(b)) {
      if (a.is_rearranging() || b.is_rearranging()) {
        throw UsageError("rearrange() may only move elements within their own container");
      }
      const ValueChange here(a.space());
      const ValueChange there(b.space());
      std::optional<T> moved;
      return start_moves(moved, [&](auto moving) { a.swap_with(b, moving); }, {&here, &there});
    }
  }
  a.swap_with(b, [](std::string_view /*value*/) {});
}

/// `local` gets the element's old value, with its claims.
template <class T>
void swap_with_element(T& local, const auto& place) {
  if constexpr (HoldsClaims<T>) {
    if (place.is_rearranging()) {
      T value = place.load();
      place.store(local);
      local = std::move(value);
      return;
    }
  }
  [[maybe_unused]] const OwningChange<T> keeps_moves_open;
  std::optional<T> old;
  place.update([&](T& stored) {
    take_claims(old.emplace(std::move(stored)));
    stored = copy_of<T>(local);
  });
  local = std::move(*old);  // NOLINT(bugprone-unchecked-optional-access)
}

}  // namespace farheap::detail
