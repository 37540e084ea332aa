// The interface does not give buffers' sizes, so the producer is trusted for those. All else that
// can be checked is.
#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include <cmath>
#include <utility>
#include <vector>

#include "agents/columns.hpp"
#include "farheap/arrow.hpp"
#include "farheap/errors.hpp"
#include "protocol/wire.hpp"

namespace farheap {
namespace {

void require(bool condition, const char* fault) {
  if (!condition) throw InvalidArgument(fault);
}

/// Some consecutive rows of an array. If `used` is given, the rows that it leaves out are null.
class Slice {
 public:
  Slice(const ArrowArray& array, std::int64_t first, std::int64_t rows,
        const std::vector<bool>* used = nullptr)
      : array_(array), first_(array.offset + first), rows_(rows), used_(used) {
    require(array.offset >= 0 && rows >= 0 && array.length >= first + rows,
            "has a wrong length or offset");
  }

  std::int64_t rows() const { return rows_; }
  bool is_null(std::int64_t row) const {
    if (used_ != nullptr && !(*used_)[static_cast<std::size_t>(row)]) return true;
    return array_.null_count != 0 && array_.n_buffers > 0 && array_.buffers[0] != nullptr &&
           !bit(0, row);
  }
  bool bit(int index, std::int64_t row) const {
    return ((buffer(index)[(first_ + row) / 8] >> ((first_ + row) % 8)) & 1) != 0;
  }
  template <class T>
  T value(std::int64_t row) const {
    return protocol::load<T>(buffer(1) + (first_ + row) * std::int64_t{sizeof(T)});
  }
  const char* buffer(int index) const {
    require(index < array_.n_buffers && array_.buffers[index] != nullptr, "lacks a buffer");
    return static_cast<const char*>(array_.buffers[index]);
  }

  template <class Push>
  Column convert(ColumnType type, Push push) const {
    Column column{.type = type};
    for (std::int64_t row = 0; row < rows_; ++row)
      is_null(row) ? column.push_null() : push(column, row);
    return column;
  }

 private:
  const ArrowArray& array_;
  std::int64_t first_;
  std::int64_t rows_;
  const std::vector<bool>* used_;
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

/// A unit is `multiplier` / `divisor` microseconds.
template <class T>
Column import_times(const Slice& slice, std::int64_t multiplier, std::int64_t divisor = 1) {
  return slice.convert(ColumnType::kTimestamp, [&](Column& column, std::int64_t row) {
    const std::int64_t units = slice.value<T>(row);
    std::int64_t micros = 0;
    require(units % divisor == 0, "has times finer than a microsecond; round them first");
    require(!__builtin_mul_overflow(units / divisor, multiplier, &micros),
            "has a time out of range");
    column.push_int(micros);
  });
}

template <class Offset>
Column import_strings(const Slice& slice) {
  return slice.convert(ColumnType::kString, [&](Column& column, std::int64_t row) {
    const auto begin = slice.value<Offset>(row);
    const auto end = slice.value<Offset>(row + 1);
    require(begin >= 0 && begin <= end, "has offsets that do not ascend");
    column.push_text(begin == end ? "" : std::string_view(slice.buffer(2) + begin, end - begin));
  });
}

Column import_values(std::string_view format, const Slice& slice) {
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
  if (format == "u" || format == "z") return import_strings<std::int32_t>(slice);
  if (format == "U" || format == "Z") return import_strings<std::int64_t>(slice);
  if (format == "tdD") return import_times<std::int32_t>(slice, 86'400'000'000);
  // A time zone may follow, but the values are in UTC whatever it is.
  if (format.starts_with("tss:")) return import_times<std::int64_t>(slice, 1'000'000);
  if (format.starts_with("tsm:") || format == "tdm") return import_times<std::int64_t>(slice, 1000);
  if (format.starts_with("tsu:")) return import_times<std::int64_t>(slice, 1);
  if (format.starts_with("tsn:")) return import_times<std::int64_t>(slice, 1, 1000);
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

Column import_column(const ArrowSchema& schema, const ArrowArray& array, std::int64_t first,
                     std::int64_t rows, const std::vector<bool>* used = nullptr) {
  require(schema.format != nullptr, "has no format");
  Column values = import_values(schema.format, Slice(array, first, rows, used));
  if (schema.dictionary == nullptr) return values;

  require(array.dictionary != nullptr && array.dictionary->length >= 0 &&
              values.type == ColumnType::kInt64,
          "has a bad dictionary");
  // An entry that no row uses may be one that a frame cannot hold.
  std::vector<bool> in_use(static_cast<std::size_t>(array.dictionary->length));
  for (std::size_t row = 0; row < values.size(); ++row) {
    if (values.is_null(row)) continue;
    const auto entry = static_cast<std::size_t>(values.ints[row]);
    require(entry < in_use.size(), "has an index outside its dictionary");
    in_use[entry] = true;
  }
  const Column entries =
      import_column(*schema.dictionary, *array.dictionary, 0, array.dictionary->length, &in_use);
  Column column{.type = entries.type};
  for (std::size_t row = 0; row < values.size(); ++row) {
    if (values.is_null(row)) {
      column.push_null();
    } else {
      agents::append_cell(column, entries, static_cast<std::size_t>(values.ints[row]));
    }
  }
  return column;
}

}  // namespace

Batch import_arrow(ArrowSchema* schema, ArrowArray* array) {
  const auto is_live = [](auto* structure) {
    return structure != nullptr && structure->release != nullptr;
  };
  const absl::Cleanup release = [&] {
    if (is_live(schema)) schema->release(schema);
    if (is_live(array)) array->release(array);
  };
  require(is_live(schema) && is_live(array), "the Arrow schema or array is null or was released");
  require(schema->format != nullptr && std::string_view(schema->format) == "+s" &&
              schema->n_children == array->n_children && array->offset >= 0 && array->length >= 0,
          "import_arrow needs a record batch: a struct array with a child for each field");
  const Slice whole(*array, 0, array->length);
  for (std::int64_t row = 0; row < whole.rows(); ++row) {
    require(!whole.is_null(row), "the Arrow struct array has null rows; flatten it first");
  }

  Batch batch;
  for (std::int64_t i = 0; i < schema->n_children; ++i) {
    const ArrowSchema& field = *schema->children[i];
    const std::string name = field.name != nullptr ? field.name : "";
    try {
      batch.columns.push_back(
          import_column(field, *array->children[i], array->offset, array->length));
    } catch (const InvalidArgument& fault) {
      throw InvalidArgument(fmt::format("the Arrow column {:?} {}", name, fault.what()));
    }
    batch.schema.push_back({name, batch.columns.back().type});
  }
  return batch;
}

}  // namespace farheap
