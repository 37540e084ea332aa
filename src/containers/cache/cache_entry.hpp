// How a cache entry is stored: its key or a digest of that behind a prefix, and its value behind a
// header.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <string_view>

#include "farheap/codec.hpp"
#include "farheap/detail/cache_core.hpp"

namespace farheap::containers {

/// At least two bytes long, so it is never one of a checkpoint's.
class EntryKey {
 public:
  static constexpr std::string_view kPrefix = "e:";

  /// For a key that leaves no room for that one. Its length and its digest follow.
  static constexpr std::string_view kLongPrefix = "d:";

  EntryKey() = default;
  explicit EntryKey(std::string_view key) : bytes_(kPrefix.begin(), kPrefix.end()) {
    if (key.size() > kMaxKeyBytes - kPrefix.size()) [[unlikely]] {
      digest(key);
    } else {
      bytes_.resize(kPrefix.size() + key.size());  // GCC 12 warns wrongly of `insert`.
      key.copy(bytes_.data() + kPrefix.size(), key.size());
    }
  }
  operator std::string_view() const { return {bytes_.data(), bytes_.size()}; }

  static bool is_long(std::string_view stored) { return stored.starts_with(kLongPrefix); }
  static bool is_entry(std::string_view stored) {
    return stored.starts_with(kPrefix) || is_long(stored);
  }
  /// The length of the key that the program gave.
  static std::uint64_t user_bytes(std::string_view stored) {
    return is_long(stored) ? Stored<std::uint64_t>::load(
                                 stored.substr(kLongPrefix.size(), sizeof(std::uint64_t)))
                           : stored.size() - kPrefix.size();
  }

 private:
  void digest(std::string_view key);

  absl::InlinedVector<char, 56> bytes_;
};

struct EntryHeader {
  /// Matches the entry's record in the eviction log.
  std::uint64_t ticket : 63 = 0;
  /// Read or overwritten since the policy last looked at it.
  std::uint64_t used : 1 = 0;
  /// Wall-clock time, because it must mean the same after a restart on another machine.
  std::int64_t expires_ms = kNever;

  static constexpr std::int64_t kNever = INT64_MAX;
  /// Of a put that a clear found waiting. To store it is to erase its key.
  static constexpr std::int64_t kCleared = 0;

  static EntryHeader of(std::string_view entry) {
    return Stored<EntryHeader>::load(entry.substr(0, sizeof(EntryHeader)));
  }
  static EntryHeader& in(WritePin& entry) {
    return *reinterpret_cast<EntryHeader*>(entry.bytes().data());
  }
  static std::int64_t now_ms() {
    const auto now = std::chrono::system_clock::now().time_since_epoch();
    return std::chrono::duration_cast<std::chrono::milliseconds>(now).count();
  }
  static std::int64_t expiry_after(TimeToLive lifetime) {
    if (!lifetime) return kNever;
    const std::int64_t now = now_ms();
    return now + std::clamp<std::int64_t>(lifetime->count(), 0, kNever - now);
  }

  bool expired() const { return expires_ms != kNever && now_ms() >= expires_ms; }
};

/// What an entry counts against the capacity.
inline std::uint64_t entry_charge(std::string_view stored_key, std::size_t stored_bytes) {
  return EntryKey::user_bytes(stored_key) + stored_bytes - sizeof(EntryHeader) +
         kCacheEntryOverheadBytes;
}

}  // namespace farheap::containers
