// Turns a channel's incoming packets into authentic messages, in bounded memory. Not thread-safe.
//
// A message whose packets arrive together is joined and opened where it lies. Fragments that come
// apart wait in a few slots, and a new message takes the slot that has been quiet for longest.
#pragma once

#include <absl/functional/function_ref.h>

#include <bitset>
#include <span>
#include <vector>

#include "transport/sealing.hpp"

namespace farheap::transport {

class Reassembler {
 public:
  using OnMessage = absl::FunctionRef<void(std::string_view)>;
  static constexpr std::size_t kSlots = 16;

  Reassembler(ChannelId channel, const ChannelKeys::Key& key) : channel_(channel), opener_(key) {}

  /// Takes packets laid end to end, all of one length but the last, as UDP_GRO joins them. It
  /// overwrites them, and returns the number of messages that they completed.
  std::size_t add(std::span<char> packets, OnMessage on_message);
  void prefetch() const { opener_.prefetch(); }

 private:
  struct Slot {
    std::uint64_t counter = 0;
    std::uint8_t count = 0;
    std::bitset<64> present;
    std::uint64_t last_used = 0;  ///< Zero when free.
    std::size_t length = 0;
    std::vector<char> bytes;
  };

  /// Returns the sealed message if this fragment completes it.
  std::span<char> store(const PacketHeader& header, std::span<const char> fragment);
  Slot& slot_for(const PacketHeader& header);

  ChannelId channel_;
  Opener opener_;
  std::vector<Slot> slots_;
  std::uint64_t uses_ = 0;
};

}  // namespace farheap::transport
