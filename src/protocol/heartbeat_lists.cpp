#include "protocol/heartbeat_lists.hpp"

#include <protozero/pbf_writer.hpp>
#include <utility>

#include "base/check.hpp"
#include "protocol/control.hpp"
#include "protocol/numbered_codec.hpp"

namespace farheap::protocol {
namespace {

template <class List, class... Field>
consteval std::uint32_t number_of_list(const std::tuple<Field...>* /*fields*/) {
  return ((std::is_same_v<decltype(Field::value), List&> ? Field::kNumber : 0) + ...);
}

constexpr const decltype(std::declval<Heartbeat&>().numbered_fields())* kHeartbeatFields = nullptr;
constexpr std::uint32_t kHeapsField = number_of_list<std::vector<HeapReport>>(kHeartbeatFields);
constexpr std::uint32_t kFillsField = number_of_list<std::vector<FillReport>>(kHeartbeatFields);
constexpr std::uint32_t kCopiesField = number_of_list<CopyReports>(kHeartbeatFields);

/// Empty unless the frame is one heartbeat.
std::string_view heartbeat_fields_in(std::string_view frame) try {
  protozero::pbf_reader in(frame.data(), frame.size());
  if (!in.next() || in.tag() != Heartbeat::kKind ||
      in.wire_type() != protozero::pbf_wire_type::length_delimited) {
    return {};
  }
  const protozero::data_view fields = in.get_view();
  return in.next() ? std::string_view() : std::string_view(fields.data(), fields.size());
} catch (const protozero::exception&) {
  return {};
}

std::string heartbeat_frame_of(std::string_view fields, std::string_view more = "") {
  std::string frame;
  protozero::pbf_writer(frame).add_bytes_vectored(Heartbeat::kKind, fields, more);
  return frame;
}

}  // namespace

std::string encode_lists(const Heartbeat& beat) {
  NumberedWriter writer;
  writer.put(kFillsField, beat.fills);
  writer.put(kCopiesField, beat.copies);
  return std::move(writer).finish();
}

std::string encode_with_lists(const Heartbeat& rest, std::string_view lists) {
  FARHEAP_CHECK(rest.fills.empty() && rest.copies.empty());
  const std::string frame = encode_control(rest);
  return heartbeat_frame_of(heartbeat_fields_in(frame), lists);
}

bool is_heartbeat(std::string_view frame) { return !heartbeat_fields_in(frame).empty(); }

std::optional<std::string> merge_heartbeats(std::string_view earlier, std::string_view later) try {
  const std::string_view fields = heartbeat_fields_in(earlier);
  std::string heaps;
  for (protozero::pbf_reader in(fields.data(), fields.size()); in.length() != 0;) {
    const std::size_t left = in.length();
    in.next();
    const bool is_heap = in.tag() == kHeapsField;
    in.skip();
    if (is_heap) heaps += fields.substr(fields.size() - left, left - in.length());
  }
  return heartbeat_frame_of(heaps, heartbeat_fields_in(later));
} catch (const protozero::exception&) {
  return std::nullopt;
}

void LastLists::remember(std::string_view frame) {
  const std::string_view fields = heartbeat_fields_in(frame);
  std::size_t bytes = 0;
  lists_.clear();
  for (protozero::pbf_reader in(fields.data(), fields.size()); in.length() != 0; in.skip()) {
    const std::size_t left = in.length();
    in.next();
    const bool is_listed = in.tag() == kFillsField || in.tag() == kCopiesField;
    if (!is_listed && bytes != 0) return;
    if (is_listed && bytes == 0) bytes = left;
  }
  lists_ = fields.substr(fields.size() - bytes);
}

std::optional<Heartbeat> LastLists::decode_rest(std::string_view frame) const {
  std::string_view fields = heartbeat_fields_in(frame);
  if (lists_.empty() || !fields.ends_with(lists_)) return std::nullopt;
  fields.remove_suffix(lists_.size());
  std::optional<ControlMessage> message = decode_control(heartbeat_frame_of(fields));
  Heartbeat* rest = message ? std::get_if<Heartbeat>(&*message) : nullptr;
  if (rest == nullptr || !rest->fills.empty() || !rest->copies.empty()) return std::nullopt;
  return std::move(*rest);
}

}  // namespace farheap::protocol
