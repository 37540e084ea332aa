#include "frame/query/group_writer.hpp"

#include <fmt/format.h>

#include <utility>

#include "farheap/errors.hpp"

namespace farheap::frame {

using agents::row_count;
using agents::Rows;

namespace {

constexpr std::size_t kMostSliceBytes = 2 * agents::kMaxDecodedBytes;

PackedGroup pack_next(Rows rows, std::size_t begin, std::size_t end,
                      agents::GroupEncoder& encoder) {
  PackedGroup group{encoder.encode_next(rows, begin, end), {}};
  group.bounds = bounds_of(rows, begin, begin + group.rows);
  return group;
}

}  // namespace

std::vector<PackedGroup> pack_groups(Rows rows, std::size_t begin, std::size_t end,
                                     agents::GroupEncoder& encoder) {
  std::vector<PackedGroup> groups;
  for (; begin < end; begin += groups.back().rows) {
    groups.push_back(pack_next(rows, begin, end, encoder));
  }
  return groups;
}

PackedRows pack_rows(Rows rows, agents::GroupEncoder& encoder) {
  if (encoder.fills_group(rows, 0))
    return {.groups = pack_groups(rows, 0, row_count(rows), encoder)};
  PackedRows packed;
  for (const Column* column : rows) packed.loose.push_back(*column);
  return packed;
}

GroupWriter::GroupWriter(ObjectSpace space, const agents::Types& types, Extent stored,
                         std::shared_ptr<PoolAllowance> allowance, BeforePut before_put)
    : space_(std::move(space)),
      stored_(stored),
      allowance_(std::move(allowance)),
      before_put_(std::move(before_put)),
      pending_(agents::empty_columns(types)) {
  if (stored.objects > 0) encoder_ = agents::GroupEncoder(stored.rows / stored.objects);
}

PackedGroup GroupWriter::encode_next(Rows rows, std::size_t begin, std::size_t end) {
  if (before_put_) return pack_next(rows, begin, end, encoder_);
  return {encoder_.encode_next(rows, begin, end), {}};
}

void GroupWriter::add(Rows rows) {
  // A slice at a time, so that a huge batch is never copied whole.
  const std::size_t end = row_count(rows);
  for (std::size_t begin = 0, count = 0; begin < end; begin += count) {
    count = std::min(end - begin, agents::kMaxGroupRows);
    while (count > 1 && agents::decoded_bytes(rows, begin, begin + count) > kMostSliceBytes) {
      count /= 2;
    }
    if (count == 1 && put_if_long(rows, begin)) continue;
    agents::append_range(pending_, rows, begin, begin + count);
    put_full_groups();
  }
}

void GroupWriter::add_picked(Rows rows, agents::Indices picked) {
  if (picked.size() == 1 && put_if_long(rows, picked.front())) return;
  agents::append_picked(pending_, rows, picked);
  put_full_groups();
}

bool GroupWriter::put_if_long(Rows rows, std::size_t row) {
  std::size_t text_bytes = 0;
  for (const Column* column : rows) {
    if (column->type == ColumnType::kString) text_bytes += column->text(row).size();
  }
  if (text_bytes <= kMaxChunkBytes) return false;
  put(finish());
  put(encode_next(rows, row, row + 1));
  return true;
}

void GroupWriter::add(PackedRows rows) {
  if (rows.groups.empty()) return add(agents::borrow(rows.loose));
  put(finish());
  for (PackedGroup& group : rows.groups) put(std::move(group));
}

void GroupWriter::put_full_groups() {
  const std::vector<const Column*> rows = agents::borrow(pending_);
  std::size_t done = 0;
  while (encoder_.fills_group(rows, done) ||
         agents::decoded_bytes(rows, done, row_count(rows)) > most_waiting_bytes_) {
    PackedGroup group = encode_next(rows, done, row_count(rows));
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
  release_spare_text();
}

// Otherwise each of hundreds of partitions would keep room for the most text that it ever held.
void GroupWriter::release_spare_text() {
  std::size_t capacity = 0;
  for (const Column& column : pending_) capacity += column.chars.capacity();
  if (capacity <= 2 * most_waiting_bytes_) return;
  for (Column& column : pending_) column.chars.shrink_to_fit();
}

PackedGroup GroupWriter::finish() {
  PackedGroup last;
  const std::vector<const Column*> rows = agents::borrow(pending_);
  for (std::size_t done = 0; done < row_count(rows); done += last.rows) {
    put(std::exchange(last, encode_next(rows, done, row_count(rows))));
  }
  agents::clear_rows(pending_);
  return last;
}

void GroupWriter::put(PackedGroup group) {
  if (group.rows == 0) return;
  if (group.bytes.size() > kMaxObjectBytes) {
    throw InvalidArgument(fmt::format("a row takes {} bytes, and the limit is {}",
                                      group.bytes.size(), kMaxObjectBytes));
  }
  if (allowance_) allowance_->charge(group.bytes.size());
  if (before_put_) before_put_(stored_, group.bounds);
  agents::set_first_row(group.bytes, stored_.rows);
  space_.put_first(stored_.key(stored_.objects), group.bytes, Access::kOnce);
  ++stored_.objects;
  stored_.rows += group.rows;
  stored_.decoded_bytes += group.decoded_bytes;
  if (group.decoded_bytes > agents::kMaxDecodedBytes) {
    Extent::LongRows& long_rows = stored_.long_rows;
    long_rows.bytes = std::max(long_rows.bytes, static_cast<std::uint32_t>(group.decoded_bytes));
    const agents::RowGroup row(group.bytes);
    for (std::size_t i = 0; i < pending_.size(); ++i) {
      if (row.column_bytes(i).size() * pending_.size() >= agents::kMaxDecodedBytes / 2) {
        long_rows.columns |= Extent::LongRows::bit_of(i);
      }
    }
  }
}

}  // namespace farheap::frame
