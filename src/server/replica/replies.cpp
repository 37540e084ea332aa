#include "server/replica/replies.hpp"

#include <algorithm>
#include <array>

#include "protocol/corrupt_key.hpp"

namespace farheap::server {
namespace {

using protocol::DataStatus;
using protocol::WireWriter;

// A list that has grown this long will probably fill its page, so it gets the room at once.
constexpr std::uint32_t kLongList = 32;
constexpr std::size_t kSlackBytes = std::size_t{16} << 10;

std::string_view usual_reason(DataStatus status) {
  switch (status) {
    case DataStatus::kBehind:
      return "the server has not seen that epoch yet";
    case DataStatus::kStale:
      return "the shard's members have changed";
    case DataStatus::kFenced:
      return "the heap has another owner, or was removed";
    case DataStatus::kNotServed:
      return "the server holds no complete copy of the shard";
    case DataStatus::kNoSpace:
      return "the server has no room for this now";
    case DataStatus::kWrongServer:
      return "another server now listens at this address";
    case DataStatus::kDenied:
      return "the key does not allow this request";
    default:
      return "the request is malformed";
  }
}

template <class Body>
std::string head_of(std::uint64_t id) {
  std::string head;
  WireWriter(head).put(id);
  WireWriter(head).put(static_cast<std::uint8_t>(protocol::DataReply::Body(Body{}).index()));
  return head;
}

/// A `StoredObject` up to its value's bytes.
void put_stored_head(std::string& out, protocol::ContainerId container, std::string_view key,
                     const Object& object, protocol::Version version) {
  std::array<char, 33> fixed{};
  char* at = protocol::store(fixed.data(), container);
  at = protocol::store(protocol::store(at, version.owner_epoch), version.number);
  at = protocol::store(protocol::store(at, object.checksum()), object.erased());
  protocol::store(at, static_cast<std::uint32_t>(key.size()));
  out.append(fixed.data(), fixed.size()).append(key);
  WireWriter(out).put(object.value_bytes());
}

}  // namespace

std::string encode_reply(std::uint64_t id, protocol::DataReply::Body body) {
  return protocol::encode(protocol::DataReply{id, std::move(body)});
}

std::string encode_refusal(std::uint64_t id, DataStatus status, std::string_view reason) {
  return encode_reply(id,
                      protocol::Refusal{status, reason.empty() ? usual_reason(status) : reason});
}

std::string encode_corrupt_key_refusal(std::uint64_t id) {
  return encode_refusal(id, DataStatus::kNotServed, protocol::kCorruptKeyReason);
}

bool answers_read(std::string_view reply) {
  const auto is_one_of =
      [kind = static_cast<std::uint8_t>(reply[sizeof(std::uint64_t)])](const auto&... bodies) {
        return ((kind == protocol::DataReply::Body(bodies).index()) || ...);
      };
  return is_one_of(protocol::ReadResult{}, protocol::ScanResult{}, protocol::CountResult{},
                   protocol::AgentResult{}, protocol::Frozen{});
}

ReplyFrame encode_found(std::uint64_t id, protocol::ContainerId container, const Object& object,
                        PagePool& pool) {
  ReplyFrame frame = head_of<protocol::ReadResult>(id);
  WireWriter(frame.bytes()).put(true);
  put_stored_head(frame.bytes(), container, object.key(), object, object.version());
  frame.bytes().reserve(frame.size() + std::min<std::size_t>(object.value_bytes(), kPageBytes));
  frame.append_value(pool, object);
  return frame;
}

PageEncoder::PageEncoder(PagePool& pool, std::string head)
    : pool_(pool), frame_(std::move(head)), count_offset_(frame_.size()) {
  WireWriter(frame_.bytes()).put(count_);
}

PageEncoder PageEncoder::object_page(PagePool& pool, std::uint64_t id, protocol::Version saved) {
  std::string head = head_of<protocol::ObjectPage>(id);
  WireWriter(head).put(saved);
  return {pool, std::move(head)};
}

PageEncoder PageEncoder::scan_result(PagePool& pool, std::uint64_t id) {
  return {pool, head_of<protocol::ScanResult>(id)};
}

void PageEncoder::add_stored(protocol::ContainerId container, std::string_view key,
                             const Object& object) {
  count_item();
  put_stored_head(frame_.bytes(), container, key, object, object.version());
  frame_.append_value(pool_, object);
}

void PageEncoder::add_stored(protocol::ContainerId container, const Object& object,
                             protocol::Version version) {
  count_item();
  put_stored_head(frame_.bytes(), container, object.key(), object, version);
  frame_.append_value(pool_, object);
}

void PageEncoder::add_stored(const protocol::StoredObject& object) {
  count_item();
  WireWriter(frame_.bytes()).put(object);
}

void PageEncoder::add_stray(protocol::ContainerId container, const Object& object,
                            std::uint32_t cell) {
  count_item();
  put_stored_head(
      frame_.bytes(), container, object.key(), object,
      {object.version().owner_epoch | protocol::stray_mark(cell), object.version().number});
  frame_.append_value(pool_, object);
}

void PageEncoder::add_scanned(const Object& object, bool keys_only) {
  count_item();
  WireWriter out(frame_.bytes());
  out.put(keys_only && object.spilled() ? 0 : object.checksum());
  out.put(object.key());
  out.put(keys_only ? 0 : object.value_bytes());
  if (!keys_only) frame_.append_value(pool_, object);
}

void PageEncoder::count_item() {
  if (++count_ == kLongList) frame_.bytes().reserve(protocol::kPageBytes + kSlackBytes);
}

}  // namespace farheap::server
