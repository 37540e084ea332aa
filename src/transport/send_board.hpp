// The connections of one loop that have bytes to send, for any thread to take a slice of.
//
// They are served in turn. Whoever lets go of a sender's role lists it again if it has more. A send
// costs less on the core that made the socket's last, so threads that come round regularly leave
// each connection to its *regular* for a while.
#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <vector>

#include "base/clock.hpp"
#include "base/role.hpp"
#include "base/spin_lock.hpp"

namespace farheap::transport {

class Sender;
enum class SendSteps : std::uint8_t;

class SendBoard {
 public:
  static constexpr Duration kWaitForRegular = std::chrono::microseconds(150);

  /// Does nothing if the sender is listed already, or cannot send.
  void list(const std::shared_ptr<Sender>& sender);
  std::size_t listed() const { return listed_.load(); }
  /// Sends a slice for the first in line, and returns whether it did.
  bool send_slice(std::size_t most_bytes, std::vector<char>& buffer);
  /// The same with one of the board's buffers. A thread gets the same one while that is free.
  bool send_slice(std::size_t most_bytes, std::size_t thread_number);

  /// These two are for a thread that will be back soon. A step seals a slice, or writes one.
  bool has_step_for(std::size_t thread_number, Instant now) const {
    return (regulars_.load(std::memory_order_relaxed) & only_thread(thread_number)) != 0 ||
           now >= first_open_at_.load(std::memory_order_relaxed);
  }
  bool take_step(std::size_t most_bytes, std::size_t thread_number, Instant now);

 private:
  using ThreadSet = std::uint64_t;
  struct Listing {
    std::weak_ptr<Sender> sender;
    ThreadSet regular;
    /// From then on it is any thread's.
    Instant open_at;
  };
  struct alignas(kCacheLineBytes) Desk {
    Role role;
    std::vector<char> buffer;
  };

  static ThreadSet only_thread(std::size_t number) { return ThreadSet{1} << (number % 64); }
  std::shared_ptr<Sender> try_take(ThreadSet thread, Instant now);
  bool serve(const std::shared_ptr<Sender>& sender, std::size_t most_bytes,
             std::vector<char>& buffer, SendSteps steps);
  template <class Use>
  bool at_desk(std::size_t thread_number, Use use);

  alignas(kCacheLineBytes) std::atomic<std::size_t> listed_{0};
  /// These two sum up the listings.
  std::atomic<ThreadSet> regulars_{0};
  std::atomic<Instant> first_open_at_{Instant::max()};
  SpinLock lock_;
  std::vector<Listing> line_;
  std::array<Desk, 16> desks_;
};

}  // namespace farheap::transport
