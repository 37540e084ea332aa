// The order in which a thread gives the IDs of its run to the objects that it makes.
//
// An object's *position* counts up by one with each. In the plain order that is its ID. In the
// order by shard, each page of 1,024 IDs is used up one 64th of the hashes after another, so about
// 16 objects in a row share a shard. No ID is left out, and keys hash as they always do. Only speed
// depends on the order, so nothing records it. Thread-safe.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

namespace farheap::runtime {

/// Larger objects gain too little from company to be worth a guess, and would fill shards unevenly.
inline constexpr std::size_t kLargestNeighbourBytes = 2048;

class MakingOrder {
 public:
  static constexpr std::uint64_t kPageIds = 1024;
  static constexpr std::uint64_t kRunIds = 16 * kPageIds;

  static MakingOrder plain() { return MakingOrder(std::nullopt); }
  /// `seed` is that of the objects' container.
  static MakingOrder by_shard(std::uint64_t seed) { return MakingOrder(seed); }

  bool is_plain() const { return !seed_; }

  /// These two sort the page, which takes a few microseconds, unless this thread has lately.
  std::uint64_t id_at(std::uint64_t position) const;
  std::uint64_t position_of(std::uint64_t id) const;
  /// Whether they would not have to.
  bool has_page_of(std::uint64_t id) const;

  /// These take about 64 hashes for each step.
  std::uint64_t after(std::uint64_t id) const;
  std::uint64_t before(std::uint64_t id) const;
  /// How much later `to` was made. Nothing if that is over `most` either way, or is unlikely not
  /// to be.
  std::optional<int> distance(std::uint64_t from, std::uint64_t to, int most) const;

 private:
  explicit MakingOrder(std::optional<std::uint64_t> seed) : seed_(seed) {}

  std::optional<std::uint64_t> seed_;
};

}  // namespace farheap::runtime
