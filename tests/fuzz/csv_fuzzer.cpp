// CSV from bytes to typed cells: encodings, quoting, the header, and the choice of types.
#include "containers/frame/csv/block_parser.hpp"
#include "fuzzer.hpp"

namespace farheap {
namespace {

/// Converting on a guess, while the cells are tallied, must give what converting alone does.
void check_guess(frame::BlockParser& parser, const frame::Block& block,
                 const frame::CsvFormat& format) {
  const frame::CsvFormat* guess = &format;
  frame::Block copy = block;
  parser.survey(copy, guess);
  const agents::Columns guessed = parser.rows();
  bool converted = false;
  accepts([&] {
    parser.convert(copy = block, format);
    converted = true;
  });
  FARHEAP_CHECK(converted == (guess != nullptr));
  for (std::size_t i = 0; converted && i < guessed.size(); ++i) {
    for (std::size_t row = 0; row < guessed[i].size(); ++row) {
      FARHEAP_CHECK(guessed[i].at(row) == parser.rows()[i].at(row));
    }
  }
}

void parse(std::string_view input, const CsvReadOptions& options) {
  // Short reads make many blocks of a small input.
  const auto read = [&input](std::size_t /*bytes*/, std::string& out) {
    out += input.substr(0, 61);
    input.remove_prefix(std::min<std::size_t>(input.size(), 61));
  };
  frame::Blocks blocks(read, options);
  const frame::CellParser cells(options, blocks.delimiter());
  frame::Block block;
  const std::vector<frame::CsvColumn> columns =
      frame::read_header(blocks, block, cells, options, {});
  frame::BlockParser parser(options, blocks.delimiter(), cells, columns);
  do {
    for (int type = 0; type <= static_cast<int>(ColumnType::kLast); ++type) {
      const Schema schema(columns.size(), {"", static_cast<ColumnType>(type)});
      check_guess(parser, block, {schema, block.line % 2 == 0 ? '.' : ','});
    }
  } while (blocks.next(1, block));
  Schema schema;
  for (const frame::CsvColumn& column : columns) {
    schema.push_back({column.name, parser.inference().type_of(schema.size(), column.name)});
  }
  parser.inference().decimal_mark(schema, blocks.delimiter());
}

}  // namespace

void fuzz(std::string_view input) {
  accepts([&] { parse(input, {.thousands = input.size() % 2 == 0 ? '\0' : ','}); });
}

}  // namespace farheap
