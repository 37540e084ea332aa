// The fast path of a miss: one datagram names objects, and one sealed message returns them.
//
//   request: u64 id | u16 count | count x (u64 container | u16 key length | key)
//   reply:   u64 id | u16 count | u16 window | u8 load | count x item | [u8 busy]
//   item:    u8 status | if found: u32 checksum | u32 length | value
//                      | if too large: u32 length
//
// Items answer the request's keys in order, and a server only echoes the ID. Nothing here
// allocates, and parsers borrow their input. Either message may end with the extension that
// following.hpp gives.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

#include "protocol/object.hpp"
#include "protocol/wire.hpp"

namespace farheap::protocol {

/// Leaves room for the seal in one packet at MTU 1500, over IPv6 too.
inline constexpr std::size_t kMaxReadRequestBytes = 1400;
inline constexpr std::size_t kMaxReadReplyBytes = std::size_t{56} << 10;
/// Larger values are answered with `kUseStream`.
inline constexpr std::size_t kMaxDatagramValueBytes = std::size_t{40} << 10;

inline constexpr std::size_t kReadRequestHeaderBytes = 10;
inline constexpr std::size_t kReadKeyHeaderBytes = 10;
inline constexpr std::size_t kReadReplyHeaderBytes = 13;
inline constexpr std::size_t kFoundHeaderBytes = 9;
inline constexpr std::size_t kMaxReadItems =
    (kMaxReadRequestBytes - kReadRequestHeaderBytes) / kReadKeyHeaderBytes;

enum class ReadStatus : std::uint8_t {
  kFound,
  kAbsent,
  kDeferred,   // No room in this reply. Ask again.
  kUseStream,  // Too large for a datagram.
  kNotServed,  // The server holds no complete copy of the shard.
  kFenced,
  kLast = kFenced,
};

struct ReadKey {
  ContainerId container = 0;
  std::string_view key;
};

struct ReadItem {
  ReadStatus status = ReadStatus::kAbsent;
  std::uint32_t checksum = 0;
  std::string_view value;
  std::uint32_t large_bytes = 0;  // With `kUseStream`, so that the client can make room first.
};

/// How a server steers its clients.
struct LoadSignal {
  std::uint16_t window = 0;  // The requests that this client may have in flight here, at least 1.
  std::uint8_t load = 0;     // From 0 (no queue) to 255 (a long one).
  /// How much of the last few milliseconds the worker spent working. A reply may leave it out.
  std::uint8_t busy_percent = 0;
};

/// Fills a buffer of at most `kMaxReadRequestBytes`.
class ReadRequestBuilder {
 public:
  explicit ReadRequestBuilder(std::span<char> buffer) : buffer_(buffer) {}

  /// False if the key does not fit. Any one key fits an empty request of the full size.
  [[nodiscard]] bool add(ContainerId container, std::string_view key) {
    const std::size_t bytes = kReadKeyHeaderBytes + key.size();
    if (size_ + bytes > buffer_.size()) return false;
    char* at = store(buffer_.data() + size_, container);
    store_bytes(store(at, static_cast<std::uint16_t>(key.size())), key);
    size_ += bytes;
    ++count_;
    return true;
  }

  std::size_t count() const { return count_; }

  /// Room for so many bytes after the last key, or null.
  char* extend(std::size_t bytes) {
    if (bytes > buffer_.size() - size_) return nullptr;
    size_ += bytes;
    return buffer_.data() + size_ - bytes;
  }

  /// A hash of the keys so far. With it in the ID, a reply cannot pass for that of other keys.
  std::uint64_t digest(std::uint64_t seed) const {
    return key_hash(seed,
                    {buffer_.data() + kReadRequestHeaderBytes, size_ - kReadRequestHeaderBytes});
  }

  std::string_view finish(std::uint64_t id) {
    store(store(buffer_.data(), id), count_);
    return {buffer_.data(), size_};
  }

 private:
  std::span<char> buffer_;
  std::size_t size_ = kReadRequestHeaderBytes;
  std::uint16_t count_ = 0;
};

class ReadRequestParser {
 public:
  explicit ReadRequestParser(std::string_view request) : reader_(request) {
    valid_ = reader_.get(id_) && reader_.get(count_) && count_ <= kMaxReadItems;
  }

  bool valid() const { return valid_; }
  std::uint64_t id() const { return id_; }
  std::size_t count() const { return count_; }

