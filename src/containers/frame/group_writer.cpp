#include "containers/frame/group_writer.hpp"

#include <fmt/format.h>

#include <utility>

#include "farheap/errors.hpp"

namespace farheap::frame {

using agents::EncodedGroup;
using agents::row_count;
using agents::Rows;

PackedRows pack_rows(Rows rows, agents::GroupEncoder& encoder) {
  if (encoder.fills_group(rows, 0)) return {.groups = encoder.encode_all(rows)};
  PackedRows packed;
  for (const Column* column : rows) packed.loose.push_back(*column);
  return packed;
}

GroupWriter::GroupWriter(ObjectSpace space, const agents::Types& types, Extent stored,
                         std::function<void(const Extent&)> before_put)
    : space_(std::move(space)),
      stored_(stored),
      before_put_(std::move(before_put)),
      pending_(agents::empty_columns(types)) {
  if (stored.objects > 0) encoder_ = agents::GroupEncoder(stored.rows / stored.objects);
}

void GroupWriter::add(Rows rows) {
  // A slice at a time, so that a huge batch is never copied whole.
  const std::size_t end = row_count(rows);
  for (std::size_t begin = 0; begin < end; begin += agents::kMaxGroupRows) {
    agents::append_range(pending_, rows, begin, std::min(end, begin + agents::kMaxGroupRows));
    put_full_groups();
  }
}

void GroupWriter::add_picked(Rows rows, agents::Indices picked) {
  agents::append_picked(pending_, rows, picked);
  put_full_groups();
}

void GroupWriter::add(PackedRows rows) {
  if (rows.groups.empty()) return add(agents::borrow(rows.loose));
  put(finish());
  for (EncodedGroup& group : rows.groups) put(std::move(group));
}

void GroupWriter::put_full_groups() {
  const std::vector<const Column*> rows = agents::borrow(pending_);
  std::size_t done = 0;
  while (encoder_.fills_group(rows, done)) {
    EncodedGroup group = encoder_.encode_next(rows, done, row_count(rows));
    done += group.rows;
    put(std::move(group));
  }
  if (done == 0) return;
  Column rest;
  for (Column& column : pending_) {
    rest.type = column.type;
    rest.clear();
    agents::append_range(rest, column, done, column.size());
    column.clear();
    agents::append_range(column, rest, 0, rest.size());
  }
}

EncodedGroup GroupWriter::finish() {
  EncodedGroup last;
  for (EncodedGroup& group : encoder_.encode_all(agents::borrow(pending_))) {
    put(std::exchange(last, std::move(group)));
  }
  agents::clear_rows(pending_);
  return last;
}

void GroupWriter::put(EncodedGroup group) {
  if (group.rows == 0) return;
  if (group.bytes.size() > kMaxObjectBytes) {
    throw InvalidArgument(fmt::format("a row takes {} bytes, and the limit is {}",
                                      group.bytes.size(), kMaxObjectBytes));
  }
  if (before_put_) before_put_(stored_);
  agents::set_first_row(group.bytes, stored_.rows);
  space_.put_first(stored_.key(stored_.objects), group.bytes, Access::kOnce);
  ++stored_.objects;
  stored_.rows += group.rows;
  stored_.decoded_bytes += group.decoded_bytes;
}

}  // namespace farheap::frame
