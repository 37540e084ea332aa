// The two halves of one direction of a channel. They share no state, and neither is thread-safe.
#pragma once

#include <optional>
#include <span>
#include <string_view>

#include "transport/cipher.hpp"
#include "transport/packet.hpp"
#include "transport/replay_window.hpp"

namespace farheap::transport {

class Sealer {
 public:
  Sealer(ChannelId channel, const ChannelKeys::Key& key) : channel_(channel), cipher_(key) {}

  /// Writes the message's packets end to end: train_bytes(message.size()) in all.
  void seal(std::string_view message, char* train);
  void prefetch() const { cipher_.prefetch(); }

 private:
  ChannelId channel_;
  std::uint64_t next_counter_ = 0;
  Cipher cipher_;
};

class Opener {
 public:
  explicit Opener(const ChannelKeys::Key& key) : cipher_(key) {}

  bool is_fresh(std::uint64_t counter) const { return window_.is_fresh(counter); }
  /// Decrypts a message's joined fragments in place. Empty if they are altered or replayed.
  std::optional<std::string_view> open(std::uint64_t counter, std::span<char> sealed);
  void prefetch() const { cipher_.prefetch(); }

 private:
  Cipher cipher_;
  ReplayWindow window_;
};

}  // namespace farheap::transport
