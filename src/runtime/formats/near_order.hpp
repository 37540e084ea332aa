// How the IDs of objects that are placed near others are laid out.
//
// A run of IDs is used one page after another. Within a page each *band* goes up through the IDs
// that hash to it, as objects are wanted there. Only speed depends on this. Thread-safe.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>

#include "farheap/object_id.hpp"
#include "protocol/object.hpp"
#include "runtime/formats/making_order.hpp"

namespace farheap::runtime {

class NearOrder {
 public:
  static constexpr std::uint32_t kMostBands = 256;

  /// `seed` is that of the objects' container.
  NearOrder(std::uint64_t seed, std::uint32_t shard_count)
      : seed_(seed), bands_(std::min(shard_count, kMostBands)) {}

  /// A band is a shard, unless there are very many.
  std::uint32_t bands() const { return bands_; }
  std::uint32_t band_of(std::uint64_t id) const {
    return protocol::shard_of(protocol::key_hash(seed_, ObjectId{0, id}.key()), bands_);
  }
  /// A power of two. A page starts at a multiple of it.
  std::uint64_t page_ids() const {
    return std::max(MakingOrder::kPageIds, std::bit_ceil(bands_ * kIdsOfBandInPage));
  }

 private:
  static constexpr std::uint64_t kIdsOfBandInPage = 16;

  std::uint64_t seed_;
  std::uint32_t bands_;
};

}  // namespace farheap::runtime
