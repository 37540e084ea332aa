#include "frame/csv/header.hpp"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <algorithm>

#include "frame/csv/header_check.hpp"
#include "frame/query/table.hpp"

namespace farheap::frame {
namespace {

constexpr std::size_t kFirstBlockBytes = std::size_t{96} << 10;

using Places = absl::flat_hash_map<std::string, std::size_t>;

NameQuotes quotes_of_name(const Record& header, std::size_t cell) {
  if (!header.is_quoted(cell)) return NameQuotes::kNone;
  return name_needs_quotes(header.cells[cell]) ? NameQuotes::kNeeded : NameQuotes::kNeedless;
}

/// The second "x" becomes "x_2", unless another column has that name.
void number_repeats(std::vector<CsvColumn>& columns) {
  absl::flat_hash_set<std::string> taken;
  std::vector<std::string*> repeats;
  for (CsvColumn& column : columns) {
    if (!taken.insert(column.name).second) repeats.push_back(&column.name);
  }
  for (std::string* name : repeats) {
    const std::string stem = *name;
    for (int number = 2; !taken.insert(*name).second; ++number) {
      *name = fmt::format("{}_{}", stem, number);
    }
  }
}

std::vector<CsvColumn> columns_in(const Record& header, const CsvReadOptions& options,
                                  const Places& places) {
  if (header.size() > kMaxColumns) {
    throw_at_line(header.line,
                  fmt::format("the header has {} cells, and a frame may have {} columns",
                              header.size(), kMaxColumns));
  }
  std::vector<CsvColumn> columns;
  const bool unguarded = std::ranges::all_of(
      header.cells, [&](std::string_view text) { return places.contains(std::string(text)); });
  bool may_lack_guards = !options.guard_formulas.value_or(true);
  for (std::size_t cell = 0; cell < header.size(); ++cell)
    may_lack_guards = may_lack_guards && quotes_of_name(header, cell) != NameQuotes::kNeedless;
  for (std::size_t cell = 0; cell < header.size(); ++cell) {
    const std::string_view text = header.cells[cell];
    const bool looks_guarded = text.starts_with('\'') && may_guard_name(text);
    const std::string_view bare =
        looks_guarded ? without_guard(text, header.is_quoted(cell)) : text;
    std::string name(may_lack_guards && header.is_quoted(cell) ? text : trim(text));
    if (name.empty()) name = fmt::format("column_{}", cell + 1);
    // The frame's own names are known with or without their guards.
    if (const std::string known(unguarded ? text : bare); places.contains(known)) {
      name = known;
    } else if (places.contains(std::string(text))) {
      name = text;
    } else if (places.contains(std::string(trim(text))) && may_lack_guards) {
      name = trim(text);
    } else if (looks_guarded && removes_guard(text, header.is_quoted(cell), header.line, options)) {
      name = bare;
    }
    columns.push_back({.name = std::move(name),
                       .name_quotes = quotes_of_name(header, cell),
                       .may_lack_guards = may_lack_guards});
  }
  number_repeats(columns);
  return columns;
}

/// The first rows that are not empty, as views of `block`.
std::vector<Record> first_rows(Block& block, char delimiter, const CsvReadOptions& options) {
  constexpr std::size_t kMostRows = 100;
  std::vector<Record> rows;
  try {
    Records records(block, delimiter, options);
    for (Record record; rows.size() < kMostRows && records.next(record);) {
      if (!is_empty_row(record)) rows.push_back(record);
    }
  } catch (const InvalidArgument&) {  // NOLINT(bugprone-empty-catch): the load reports it in turn.
  }
  return rows;
}

void apply_known_types(std::vector<CsvColumn>& columns, const CsvReadOptions& options,
                       const Schema& existing, const Places& places) {
  Schema named;
  for (const CsvColumn& column : columns) named.push_back({column.name, ColumnType::kString});
  check_schema(named);
  const auto format = options.timestamp_format.empty()
                          ? nullptr
                          : std::make_shared<TimeFormat>(options.timestamp_format);
  for (std::size_t i = 0; CsvColumn & column : columns) {
    column.place = i++;
    column.time_format = format;
    if (existing.empty()) continue;
    const auto found = places.find(column.name);
    if (found == places.end() || columns.size() != existing.size()) {
      throw InvalidArgument("the header does not name the frame's columns, " + describe(existing));
    }
    column.place = found->second;
    column.type = existing[column.place].type;
  }
  for (const auto& [name, own_format] : options.timestamp_formats) {
    CsvColumn& column = columns[agents::find_field(named, name)];
    column.type = ColumnType::kTimestamp;
    column.time_format = std::make_shared<TimeFormat>(own_format);
  }
  for (const auto& [name, type] : options.types) {
    columns[agents::find_field(named, name)].type = type;
  }
  for (CsvColumn& column : columns) {
    if (column.type && column.type != ColumnType::kTimestamp) column.time_format = nullptr;
  }
}

}  // namespace

bool is_empty_row(const Record& record) {
  for (std::size_t cell = 0; cell < record.size(); ++cell) {
    if (!record.is_null(cell)) return false;
  }
  return true;
}

std::vector<CsvColumn> read_header(Blocks& blocks, Block& first, const CellParser& cells,
                                   const CsvReadOptions& options, const Schema& existing) {
  Places places;
  for (const Field& field : existing) places.emplace(field.name, places.size());
  FirstLine header{.line = options.skip_lines + 1};
  std::vector<CsvColumn> columns;
  for (const std::string& name : options.column_names) columns.push_back({name});
  if (!columns.empty()) blocks.next(kFirstBlockBytes, first);
  while (columns.empty()) {
    if (!blocks.next(kFirstBlockBytes, first)) {
      throw_at_line(header.line, "the text ends before any header");
    }
    Records records(first, blocks.delimiter(), options);
    for (Record record; columns.empty() && records.next(record);) {
      header.line = record.line;
      if (is_empty_row(record)) {
        if (record.size() > 1) header.empty_line_above = record.line;
        continue;
      }
      header.cells.assign(record.cells.begin(), record.cells.end());
      columns = columns_in(record, options, places);
    }
    records.drop_given();
  }
  // A long header may have had its block to itself.
  if (first.text.empty() && first.fault == Block::Fault::kNone)
    blocks.next(kFirstBlockBytes, first);

  Block sample = first;
  std::vector<Record> rows = first_rows(sample, blocks.delimiter(), options);
  columns.back().ends_with_delimiter =
      !rows.empty() && std::ranges::all_of(rows, [&](const Record& row) {
        return row.size() == columns.size() + 1 && row.is_null(columns.size());
      });
  std::erase_if(rows, [&](const Record& row) { return row.size() < columns.size(); });
  try {
    apply_known_types(columns, options, existing, places);
  } catch (const InvalidArgument& fault) {
    throw_at_line(header.line, fault.what());
  }
  find_captions(rows, cells, columns);
  const bool names_are_known = !existing.empty() || !options.column_names.empty() ||
                               !options.types.empty() || !options.timestamp_formats.empty();
  if (!options.trust_header && !names_are_known) check_header(header, columns, rows, cells);
  return columns;
}

}  // namespace farheap::frame
