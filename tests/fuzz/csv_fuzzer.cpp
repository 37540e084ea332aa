// CSV from bytes to typed cells: encodings, quoting, the header, and the choice of types.
#include <sstream>

#include "containers/frame/csv/header.hpp"
#include "containers/frame/csv/inference.hpp"
#include "fuzzer.hpp"

namespace farheap {
namespace {

void parse(std::istream& input, const CsvReadOptions& options) {
  frame::Records records(input, options);
  const frame::CellParser cells(options, records.delimiter());
  const std::vector<frame::CsvColumn> columns = frame::read_header(records, cells, options, {});
  frame::Inference inference(columns.size());
  for (frame::Record record; records.next(record);) {
    for (std::size_t i = 0; i < std::min(record.size(), columns.size()); ++i) {
      inference.observe(i, cells.classify(record.text(i)), record.line, record.text(i));
      for (int type = 0; type <= static_cast<int>(ColumnType::kLast); ++type) {
        Column column{.type = static_cast<ColumnType>(type)};
        const bool pushed = cells.push(record.text(i), i % 2 == 0 ? '.' : ',', column);
        FARHEAP_CHECK(column.size() == (pushed ? 1 : 0));
      }
    }
  }
  Schema schema;
  for (const frame::CsvColumn& column : columns) {
    schema.push_back({column.name, inference.type_of(schema.size(), column.name)});
  }
  inference.decimal_mark(schema, records.delimiter());
}

}  // namespace

void fuzz(std::string_view input) {
  std::istringstream stream{std::string(input)};
  accepts([&] { parse(stream, {.thousands = input.size() % 2 == 0 ? '\0' : ','}); });
}

}  // namespace farheap
