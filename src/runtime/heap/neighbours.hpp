// Learns which objects a thread uses soon after a miss, among those made just before and after the
// one that missed, so that later misses can bring them along.
//
// It learns from the accesses, whether or not anything was fetched for them. So it fetches nothing
// to find out, and a thread that uses no neighbours never gets any. Not thread-safe.
#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <cstddef>
#include <cstdint>

#include "runtime/formats/making_order.hpp"

namespace farheap::runtime {

class Neighbours {
 public:
  /// On each side.
  static constexpr int kReach = 16;
  using Ids = absl::InlinedVector<std::uint64_t, 2 * std::size_t{kReach}>;

  /// Call it for each access, with whether that had to wait.
  void visit(const MakingOrder& order, std::uint64_t id, std::size_t value_bytes, bool missed);
  /// Appends those that a miss of this object should bring.
  void list(const MakingOrder& order, std::uint64_t id, Ids& ids) const;

 private:
  /// Bit 0 is the nearest neighbour.
  using Set = std::uint16_t;
  struct Side {
    void end_round();

    std::array<std::uint8_t, kReach> uses{};
    Set wanted = 0;
  };
  /// Where the thread has gone since a miss.
  struct Trail {
    std::uint64_t last_id = 0;
    int distance = 0;
    Set used_later = 0;
    Set used_earlier = 0;
  };

  bool try_extend(Trail& trail, const MakingOrder& order, std::uint64_t id);

  /// By page. Tasks that take turns have one each.
  std::array<Trail, 64> trails_{};
  Side later_;
  Side earlier_;
  int misses_in_round_ = 0;
};

}  // namespace farheap::runtime
