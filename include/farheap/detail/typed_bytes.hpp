// Bridges from typed calls to the containers' untyped cores, which lend bytes to a callback.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <type_traits>
#include <utility>

#include "farheap/codec.hpp"
#include "farheap/detail/owning_writes.hpp"
#include "farheap/detail/working_copy.hpp"
#include "farheap/function_ref.hpp"
#include "farheap/owned.hpp"

namespace farheap::detail {

/// An rvalue that a standard container would leave empty. Much code fills it again.
template <class Given, class T>
concept MovedIn = std::is_same_v<Given, T> && !std::is_trivially_copyable_v<T> && !HoldsClaims<T>;

template <class T>
void leave_moved_from(T& value) {
  if constexpr (std::is_nothrow_move_constructible_v<T>) {
    static_cast<void>(T(std::move(value)));
  } else if constexpr (kFormOf<T> == Form::kCollection) {
    value.clear();
  }
}

/// The value whose bytes `lend(take)` passes to `take`, or nothing if it passes none.
template <class T, class Lend>
std::optional<T> try_load(Lend lend) {
  std::optional<T> value;
  lend([&](std::string_view bytes) { value.emplace(Stored<T>::load(bytes)); });
  return value;
}

/// The same for a `lend` that then removes the value, whose claims pass to the caller.
template <class T, class Lend>
Taken<T> try_take([[maybe_unused]] const ObjectSpace& holder, Lend lend) {
  if constexpr (HoldsClaims<T>) {
    const ValueChange keeps_moves_open(holder);
    std::optional<T> value;
    start_moves(value, lend);
    for_each_claiming_field(value, &hold_removed_claim);
    return Owned<T>(std::move(value));
  } else {
    return try_load<T>(lend);
  }
}

/// The same, but the value's claims end. Returns what `lend` does.
template <class T, class Lend>
auto drop(const ObjectSpace& holder, Lend lend) {
  OwningChange<T> claims(holder);
  const auto result = lend([&](std::string_view bytes) { claims.replaces(bytes); });
  claims.commit();
  return result;
}

/// Drops values until `lend` returns false. It is for a container that is about to go, so nothing
/// may be left to the background.
template <class T, class Lend>
void drop_each(const ObjectSpace& holder, Lend lend) {
  for (bool more = true; more;) {
    for (DropBatch batch; more && batch.try_add();) more = drop<T>(holder, lend);
  }
}

/// The value from a `lend` that passes bytes or throws.
template <class T, class Lend>
T load(Lend lend) {
  return *try_load<T>(lend);
}

/// The same for a value with owning fields that may be removed even while its bytes are lent.
template <class T, class Lend>
T load_and_confirm(Lend lend) {
  std::string seen;
  bool is_unchanged = false;
  const auto look = [&](std::string_view bytes) {
    is_unchanged = bytes == seen;
    if (!is_unchanged) seen = bytes;
  };
  for (lend(look);;) {
    T value = Stored<T>::load(seen);
    lend(look);
    if (is_unchanged) return value;
  }
}

/// Turns a change of a value into a change of its bytes. `update(rewrite)` stores what
/// `rewrite(old_bytes)` returns, or throws.
template <class T, class Update>
void rewrite(const ObjectSpace& holder, FunctionRef<void(T&)> change, Update update) {
  OwningChange<T> claims(holder);
  WorkingCopy<T> copy;
  std::string scratch;
  run_update(claims, [&] {
    update([&](std::string_view bytes) {
      T& changed = copy.load(bytes);
      claims.replaces(bytes);
      change_and_adopt(claims, changed, change);
      return Stored<T>::bytes(changed, scratch);
    });
  });
  claims.commit();
}

}  // namespace farheap::detail
