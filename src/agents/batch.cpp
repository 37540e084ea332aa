#include "farheap/batch.hpp"

#include <fmt/format.h>

#include <array>
#include <utility>

#include "agents/columns.hpp"
#include "agents/logical_types.hpp"
#include "farheap/errors.hpp"

namespace farheap {
namespace {

ColumnType type_of(const Cell& cell) { return static_cast<ColumnType>(cell.index() - 1); }

bool fits(const Cell& cell, ColumnType type) {
  if (std::holds_alternative<Quantity>(cell)) return false;
  return cell.index() == 0 || type_of(cell) == type ||
         (type_of(cell) == ColumnType::kInt64 && type == ColumnType::kFloat64);
}

}  // namespace

bool agents::fits_double(std::int64_t number) {
  const auto real = static_cast<double>(number);
  return real < 0x1p63 && static_cast<std::int64_t>(real) == number;
}

double agents::exact_double(std::int64_t number) {
  if (fits_double(number)) return static_cast<double>(number);
  throw InvalidArgument(fmt::format(
      "{} would lose digits as a float64; keep it among int64 values, or convert it yourself",
      number));
}

std::string_view type_name(ColumnType type) {
  constexpr std::array<std::string_view, 5> kNames = {"int64", "float64", "string", "timestamp",
                                                      "bool"};
  return type <= ColumnType::kLast ? kNames[static_cast<std::size_t>(type)] : "unknown";
}

Cell Column::at(std::size_t row) const {
  if (row >= size()) {
    throw InvalidArgument(fmt::format("there is no row {} in a column of {} rows", row, size()));
  }
  if (is_null(row)) return {};
  switch (type) {
    case ColumnType::kFloat64:
      return floats[row];
    case ColumnType::kString:
      return std::string(text(row));
    case ColumnType::kTimestamp:
      return Timestamp(std::chrono::microseconds(ints[row]));
    case ColumnType::kBool:
      return ints[row] != 0;
    default:
      return ints[row];
  }
}

void Column::push_back(const Cell& cell) {
  if (!fits(cell, type)) {
    throw InvalidArgument(fmt::format("a cell of type {} cannot go in a column of type {}",
                                      type_name(agents::field_of(cell)), type_name(type)));
  }
  if (const auto* number = std::get_if<std::int64_t>(&cell)) {
    type == ColumnType::kFloat64 ? push_float(agents::exact_double(*number)) : push_int(*number);
  } else if (const auto* real = std::get_if<double>(&cell)) {
    push_float(*real);
  } else if (const auto* string = std::get_if<std::string>(&cell)) {
    push_text(*string);
  } else if (const auto* time = std::get_if<Timestamp>(&cell)) {
    push_int(time->time_since_epoch().count());
  } else if (const auto* truth = std::get_if<bool>(&cell)) {
    push_int(*truth ? 1 : 0);
  } else {
    push_null();
  }
}

void Column::push_null() {
  valid.resize(size(), 1);
  valid.push_back(0);
  if (type == ColumnType::kFloat64) {
    floats.push_back(0);
  } else {
    ints.push_back(static_cast<std::int64_t>(chars.size()));
  }
}

void Column::clear() {
  ints.clear();
  floats.clear();
  chars.clear();
  valid.clear();
}

Batch::Batch(Schema fields)
    : schema(std::move(fields)), columns(agents::empty_columns(agents::types_of(schema))) {}

const Column& Batch::operator[](std::string_view name) const {
  return columns.at(agents::find_field(schema, name));
}

Column& Batch::operator[](std::string_view name) {
  return columns.at(agents::find_field(schema, name));
}

void Batch::push_back(const std::vector<Cell>& row) {
  if (row.size() != columns.size()) {
    throw InvalidArgument(
        fmt::format("the row has {} cells, but there are {} columns", row.size(), columns.size()));
  }
  const auto refuse = [&](std::size_t i, std::string_view why) {
    throw InvalidArgument(
        fmt::format("the column {:?} has type {}, but the row's cell has type {}{}", schema[i].name,
                    type_name(schema[i]), type_name(agents::field_of(row[i])), why));
  };
  const auto is_count = [&](std::size_t i) {
    return row[i].index() != 0 &&
           (agents::is_counted(schema.at(i).logical) || std::holds_alternative<Quantity>(row[i]));
  };
  for (std::size_t i = 0; i < row.size(); ++i) {
    const auto* number = std::get_if<std::int64_t>(&row[i]);
    if (number != nullptr && columns[i].type == ColumnType::kFloat64) agents::exact_double(*number);
    if (is_count(i)) {
      if (!agents::exact_count(row[i], schema[i])) refuse(i, ", and a value that it cannot hold");
    } else if (!fits(row[i], columns[i].type)) {
      refuse(i, "");
    }
  }
  for (std::size_t i = 0; i < row.size(); ++i) {
    is_count(i) ? columns[i].push_int(agents::exact_count(row[i], schema[i]).value_or(0))
                : columns[i].push_back(row[i]);
  }
}

std::vector<Cell> Batch::row(std::size_t index) const {
  std::vector<Cell> cells;
  cells.reserve(columns.size());
  for (std::size_t i = 0; i < columns.size(); ++i) {
    cells.push_back(agents::as_logical(columns[i].at(index), schema.at(i).logical));
  }
  return cells;
}

}  // namespace farheap
