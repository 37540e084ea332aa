// Keys and small records as their own bytes.
#pragma once

#include <string_view>
#include <type_traits>

namespace farheap::containers {

/// The view lasts as long as `value` does.
template <class T>
  requires std::has_unique_object_representations_v<T>
std::string_view bytes_of(const T& value) {
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

}  // namespace farheap::containers
