// A queue of the names and versions of objects, packed into a chain of chunks.
//
// No call copies the log, however long it grows. An entry's number never changes, so it can serve
// as a cursor. A flipped bit ends the server before it is acted on.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <memory_resource>
#include <optional>
#include <string_view>

#include "protocol/data_messages.hpp"
#include "server/store/object.hpp"
#include "server/store/sealed_lock.hpp"

namespace farheap::server {

class KeyLog {
 public:
  struct Entry {
    protocol::Version version;
    protocol::ContainerId container = 0;
    bool erased = false;
    std::string_view key;  // Lasts until the entry is popped.
    /// An older version, which whoever pops the entry must retire.
    Object* replaced = nullptr;
    bool same_size = false;  // As the version that replaced it.

    std::size_t bytes() const { return kHeaderBytes + key.size(); }
  };

  explicit KeyLog(std::pmr::memory_resource& memory) : memory_(memory) {}
  KeyLog(const KeyLog&) = delete;
  KeyLog& operator=(const KeyLog&) = delete;
  ~KeyLog() { clear(); }

  bool empty() const { return bytes_ == 0; }
  std::size_t bytes() const { return bytes_; }

  void push(const Entry& entry) {
    const std::size_t bytes = entry.bytes();
    if (static_cast<std::size_t>(limit_ - end_) < bytes) add_chunk(bytes);
    char* at = protocol::store(end_, entry.version.owner_epoch);
    at = protocol::store(protocol::store(at, entry.version.number), entry.container);
    at = protocol::store(at, std::bit_cast<std::uint64_t>(entry.replaced));
    at = protocol::store(
        at, static_cast<std::uint16_t>(entry.key.size() | (entry.erased ? kErased : 0) |
                                       (entry.same_size ? kSameSize : 0)));
    at = protocol::store(at, column_parity({end_, at}));
    end_ = protocol::store_bytes(protocol::store(at, column_parity(entry.key)), entry.key);
    bytes_ += bytes;
    ++pushed_;
  }

  /// Fetches where the next few pops will read, and the next few pushes write.
  void prefetch_ends() const {
    prefetch_bytes(start_, std::min(bytes_, kAheadBytes));
    prefetch_bytes(end_, std::min<std::size_t>(limit_ - end_, kAheadBytes));
  }

  /// For an entry that is saved. Only a tombstone's key is then of any use, so no other is checked.
  Entry front() const {
    const Entry entry = entry_at(start_);
    if (entry.erased) check_key(entry);
    return entry;
  }
  /// For a front that the caller has just read, and so checked.
  void pop() {
    const std::size_t bytes = kHeaderBytes + (size_and_flags_at(start_) % kSameSize);
    start_ += bytes;
    bytes_ -= bytes;
    ++popped_;
    if (start_ == end_of(*first_)) leave_first_chunk();
  }
  void clear();
  /// A log that has been emptied keeps a small chunk for the next entries, until this.
  void free_if_empty() {
    if (empty()) clear();
  }

  /// Offers the entries from number `first` on until `take(entry)` returns false. Returns the
  /// number of the entry that was turned down, if any.
  template <class Take>
  std::optional<std::uint64_t> read_from(std::uint64_t first, Take&& take) const {
    for (Chunk* chunk = first_; chunk != nullptr; chunk = chunk->next) {
      if (chunk->next != nullptr && chunk->next->first_number <= first) continue;
      std::uint64_t number = chunk == first_ ? popped_ : chunk->first_number;
      for (const char* at = chunk == first_ ? start_ : chunk->entries(); at != end_of(*chunk);) {
        const Entry entry = entry_at(at);
        check_key(entry);
        if (number >= first && !take(entry)) return number;
        at += entry.bytes();
        ++number;
      }
    }
    return std::nullopt;
  }

 private:
  // The version, the container, `replaced`, the key's size under two flags, a parity byte for all
  // that, and one for the key.
  static constexpr std::size_t kHeaderBytes = 36;
  static constexpr unsigned kSameSize = 1U << 14;
  static constexpr unsigned kErased = 1U << 15;
  static_assert(protocol::kMaxKeyBytes < kSameSize);
  static constexpr std::size_t kAheadBytes = 8 * kCacheLineBytes;

  struct Chunk {
    char* entries() { return reinterpret_cast<char*>(this + 1); }

    Chunk* next;
    char* end;  // Set once it is not the last.
    std::uint64_t first_number;
    std::size_t bytes;
  };

  static bool has_even_columns(const char* at, std::size_t bytes) {
    return column_parity({at, bytes}) == 0;
  }
  static void check_key(const Entry& entry) {
    FARHEAP_CHECK(has_even_columns(entry.key.data() - 1, entry.key.size() + 1));
  }
  static unsigned size_and_flags_at(const char* at) {
    return protocol::load<std::uint16_t>(at + 32);
  }
  static Entry entry_at(const char* at) {
    FARHEAP_CHECK(has_even_columns(at, kHeaderBytes - 1));
    const unsigned size_and_flags = size_and_flags_at(at);
    const std::string_view key(at + kHeaderBytes, size_and_flags % kSameSize);
    return {.version = {protocol::load<std::uint64_t>(at), protocol::load<std::uint64_t>(at + 8)},
            .container = protocol::load<protocol::ContainerId>(at + 16),
            .erased = (size_and_flags & kErased) != 0,
            .key = key,
            .replaced = std::bit_cast<Object*>(protocol::load<std::uint64_t>(at + 24)),
            .same_size = (size_and_flags & kSameSize) != 0};
  }
  const char* end_of(const Chunk& chunk) const { return &chunk == last_ ? end_ : chunk.end; }
  void add_chunk(std::size_t entry_bytes);
  void leave_first_chunk();
  void free_first_chunk();

  std::pmr::memory_resource& memory_;
  Chunk* first_ = nullptr;
  Chunk* last_ = nullptr;
  char* start_ = nullptr;  // In the first chunk.
  char* end_ = nullptr;    // In the last, as is the limit.
  char* limit_ = nullptr;
  std::size_t bytes_ = 0;
  std::uint64_t pushed_ = 0;
  std::uint64_t popped_ = 0;
};

}  // namespace farheap::server
