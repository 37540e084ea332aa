#include "agents/row_reader.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <limits>

#include "agents/row_group.hpp"
#include "farheap/errors.hpp"

namespace farheap::agents {
namespace {

using detail::FieldEncoding;

/// Records of one size, side by side.
struct Records {
  const char* data = nullptr;
  std::size_t stride = 0;
  Selection selection;
};

template <class T, class Out>
void append_as(Records records, std::size_t offset, std::vector<Out>& out) {
  const std::size_t before = out.size();
  out.resize(before + records.selection.count);
  for (std::size_t i = 0; i < records.selection.count; ++i) {
    const char* at = records.data + records.selection[i] * records.stride + offset;
    out[before + i] = static_cast<Out>(protocol::load<T>(at));  // NOLINT(*-signed-char-misuse)
  }
}

template <class Signed>
void append_ints_of(const FieldLayout& field, Records records, Column& out) {
  if (field.encoding == FieldEncoding::kSigned) {
    return append_as<Signed>(records, field.offset, out.ints);
  }
  append_as<std::make_unsigned_t<Signed>>(records, field.offset, out.ints);
}

void append_ints(const FieldLayout& field, Records records, Column& out) {
  if (field.bytes == 1) return append_ints_of<std::int8_t>(field, records, out);
  if (field.bytes == 2) return append_ints_of<std::int16_t>(field, records, out);
  if (field.bytes == 4) return append_ints_of<std::int32_t>(field, records, out);
  append_ints_of<std::int64_t>(field, records, out);
  const auto added = std::span(out.ints).last(records.selection.count);
  if (field.encoding == FieldEncoding::kUnsigned &&
      std::ranges::any_of(added, [](std::int64_t value) { return value < 0; })) {
    throw InvalidArgument(
        "an unsigned field holds a value too large for an int64; if it is an ID, name it with "
        "wrapping()");
  }
}

/// Leaves NaNs as they are.
void append_field(const FieldLayout& field, Records records, Column& out) {
  const bool whole = field.encoding == FieldEncoding::kWholeString;
  if (!whole && std::size_t{field.offset} + field.bytes > records.stride) {
    throw InvalidArgument(fmt::format("a record of {} bytes has no field of {} bytes at offset {}",
                                      records.stride, field.bytes, field.offset));
  }
  if (out.type == ColumnType::kString) {
    for (std::size_t i = 0; i < records.selection.count; ++i) {
      const std::string_view record(records.data + records.selection[i] * records.stride,
                                    records.stride);
      const std::string_view text = whole ? record : record.substr(field.offset, field.bytes);
      out.push_text(whole ? text : text.substr(0, text.find('\0')));
    }
  } else if (out.type != ColumnType::kFloat64) {
    append_ints(field, records, out);
  } else if (field.bytes == sizeof(float)) {
    append_as<float>(records, field.offset, out.floats);
  } else {
    append_as<double>(records, field.offset, out.floats);
  }
}

class GroupReader final : public RowReader {
 public:
  bool feed(std::string_view /*key*/, std::string_view value) override {
    return start(RowGroup(value), value.size(), false);
  }
  bool feed_stored(std::string_view /*key*/, StoredValue& value) override {
    return start(RowGroup(value), value.size(), true);
  }
  void prefetch(StoredValue& value, PrefetchQueue& queue) const override {
    prefetch_columns(value, read_, queue);
  }
  std::size_t rows() const override { return group_.rows(); }
  std::size_t text_bytes() const override { return std::max(stored_bytes_, kMaxDecodedBytes); }
  std::uint64_t first_row() const override { return group_.first_row(); }
  void load(std::size_t column, Selection selection, Column& out) const override {
    // A column is verified whole, but otherwise a few rows touch little of it.
    if (verifies_ || selection.count * kSparseRows >= rows()) {
      read_.push_back(static_cast<std::uint32_t>(column));
    }
    group_.decode(column, selection, out);
  }

 private:
  static constexpr std::size_t kSparseRows = 128;

  bool start(const RowGroup& group, std::size_t stored_bytes, bool verifies) {
    stored_bytes_ = stored_bytes;
    verifies_ = verifies;
    group_ = group;
    read_.clear();
    return true;
  }

  RowGroup group_;
  std::size_t stored_bytes_ = 0;
  bool verifies_ = false;
  /// The columns that the last group gave are the best guess for the next.
  mutable std::vector<std::uint32_t> read_;
};

class ChunkReader final : public RowReader {
 public:
  explicit ChunkReader(const Layout& layout) : layout_(layout) {}

  bool feed(std::string_view key, std::string_view value) override {
    if (key.size() != sizeof first_row_ || value.size() % layout_.chunk_records != 0 ||
        (value.empty() && layout_.chunk_records > 1)) {
      throw InvalidArgument("an object is not a chunk of the vector that the query expects");
    }
    chunk_ = value;
    first_row_ = protocol::load<std::uint64_t>(key.data()) * layout_.chunk_records;
    return first_row_ < layout_.records;
  }
  std::size_t rows() const override {
    return std::min<std::uint64_t>(layout_.chunk_records, layout_.records - first_row_);
  }
  std::size_t text_bytes() const override { return chunk_.size(); }
  std::uint64_t first_row() const override { return first_row_; }
  void load(std::size_t column, Selection selection, Column& out) const override {
    out.clear();
    append_field(layout_.columns[column],
                 {chunk_.data(), chunk_.size() / layout_.chunk_records, selection}, out);
    null_nans(out);
  }

 private:
  const Layout& layout_;
  std::string_view chunk_;
  std::uint64_t first_row_ = 0;
};

/// Copies out only the fields that the plan reads.
class EntryReader final : public RowReader {
 public:
  explicit EntryReader(const Plan& plan)
      : layout_(plan.layout), saved_(layout_.columns.size()), read_(plan.loaded_columns()) {
    for (const std::size_t column : read_) saved_[column].type = layout_.columns[column].type();
  }

  bool feed(std::string_view key, std::string_view value) override {
    if (given_) start_block();
    for (const std::size_t column : read_) {
      const FieldLayout& field = layout_.columns[column];
      const std::string_view record = field.in_key ? key : value;
      append_field(field, {record.data(), record.size(), {1}}, saved_[column]);
    }
    bytes_ += key.size() + value.size();
    given_ = ++rows_ == kEntryBlockRows || bytes_ >= kEntryBlockBytes;
    return given_;
  }
  bool drain() override { return !std::exchange(given_, true) && rows_ > 0; }
  std::size_t rows() const override { return rows_; }
  std::size_t text_bytes() const override { return bytes_; }
  std::uint64_t first_row() const override { return 0; }
  void load(std::size_t column, Selection selection, Column& out) const override {
    out.clear();
    if (selection.picked == nullptr) {
      append_range(out, saved_[column], 0, selection.count);
    } else {
      append_picked(out, saved_[column], {selection.picked, selection.count});
    }
    null_nans(out);
  }

 private:
  void start_block() {
    clear_rows(saved_);
    rows_ = bytes_ = 0;
  }

  const Layout& layout_;
  Columns saved_;
  std::vector<std::uint32_t> read_;
  std::size_t rows_ = 0;
  std::size_t bytes_ = 0;
  bool given_ = false;
};

}  // namespace

std::unique_ptr<RowReader> make_reader(const Plan& plan) {
  switch (plan.layout.shape) {
    case Shape::kChunks:
      return std::make_unique<ChunkReader>(plan.layout);
    case Shape::kEntries:
      return std::make_unique<EntryReader>(plan);
    default:
      return std::make_unique<GroupReader>();
  }
}

}  // namespace farheap::agents
