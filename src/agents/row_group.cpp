#include "agents/row_group.hpp"

#include <algorithm>

#include "farheap/errors.hpp"
#include "farheap/object_space.hpp"

namespace farheap::agents {
namespace {

constexpr std::size_t kEndBytes = sizeof(std::uint32_t);
/// A group of very many columns outgrows a chunk, or it would be mostly headers.
constexpr std::size_t kLeastBytesAColumn = 256;

[[noreturn]] void throw_malformed() {
  throw InvalidArgument("an object is not a row group with the columns that the query expects");
}

/// Lays out a group, calling `append_column(index, out)` for each column.
template <class AppendColumn>
std::string assemble(std::size_t rows, std::size_t columns, AppendColumn append_column) {
  std::string out;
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

RowGroup::RowGroup(std::string_view bytes) {
  protocol::WireReader input(bytes);
  std::uint32_t columns = 0;
  if (!input.get(first_row_) || !input.get(rows_) || rows_ > kMaxGroupRows || !input.get(columns) ||
      !input.get_bytes(columns * kEndBytes, ends_)) {
    throw_malformed();
  }
  body_ = input.rest();
}

std::string_view RowGroup::column_bytes(std::size_t column) const {
  if (column >= ends_.size() / kEndBytes) throw_malformed();
  const char* at = ends_.data() + column * kEndBytes;
  const std::uint32_t begin = column == 0 ? 0 : protocol::load<std::uint32_t>(at - kEndBytes);
  const auto end = protocol::load<std::uint32_t>(at);
  if (begin > end || end > body_.size()) throw_malformed();
  return body_.substr(begin, end - begin);
}

void RowGroup::decode(std::size_t column, Selection selection, Column& out) const {
  if (!decode_column(column_bytes(column), rows_, selection, out)) throw_malformed();
}

void RowGroup::append_to(Columns& out) const {
  Column scratch;
  for (std::size_t i = 0; i < out.size(); ++i) {
    scratch.type = out[i].type;
    decode(i, {rows_}, scratch);
    append_range(out[i], scratch, 0, rows_);
  }
}

std::string RowGroup::project(Indices columns) const {
  return assemble(rows_, columns.size(),
                  [&](std::size_t i, std::string& out) { out += column_bytes(columns[i]); });
}

void set_first_row(std::string& group, std::uint64_t first_row) {
  protocol::store(group.data(), first_row);
}

EncodedGroup GroupEncoder::encode_next(Rows rows, std::size_t begin, std::size_t end) {
  const std::size_t limit = std::max(kMaxChunkBytes, rows.size() * kLeastBytesAColumn);
  while (true) {
    std::size_t count = std::min(rows_a_group_, end - begin);
    while (count > 1 && decoded_bytes(rows, begin, begin + count) > kMaxDecodedBytes) {
      count = count * 3 / 4;
    }
    std::string bytes = assemble(count, rows.size(), [&](std::size_t i, std::string& out) {
      encode_column(*rows[i], begin, begin + count, out);
    });
    const bool fits = bytes.size() <= limit;
    if (!fits || count == rows_a_group_) {
      // Aiming a little low makes a second attempt rare.
      rows_a_group_ =
          std::clamp<std::size_t>(count * (limit - limit / 16) / bytes.size(), 1, kMaxGroupRows);
    }
    if (fits || count == 1) {
      return {std::move(bytes), count, decoded_bytes(rows, begin, begin + count)};
    }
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
