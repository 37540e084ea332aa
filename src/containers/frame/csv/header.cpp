#include "containers/frame/csv/header.hpp"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <algorithm>

#include "containers/frame/table.hpp"

namespace farheap::frame {
namespace {

constexpr std::size_t kFirstBlockBytes = std::size_t{96} << 10;

using Places = absl::flat_hash_map<std::string, std::size_t>;

bool is_quoted_needlessly(const Record& record, std::size_t cell) {
  return record.is_quoted(cell) && quotes_are_needless(record.cells[cell]);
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

std::vector<CsvColumn> columns_in(const Record& header, const CellParser& cells,
                                  const Places& places) {
  if (header.size() > kMaxColumns) {
    throw_at_line(header.line,
                  fmt::format("the header has {} cells, and a frame may have {} columns",
                              header.size(), kMaxColumns));
  }
  std::vector<CsvColumn> columns;
  std::size_t named = 0;
  const bool unguarded = std::ranges::all_of(
      header.cells, [&](std::string_view text) { return places.contains(std::string(text)); });
  for (std::size_t cell = 0; cell < header.size(); ++cell) {
    const std::string_view text = header.cells[cell];
    std::string name(trim(cells.unguarded(text)));
    named += header.is_null(cell) ? 0 : 1;
    if (name.empty()) name = fmt::format("column_{}", cell + 1);
    // The frame's own names are known as `write_csv` writes them.
    for (const std::string_view spelling : {unguarded ? text : without_formula_guard(text), text}) {
      if (places.contains(std::string(spelling))) {
        name = spelling;
        break;
      }
    }
    columns.push_back({.name = std::move(name), .quotes_text = is_quoted_needlessly(header, cell)});
  }
  if (named == 1 && columns.size() > 2) {
    throw_at_line(header.line, "this looks like a title and not a header; set `skip_lines`");
  }
  number_repeats(columns);
  return columns;
}

/// Notes a habit of whatever wrote the file.
void study_first_rows(Block rows, char delimiter, const CsvReadOptions& options,
                      std::vector<CsvColumn>& columns) {
  bool all_end_with_delimiter = true;
  try {
    Records records(rows, delimiter, options);
    for (Record record; all_end_with_delimiter && records.next(record);) {
      if (is_empty_row(record)) continue;
      all_end_with_delimiter =
          record.size() == columns.size() + 1 && record.is_null(columns.size());
      columns.back().ends_with_delimiter = all_end_with_delimiter;
    }
  } catch (const InvalidArgument&) {  // NOLINT(bugprone-empty-catch): the load reports it in turn.
  }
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
  Record record{.line = options.skip_lines + 1};
  std::vector<CsvColumn> columns;
  for (const std::string& name : options.column_names) columns.push_back({name});
  if (!columns.empty()) blocks.next(kFirstBlockBytes, first);
  while (columns.empty()) {
    if (!blocks.next(kFirstBlockBytes, first)) {
      throw_at_line(record.line, "the text ends before any header");
    }
    Records records(first, blocks.delimiter(), options);
    while (columns.empty() && records.next(record)) {
      if (!is_empty_row(record)) columns = columns_in(record, cells, places);
    }
    records.drop_given();
  }
  try {
    apply_known_types(columns, options, existing, places);
  } catch (const InvalidArgument& fault) {
    throw_at_line(record.line, fault.what());
  }
  study_first_rows(first, blocks.delimiter(), options, columns);
  return columns;
}

}  // namespace farheap::frame
