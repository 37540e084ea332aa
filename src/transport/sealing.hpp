// The two halves of one direction of a channel. They share no state, and neither is thread-safe.
#pragma once

#include <optional>
#include <span>
#include <string_view>

#include "transport/cipher.hpp"
#include "transport/packet.hpp"
#include "transport/replay_window.hpp"

namespace farheap::transport {

/// The cipher of one generation of a channel's key. Generation 0 is the key itself.
struct KeyGeneration {
  KeyGeneration(const ChannelKeys::Key& root, std::uint64_t generation);

  std::uint64_t number;
  Cipher cipher;
};

class Sealer {
 public:
  Sealer(ChannelId channel, const ChannelKeys::Key& key)
      : channel_(channel), key_(key, 0), root_(key) {}

  /// Writes the message's packets end to end: train_bytes(message.size()) in all.
  void seal(std::string_view message, char* train) { seal_as(next_number_++, message, train); }
  /// For sealers that share a key. No number may ever be used twice among them.
  void seal_as(std::uint64_t number, std::string_view message, char* train);
  void prefetch() const { key_.cipher.prefetch(); }
  const void* key_schedule() const { return key_.cipher.key_schedule(); }

 private:
  ChannelId channel_;
  std::uint64_t next_number_ = 0;
  KeyGeneration key_;
  ChannelKeys::Key root_;
};

class Opener {
 public:
  explicit Opener(const ChannelKeys::Key& key) : key_(key, 0), root_(key) {}

  bool is_fresh(std::uint64_t counter) const { return window_.is_fresh(message_number(counter)); }
  /// Decrypts a message's joined fragments in place. Empty if they are altered or replayed.
  std::optional<std::string_view> open(std::uint64_t counter, std::span<char> sealed);
  void prefetch() const { key_.cipher.prefetch(); }
  const void* key_schedule() const { return key_.cipher.key_schedule(); }

 private:
  bool open_under_other_key(std::uint64_t counter, std::span<char> sealed);

  KeyGeneration key_;
  ReplayWindow window_;
  /// The one before, for messages that were overtaken, or else one that a forger has named.
  std::optional<KeyGeneration> other_key_;
  ChannelKeys::Key root_;
};

}  // namespace farheap::transport
