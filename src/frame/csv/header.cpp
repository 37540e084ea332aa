#include "frame/csv/header.hpp"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <algorithm>

#include "frame/query/table.hpp"

namespace farheap::frame {
namespace {

constexpr std::size_t kFirstBlockBytes = std::size_t{96} << 10;

using Places = absl::flat_hash_map<std::string, std::size_t>;

[[noreturn]] void throw_title(std::uint64_t line) {
  throw_at_line(
      line, "this looks like a title and not a header; set `skip_lines`, or else `trust_header`");
}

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

std::vector<CsvColumn> columns_in(const Record& header, const CellParser& cells,
                                  const Places& places) {
  if (header.size() > kMaxColumns) {
    throw_at_line(header.line,
                  fmt::format("the header has {} cells, and a frame may have {} columns",
                              header.size(), kMaxColumns));
  }
  std::vector<CsvColumn> columns;
  const bool unguarded = std::ranges::all_of(
      header.cells, [&](std::string_view text) { return places.contains(std::string(text)); });
  for (std::size_t cell = 0; cell < header.size(); ++cell) {
    const std::string_view text = header.cells[cell];
    const bool looks_guarded = text.starts_with('\'') && may_guard_name(text);
    const std::string_view bare =
        looks_guarded ? without_guard(text, header.is_quoted(cell)) : text;
    std::string name(trim(text));
    if (name.empty()) name = fmt::format("column_{}", cell + 1);
    if (looks_guarded && cells.may_have_guard(text, header.is_quoted(cell), NameQuotes::kNoHeader))
      name = bare;
    // The frame's own names are known with or without their guards.
    for (const std::string_view spelling : {unguarded ? text : bare, text}) {
      if (places.contains(std::string(spelling))) {
        name = spelling;
        break;
      }
    }
    columns.push_back({.name = std::move(name),
                       .header_text = std::string(text),
                       .name_quotes = quotes_of_name(header, cell)});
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

/// Finds the columns' captions. True if the first row has one, and could be a whole header.
bool find_captions(Block rows, char delimiter, const CellParser& cells,
                   const CsvReadOptions& options, std::vector<CsvColumn>& columns) try {
  constexpr int kMostRows = 100;
  Records records(rows, delimiter, options);
  const auto next_row = [&](Record& record) {
    while (records.next(record)) {
      if (record.size() >= columns.size() && !is_empty_row(record)) return true;
    }
    return false;
  };
  const auto kind_of = [&](const Record& record, std::size_t i) {
    return cells.kind_of(record.cells[i], columns[i].time_format.get());
  };
  Record first;
  if (!next_row(first)) return false;
  std::vector<Readings> kinds(columns.size(), kEveryReading);
  Record record;
  for (int count = 0; count < kMostRows && next_row(record); ++count) {
    for (std::size_t i = 0; i < columns.size(); ++i) {
      if (!cells.is_blank(record.cells[i])) kinds[i] &= kind_of(record, i);
    }
  }
  bool has_caption = false;
  bool is_all_text = true;
  for (std::size_t i = 0; i < columns.size(); ++i) {
    const bool is_text = !cells.is_blank(first.cells[i]) && kind_of(first, i) == 0;
    is_all_text = is_all_text && is_text;
    if (!is_text || kinds[i] == 0 || kinds[i] == kEveryReading) continue;
    columns[i].caption = {.line = first.line, .text = std::string(excerpt(first.cells[i]))};
    has_caption = true;
  }
  return has_caption && is_all_text;
} catch (const InvalidArgument&) {
  return false;  // The load reports it in turn.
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

CsvHeader read_header(Blocks& blocks, Block& first, const CellParser& cells,
                      const CsvReadOptions& options, const Schema& existing) {
  Places places;
  for (const Field& field : existing) places.emplace(field.name, places.size());
  Record record{.line = options.skip_lines + 1};
  CsvHeader header{.is_trusted = options.trust_header || !existing.empty() ||
                                 !options.column_names.empty() || !options.types.empty() ||
                                 !options.timestamp_formats.empty()};
  std::vector<CsvColumn>& columns = header.columns;
  bool ends_unnamed = false;
  for (const std::string& name : options.column_names) columns.push_back({name});
  if (!columns.empty()) blocks.next(kFirstBlockBytes, first);
  while (columns.empty()) {
    if (!blocks.next(kFirstBlockBytes, first)) {
      throw_at_line(record.line, "the text ends before any header");
    }
    Records records(first, blocks.delimiter(), options);
    while (columns.empty() && records.next(record)) {
      if (is_empty_row(record)) {
        if (record.size() > 1) header.empty_names_line = record.line;
        continue;
      }
      const auto named = std::ranges::count_if(
          record.cells, [](std::string_view cell) { return cell.data() != nullptr; });
      if (named == 1 && record.size() > 2 && !options.trust_header) throw_title(record.line);
      ends_unnamed = record.is_null(record.size() - 1);
      columns = columns_in(record, cells, places);
    }
    records.drop_given();
  }
  try {
    apply_known_types(columns, options, existing, places);
  } catch (const InvalidArgument& fault) {
    throw_at_line(record.line, fault.what());
  }
  study_first_rows(first, blocks.delimiter(), options, columns);
  header.line = record.line;
  const bool header_may_follow = find_captions(first, blocks.delimiter(), cells, options, columns);
  if (header_may_follow && ends_unnamed && !header.is_trusted) throw_title(header.line);
  return header;
}

}  // namespace farheap::frame
