// Encodes replies. Those that carry objects are built straight from the store, a piece at a time.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "protocol/data_messages.hpp"
#include "server/replica/reply_frame.hpp"
#include "server/store/object.hpp"

namespace farheap::server {

std::string encode_reply(std::uint64_t id, protocol::DataReply::Body body);
/// With no reason, it gives the status's usual one.
std::string encode_refusal(std::uint64_t id, protocol::DataStatus status,
                           std::string_view reason = {});
std::string encode_corrupt_key_refusal(std::uint64_t id);
/// Whether it is the result of a read, a scan, a count, an agent call or a freeze.
bool answers_read(std::string_view reply);
/// A `ReadResult`.
ReplyFrame encode_found(std::uint64_t id, protocol::ContainerId container, const Object& object,
                        PagePool& pool);

/// Whether a scan's page must end before this object, unless the one before has the same hash.
inline bool ends_page_before(const protocol::Scan& scan, std::uint64_t hash, const Object& object) {
  return !scan.keys_only && hash > scan.from_hash &&
         object.value_bytes() > protocol::kLargestUnannouncedValueBytes;
}

/// An `ObjectPage` or a `ScanResult`.
class PageEncoder {
 public:
  static PageEncoder object_page(PagePool& pool, std::uint64_t id, protocol::Version saved);
  static PageEncoder scan_result(PagePool& pool, std::uint64_t id);
  /// The most memory that making a page of `page_bytes` takes.
  static std::size_t memory_for(std::size_t page_bytes) { return 2 * (page_bytes + kPageBytes); }

  void add_stored(protocol::ContainerId container, const Object& object) {
    add_stored(container, object.key(), object);
  }
  void add_stored(protocol::ContainerId container, std::string_view key, const Object& object);
  void add_stored(protocol::ContainerId container, const Object& object, protocol::Version version);
  void add_stored(const protocol::StoredObject& object);
  /// For an object whose key is corrupt.
  void add_stray(protocol::ContainerId container, const Object& object, std::uint32_t cell);
  void add_scanned(const Object& object, bool keys_only);
  std::size_t size() const { return frame_.size(); }
  bool holds(std::size_t bytes) const { return count_ > 0 && frame_.size() >= bytes; }

  /// Takes the fields that follow the list.
  template <class... Field>
  ReplyFrame finish(const Field&... rest) {
    protocol::store(frame_.bytes().data() + count_offset_, count_);
    protocol::WireWriter out(frame_.bytes());
    (out.put(rest), ...);
    return std::move(frame_);
  }

 private:
  PageEncoder(PagePool& pool, std::string head);
  void count_item();

  PagePool& pool_;
  ReplyFrame frame_;
  std::size_t count_offset_;
  std::uint32_t count_ = 0;
};

}  // namespace farheap::server
