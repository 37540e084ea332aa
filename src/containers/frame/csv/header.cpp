#include "containers/frame/csv/header.hpp"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>

#include "containers/frame/table.hpp"

namespace farheap::frame {
namespace {

constexpr std::size_t kFirstBlockBytes = std::size_t{96} << 10;

std::vector<std::string> names_in(const Record& record, const CellParser& cells) {
  std::vector<std::string> names;
  std::size_t named = 0;
  for (std::size_t cell = 0; cell < record.size(); ++cell) {
    std::string& name = names.emplace_back(cells.unguarded(record.cells[cell]));
    absl::StripAsciiWhitespace(&name);
    named += name.empty() ? 0 : 1;
    if (name.empty()) name = fmt::format("column_{}", cell + 1);
  }
  if (named == 1 && names.size() > 2) {
    throw_at_line(record.line, "this looks like a title and not a header; set `skip_lines`");
  }
  return names;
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
  Record record{.line = options.skip_lines + 1};
  std::vector<std::string> names = options.column_names;
  if (!names.empty()) blocks.next(kFirstBlockBytes, first);
  while (names.empty()) {
    if (!blocks.next(kFirstBlockBytes, first)) {
      throw_at_line(record.line, "the text ends before any header");
    }
    Records records(first, blocks.delimiter(), options.encoding);
    while (names.empty() && records.next(record)) {
      if (!is_empty_row(record)) names = names_in(record, cells);
    }
    records.drop_given();
  }
  Schema named;
  for (const std::string& name : names) named.push_back({name, ColumnType::kString});

  std::vector<CsvColumn> columns;
  for (const Field& field : named) columns.push_back({field.name});
  try {
    check_schema(named);
    if (!existing.empty() && !std::ranges::equal(existing, named, {}, &Field::name, &Field::name)) {
      throw InvalidArgument("the header does not name the frame's columns, " + describe(existing));
    }
    for (std::size_t i = 0; i < existing.size(); ++i) columns[i].type = existing[i].type;
    for (const auto& [name, type] : options.types) {
      columns[agents::find_field(named, name)].type = type;
    }
  } catch (const InvalidArgument& fault) {
    throw_at_line(record.line, fault.what());
  }
  return columns;
}

}  // namespace farheap::frame
