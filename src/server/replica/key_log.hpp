// A queue of the names and versions of objects, packed into one buffer.
//
// An entry's number never changes, so it can serve as a cursor. An empty log holds little memory.
#pragma once

#include <algorithm>
#include <cstdint>
#include <cstring>
#include <optional>
#include <string>
#include <string_view>

#include "protocol/data_messages.hpp"
#include "server/store/slot.hpp"

namespace farheap::server {

class KeyLog {
 public:
  struct Entry {
    protocol::Version version;
    protocol::ContainerId container = 0;
    bool erased = false;
    std::string_view key;  // Lasts until the log changes.

    std::size_t bytes() const { return kHeaderBytes + key.size(); }
  };

  bool empty() const { return start_ == size_; }

  void push(const Entry& entry) {
    if (size_ + entry.bytes() > buffer_.size()) make_room(entry.bytes());
    char* at = protocol::store(buffer_.data() + size_, entry.version.owner_epoch);
    at = protocol::store(protocol::store(at, entry.version.number), entry.container);
    at = protocol::store(at, static_cast<std::uint16_t>(entry.key.size()));
    protocol::store_bytes(protocol::store(at, entry.erased), entry.key);
    size_ += entry.bytes();
  }

  /// Fetches where the next few pops will read, and the next few pushes write.
  void prefetch_ends() const {
    prefetch_bytes(buffer_.data() + start_, std::min(size_ - start_, kAheadBytes));
    prefetch_bytes(buffer_.data() + size_, std::min(buffer_.size() - size_, kAheadBytes));
  }

  Entry front() const { return at(start_); }

  /// Offers the entries from number `first` on until `take(entry)` returns false. Returns the
  /// number of the entry that was turned down, if any.
  template <class Take>
  std::optional<std::uint64_t> read_from(std::uint64_t first, Take&& take) const {
    std::uint64_t number = popped_;
    for (std::size_t offset = start_; offset < size_; ++number) {
      const Entry entry = at(offset);
      if (number >= first && !take(entry)) return number;
      offset += entry.bytes();
    }
    return std::nullopt;
  }

  void pop() {
    start_ += front().bytes();
    ++popped_;
    if (!empty()) return;
    start_ = size_ = 0;
    if (buffer_.size() > kKeptBytes) std::string().swap(buffer_);
  }

 private:
  static constexpr std::size_t kHeaderBytes = 27;
  static constexpr std::size_t kAheadBytes = 8 * kCacheLineBytes;
  static constexpr std::size_t kKeptBytes = 4096;

  Entry at(std::size_t offset) const {
    const char* at = buffer_.data() + offset;
    return {.version = {protocol::load<std::uint64_t>(at), protocol::load<std::uint64_t>(at + 8)},
            .container = protocol::load<protocol::ContainerId>(at + 16),
            .erased = protocol::load<bool>(at + 26),
            .key = {at + kHeaderBytes, protocol::load<std::uint16_t>(at + 24)}};
  }

  void make_room(std::size_t bytes) {
    std::memmove(buffer_.data(), buffer_.data() + start_, size_ - start_);
    size_ -= start_;
    start_ = 0;
    buffer_.resize(std::max(buffer_.size(), (2 * size_) + bytes));
  }

  std::string buffer_;
  std::size_t start_ = 0;
  std::size_t size_ = 0;
  std::uint64_t popped_ = 0;
};

}  // namespace farheap::server
