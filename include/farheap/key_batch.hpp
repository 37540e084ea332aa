// Up to 64 keys of one container that are found together and then visited, so that their cache
// misses and their fetches overlap. It holds no pin. One thread or task uses it, while the
// container's handle lasts.
#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

#include "farheap/function_ref.hpp"
#include "farheap/object_space.hpp"

namespace farheap {

class KeyBatch {
 public:
  static constexpr std::size_t kMostKeys = 64;
  enum class Order : std::uint8_t { kAsGiven, kLocalFirst };

  /// Starts fetching those that are remote, and returns without waiting. The keys are not kept.
  void look_up(const ObjectSpace& space, std::span<const std::string_view> keys, Access access);
  /// Calls `visit(index)` once for each key. That makes the access, of any kind.
  void visit(Order order, FunctionRef<void(std::size_t)> visit) const;

 private:
  friend class runtime::CoreSpace;
  struct Place {
    const std::atomic<std::uint64_t>* slot;
    std::uint64_t content;
  };

  /// It leaves resident objects past the first `loaded_keys` for `visit` to load.
  void find_or_fetch(std::span<const std::string_view> keys, Access access, std::size_t most_bytes,
                     std::size_t loaded_keys);
  /// Those of the candidates that were found in the same slot as this key. Each is a bit.
  std::uint64_t same_as(std::size_t index, std::uint64_t candidates) const;

  runtime::CoreSpace* space_ = nullptr;
  std::size_t count_ = 0;
  std::uint64_t remote_ = 0;
  /// Other threads are using these. Loading one ahead would take it from its holder.
  std::uint64_t contended_ = 0;
  std::array<Place, kMostKeys> places_;
};

}  // namespace farheap
