// About how much local memory a decoded value has allocated, beyond its own `sizeof`.
#pragma once

#include <algorithm>
#include <cstddef>
#include <tuple>
#include <type_traits>
#include <variant>

#include "farheap/codec.hpp"
#include "farheap/detail/parts.hpp"

namespace farheap::detail {

/// What the allocator adds to a block, and what a list, tree or hash table adds to an element.
inline constexpr std::size_t kBlockOverheadBytes = 16;
inline constexpr std::size_t kNodeOverheadBytes = kBlockOverheadBytes + 32;
/// A `std::deque` has a block and a table of blocks even when it is empty.
inline constexpr std::size_t kLeastDequeBytes = 640;

template <class Collection>
std::size_t bytes_of_slots(const Collection& values) {
  using Element = typename Collection::value_type;
  if constexpr (requires { values.capacity(); }) {
    const std::size_t bytes = values.capacity() * sizeof(Element);
    return kBlockOverheadBytes + (std::is_same_v<Element, bool> ? bytes / 8 : bytes);
  } else if constexpr (requires(Collection& deque) { deque.shrink_to_fit(); }) {
    return kLeastDequeBytes + (values.size() * sizeof(Element));
  } else {
    return values.size() * (sizeof(Element) + kNodeOverheadBytes);
  }
}

/// A class that cannot be taken apart counts as what its `Codec` says, or else sets `has_unseen`.
template <class T>
std::size_t held_bytes([[maybe_unused]] const T& value, [[maybe_unused]] bool& has_unseen) {
  std::size_t bytes = 0;
  [[maybe_unused]] const auto add = [&](const auto& part) {
    bytes += detail::held_bytes(part, has_unseen);
  };
  if constexpr (requires { Codec<T>::allocated_bytes(value); }) {
    return Codec<T>::allocated_bytes(value);
  } else if constexpr (std::is_trivially_destructible_v<T> || CopiesAsBytes<T>) {
    return 0;
  } else if constexpr (kFormOf<T> == Form::kWhole) {
    has_unseen = true;
  } else if constexpr (kFormOf<T> == Form::kTuple) {
    std::apply([&](const auto&... parts) { (add(parts), ...); }, value);
  } else if constexpr (kFormOf<T> == Form::kOptional) {
    if (value) add(*value);
  } else if constexpr (kFormOf<T> == Form::kVariant) {
    std::visit(add, value);
  } else if constexpr (kFormOf<T> == Form::kStruct) {
    for_each_field(value, add);
  } else if constexpr (kFormOf<T> == Form::kArray) {
    for (const auto& element : value) add(element);
  } else {
    bytes = bytes_of_slots(value);
    if constexpr (!CopiesAsBytes<typename T::value_type>) {
      for (const auto& element : value) add(element);
    }
  }
  return bytes;
}

/// What cannot be seen is taken to have a node for each stored byte.
template <class T>
std::size_t decoded_bytes(const T& value, std::size_t stored_bytes) {
  bool has_unseen = false;
  const std::size_t seen = std::max(stored_bytes, held_bytes(value, has_unseen));
  return seen + (has_unseen ? kLeastDequeBytes + (stored_bytes * kNodeOverheadBytes) : 0);
}

}  // namespace farheap::detail
