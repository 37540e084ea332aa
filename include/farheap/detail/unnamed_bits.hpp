// GCC takes a type with unnamed bit-fields for one with no padding, and so lets it be a key. Those
// bits are stored as zeros, so that equal keys have equal bytes. Clang refuses such keys.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <span>
#include <type_traits>

namespace farheap::detail {

/// It is never larger than a key can be.
template <class T>
concept MayHaveUnnamedBits =
    !std::is_scalar_v<T> && std::has_unique_object_representations_v<T> && sizeof(T) <= 1024;

/// A one for each bit of a `T` that is part of its value.
template <MayHaveUnnamedBits T>
std::array<unsigned char, sizeof(T)> value_bits() {
  alignas(T) std::array<unsigned char, sizeof(T)> bits;
  bits.fill(0xFF);
#ifndef __clang__
  __builtin_clear_padding(reinterpret_cast<std::remove_cv_t<T>*>(bits.data()));
#endif
  return bits;
}

template <class T>
bool has_unnamed_bits() {
  if constexpr (MayHaveUnnamedBits<T>) {
    static const bool found =
        std::ranges::any_of(value_bits<T>(), [](unsigned char bits) { return bits != 0xFF; });
    return found;
  }
  return false;
}

/// `values` has the bytes of any number of `T`s. An empty class is all padding.
template <class T>
void clear_unused_bits(std::span<char> values) {
  if constexpr (std::is_empty_v<T>) {
    std::ranges::fill(values, 0);
  } else if constexpr (MayHaveUnnamedBits<T>) {
    if (!has_unnamed_bits<T>()) return;
    const auto used = value_bits<T>();
    for (std::size_t i = 0; i < values.size(); ++i) values[i] &= used[i % sizeof(T)];
  }
}

}  // namespace farheap::detail
