// Counts a heap's objects by the type of the pointers that reach them.
//
// An entry has no room for its type. So a table of fixed size has the types of one object in 2^n,
// and n rises until those that are resident fit. All of it is charged to the budget.
//
// Thread-safe. A race may lose an object from the table until its next access.
#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <mutex>
#include <string>
#include <typeinfo>
#include <utility>
#include <vector>

#include "farheap/stats.hpp"
#include "runtime/heap/counters.hpp"
#include "runtime/memory/store.hpp"

namespace farheap::runtime {

/// A container's figures, or a type's.
struct Usage {
  ContainerStats stats;
  std::uint64_t resident_bytes = 0;
};

class PointerTypes {
 public:
  explicit PointerTypes(Store& store);
  PointerTypes(const PointerTypes&) = delete;
  PointerTypes& operator=(const PointerTypes&) = delete;
  ~PointerTypes();

  /// Learns an object's type, and returns that type's counters.
  SpaceCounters& note(const std::type_info& type, std::uint64_t hash);
  /// The types beyond the first 63 are "(others)".
  std::vector<Usage> usages(HazardSlot& hazard) const;

 private:
  struct Type {
    Type(std::string spelling, std::uint64_t place, Arena& arena)
        : name(std::move(spelling)), number(place), counters(arena) {}

    const std::string name;
    const std::uint64_t number;
    SpaceCounters counters;
  };
  struct Known {
    /// It is only compared, since its library may have been unloaded.
    std::atomic<const std::type_info*> info{nullptr};
    Type* type = nullptr;
  };
  static constexpr std::size_t kMostTypes = 64;
  static constexpr std::size_t kWays = 16;

  Type& type_of(const std::type_info& info);
  Type& add_type(const std::type_info& info);
  bool is_sampled(std::uint64_t hash) const;
  void remember(std::uint64_t hash, const Type& type);

  Store& store_;
  std::atomic<unsigned> rarity_{0};
  std::array<Known, 16 * kMostTypes> known_;
  /// Each is zero, or an object's hash with its type's number in the top byte.
  std::array<std::atomic<std::uint64_t>, 512 * kWays> samples_{};
  mutable std::mutex mutex_;
  std::deque<Type> types_;
  std::int64_t charged_bytes_ = sizeof(PointerTypes);
};

}  // namespace farheap::runtime
