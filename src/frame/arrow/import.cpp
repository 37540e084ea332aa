// The interface does not give buffers' sizes, so the producer is trusted for those. All else that
// can be checked is.
#include "frame/arrow/import.hpp"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include <array>
#include <charconv>
#include <cmath>
#include <utility>
#include <vector>

#include "agents/columns.hpp"
#include "agents/logical_types.hpp"
#include "farheap/errors.hpp"
#include "protocol/wire.hpp"

namespace farheap {
namespace {

void require(bool condition, const char* fault) {
  if (!condition) throw InvalidArgument(fault);
}

/// Some consecutive rows of an array, or else the `picked` rows of a dictionary.
class Slice {
 public:
  Slice(const ArrowArray& array, std::int64_t first, std::int64_t rows)
      : array_(array), first_(array.offset + first), rows_(rows) {
    require(array.offset >= 0 && rows >= 0 && array.length >= first + rows,
            "has a wrong length or offset");
  }
  // An entry that no row uses may be one that a frame cannot hold.
  Slice(const ArrowArray& dictionary, const Column& picked) : Slice(dictionary, 0, 0) {
    picked_ = &picked;
    rows_ = static_cast<std::int64_t>(picked.size());
    for (std::size_t row = 0; row < picked.size(); ++row) {
      require(picked.is_null(row) || (picked.ints[row] >= 0 && picked.ints[row] < array_.length),
              "has an index outside its dictionary");
    }
  }

  const ArrowArray& array() const { return array_; }
  std::int64_t rows() const { return rows_; }
  bool is_null(std::int64_t row) const {
    if (picked_ != nullptr && picked_->is_null(static_cast<std::size_t>(row))) return true;
    return array_.null_count != 0 && array_.n_buffers > 0 && array_.buffers[0] != nullptr &&
           !bit(0, row);
  }
  bool bit(int index, std::int64_t row) const {
    return ((buffer(index)[place(row) / 8] >> (place(row) % 8)) & 1) != 0;
  }
  const char* bytes(std::int64_t row, std::int64_t width) const {
    return buffer(1) + place(row) * width;
  }
  /// Whether the rows lie one after another.
  bool is_run() const { return picked_ == nullptr; }
  template <class T>
  T value(std::int64_t row) const {
    return protocol::load<T>(bytes(row, sizeof(T)));
  }
  const char* buffer(std::int64_t index) const {
    require(index < array_.n_buffers && array_.buffers[index] != nullptr, "lacks a buffer");
    return static_cast<const char*>(array_.buffers[index]);
  }

  template <class Push>
  Column convert(ColumnType type, Push push) const {
    Column column{.type = type};
    const auto count = static_cast<std::size_t>(rows_);
    type == ColumnType::kFloat64 ? column.floats.reserve(count) : column.ints.reserve(count);
    for (std::int64_t row = 0; row < rows_; ++row)
      is_null(row) ? column.push_null() : push(column, row);
    return column;
  }

 private:
  std::int64_t place(std::int64_t row) const {
    return first_ + (picked_ != nullptr ? picked_->ints[static_cast<std::size_t>(row)] : row);
  }

