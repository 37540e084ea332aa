#include "agents/row_group.hpp"

#include <algorithm>

#include "agents/column_checksum.hpp"
#include "base/crc32c.hpp"
#include "base/spin_lock.hpp"
#include "farheap/errors.hpp"
#include "farheap/object_space.hpp"
#include "protocol/object.hpp"

namespace farheap::agents {
namespace {

constexpr std::size_t kEndBytes = sizeof(std::uint32_t);
/// The first row, and the counts of rows and columns.
constexpr std::size_t kFixedBytes = 16;
/// Verifying the whole of a smaller group is as quick as finding its columns.
constexpr std::size_t kLeastChecksummedBytes = 4096;
/// A group of very many columns outgrows a chunk, or it would be mostly headers.
constexpr std::size_t kLeastBytesAColumn = 256;
constexpr std::size_t kBytesOfAnyColumn = 32;
/// A server keeps a value in one piece if it is just under a chunk, and otherwise in about five,
/// each of which costs an agent a cache miss.
constexpr std::size_t kOnePieceBytes = kMaxChunkBytes - 64;
/// With fewer rows, a group cannot be cut so finely.
constexpr std::size_t kLeastRowsToCut = 64;

[[noreturn]] void throw_malformed() {
  throw InvalidArgument("an object is not a row group with the columns that the query expects");
}

std::uint32_t entry_at(std::string_view list, std::size_t index) {
  return protocol::load<std::uint32_t>(list.data() + index * kEndBytes);
}

/// Where a column starts, which for the one after the last is where they all end.
std::uint32_t start_of(std::string_view ends, std::size_t column) {
  return column == 0 ? 0 : entry_at(ends, column - 1);
}

std::uint32_t column_checksum(std::string_view bytes) {
#if defined(__x86_64__)
  if (!__builtin_cpu_supports("avx2")) {
    return static_cast<std::uint32_t>(protocol::key_hash(0, bytes));
  }
#endif
  return wide_column_checksum(bytes.data(), bytes.size());
}

/// A checksum for each column, and then the CRC of them all, from which the object's follows.
void append_checksums(std::string& group, std::size_t columns) {
  const std::size_t head_bytes = kFixedBytes + columns * kEndBytes;
  const std::size_t body_bytes = group.size() - head_bytes;
  group.resize(group.size() + (columns + 1) * kEndBytes);
  const std::string_view ends = std::string_view(group).substr(kFixedBytes);
  const std::string_view body = std::string_view(group).substr(head_bytes, body_bytes);
  char* at = &group[head_bytes + body_bytes];
  for (std::size_t i = 0; i < columns; ++i) {
    const std::uint32_t start = start_of(ends, i);
    at = protocol::store(at, column_checksum(body.substr(start, entry_at(ends, i) - start)));
  }
  protocol::store(at, crc32c(body));
}

/// The fixed fields and the list of ends, or nothing if the value is too short for them.
std::string_view unverified_head(StoredValue& value) {
  if (value.size() < kFixedBytes) return {};
  const std::size_t columns =
      protocol::load<std::uint32_t>(value.unverified({kFixedBytes - kEndBytes, kEndBytes}).data());
  const std::size_t bytes = kFixedBytes + columns * kEndBytes;
  return bytes <= value.size() ? value.unverified({0, bytes}) : std::string_view();
}

/// In a wide group, a column ends before the processor has seen that it is being read in order.
void prefetch_start(const Column& column, std::size_t begin, std::size_t rows) {
  constexpr std::size_t kMostRows = 128;
  const void* start = column.type == ColumnType::kFloat64
                          ? static_cast<const void*>(column.floats.data() + begin)
                          : column.ints.data() + begin;
  prefetch_bytes(static_cast<const char*>(start), std::min(rows, kMostRows) * sizeof(double),
                 false);
}

/// Lays out a group, calling `append_column(index, out)` for each column.
template <class AppendColumn>
std::string assemble(std::size_t rows, std::size_t columns, std::size_t likely_bytes,
                     AppendColumn append_column) {
  std::string out;
  out.reserve(likely_bytes);
  protocol::WireWriter writer(out);
  writer.put(std::uint64_t{0});
  writer.put(static_cast<std::uint32_t>(rows));
  writer.put(static_cast<std::uint32_t>(columns));
  const std::size_t ends = out.size();
  const std::size_t body = ends + columns * kEndBytes;
  out.resize(body);
  for (std::size_t i = 0; i < columns; ++i) {
    append_column(i, out);
    protocol::store(&out[ends + i * kEndBytes], static_cast<std::uint32_t>(out.size() - body));
  }
  return out;
}

}  // namespace

RowGroup::RowGroup(std::string_view bytes) : bytes_(bytes) {
  parse_head(bytes);
  body_.bytes = bytes.size() - body_.offset;
}

// The head and the checksums, with the last of those standing for the columns, must give the
// object's own checksum. If they do not, that decides between damage and a group that has none.
RowGroup::RowGroup(StoredValue& value) {
  if (const std::string_view head = unverified_head(value); !head.empty()) {
    const std::string_view ends = head.substr(kFixedBytes);
    const std::size_t columns = ends.size() / kEndBytes;
    body_.bytes = start_of(ends, columns);
    if (head.size() + body_.bytes + ends.size() + kEndBytes == value.size()) {
      checksums_ = value.unverified({head.size() + body_.bytes, ends.size() + kEndBytes});
      if (value.matches(head, entry_at(checksums_, columns), checksums_)) {
        parse_head(head);
        stored_ = &value;
        return;
      }
    }
  }
  *this = RowGroup(value.whole());
}

void RowGroup::parse_head(std::string_view bytes) {
  protocol::WireReader input(bytes);
  std::uint32_t columns = 0;
  if (!input.get(first_row_) || !input.get(rows_) || rows_ > kMaxGroupRows || !input.get(columns) ||
      !input.get_bytes(columns * kEndBytes, ends_)) {
    throw_malformed();
  }
  body_.offset = kFixedBytes + ends_.size();
}

std::string_view RowGroup::column_bytes(std::size_t column) const {
  if (column >= columns()) throw_malformed();
  const std::uint32_t begin = start_of(ends_, column);
  const std::uint32_t end = entry_at(ends_, column);
  if (begin > end || end > body_.bytes) throw_malformed();
  const ByteRange range{body_.offset + begin, end - begin};
  if (stored_ == nullptr) return bytes_.substr(range.offset, range.bytes);
  const std::string_view bytes = stored_->unverified(range);
  if (column_checksum(bytes) == entry_at(checksums_, column)) return bytes;
  return stored_->whole().substr(range.offset, range.bytes);
}

void RowGroup::decode(std::size_t column, Selection selection, Column& out) const {
  if (!decode_column(column_bytes(column), rows_, selection, out, 0)) throw_malformed();
}

void RowGroup::append_to(Columns& out) const {
  for (std::size_t i = 0; i < out.size(); ++i) {
    if (!decode_column(column_bytes(i), rows_, {rows_}, out[i], out[i].size())) throw_malformed();
  }
}

std::string RowGroup::project(Indices columns) const {
  const std::size_t likely_bytes = body_.bytes * columns.size() / (this->columns() + 1);
  std::string group =
      assemble(rows_, columns.size(), likely_bytes,
               [&](std::size_t i, std::string& out) { out += column_bytes(columns[i]); });
  set_first_row(group, first_row_);
  return group;
}

std::string RowGroup::first_rows(std::size_t count) const {
  bool cut = true;
  std::string group =
      assemble(count, columns(), bytes_.size(), [&](std::size_t i, std::string& out) {
        cut = cut && cut_column(column_bytes(i), rows_, count, out);
      });
  if (!cut) group.clear();
  return group;
}

std::string RowGroup::spread(Indices places, std::size_t width) const {
  std::size_t next = 0;
  std::string group = assemble(rows_, width, kFixedBytes + width * kEndBytes + body_.bytes,
                               [&](std::size_t i, std::string& out) {
                                 if (next < places.size() && places[next] == i)
                                   out += column_bytes(next++);
                               });
  set_first_row(group, first_row_);
  return group;
}

void prefetch_columns(StoredValue& group, Indices columns, PrefetchQueue& queue) {
  const std::string_view head = unverified_head(group);
  if (head.empty()) return;
  const std::string_view ends = head.substr(kFixedBytes);
  for (const std::size_t column : columns) {
    if (column >= ends.size() / kEndBytes) continue;
    const std::uint32_t begin = start_of(ends, column);
    group.prefetch({head.size() + begin, entry_at(ends, column) - begin}, queue);
  }
  group.prefetch({group.size() - ends.size() - kEndBytes, ends.size() + kEndBytes}, queue);
}

void set_first_row(std::string& group, std::uint64_t first_row) {
  protocol::store(group.data(), first_row);
}

// Sizes vary from group to group, so filling a piece takes aiming high and cutting the rest off.
EncodedGroup GroupEncoder::encode_next(Rows rows, std::size_t begin, std::size_t end) {
  const std::size_t limit = std::max(kOnePieceBytes, rows.size() * kLeastBytesAColumn);
  const std::size_t room = limit - (rows.size() + 1) * kEndBytes;
  while (true) {
    std::size_t count = std::min(rows_a_group_, end - begin);
    while (count > 1 && decoded_bytes(rows, begin, begin + count) > kMaxDecodedBytes) {
      count = count * 3 / 4;
    }
    // Growing the buffer of a long row would copy it, and double its memory.
    const std::size_t likely_bytes =
        count == 1 ? decoded_bytes(rows, begin, begin + 1) + (rows.size() + 1) * kBytesOfAnyColumn
                   : (limit + limit / 8) * count / rows_a_group_ + rows.size() * kBytesOfAnyColumn;
    std::string bytes =
        assemble(count, rows.size(), likely_bytes, [&](std::size_t i, std::string& out) {
          if (i + 1 < rows.size()) prefetch_start(*rows[i + 1], begin, count);
          encode_column(*rows[i], begin, begin + count, out);
        });
    const bool cuts = cuts_work_ && limit == kOnePieceBytes && count >= kLeastRowsToCut;
    const std::size_t fitting = count * room / bytes.size();
    const bool learns = bytes.size() > room || count == rows_a_group_;
    if (cuts && bytes.size() > room && bytes.size() <= room + room / 4) {
      const std::size_t kept = fitting - fitting / 64;
      std::string fewer = RowGroup(bytes).first_rows(kept);
      cuts_work_ = !fewer.empty() && fewer.size() <= room;
      if (cuts_work_) {
        bytes = std::move(fewer);
        count = kept;
      }
    }
    const bool fits = bytes.size() <= room;
    if (learns) {
      // Where nothing is cut, aiming a little low makes a second attempt rare.
      const std::size_t aim = cuts && fits ? fitting + fitting / 16 : fitting * 15 / 16;
      rows_a_group_ = std::clamp<std::size_t>(aim, 1, kMaxGroupRows);
    }
    if (!fits && count > 1) continue;
    if (bytes.size() >= kLeastChecksummedBytes && rows.size() > 1) {
      append_checksums(bytes, rows.size());
    }
    return {std::move(bytes), count, decoded_bytes(rows, begin, begin + count)};
  }
}

std::vector<EncodedGroup> GroupEncoder::encode_range(Rows rows, std::size_t begin,
                                                     std::size_t end) {
  std::vector<EncodedGroup> groups;
  for (; begin < end; begin += groups.back().rows) {
    groups.push_back(encode_next(rows, begin, end));
  }
  return groups;
}

bool GroupEncoder::fills_group(Rows rows, std::size_t begin) const {
  const std::size_t end = row_count(rows);
  return end - begin >= rows_a_group_ || decoded_bytes(rows, begin, end) >= kMaxDecodedBytes;
}

}  // namespace farheap::agents
