// CSV from bytes to typed cells: encodings, quoting, the header, and the choice of types.
#include "frame/csv/block_parser.hpp"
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
  frame::Blocks blocks(read, options, kMaxChunkBytes);
  const frame::CellParser cells(options);
  frame::Block block;
  const std::vector<frame::CsvColumn> columns =
      frame::read_header(blocks, block, cells, options, {});
  const auto make_parser = [&] {
    return frame::BlockParser(options, blocks.delimiter(), cells, columns);
  };
  frame::BlockParser whole = make_parser();
  std::vector<frame::Block> all;
  do {
    for (const frame::Reading reading :
         {frame::number_reading(frame::Grouping::kNone, frame::Fraction::kNone),
          frame::number_reading(frame::Grouping::kComma, frame::Fraction::kPoint),
          frame::Reading::kDayFirst, frame::Reading::kBool, frame::Reading::kText}) {
      frame::BlockParser parser = make_parser();
      check_guess(parser, block, frame::CsvFormat(columns.size(), reading));
    }
    all.push_back(block);
    const frame::CsvFormat* none = nullptr;
    whole.survey(block, none);
  } while (blocks.next(1, block));

  // Every cell must fit the format that is inferred from them all.
  std::vector<std::string> notes;
  const frame::CsvFormat format =
      frame::infer_format(columns, whole.tallies(), options, blocks.delimiter(), notes);
  bool converted = false;
  accepts([&] {
    for (frame::Block& each : all) whole.convert(each, format);
    converted = true;
  });
  FARHEAP_CHECK(converted);
}

}  // namespace

void fuzz(std::string_view input) {
  // With `guard_formulas` unset, converting a cell could throw though tallying it does not.
  CsvReadOptions options{.thousands = input.size() % 2 == 0 ? '\0' : ',',
                         .guard_formulas = input.size() % 3 == 0,
                         .truncate_times = input.size() % 5 == 0};
  if (input.size() % 7 < 3) options.quotes = static_cast<CsvQuotes>(input.size() % 7);
  accepts([&] { parse(input, options); });
}

}  // namespace farheap