  /// Call it `count()` times. False if the request is malformed.
  [[nodiscard]] bool next(ReadKey& item) {
    std::uint16_t length = 0;
    return reader_.get(item.container) && reader_.get(length) && length <= kMaxKeyBytes &&
           reader_.get_bytes(length, item.key);
  }
  /// Call it after the last key.
  std::string_view extension() const { return reader_.rest(); }

 private:
  WireReader reader_;
  std::uint64_t id_ = 0;
  std::uint16_t count_ = 0;
  bool valid_ = false;
};

/// Fills a buffer of `kMaxReadReplyBytes` with exactly `count` items. It always keeps room for the
/// statuses of those still to come.
class ReadReplyBuilder {
 public:
  ReadReplyBuilder(std::span<char> buffer, std::size_t count)
      : buffer_(buffer), count_(static_cast<std::uint16_t>(count)), to_come_(count) {}

  void add_status(ReadStatus status) {
    store(buffer_.data() + size_++, status);
    --to_come_;
  }

  void add_too_large(std::size_t value_bytes) {
    if (size_ + sizeof(std::uint32_t) + to_come_ > buffer_.size())
      return add_status(ReadStatus::kDeferred);
    add_status(ReadStatus::kUseStream);
    store(buffer_.data() + size_, static_cast<std::uint32_t>(value_bytes));
    size_ += sizeof(std::uint32_t);
  }

  /// Adds the value, or else says why not.
  void add_found(std::uint32_t checksum, std::string_view value) {
    const std::size_t bytes = kFoundHeaderBytes + value.size();
    if (value.size() > kMaxDatagramValueBytes) {
      add_too_large(value.size());
    } else if (size_ + bytes + (to_come_ - 1) > buffer_.size()) {
      add_status(ReadStatus::kDeferred);
    } else {
      char* at = store(store(buffer_.data() + size_, ReadStatus::kFound), checksum);
      store_bytes(store(at, static_cast<std::uint32_t>(value.size())), value);
      size_ += bytes;
      --to_come_;
    }
  }

  /// These two are for after the last item. The second gives room for so many bytes, or null.
  std::size_t room() const {
    return buffer_.size() - std::min(size_ + 1 + extension_bytes_, buffer_.size());
  }
  char* extend(std::size_t bytes) {
    if (to_come_ != 0 || bytes > room()) return nullptr;
    extension_bytes_ += bytes;
    return buffer_.data() + size_ + 1 + extension_bytes_ - bytes;
  }

  std::string_view finish(std::uint64_t id, LoadSignal signal) {
    store(store(store(store(buffer_.data(), id), count_), signal.window), signal.load);
    if ((signal.busy_percent == 0 && extension_bytes_ == 0) || size_ == buffer_.size())
      return {buffer_.data(), size_};
    store(buffer_.data() + size_, signal.busy_percent);
    return {buffer_.data(), size_ + 1 + extension_bytes_};
  }

 private:
  std::span<char> buffer_;
  std::size_t size_ = kReadReplyHeaderBytes;
  std::size_t extension_bytes_ = 0;
  std::uint16_t count_;
  std::size_t to_come_;
};

class ReadReplyParser {
 public:
  explicit ReadReplyParser(std::string_view reply) : reader_(reply) {
    valid_ = reader_.get(id_) && reader_.get(count_) && reader_.get(signal_.window) &&
             reader_.get(signal_.load);
  }

  bool valid() const { return valid_; }
  std::uint64_t id() const { return id_; }
  std::size_t count() const { return count_; }
  /// Without `busy_percent`, which follows the items.
  LoadSignal signal() const { return signal_; }
  /// Call these two after the last item.
  std::string_view extension() const {
    return reader_.rest().substr(reader_.rest().empty() ? 0 : 1);
  }
  std::uint8_t busy_percent() const {
    return reader_.rest().empty() ? 0 : load<std::uint8_t>(reader_.rest().data());
  }

  /// Call it `count()` times. False if the reply is malformed.
  [[nodiscard]] bool next(ReadItem& item) {
    item = {};
    if (!reader_.get(item.status)) return false;
    if (item.status == ReadStatus::kUseStream)
      return reader_.get(item.large_bytes) && item.large_bytes <= kMaxValueBytes;
    return item.status != ReadStatus::kFound ||
           (reader_.get(item.checksum) && reader_.get(item.value));
  }

 private:
  WireReader reader_;
  std::uint64_t id_ = 0;
  std::uint16_t count_ = 0;
  LoadSignal signal_;
  bool valid_ = false;
};

}  // namespace farheap::protocol
