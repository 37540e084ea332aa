// CSV as people save it: it loads correctly, or fails with the line and the cause.
#include "farheap/csv.hpp"

#include <absl/strings/str_replace.h>
#include <csv.h>
#include <gmock/gmock.h>

#include <cmath>
#include <fstream>
#include <sstream>

#include "frame/csv_fixture.hpp"

namespace farheap::testing {
namespace {

using namespace std::chrono;
using namespace std::string_literals;
using ::testing::HasSubstr;
using ::testing::StartsWith;

TEST_F(CsvTest, LoadsTheSameRowsHoweverTheyWereSaved) {
  const Table expected = {{1, 2.5, "a;b"}, {2, {}, "two\nlines"}, {{}, -0.125, {}}};
  for (const std::string& text : {
           "n,x,s\n1,2.5,a;b\n2,,\"two\nlines\"\n,-0.125,\n"s,
           "\xEF\xBB\xBFn,x,s\r\n1,2.5,a;b\r\n2,NA,\"two\nlines\"\r\n,-.125,"s,
           "n,x,s\r1,2.5,a;b\r2,,\"two\nlines\"\r,-125e-3,\r"s,
           "n;x;s\n1;2,5;\"a;b\"\n2;;\"two\nlines\"\n;-0,125;\n"s,
           "sep=|\nn|x|s\n1|2.5|a;b\n2||\"two\nlines\"\n|-0.125|\n"s,
           "\n\nn\tx\ts\n\n1\t2.5\ta;b\n  \n2\t\t\"two\nlines\"\n\t-0.125\t\n\n"s,
           " n , x ,s\n\"1\", +2.5 ,\"a;b\"\n2,\"\",\"two\nlines\"\n\"\",-0.125,\n"s,
       }) {
    const DataFrame frame = load(text);
    EXPECT_EQ(frame.schema(), (Schema{{"n", ColumnType::kInt64},
                                      {"x", ColumnType::kFloat64},
                                      {"s", ColumnType::kString}}))
        << text;
    EXPECT_TRUE(same_rows(table_of(frame), expected)) << text;
  }
}

TEST_F(CsvTest, InfersTypesFromEveryRowAndLosesNothing) {
  EXPECT_EQ(rows("a\n" + repeat("1\n", 200'000) + "0.5\n").back(), Row{0.5});
  EXPECT_EQ(rows("zip\n" + repeat("12345\n", 99) + "08123\n").back(), Row{"08123"});
  EXPECT_EQ(rows("a\n9007199254740993\n")[0], Row{9'007'199'254'740'993});
  EXPECT_EQ(rows("a\n9007199254740993\n0.5\n")[0], Row{"9007199254740993"});
  EXPECT_EQ(rows("a,b,c,d\n99999999999999999999,+14155550123,1e999,1.2.3\n")[0],
            (Row{"99999999999999999999", "+14155550123", "1e999", "1.2.3"}));
  EXPECT_TRUE(same_rows(rows("country,ok\nNA,TRUE\n\"\",false\n FR ,\n"),
                        {{"NA", true}, {"", false}, {" FR ", {}}}));
  const Timestamp noon = sys_days(2024y / February / 29) + 12h;
  EXPECT_TRUE(same_rows(rows("t\n2024-02-29\n2024/2/29 12:00\n2024-02-29T13:30:00.25+01:30\n"),
                        {{noon - 12h}, {noon}, {noon + 250ms}}));
  EXPECT_EQ(rows("t\n2024-02-29 12:00:00.0000001\n")[0], Row{"2024-02-29 12:00:00.0000001"});
  EXPECT_EQ(load("a,b\n").schema().size(), 2);
}

// The rows are converted on a guess from the first block, which the last row here overturns.
TEST_F(CsvTest, ReadsAFileOrAStreamAgainWhenALateRowChangesAType) {
  const std::string text = "a;b;c\n" + repeat("1;2,50;\n", 150'000) + "0,5;007;x\n";
  const std::filesystem::path file = pool().folder() / "late.csv";
  std::ofstream(file) << text;
  std::vector<double> fractions;
  auto from_file = heap().temporary<DataFrame>();
  const auto record = [&](const CsvProgress& progress) { fractions.push_back(progress.fraction); };
  EXPECT_EQ(read_csv(from_file, file, {.on_progress = record}).rows, 150'001);
  EXPECT_TRUE(std::ranges::is_sorted(fractions));
  Table expected(150'000, {1.0, "2,50", {}});
  expected.push_back({0.5, "007", "x"});
  EXPECT_TRUE(same_rows(table_of(from_file), expected));
  EXPECT_TRUE(same_rows(rows(text), expected));
}

// libcsv is the reference for quoting. The text is long enough to be cut into many blocks.
TEST_F(CsvTest, SplitsCellsAsLibcsvDoesWhereverTheBlocksEnd) {
  const std::array<std::string, 9> parts = {"a", "é", "語", " ", ",", "\"", "\n", "\r\n", "\r"};
  Dice dice(5);
  std::string text = "a,b,c\n";
  for (int cell = 1; cell <= 150'000; ++cell) {
    std::string value = "v";
    const bool quoted = dice.one_in(2);
    while (!dice.one_in(8)) value += parts[dice.below(quoted ? parts.size() : 4)];
    text += quoted ? '"' + absl::StrReplaceAll(value, {{"\"", "\"\""}}) + '"' : value;
    text += cell % 3 != 0 ? "," : parts[6 + dice.below(3)];
  }
  std::vector<std::string> cells;
  const auto on_cell = [](void* data, std::size_t size, void* all) {
    static_cast<std::vector<std::string>*>(all)->emplace_back(static_cast<char*>(data), size);
  };
  csv_parser parser{};
  csv_init(&parser, CSV_STRICT);
  csv_set_space_func(&parser, [](unsigned char /*c*/) { return 0; });
  csv_parse(&parser, text.data(), text.size(), on_cell, nullptr, &cells);
  csv_free(&parser);
  Table expected;
  for (std::size_t i = 3; i < cells.size(); i += 3) {
    expected.push_back({cells[i], cells[i + 1], cells[i + 2]});
  }
  EXPECT_TRUE(same_rows(rows(text), expected));

  const auto lines =
      std::ranges::count(absl::StrReplaceAll(text, {{"\r\n", "\n"}, {"\r", "\n"}}), '\n');
  EXPECT_THAT(fault(text + "x,y\n" + text), StartsWith("line " + std::to_string(lines + 1) + ":"));
}

TEST_F(CsvTest, TakesOptionsForWhatItCannotKnow) {
  EXPECT_EQ(rows("a;b\n1.234;x\n", {.thousands = '.'})[0], (Row{1234, "x"}));
  EXPECT_EQ(rows("a;b\n1.234,5;x\n", {.thousands = '.'})[0], (Row{1234.5, "x"}));
  EXPECT_EQ(rows("a;b\n1\u00A0234\u202F567,5;x\n", {.thousands = ' '})[0], (Row{1234567.5, "x"}));
  EXPECT_EQ(rows("a;b\n1,234;x\n", {.decimal = ','})[0], (Row{1.234, "x"}));
  EXPECT_EQ(rows("a\n\xE9\n", {.encoding = "WINDOWS-1252"})[0], Row{"é"});
  EXPECT_EQ(rows("\xFF\xFE"
                 "a\0\n\0"
                 "7\0"s,
                 {.encoding = "UTF-16"})[0],
            Row{7});
  EXPECT_EQ(rows("The \"title\r\n\r\na,b\n1,2\n", {.skip_lines = 1})[0], (Row{1, 2}));
  EXPECT_EQ(rows("1,2\n", {.column_names = {"a", "b"}, .types = {{"b", ColumnType::kString}}})[0],
            (Row{1, "2"}));
  EXPECT_EQ(rows("t\n01/02/2024\n", {.timestamp_format = "%d/%m/%Y"})[0],
            Row{Timestamp(sys_days(2024y / February / 1))});
  EXPECT_EQ(rows("a,b\n1,2\n,\n", {.keep_empty_rows = true}).size(), 2);
}

TEST_F(CsvTest, NamesTheLineAndTheCause) {
  const std::string start = "a,b\r\n1,\"x\r\ny\"\r\n\r\n";  // Four lines.
  EXPECT_THAT(fault(start + "1,2,3\n"), StartsWith("line 5: the row has 3 cells"));
  EXPECT_THAT(fault(start + "1"), StartsWith("line 5: the row has 1 cells"));
  EXPECT_THAT(fault(start + "1,\"a, \"b\"\"\n"), StartsWith("line 5: a quote is out of place"));
  EXPECT_THAT(fault(start + "1,\"open\n2,b\n"), StartsWith("line 5: a quote is never closed"));
  EXPECT_THAT(fault(start + "1,\"" + std::string(17 << 20, 'x')),
              StartsWith("line 5: the row is lo"));
  EXPECT_THAT(fault(start + "1,caf\xE9\n"), StartsWith("line 5: this is not UTF-8"));
  EXPECT_THAT(fault(start + "1,a\0b\n"s), StartsWith("line 5: this is not UTF-8"));
  EXPECT_THAT(fault(start + "x,y\n", {.types = {{"a", ColumnType::kInt64}}}),
              StartsWith("line 5: \"x\" does not fit the column \"a\""));
  const CsvReadOptions number{.types = {{"a", ColumnType::kFloat64}}};
  EXPECT_THAT(fault(start + repeat("1,é\n", 100'000) + "Total,\n", number),
              StartsWith("line 100005: \"Total\" does not fit"));
  EXPECT_THAT(fault("a;b\n1;2\n1.234;3\n", number), StartsWith("line 3: \"1.234\" in the column"));
  EXPECT_THAT(fault("a;b\n1.5;2\n1,5;3\n", number), StartsWith("line 3: \"1,5\" does not fit"));
  EXPECT_THAT(fault("t\n01/02/2024\n", {.types = {{"t", ColumnType::kTimestamp}}}),
              StartsWith("line 2: \"01/02/2024\" in the column \"t\" could start with the day"));
  EXPECT_THAT(fault("Report,,\na,b,c\n"), StartsWith("line 1: this looks like a title"));
  EXPECT_THAT(fault("1,2\n", {.column_names = {"a", "a"}}), HasSubstr("two columns are named"));
  EXPECT_THAT(fault("a\n", {.types = {{"b", ColumnType::kBool}}}), HasSubstr("no column \"b\""));
  EXPECT_THAT(fault(""), HasSubstr("before any header"));
  EXPECT_THAT(fault("a\n", {.encoding = "Klingon"}), HasSubstr("\"Klingon\" is unknown"));
  auto frame = heap().temporary<DataFrame>();
  EXPECT_THAT(refusal([&] { read_csv(frame, pool().folder() / "none"); }),
              HasSubstr("No such file"));
  EXPECT_THAT(refusal([&] { read_csv(frame, pool().folder()); }), HasSubstr("Is a directory"));
}

TEST_F(CsvTest, AFailedOrCancelledLoadLeavesTheFrameAsItWas) {
  DataFrame frame = load("a,b\n1,x\n");
  const std::string many = "a,b\n" + repeat("2,y\n", 300'000);
  std::istringstream bad(many + "z,z\n");
  EXPECT_THAT(refusal([&] { read_csv(frame, bad); }), StartsWith("line 300002"));
  std::istringstream other("b,c\n1,2\n");
  EXPECT_THAT(refusal([&] { read_csv(frame, other); }), HasSubstr("the frame's columns"));
  std::istringstream good(many);
  const auto cancel = [](const CsvProgress& progress) {
    if (progress.rows > 200'000) throw std::range_error("cancelled");
  };
  EXPECT_THROW(read_csv(frame, good, {.on_progress = cancel}), std::range_error);
  EXPECT_TRUE(same_rows(table_of(frame), {{1, "x"}}));
  EXPECT_EQ(frame.space().count(), 1);  // Only the header is left.
}

TEST_F(CsvTest, WritesWhatReadsBackExactlyAndReportsProgress) {
  Table table = sample_table(8, 0, 40'000);
  const std::array<Cell, 9> notes = {"",    {},  "=1+1", "'=x", "'tis", "-", "a,b;\"c\"\r\n",
                                     " é ", "NA"};
  const std::array<Cell, 6> prices = {0.1, 1e300, 5e-324, INFINITY, 3.0, 1e15};
  for (std::size_t i = 0; i < table.size(); ++i) {
    table[i][kNote] = notes[i % notes.size()];
    if (i % 2 == 0) table[i][kPrice] = prices[i / 2 % prices.size()];
  }
  table[5] = Row(sample_schema().size());
  table[6][kTime] = Timestamp(-1us);
  auto frame = heap().temporary<DataFrame>();
  frame.append(batch_of(sample_schema(), table));

  const std::filesystem::path file = pool().folder() / "out.csv";
  for (const char delimiter : {',', ';'}) {
    std::vector<double> fractions;
    const auto record = [&](const CsvProgress& progress) {
      fractions.push_back(progress.fraction);
    };
    const auto expect_steady_progress = [&] {
      EXPECT_GT(fractions.size(), 3);
      EXPECT_TRUE(std::ranges::is_sorted(fractions));
      EXPECT_EQ(std::exchange(fractions, {}).back(), 1);
    };
    EXPECT_EQ(write_csv(frame, file,
                        {.delimiter = delimiter, .guard_formulas = true, .on_progress = record}),
              table.size());
    expect_steady_progress();
    auto back = heap().temporary<DataFrame>();
    EXPECT_EQ(read_csv(back, file, {.guard_formulas = true, .on_progress = record}).rows,
              table.size());
    expect_steady_progress();
    EXPECT_EQ(back.schema(), sample_schema());
    EXPECT_TRUE(same_rows(table_of(back), table));
  }
  std::ostringstream text;
  write_csv(frame.filter(col("id") == 2).select({"note"}), text, {.guard_formulas = true});
  EXPECT_EQ(text.str(), "note\n\"'=1+1\"\n");

  const auto old_bytes = std::filesystem::file_size(file);
  EXPECT_THROW(write_csv(frame, file, {.on_progress = [](auto&) { throw Error("stop"); }}), Error);
  EXPECT_EQ(std::filesystem::file_size(file), old_bytes);
  EXPECT_THROW(write_csv(frame, pool().folder() / "none" / "out.csv"), Error);
}

TEST_F(CsvTest, KeepsALastLetterThatAnAccentCouldFollow) {
  EXPECT_EQ(rows("city\nHa Noi", {.encoding = "WINDOWS-1258"})[0], Row{"Ha Noi"});
  EXPECT_EQ(rows("a,b\n1,\xE0", {.encoding = "WINDOWS-1255"})[0], (Row{1, "\u05D0"}));
  EXPECT_THAT(fault("title", {.encoding = "WINDOWS-1258", .skip_lines = 1}),
              HasSubstr("before any header"));
}

TEST_F(CsvTest, RefusesAllThatIsNotStrictlyUtf8) {
  for (const std::string bytes : {"\xF4\x90\x80\x80", "\xF5\x80\x80\x80", "\xF8\x88\x80\x80\x80",
                                  "\xED\xA0\x80", "\xC0\xAF", "\x80", "\xE2\x82"}) {
    EXPECT_THAT(fault("a\nx" + bytes), StartsWith("line 2: this is not UTF-8"));
    const DataFrame raw = load("a\nx" + bytes, {.raw_bytes = true});
    std::ostringstream text;
    EXPECT_THAT(refusal([&] { write_csv(raw, text); }), HasSubstr("not UTF-8"));
  }
  const std::string sound = repeat("\U0010FFFF語", 200);
  EXPECT_EQ(rows("a\n" + sound)[0], Row{sound});
}

TEST_F(CsvTest, AStreamsExceptionMaskChangesNothing) {
  struct Broken : std::streambuf {
    int_type underflow() override { throw std::ios_base::failure("the disk failed"); }
  } broken;
  auto frame = heap().temporary<DataFrame>();
  for (const auto mask : {std::ios::goodbit, std::ios::failbit | std::ios::badbit,
                          std::ios::eofbit | std::ios::failbit}) {
    std::istringstream sound("a\n1\n2\n");
    sound.exceptions(mask);
    EXPECT_EQ(read_csv(frame, sound).rows, 2);
    EXPECT_EQ(sound.exceptions(), mask);

    std::iostream failing(&broken);
    failing.exceptions(mask);
    EXPECT_THROW(read_csv(frame, failing), Error);
    EXPECT_THROW(write_csv(frame, failing), Error);
  }
}

}  // namespace
}  // namespace farheap::testing
