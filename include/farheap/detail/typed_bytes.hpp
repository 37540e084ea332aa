// Bridges from typed calls to the containers' untyped cores, which lend bytes to a callback.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "farheap/codec.hpp"
#include "farheap/detail/ownership.hpp"
#include "farheap/function_ref.hpp"

namespace farheap::detail {

/// The value whose bytes `lend(take)` passes to `take`, or nothing if it passes none.
template <class T, class Lend>
std::optional<T> try_load(Lend lend) {
  std::optional<T> value;
  lend([&](std::string_view bytes) { value.emplace(Stored<T>::load(bytes)); });
  return value;
}

/// The same for a `lend` that then removes the value, whose owning fields pass to the caller.
template <class T, class Lend>
std::optional<T> try_take(Lend lend) {
  std::optional<T> value;
  lend([&](std::string_view bytes) { start_moves_of(value.emplace(Stored<T>::load(bytes))); });
  return value;
}

/// The same for a `lend` that passes bytes or throws.
template <class T, class Lend>
T load(Lend lend) {
  return *try_load<T>(lend);
}

/// Turns a change of a value into a change of its bytes. The new bytes last as long as this does.
template <class T>
class Rewrite {
 public:
  explicit Rewrite(FunctionRef<void(T&)> change) : change_(change) {}

  std::string_view operator()(std::string_view bytes) {
    T& value = value_.emplace(Stored<T>::load(bytes));
    change_(value);
    return Stored<T>::bytes(value, scratch_);
  }

 private:
  FunctionRef<void(T&)> change_;
  std::optional<T> value_;
  std::string scratch_;
};

}  // namespace farheap::detail
