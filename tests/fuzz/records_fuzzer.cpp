// The hand-packed formats of the hot paths: write records, and datagram reads with their replies.
#include <vector>

#include "fuzzer.hpp"
#include "protocol/datagram_read.hpp"
#include "protocol/following.hpp"
#include "protocol/write_record.hpp"

namespace farheap {
namespace {

void check_write_records(std::string_view input) {
  std::string encoded;
  protocol::WriteRecord record;
  for (std::string_view rest = input; record.decode_from(rest);) {
    encoded.resize(encoded.size() + record.encoded_bytes());
    record.encode(encoded.data() + encoded.size() - record.encoded_bytes());
  }
  FARHEAP_CHECK(input.starts_with(encoded));
}

void check_read_request(std::string_view input) {
  protocol::ReadRequestParser parser(input.substr(0, protocol::kMaxReadRequestBytes));
  if (!parser.valid()) return;
  std::vector<char> buffer(protocol::kMaxReadRequestBytes);
  protocol::ReadRequestBuilder builder(buffer);
  for (protocol::ReadKey key; builder.count() < parser.count();) {
    if (!parser.next(key)) return;
    const bool fitted = builder.add(key.container, key.key);
    FARHEAP_CHECK(fitted);
  }
  FARHEAP_CHECK(input.starts_with(builder.finish(parser.id())));
  protocol::FollowPlan plan;
  if (!plan.parse(parser.extension(), parser.count())) return;
  plan.add_to(builder);
  // Only the spare bits of its last byte may differ.
  const std::string_view again = builder.finish(parser.id());
  FARHEAP_CHECK(again.size() <= input.size() &&
                input.starts_with(again.substr(0, again.size() - 1)));
  FARHEAP_CHECK(protocol::ValuePointers(input, plan.heaps).count <= protocol::kMaxPointersInValue);
}

void check_read_reply(std::string_view input) {
  protocol::ReadReplyParser parser(input.substr(0, protocol::kMaxDatagramValueBytes));
  if (!parser.valid() || parser.count() > input.size()) return;
  std::vector<char> buffer(protocol::kMaxReadReplyBytes);
  protocol::ReadReplyBuilder builder(buffer, parser.count());
  protocol::FollowedObjectParser followed(parser);
  for (std::size_t i = 0; i < parser.count(); ++i) {
    protocol::ReadItem item;
    if (!parser.next(item)) return;
    if (item.status == protocol::ReadStatus::kFound) {
      builder.add_found(item.checksum, item.value);
    } else if (item.status == protocol::ReadStatus::kUseStream) {
      builder.add_too_large(item.large_bytes);
    } else {
      builder.add_status(item.status);
    }
  }
  FARHEAP_CHECK(input.starts_with(builder.finish(parser.id(), parser.signal())));
  for (protocol::FollowedObject object; followed.next(object);)
    FARHEAP_CHECK(object.from < parser.count() && object.add_to(builder));
  protocol::LoadSignal signal = parser.signal();
  signal.busy_percent = parser.busy_percent();
  FARHEAP_CHECK(input.starts_with(builder.finish(parser.id(), signal)));
}

}  // namespace

void fuzz(std::string_view input) {
  check_write_records(input);
  check_read_request(input);
  check_read_reply(input);
}

}  // namespace farheap
