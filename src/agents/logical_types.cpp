#include "agents/logical_types.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <string>
#include <string_view>

#include "farheap/errors.hpp"

namespace farheap {

std::weak_ordering Quantity::operator<=>(const Quantity& other) const {
  if (type.kind != other.type.kind) return type.kind <=> other.type.kind;
  __extension__ using Wide = __int128;
  return Wide{count} * agents::power_of_ten(other.type.scale) <=>
         Wide{other.count} * agents::power_of_ten(type.scale);
}

std::string type_name(const Field& field) {
  constexpr std::array<std::string_view, 4> kUnits = {"s", "ms", "us", "ns"};
  if (!agents::has_valid_type(field)) return "unknown";
  switch (field.logical.kind) {
    case LogicalType::Kind::kBinary:
      return "binary";
    case LogicalType::Kind::kDecimal:
      return fmt::format("decimal({})", field.logical.scale);
    case LogicalType::Kind::kDuration:
      return fmt::format("duration[{}]", kUnits[field.logical.scale / 3]);
    case LogicalType::Kind::kTime:
      return "timestamp[ns]";
    default:
      return std::string(type_name(field.type));
  }
}

namespace agents {
namespace {

constexpr LogicalType kMicrosecondTime = {LogicalType::Kind::kTime, 6};

}  // namespace

bool has_valid_type(const Field& field) {
  const auto [kind, scale] = field.logical;
  if (is_counted(field.logical) && field.type != ColumnType::kInt64) return false;
  switch (kind) {
    case LogicalType::Kind::kPlain:
      return scale == 0 && field.type <= ColumnType::kLast;
    case LogicalType::Kind::kBinary:
      return scale == 0 && field.type == ColumnType::kString;
    case LogicalType::Kind::kDecimal:
      return scale <= kMaxScale;
    case LogicalType::Kind::kDuration:
      return scale <= 9 && scale % 3 == 0;
    case LogicalType::Kind::kTime:
      return scale == 9;
  }
  return false;
}

std::int64_t power_of_ten(int exponent) {
  static constexpr auto kPowers = [] {
    std::array<std::int64_t, kMaxScale + 1> powers{1};
    for (std::size_t i = 1; i < powers.size(); ++i) powers[i] = powers[i - 1] * 10;
    return powers;
  }();
  return kPowers.at(static_cast<std::size_t>(exponent));
}

LogicalType unit_of(const Field& field) {
  if (is_counted(field.logical)) return field.logical;
  if (field.type == ColumnType::kInt64) return LogicalType::decimal(0);
  return field.type == ColumnType::kTimestamp ? kMicrosecondTime : LogicalType{};
}

Field field_for(LogicalType unit) {
  if (unit == kMicrosecondTime) return {"", ColumnType::kTimestamp};
  return {"", ColumnType::kInt64, unit};
}

Field field_of(const Cell& cell) {
  const auto* quantity = std::get_if<Quantity>(&cell);
  if (quantity == nullptr) return {"", static_cast<ColumnType>(cell.index() - 1)};
  Field field{"", ColumnType::kInt64, quantity->type};
  if (is_counted(field.logical) && has_valid_type(field)) return field;
  throw InvalidArgument(
      "a Quantity is a decimal of scale 0 to 18, a duration of scale 0, 3, 6 or 9, or a time of "
      "scale 9");
}

std::optional<std::int64_t> rescale(std::int64_t count, int from_scale, int to_scale) {
  if (to_scale < from_scale) {
    const std::int64_t divisor = power_of_ten(from_scale - to_scale);
    if (count % divisor != 0) return std::nullopt;
    return count / divisor;
  }
  if (__builtin_mul_overflow(count, power_of_ten(to_scale - from_scale), &count)) {
    return std::nullopt;
  }
  return count;
}

std::optional<std::int64_t> exact_count(const Cell& cell, const Field& field) {
  const LogicalType from = unit_of(field_of(cell));
  const LogicalType to = unit_of(field);
  if (!is_counted(from) || from.kind != to.kind || !has_valid_type(field)) return std::nullopt;
  if (const auto* time = std::get_if<Timestamp>(&cell)) {
    return rescale(time->time_since_epoch().count(), from.scale, to.scale);
  }
  const auto* whole = std::get_if<std::int64_t>(&cell);
  return rescale(whole != nullptr ? *whole : std::get<Quantity>(cell).count, from.scale, to.scale);
}

Cell as_logical(Cell stored, LogicalType type) {
  const auto* count = std::get_if<std::int64_t>(&stored);
  if (count != nullptr && is_counted(type)) return Quantity{*count, type};
  return stored;
}

bool can_convert(const Schema& from, const Schema& to) {
  return std::ranges::equal(from, to, [](const Field& a, const Field& b) {
    const LogicalType unit = unit_of(a);
    return a.name == b.name && (is_counted(unit) ? unit.kind == unit_of(b).kind : a.type == b.type);
  });
}

void convert(Batch& batch, const Schema& to) {
  for (std::size_t i = 0; i < to.size(); ++i) {
    Column& column = batch.columns[i];
    const int from_scale = unit_of(batch.schema[i]).scale;
    const int to_scale = unit_of(to[i]).scale;
    for (std::size_t row = 0; from_scale != to_scale && row < column.size(); ++row) {
      const std::optional<std::int64_t> count =
          column.is_null(row) ? 0 : rescale(column.ints[row], from_scale, to_scale);
      if (!count) {
        throw InvalidArgument(
            fmt::format("the column {:?} has a value that is too {} for the frame's {}", to[i].name,
                        to_scale < from_scale ? "fine" : "large", type_name(to[i])));
      }
      column.ints[row] = *count;
    }
    column.type = to[i].type;
  }
  batch.schema = to;
}

}  // namespace agents
}  // namespace farheap