  const ArrowArray& array_;
  std::int64_t first_;
  std::int64_t rows_;
  const Column* picked_ = nullptr;
};

struct Imported {
  Column column;
  LogicalType logical{};
};

template <class T>
Column import_numbers(const Slice& slice) {
  constexpr bool kReal = std::is_floating_point_v<T>;
  const auto push = [&](Column& column, std::int64_t row) {
    const T value = slice.value<T>(row);
    if constexpr (kReal) {
      column.push_float(value);
    } else {
      require(std::in_range<std::int64_t>(value), "has a value too large for an int64");
      column.push_int(static_cast<std::int64_t>(value));
    }
  };
  return slice.convert(kReal ? ColumnType::kFloat64 : ColumnType::kInt64, push);
}

/// IEEE 754 binary16 has a sign, five bits of exponent and ten of fraction.
Column import_halves(const Slice& slice) {
  return slice.convert(ColumnType::kFloat64, [&](Column& column, std::int64_t row) {
    const int bits = slice.value<std::uint16_t>(row);
    const int exponent = (bits >> 10) & 0x1F;
    const int fraction = bits & 0x3FF;
    double value =
        exponent == 0 ? std::ldexp(fraction, -24) : std::ldexp(fraction + 0x400, exponent - 25);
    if (exponent == 0x1F) value = fraction == 0 ? HUGE_VAL : std::nan("");
    column.push_float((bits & 0x8000) != 0 ? -value : value);
  });
}

/// A unit is `multiplier` microseconds.
template <class T>
Column import_times(const Slice& slice, std::int64_t multiplier) {
  return slice.convert(ColumnType::kTimestamp, [&](Column& column, std::int64_t row) {
    const std::int64_t units = slice.value<T>(row);
    std::int64_t micros = 0;
    require(!__builtin_mul_overflow(units, multiplier, &micros), "has a time out of range");
    column.push_int(micros);
  });
}

template <class Offset>
Column import_strings(const Slice& slice) {
  return slice.convert(ColumnType::kString, [&](Column& column, std::int64_t row) {
    const auto begin = slice.value<Offset>(row);
    const auto end = protocol::load<Offset>(slice.bytes(row, sizeof(Offset)) + sizeof(Offset));
    require(begin >= 0 && begin <= end, "has offsets that do not ascend");
    column.push_text(begin == end ? "" : std::string_view(slice.buffer(2) + begin, end - begin));
  });
}

/// A view has a length, and then up to 12 bytes, or else a prefix, a buffer's index and an offset.
/// The array's last buffer has the sizes of those that hold text.
Column import_views(const Slice& slice) {
  return slice.convert(ColumnType::kString, [&](Column& column, std::int64_t row) {
    const char* view = slice.bytes(row, 16);
    const std::int64_t length = protocol::load<std::int32_t>(view);
    require(length >= 0, "has a view of negative length");
    if (length <= 12) return column.push_text({view + 4, view + 4 + length});
    const std::int64_t index = protocol::load<std::int32_t>(view + 8);
    const std::int64_t offset = protocol::load<std::int32_t>(view + 12);
    const std::int64_t last = slice.array().n_buffers - 1;
    require(index >= 0 && index + 2 < last && offset >= 0 &&
                offset + length <= protocol::load<std::int64_t>(slice.buffer(last) + 8 * index),
            "has a view outside its buffers");
    column.push_text({slice.buffer(index + 2) + offset, static_cast<std::size_t>(length)});
  });
}

/// `parameters` is "precision,scale", and perhaps ",bits".
Imported import_decimals(std::string_view parameters, const Slice& slice) {
  std::array<int, 3> numbers = {0, -1, 128};
  const char* at = parameters.data();
  const char* const end = at + parameters.size();
  for (int& number : numbers) {
    at = std::from_chars(at, end, number).ptr;
    if (at != end && *at == ',') ++at;
  }
  const int scale = numbers[1];
  const int bits = numbers[2];
  require(at == end && (bits == 32 || bits == 64 || bits == 128 || bits == 256),
          "has a decimal of unknown form");
  require(scale >= 0 && scale <= agents::kMaxScale,
          "has decimals whose scale is not from 0 to 18; cast them first");
  const auto logical = LogicalType::decimal(static_cast<std::uint8_t>(scale));
  if (bits == 32) return {import_numbers<std::int32_t>(slice), logical};
  const auto push = [&](Column& column, std::int64_t row) {
    const char* words = slice.bytes(row, bits / 8);
    const auto count = protocol::load<std::int64_t>(words);
    for (int byte = 8; byte < bits / 8; byte += 8) {
      require(protocol::load<std::int64_t>(words + byte) == (count < 0 ? -1 : 0),
              "has a decimal with too many digits: a frame holds 18");
    }
    column.push_int(count);
  };
  return {slice.convert(ColumnType::kInt64, push), logical};
}

Column import_plain(std::string_view format, const Slice& slice) {
  if (format == "c") return import_numbers<std::int8_t>(slice);
  if (format == "C") return import_numbers<std::uint8_t>(slice);
  if (format == "s") return import_numbers<std::int16_t>(slice);
  if (format == "S") return import_numbers<std::uint16_t>(slice);
  if (format == "i") return import_numbers<std::int32_t>(slice);
  if (format == "I") return import_numbers<std::uint32_t>(slice);
  if (format == "l") return import_numbers<std::int64_t>(slice);
  if (format == "L") return import_numbers<std::uint64_t>(slice);
  if (format == "e") return import_halves(slice);
  if (format == "f") return import_numbers<float>(slice);
  if (format == "g") return import_numbers<double>(slice);
  if (format == "u") return import_strings<std::int32_t>(slice);
  if (format == "U") return import_strings<std::int64_t>(slice);
  if (format == "vu") return import_views(slice);
  if (format == "tdD") return import_times<std::int32_t>(slice, 86'400'000'000);
  // A time zone may follow, but the values are in UTC whatever it is.
  if (format.starts_with("tss:")) return import_times<std::int64_t>(slice, 1'000'000);
  if (format.starts_with("tsm:") || format == "tdm") return import_times<std::int64_t>(slice, 1000);
  if (format.starts_with("tsu:")) return import_times<std::int64_t>(slice, 1);
  if (format == "b") {
    return slice.convert(ColumnType::kBool, [&](Column& column, std::int64_t row) {
      column.push_int(slice.bit(1, row) ? 1 : 0);
    });
  }
  if (format == "n") {
    return slice.convert(ColumnType::kFloat64, [](Column& column, auto) { column.push_null(); });
  }
  throw InvalidArgument(fmt::format("has the format {:?}, which a frame cannot hold", format));
}

Imported import_values(std::string_view format, const Slice& slice) {
  constexpr std::array<std::string_view, 4> kDurations = {"tDs", "tDm", "tDu", "tDn"};
  if (format == "z") return {import_strings<std::int32_t>(slice), LogicalType::binary()};
  if (format == "Z") return {import_strings<std::int64_t>(slice), LogicalType::binary()};
  if (format == "vz") return {import_views(slice), LogicalType::binary()};
  if (format.starts_with("d:")) return import_decimals(format.substr(2), slice);
  if (format.starts_with("tsn:")) {
    return {import_numbers<std::int64_t>(slice), LogicalType::nanosecond_time()};
  }
  for (std::size_t i = 0; i < kDurations.size(); ++i) {
    if (format != kDurations[i]) continue;
    return {import_numbers<std::int64_t>(slice),
            LogicalType::duration(static_cast<std::uint8_t>(3 * i))};
  }
  return {import_plain(format, slice)};
}

Imported import_column(const ArrowSchema& schema, const Slice& slice) {
  require(schema.format != nullptr, "has no format");
  Imported values = import_values(schema.format, slice);
  if (schema.dictionary == nullptr) return values;
  const ArrowArray* entries = slice.array().dictionary;
  require(entries != nullptr && values.column.type == ColumnType::kInt64, "has a bad dictionary");
  return import_column(*schema.dictionary, Slice(*entries, values.column));
}

/// An import has made each NaN a null.
bool has_nan(const ArrowSchema& schema, const Slice& slice, const Column& imported) {
  if (imported.type != ColumnType::kFloat64 || imported.valid.empty()) return false;
  if (schema.dictionary != nullptr) {
    const Column picked = import_values(schema.format, slice).column;
    return has_nan(*schema.dictionary, Slice(*slice.array().dictionary, picked), imported);
  }
  if (std::string_view(schema.format) == "n") return false;
  for (std::int64_t row = 0; row < slice.rows(); ++row) {
    if (imported.is_null(static_cast<std::size_t>(row)) && !slice.is_null(row)) return true;
  }
  return false;
}

std::size_t sum_of_lengths(const Slice& slice, auto length_at) {
  std::size_t bytes = 0;
  for (std::int64_t row = 0; row < slice.rows(); ++row) {
    if (!slice.is_null(row)) bytes += length_at(row);
  }
  return bytes;
}

template <class Offset>
std::size_t string_bytes(const Slice& slice) {
  const auto between = [&](std::int64_t first, std::int64_t last) {
    const auto begin = slice.value<Offset>(first);
    const auto end = protocol::load<Offset>(slice.bytes(last, sizeof(Offset)) + sizeof(Offset));
    require(begin >= 0 && begin <= end, "has offsets that do not ascend");
    return static_cast<std::size_t>(end - begin);
  };
  if (slice.is_run() && slice.array().null_count == 0) return between(0, slice.rows() - 1);
  return sum_of_lengths(slice, [&](std::int64_t row) { return between(row, row); });
}

std::size_t text_bytes(const ArrowSchema& schema, const Slice& slice) {
  const std::string_view format = schema.format;
  if (schema.dictionary != nullptr) {
    require(slice.array().dictionary != nullptr, "has a bad dictionary");
    const Column picked = import_values(format, slice).column;
    return text_bytes(*schema.dictionary, Slice(*slice.array().dictionary, picked));
  }
  if (format == "u" || format == "z") return string_bytes<std::int32_t>(slice);
  if (format == "U" || format == "Z") return string_bytes<std::int64_t>(slice);
  if (format != "vu" && format != "vz") return 0;
  return sum_of_lengths(
      slice, [&](std::int64_t row) { return protocol::load<std::uint32_t>(slice.bytes(row, 16)); });
}

void require_record_batch(bool condition) {
  require(condition, "a frame needs a record batch: a struct array with a child for each field");
}

/// Calls `visit(name, field, slice)`, and adds the column's name to what that throws.
void for_each_column(const ArrowSchema& schema, const ArrowArray& array, std::int64_t first,
                     std::int64_t rows, auto visit) {
  require_record_batch(schema.format != nullptr && std::string_view(schema.format) == "+s" &&
                       schema.n_children == array.n_children && array.offset >= 0 &&
                       array.length >= 0);
  for (std::int64_t i = 0; i < schema.n_children; ++i) {
    const ArrowSchema& field = *schema.children[i];
    const std::string_view name = field.name != nullptr ? field.name : "";
    try {
      visit(name, field, Slice(*array.children[i], array.offset + first, rows));
    } catch (const InvalidArgument& fault) {
      throw InvalidArgument(fmt::format("the Arrow column {:?} {}", name, fault.what()));
    }
  }
}

}  // namespace

Schema frame::import_schema(const ArrowSchema& schema) {
  require_record_batch(schema.n_children >= 0);
  ArrowArray nothing{};
  nothing.dictionary = &nothing;
  std::vector<ArrowArray*> children(static_cast<std::size_t>(schema.n_children), &nothing);
  return import_rows(schema, {.n_children = schema.n_children, .children = children.data()}, 0, 0)
      .schema;
}

Batch frame::import_rows(const ArrowSchema& schema, const ArrowArray& array, std::int64_t first,
                         std::int64_t rows, Nans nans) {
  Batch batch;
  const auto add = [&](std::string_view name, const ArrowSchema& field, const Slice& slice) {
    Imported values = import_column(field, slice);
    require(nans == Nans::kAsNull || !has_nan(field, slice, values.column),
            "has a NaN, which a frame cannot hold; to store it as null, pass nan_as_null=True");
    batch.schema.push_back({std::string(name), values.column.type, values.logical});
    batch.columns.push_back(std::move(values.column));
  };
  for_each_column(schema, array, first, rows, add);
  const Slice whole(array, first, rows);
  for (std::int64_t row = 0; row < whole.rows(); ++row) {
    require(!whole.is_null(row), "the Arrow struct array has null rows; flatten it first");
  }
  return batch;
}

std::size_t frame::imported_bytes(const ArrowSchema& schema, const ArrowArray& array,
                                  std::int64_t first, std::int64_t rows) {
  std::size_t bytes = 0;
  for_each_column(schema, array, first, rows,
                  [&](std::string_view /*name*/, const ArrowSchema& field, const Slice& slice) {
                    bytes += (static_cast<std::size_t>(rows) * agents::kCellBytes) +
                             text_bytes(field, slice);
                  });
  return bytes;
}

Batch import_arrow(ArrowSchema* schema, ArrowArray* array) {
  const auto is_live = [](auto* structure) {
    return structure != nullptr && structure->release != nullptr;
  };
  const absl::Cleanup release = [&] {
    if (is_live(schema)) schema->release(schema);
    if (is_live(array)) array->release(array);
  };
  require(is_live(schema) && is_live(array), "the Arrow schema or array is null or was released");
  Batch batch = frame::import_rows(*schema, *array, 0, array->length);
  // `export_arrow` gives one frame's strings as text or as binary, batch by batch.
  for (Field& field : batch.schema) {
    if (field.logical == LogicalType::binary()) field.logical = {};
  }
  return batch;
}

}  // namespace farheap
