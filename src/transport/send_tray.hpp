// Where a busy worker leaves sealed replies for an idle one to send.
//
// Sending is half of a small request's cost, and the one part that needs nothing of its channel. So
// workers share that, and no channel needs a lock. A tray has one owner, which opens and empties
// it.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <span>

#include "base/spin_lock.hpp"
#include "transport/packet_queue.hpp"

namespace farheap::transport {

class DatagramSocket;

class SendTray {
 public:
  static constexpr std::size_t kMostReplies = DatagramServer::kBatch / 2;

  /// From any thread. If the tray is open, swaps the replies for spent ones.
  bool fill(DatagramSocket& socket, std::span<PacketQueue::Entry> replies) {
    if (!change(State::kOpen, State::kFilling)) return false;
    socket_ = &socket;
    count_ = replies.size();
    std::ranges::swap_ranges(replies, replies_);
    state_.store(State::kFull, std::memory_order_release);
    return true;
  }
  void prefetch() const { prefetch_for_read(&state_); }

  void open() { change(State::kClosed, State::kOpen); }
  /// False if it has replies, or is about to.
  bool close() {
    return change(State::kOpen, State::kClosed) ||
           state_.load(std::memory_order_relaxed) == State::kClosed;
  }
  /// If it is full, calls `send(socket, replies)`, closes it and returns true.
  template <class Send>
  bool empty_into(Send send) {
    if (state_.load(std::memory_order_acquire) != State::kFull) return false;
    send(*socket_, std::span(replies_).first(count_));
    state_.store(State::kClosed, std::memory_order_relaxed);
    return true;
  }

 private:
  enum class State : std::uint8_t { kClosed, kOpen, kFilling, kFull };

  bool change(State from, State to) {
    return state_.load(std::memory_order_relaxed) == from &&
           state_.compare_exchange_strong(from, to);
  }

  alignas(kCacheLineBytes) std::atomic<State> state_{State::kClosed};
  alignas(kCacheLineBytes) DatagramSocket* socket_ = nullptr;
  std::size_t count_ = 0;
  std::array<PacketQueue::Entry, kMostReplies> replies_;
};

}  // namespace farheap::transport
