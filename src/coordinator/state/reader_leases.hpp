// Who reads each published heap. It is lost with the leader, and the next learns it from renewals.
//
// Only time in which this leader could have heard a renewal counts against a reader.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <string>

#include "base/clock.hpp"
#include "protocol/published_heap.hpp"

namespace farheap::coordinator {

class ReaderLeases {
 public:
  struct Lease {
    std::string label;
    Instant renewed_at;
  };
  using ByToken = std::map<std::uint64_t, Lease>;

  explicit ReaderLeases(Instant now) : listening_since_(now), ticked_at_(now), swept_at_(now) {}

  /// Call it at each tick. It ends the leases that have run out.
  void tick(Instant now, bool is_listening);
  /// This leader has published it, and so will have heard of every reader.
  void note_new(protocol::HeapId heap) { heaps_[heap].is_complete = true; }
  void renew(protocol::HeapId heap, const protocol::ReaderName& reader, Instant now);
  void end(protocol::HeapId heap, std::uint64_t token);
  void forget(protocol::HeapId heap) { heaps_.erase(heap); }

  const ByToken& of(protocol::HeapId heap) const;
  /// Whether the reader has a lease, or one more would be within `Policy::most_readers`.
  bool has_place(protocol::HeapId heap, std::uint64_t token, std::size_t most_readers) const;
  /// Whether any reader that `of` lacks has been silent for so long.
  bool knows_all(protocol::HeapId heap, Duration silence) const;

 private:
  struct Readers {
    ByToken leases;
    bool is_complete = false;
  };

  std::map<protocol::HeapId, Readers> heaps_;
  Instant listening_since_;
  Instant ticked_at_;
  Instant swept_at_;
};

}  // namespace farheap::coordinator
