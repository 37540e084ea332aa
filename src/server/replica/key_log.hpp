// A queue of the names and versions of objects, and of what they replaced, packed into a chain of
// chunks.
//
// No call copies the log, however long it grows. An entry's number never changes, so it can serve
// as a cursor. A flipped bit is put right before it is acted on.
//
// An entry is *plain* unless it names a tombstone, or an object that lies outside the log. A chunk
// of plain entries is dropped without being read.
#pragma once

#include <algorithm>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <memory_resource>
#include <optional>
#include <string_view>

#include "base/short_crc32c.hpp"
#include "protocol/data_messages.hpp"
#include "server/store/object.hpp"

namespace farheap::server {

class KeyLog {
 public:
  struct Entry {
    protocol::Version version;
    protocol::ContainerId container = 0;
    bool erased = false;
    std::string_view key;  // Lasts until the entry is popped.
    /// An older version. Whoever pops the entry must retire it, unless it is a copy.
    Object* replaced = nullptr;
    /// Then `replaced` lies in the log, and lasts as long as the key.
    bool is_copy = false;

    std::size_t bytes() const { return sizeof(Header) + key.size(); }
  };

  explicit KeyLog(std::pmr::memory_resource& memory) : memory_(memory) {}
  KeyLog(const KeyLog&) = delete;
  KeyLog& operator=(const KeyLog&) = delete;
  ~KeyLog() { clear(); }

  bool empty() const { return pushed_.entries == popped_.entries; }
  /// Without the copies.
  std::size_t bytes() const { return pushed_.bytes - popped_.bytes; }
  std::int64_t footprint_of_copies() const { return pushed_.footprint - popped_.footprint; }

  [[gnu::always_inline]] void push(const Entry& entry) {
    if (room() < entry.bytes()) add_chunk(entry.bytes());
    if (entry.erased || entry.replaced != nullptr) last_is_dropped_at_ = kNever;
    append(entry, std::bit_cast<std::uint64_t>(entry.replaced), entry.erased ? kErased : 0);
  }

  /// A short log takes no larger chunk for a copy, since a server may have a million logs.
  bool takes_copy(std::size_t key_bytes, std::size_t value_bytes) const {
    const std::size_t bytes = bytes_with_copy(key_bytes, value_bytes);
    return bytes <= kMostBytesWithCopy &&
           (bytes <= room() || pushed_.entries - popped_.entries >= kShortLogEntries);
  }
  /// Adds an overwrite with a copy of `entry.replaced`, whose value is of that size.
  [[gnu::always_inline]] void push_copy(const Entry& entry, std::size_t value_bytes) {
    const std::size_t key_bytes = entry.key.size();
    if (const std::size_t bytes = bytes_with_copy(key_bytes, value_bytes); room() < bytes)
      add_chunk(bytes);
    append(entry, value_bytes, kHasCopy);
    pushed_.footprint += static_cast<std::int64_t>(protocol::footprint(key_bytes, value_bytes));
    char* const copy = aligned(end_);
    const std::size_t copy_bytes = sizeof(Object) + key_bytes + value_bytes;
    end_ = copy + copy_bytes;
    prefetch_bytes(end_ + kAheadBytes, kAheadBytes);
    entry.replaced->copy_to(copy, copy_bytes);
  }

  /// Fetches where the next few pops will read, and the next few pushes write.
  void prefetch_ends() const {
    if (first_ == nullptr) return;
    prefetch_for_read(first_);
    prefetch_bytes(start_, std::min(bytes(), kAheadBytes));
    prefetch_bytes(end_, std::min(room(), 2 * kAheadBytes));
  }

  /// For an entry that is saved. Only a tombstone's key is then of any use, so no other is checked.
  Entry front() const {
    const Entry entry = read(start_).entry;
    if (entry.erased) check_key(start_);
    return entry;
  }
  void pop() { pop(read(start_)); }
  /// Pops plain entries up to that version. Returns whether the next is no newer, but not plain.
  bool pop_plain(protocol::Version through);
  void clear();
  /// A log that has been emptied keeps a chunk for the next entries, until this.
  void free_if_empty() {
    if (empty()) clear();
  }

