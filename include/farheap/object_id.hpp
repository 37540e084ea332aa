// The name of a far object.
#pragma once

#include <compare>
#include <cstdint>
#include <string_view>

namespace farheap {

/// Names an object, whatever its type.
struct ObjectId {
  std::uint64_t heap = 0;
  std::uint64_t number = 0;

  friend auto operator<=>(const ObjectId&, const ObjectId&) = default;
  std::string_view key() const { return {reinterpret_cast<const char*>(&number), sizeof number}; }
};

}  // namespace farheap
