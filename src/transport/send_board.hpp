// The connections of one loop that have bytes to send, for any thread to take a slice of.
//
// They are served in turn. Whoever lets go of a sender's role lists it again if it has more.
#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <deque>
#include <memory>
#include <vector>

#include "base/role.hpp"
#include "base/spin_lock.hpp"

namespace farheap::transport {

class Sender;

class SendBoard {
 public:
  /// Does nothing if the sender is listed already, or cannot send.
  void list(const std::shared_ptr<Sender>& sender);
  std::size_t listed() const { return listed_.load(); }
  /// Sends a slice for the first in line, and returns whether it did.
  bool send_slice(std::size_t most_bytes, std::vector<char>& buffer);
  /// The same with one of the board's buffers. A thread gets the same one while that is free.
  bool send_slice(std::size_t most_bytes, std::size_t thread_number);

 private:
  struct alignas(kCacheLineBytes) Desk {
    Role role;
    std::vector<char> buffer;
  };

  std::shared_ptr<Sender> try_take_first();

  alignas(kCacheLineBytes) std::atomic<std::size_t> listed_{0};
  SpinLock lock_;
  std::deque<std::weak_ptr<Sender>> line_;
  std::array<Desk, 16> desks_;
};

}  // namespace farheap::transport