  /// Offers the entries from number `first` on until `take(entry)` returns false. Returns the
  /// number of the entry that was turned down, if any.
  template <class Take>
  std::optional<std::uint64_t> read_from(std::uint64_t first, Take&& take) const {
    std::uint64_t number = popped_.entries;
    for (Chunk* chunk = first_; chunk != nullptr; chunk = chunk->next) {
      const Summary summary = summary_of(*chunk);
      if (summary.pushed.entries <= first) number = summary.pushed.entries;
      for (char* at = chunk == first_ ? start_ : chunk->entries(); number < summary.pushed.entries;
           ++number) {
        const Stored stored = read(at);
        check_key(at);
        if (number >= first && !take(stored.entry)) return number;
        at = stored.end;
      }
    }
    return std::nullopt;
  }

 private:
  /// The key follows it, and then any copy.
  struct Header {
    std::uint64_t number;
    protocol::ContainerId container;
    std::uint64_t replaced;  // Its address, or the size of a copy's value.
    std::uint32_t owner_epoch;
    std::uint32_t size_and_flags;  // Of the key.
    std::uint32_t key_checksum;
    std::uint32_t checksum;  // Of the fields above.
  };

  struct Totals {
    std::uint64_t entries = 0;
    std::size_t bytes = 0;
    std::int64_t footprint = 0;
  };

  struct Summary {
    Totals pushed;                 // By the chunk's end.
    protocol::Version dropped_at;  // The watermark at which it can go unread.
  };

  struct Chunk {
    char* entries() { return reinterpret_cast<char*>(this + 1); }

    Chunk* next;
    std::uint32_t bytes;
    std::uint32_t summary_checksum;
    Summary summary;  // Set once it is not the last.
  };

  struct Stored {
    Entry entry;
    char* end;
    std::int64_t footprint = 0;
  };

  static constexpr unsigned kHasCopy = 1U << 14;
  static constexpr unsigned kErased = 1U << 15;
  static_assert(protocol::kMaxKeyBytes < kHasCopy && Object::kMaxOwnerEpoch == UINT32_MAX);
  static constexpr protocol::Version kNever{UINT64_MAX, UINT64_MAX};
  static constexpr std::size_t kAheadBytes = 8 * kCacheLineBytes;
  static constexpr std::size_t kMostBytesWithCopy = 2000;
  static_assert(kMostBytesWithCopy < kMaxSharedSlotBytes, "a copy has no pieces");
  static constexpr std::uint64_t kShortLogEntries = 6;

  static std::size_t bytes_with_copy(std::size_t key_bytes, std::size_t value_bytes) {
    return sizeof(Header) + key_bytes + alignof(Object) + sizeof(Object) + key_bytes + value_bytes;
  }
  static char* aligned(char* at) {
    return at + (-reinterpret_cast<std::uintptr_t>(at) % alignof(Object));
  }
  std::size_t room() const { return limit_ - end_; }

  static std::uint32_t checksum_of_key(std::string_view key) {
    if (key.size() != sizeof(std::uint64_t)) return crc32c(key);
    return crc32c_of(protocol::load<std::uint64_t>(key.data()));
  }
  /// A `Header` on the stack would be copied by wide loads, which wait for every earlier store.
  template <class... Field>
  [[gnu::always_inline]] static void write_header(char* at, Field... fields) {
    static_assert((sizeof fields + ...) == offsetof(Header, checksum));
    ((at = protocol::store(at, fields)), ...);
    protocol::store(at, crc32c_of(fields...));
  }
  [[gnu::always_inline]] void append(const Entry& entry, std::uint64_t replaced, unsigned flags) {
    char* at = end_;
    end_ += entry.bytes();
    ++pushed_.entries;
    pushed_.bytes += entry.bytes();
    if (entry.version > last_is_dropped_at_) last_is_dropped_at_ = entry.version;
    write_header(at, entry.version.number, entry.container, replaced,
                 static_cast<std::uint32_t>(entry.version.owner_epoch),
                 static_cast<std::uint32_t>(entry.key.size() | flags), checksum_of_key(entry.key));
    copy_key(at + sizeof(Header), entry.key);
  }

  static Header read_header(char* at);
  static void check_key(char* at);
  static Stored read(char* at);
  void pop(const Stored& front);
  Summary summary_of(Chunk& chunk) const;
  void add_chunk(std::size_t entry_bytes);
  void leave_first_chunk();
  void free_first_chunk();

  std::pmr::memory_resource& memory_;
  Chunk* first_ = nullptr;
  Chunk* last_ = nullptr;
  char* start_ = nullptr;  // In the first chunk.
  char* end_ = nullptr;    // In the last, as is the limit.
  char* limit_ = nullptr;
  Totals pushed_;
  Totals popped_;
  protocol::Version last_is_dropped_at_;
};

}  // namespace farheap::server
