// A row group: consecutive rows with all their columns, stored column by column in one object.
//
// An agent sees one object at a time, so this is what lets it filter on one column and sum another.
// A group fits `kMaxChunkBytes`, unless it has one large row or hundreds of columns.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "agents/column_codec.hpp"
#include "agents/columns.hpp"
#include "agents/stored_value.hpp"

namespace farheap::agents {

inline constexpr std::size_t kMaxGroupRows = 4096;

/// Borrows its bytes, and throws `InvalidArgument` on finding them malformed.
class RowGroup {
 public:
  RowGroup() = default;
  explicit RowGroup(std::string_view bytes);
  /// Reads and verifies only the columns that are asked for, if the group has their checksums.
  /// Any call may then throw `CorruptValue`.
  explicit RowGroup(StoredValue& value);

  /// The position of its first row in its frame.
  std::uint64_t first_row() const { return first_row_; }
  std::size_t rows() const { return rows_; }
  /// As they are stored.
  std::string_view column_bytes(std::size_t column) const;
  /// `out` must have the column's type.
  void decode(std::size_t column, Selection selection, Column& out) const;
  /// Appends its first columns, as many as `out` has.
  void append_to(Columns& out) const;
  /// A group of just these columns, made without decoding them.
  std::string project(Indices columns) const;
  /// The reverse: a group of `width` columns, with this one's at these ascending places. The others
  /// cannot be decoded.
  std::string spread(Indices places, std::size_t width) const;
  /// A group of its first rows, made without decoding them, or nothing if that cannot be done.
  std::string first_rows(std::size_t count) const;

 private:
  /// Takes the fields before the first column.
  void parse_head(std::string_view bytes);
  std::size_t columns() const { return ends_.size() / sizeof(std::uint32_t); }

  std::uint64_t first_row_ = 0;
  std::uint32_t rows_ = 0;
  std::string_view ends_;
  ByteRange body_;
  /// The bytes are either all here and sound, or are in `stored_` and have `checksums_`.
  std::string_view bytes_;
  StoredValue* stored_ = nullptr;
  std::string_view checksums_;
};

/// Queues these columns. The value may be any bytes at all.
void prefetch_columns(StoredValue& group, Indices columns, PrefetchQueue& queue);

void set_first_row(std::string& group, std::uint64_t first_row);

struct EncodedGroup {
  std::string bytes;
  std::size_t rows = 0;
  std::size_t decoded_bytes = 0;
};

/// Cuts rows into groups that are nearly full. It learns how many rows fill one as it goes.
class GroupEncoder {
 public:
  GroupEncoder() = default;
  /// Starts from a guess at how many rows fill a group.
  explicit GroupEncoder(std::size_t likely_rows)
      : rows_a_group_(std::clamp<std::size_t>(likely_rows + likely_rows / 16, 1, kMaxGroupRows)) {}

  /// One group, of the first of rows [begin, end). There must be some.
  EncodedGroup encode_next(Rows rows, std::size_t begin, std::size_t end);
  std::vector<EncodedGroup> encode_range(Rows rows, std::size_t begin, std::size_t end);
  std::vector<EncodedGroup> encode_all(Rows rows) { return encode_range(rows, 0, row_count(rows)); }
  /// Whether the rows from `begin` on are likely to fill a group.
  bool fills_group(Rows rows, std::size_t begin) const;

 private:
  std::size_t rows_a_group_ = 1024;
  /// They do not where much of a group is lists of distinct texts.
  bool cuts_work_ = true;
};

}  // namespace farheap::agents
