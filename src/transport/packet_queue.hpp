// Datagrams in the order in which they fall due. Bounded, and it never waits: like a router, it
// drops what does not fit. Buffers are recycled, so steady traffic allocates nothing.
#pragma once

#include <span>
#include <vector>

#include "base/clock.hpp"
#include "transport/datagram_server.hpp"

namespace farheap::transport {

class PacketQueue {
 public:
  struct Entry {
    std::span<char> bytes() { return {buffer.data(), length}; }

    Instant due;
    std::uint64_t order = 0;
    ReturnPath path;
    std::size_t length = 0;
    std::vector<char> buffer;
  };

  /// Returns space for the next datagram, to be filled and then committed.
  std::span<char> stage(std::size_t length);
  /// False if the queue is full.
  bool commit(Instant due, const ReturnPath& path);
  /// Removes up to `most` entries that are due. They last until the next call of this.
  std::span<Entry> take_due(Instant now, std::size_t most);

  bool empty() const { return waiting_.empty(); }
  Instant next_due() const { return empty() ? Instant::max() : waiting_.front().due; }

 private:
  Entry staged_;
  std::vector<Entry> waiting_;  ///< A heap, soonest first.
  std::vector<Entry> taken_;
  std::vector<std::vector<char>> spare_buffers_;
  std::size_t held_bytes_ = 0;
  std::uint64_t next_order_ = 0;
};

}  // namespace farheap::transport
