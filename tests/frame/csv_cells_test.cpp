// What CSV cells mean: typed where the file leaves no doubt, and otherwise unchanged.
#include <gmock/gmock.h>

#include <fstream>

#include "frame/csv_fixture.hpp"

namespace farheap::testing {
namespace {

using namespace std::chrono;
using namespace std::string_literals;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::StartsWith;

Timestamp at(year_month_day date, microseconds time = {}) { return sys_days(date) + time; }

class CsvCellsTest : public CsvTest {
 protected:
  /// Loads the cells as the first column of a file.
  Row column(const std::vector<std::string>& cells, char delimiter = ',',
             const CsvReadOptions& options = {}) {
    std::string text = "\"a\""s + delimiter + "b\n";
    for (const std::string& cell : cells) text += '"' + cell + '"' + delimiter + "x\n";
    Row values;
    for (const Row& row : rows(text, options)) values.push_back(row[0]);
    return values;
  }
  void expect_text(const std::vector<std::string>& cells, char delimiter = ',') {
    EXPECT_EQ(column(cells, delimiter), Row(cells.begin(), cells.end()));
  }
  void expect_doubt(const std::vector<std::string>& cells, char delimiter, const char* option) {
    EXPECT_THAT(refusal([&] { column(cells, delimiter); }), HasSubstr(option)) << cells[0];
    EXPECT_EQ(column(cells, delimiter, {.types = {{"a", ColumnType::kString}}}),
              Row(cells.begin(), cells.end()));
  }
};

TEST_F(CsvCellsTest, NoLoadChangesACellsDigitsWhateverFixedItsType) {
  const std::vector<std::pair<std::string, std::vector<std::string>>> misfits = {
      {"10001", {"02134", "-007", "+14155550123", "1.234", "\"1,234\"", "99999999999999999999"}},
      {"0.5",
       {"02134", "00.5", "+14155550123", "9007199254740993", "99999999999999999999", "1e-999",
        "1234567890123456.78"}}};
  const std::filesystem::path file = pool().folder() / "second.csv";
  for (const auto& [first, cells] : misfits) {
    DataFrame frame = load("k,zip\na," + first + "\n");
    for (const std::string& cell : cells) {
      for (const int before : {0, 40'000}) {
        const std::string text = "k,zip\n" + repeat("a,1\n", before) + "b," + cell + "\n";
        const auto names_line = HasSubstr("line " + std::to_string(before + 2) + ": ");
        std::ofstream(file) << text;
        EXPECT_THAT(refusal([&] { read_csv(frame, file); }), names_line) << cell;
        EXPECT_THAT(refusal([&] { append(frame, text); }), names_line) << cell;
        EXPECT_THAT(fault(text, {.types = {{"zip", frame.schema()[1].type}}}), names_line) << cell;
      }
    }
    EXPECT_EQ(frame.size(), 1);
  }
  expect_text({"0.5", "1234567890123456.78"});
  EXPECT_EQ(column({"0.5", "9007199254740994", "0.33333333333333333333", "0e0"}),
            (Row{0.5, 9007199254740994.0, 1.0 / 3, 0.0}));
}

TEST_F(CsvCellsTest, AFormatGivesTheRightInstantOrAnError) {
  const auto parsed = [&](const std::string& format, const std::string& cell) {
    return column({cell}, ',', {.timestamp_format = format})[0];
  };
  const Cell noon = at(2023y / January / 9, 12h);
  EXPECT_EQ(parsed("%m/%d/%y %I:%M %p", "1/9/23 12:00 PM"), noon);
  EXPECT_EQ(parsed("%Y%m%d%H", "2023010912"), noon);
  EXPECT_EQ(parsed("%d %b %Y %T.%f", "9 Jan 2023 12:00:00.000"), noon);
  EXPECT_EQ(parsed("%m/%d/%Y %T %z (%Z", "1/9/2023 07:00:00 -0500 (EST"), noon);
  for (const std::string zone : {"12:00:00 UTC", "12:00:00 GMT", "13:00:00 +01:00"}) {
    EXPECT_EQ(parsed("%m/%d/%Y %T %Z", "1/9/2023 " + zone), noon);
  }
  for (const auto& [format, cell] : std::vector<std::pair<std::string, std::string>>{
           {"%m/%d/%Y", "1/9/23"},
           {"%F", "23-01-09"},
           {"%m/%d/%Y %H:%M:%S %Z", "1/9/2023 12:00:00 EST"},
           {"%m/%d/%Y %H:%M:%E*S", "1/9/2023 12:00:00.0000001"}}) {
    EXPECT_THAT(fault("t\n" + cell, {.timestamp_format = format}), StartsWith("line 2: ")) << cell;
    EXPECT_THAT(fault("t\n" + cell, {.timestamp_formats = {{"t", format}}}),
                StartsWith("line 2: "));
  }
  for (const char* format : {"%Y %j", "%G-%V", "%F %H:%M %p", "%F %I:%M", "%F %"}) {
    EXPECT_THAT(fault("t\n", {.timestamp_format = format}), HasSubstr("the timestamp format"));
  }
}

TEST_F(CsvCellsTest, FormulaGuardsAreRemovedOnlyWhenAsked) {
  const std::string text = "'=a\n'-5 is cold'\n";
  EXPECT_EQ(rows(text)[0], Row{"'-5 is cold'"});
  EXPECT_EQ(load(text).schema()[0].name, "'=a");
  EXPECT_EQ(rows(text, {.guard_formulas = true})[0], Row{"-5 is cold'"});
}

TEST_F(CsvCellsTest, ANullWordAmongQuotedTextNeedsAnOption) {
  const CsvReadOptions from_r{.null_words_in_strings = true};
  const std::string text = "\"sex\"\n\"f\"\nNA\n\"NA\"\n";
  EXPECT_THAT(fault(text), HasSubstr("`null_words_in_strings`"));
  EXPECT_TRUE(same_rows(rows(text, from_r), {{"f"}, {Cell{}}, {"NA"}}));
  EXPECT_TRUE(same_rows(rows(text, {.null_words_in_strings = false}), {{"f"}, {"NA"}, {"NA"}}));
  EXPECT_THAT(fault("NULL\n\"f\"\n", {.column_names = {"sex"}}), StartsWith("line 1: "));
  DataFrame frame = load("n,sex\n1,f\n");
  EXPECT_THROW(append(frame, "\"n\",\"sex\"\nNA,NA\n"), InvalidArgument);
  append(frame, "\"n\",\"sex\"\nNA,NA\n", from_r);
  EXPECT_EQ(table_of(frame)[1], Row(2));

  EXPECT_EQ(rows("country\nNA\n\"Korea, South\"\n")[0], Row{"NA"});
  EXPECT_EQ(rows("\"country\"\n" + repeat("NA\n", 100'000) + "FR\n")[0], Row{"NA"});
  EXPECT_EQ(rows("country\n\"NA\"\n")[0], Row{"NA"});
  EXPECT_EQ(rows("sex\nNA\nf\n", {.null_words_in_strings = true})[0], Row(1));
}

TEST_F(CsvCellsTest, QuotedTextPutsNullWordsInDoubtHoweverLateItComes) {
  const CsvReadOptions typed{.types = {{"n", ColumnType::kInt64}, {"sex", ColumnType::kString}}};
  for (const int count : {1, 100'000}) {
    const std::string words = "n,sex\n" + repeat("1,nan\n", count) + "2,\"f\"\n";
    for (const CsvReadOptions& options : {CsvReadOptions{}, typed}) {
      EXPECT_THAT(fault(words, options), StartsWith("line 2: ")) << count;
      EXPECT_EQ(rows(words + "3,m\n", options)[0], (Row{1, "nan"})) << count;
    }
    EXPECT_THAT(fault("n,sex\n" + repeat("1,\n", count) + "2,nan\n3,\"f\"\n"),
                StartsWith("line " + std::to_string(count + 2)));
  }
}

TEST_F(CsvCellsTest, AStreamWithNoCopyRefusesANullWordThatOnlyLaterRowsMakeNull) {
  CsvReadOptions typed{.types = {{"n", ColumnType::kInt64}, {"sex", ColumnType::kString}}};
  const std::string start = "n,sex\n" + repeat("1,\n", 100'000) + "2,\"f\"\n";
  EXPECT_EQ(rows(start, typed).back(), (Row{2, "f"}));
  EXPECT_EQ(rows(start + "3,m\n4,nan\n", typed).back(), (Row{4, "nan"}));
  EXPECT_THAT(fault(start + "3,nan\n", typed), ::testing::HasSubstr("line 100003"));
  typed.null_words_in_strings = true;
  EXPECT_EQ(rows(start + "3,nan\n", typed).back(), (Row{3, {}}));
}

TEST_F(CsvCellsTest, EachColumnOfDatesHasItsOwnOrder) {
  const Cell second = at(2023y / January / 2);
  const Cell later = at(2023y / January / 19);
  const Table dates =
      rows("us,de\n" + repeat("1/2/2023,02.01.2023\n", 20'000) + "1/19/2023,19.01.2023\n");
  EXPECT_EQ(dates.front(), (Row{second, second}));
  EXPECT_EQ(dates.back(), (Row{later, later}));
  EXPECT_THAT(fault("us,either\n1/19/2023,1/2/2023\n"), HasSubstr("`timestamp_format`"));
  expect_doubt({"1/2/2023", "1/3/2023"}, ',', "`timestamp_format`");
  EXPECT_EQ(rows("a,b\n1/2/2023,2/1/23\n",
                 {.timestamp_formats = {{"a", "%m/%d/%Y"}, {"b", "%d/%m/%y"}}})[0],
            (Row{second, second}));
  EXPECT_EQ(column({"1/19/2023 12:05 AM", "1/19/2023 12:05:00 PM", "1/19/2023, 1:05 pm",
                    "2023-01-19 01:05:00 UTC"}),
            (Row{at(2023y / 1 / 19, 5min), at(2023y / 1 / 19, 12h + 5min),
                 at(2023y / 1 / 19, 13h + 5min), at(2023y / 1 / 19, 1h + 5min)}));
  EXPECT_EQ(column({"1/1/2023"}), Row{at(2023y / 1 / 1)});
  EXPECT_EQ(column({"2 Jan 2023", "02-JAN-2023", "January 2, 2023 12:00 AM"}), Row(3, second));
  expect_text({"May"});
  expect_text({"2 Janu 2023"});
  expect_text({"1/19/2023", "19/1/2023"});
  for (const char* cell : {"1/19/23", "2/30/2023", "1/19/2023 12:00 EST", "1/19/2023 13:00 PM",
                           "1.13.2600", "2023.01.05"}) {
    expect_text({cell});
  }
}

TEST_F(CsvCellsTest, MarksInNumbersAreReadWhereTheColumnShowsTheirMeaning) {
  EXPECT_EQ(column({"1,234", "-1,234,567", "12"}), (Row{1234, -1234567, 12}));
  EXPECT_EQ(column({"1,234", "1,234.5"}), (Row{1234.0, 1234.5}));
  EXPECT_EQ(column({"1.234", "1.234,5"}), (Row{1234.0, 1234.5}));
  EXPECT_EQ(column({"1.234", "1.234.567"}, ';'), (Row{1234, 1234567}));
  EXPECT_EQ(column({"1,234", "0,5"}, ';'), (Row{1.234, 0.5}));
  EXPECT_EQ(column({"1 234,5", "1\u00A0234"}, ';'), (Row{1234.5, 1234.0}));
  EXPECT_EQ(column({"1'234.50"}, ';'), Row{1234.5});
  EXPECT_EQ(column({"1.234"}), Row{1.234});
  EXPECT_THAT(fault("a,b\n\"1,234\",0.5\n"), HasSubstr("`thousands`"));
  EXPECT_EQ(rows("a;b\n1.5;2,5\n")[0], (Row{1.5, 2.5}));
  for (const char* cell : {"555 123 456", "1.234.567", "01,234,567", "1,23,456"})
    expect_text({cell});
  for (const char* cell : {"1,234", "1,5"}) expect_doubt({cell}, ',', "`decimal`");
  for (const char* cell : {"1.234", "1,234"}) expect_doubt({cell}, ';', "`decimal`");
  expect_text({"192.168.100.200"}, ';');
  expect_text({"1.5", "1,5"}, ';');

  DataFrame frame = load("a\n1\n");
  append(frame, "a\n" + repeat("1\n", 100'000) + "\"1,234\"\n", {.thousands = ','});
  EXPECT_EQ(table_of(frame).back(), Row{1234});
}

TEST_F(CsvCellsTest, AStrayCellMakesItsColumnTextAndLeavesANote) {
  const std::string text = "district,n,name\n" + repeat("1.50,2,x\n", 50'000) + "At-Large,-,7\n";
  auto frame = heap().temporary<DataFrame>();
  EXPECT_THAT(append(frame, text).notes,
              ElementsAre(StartsWith("line 50002: the column \"district\" is text"),
                          StartsWith("line 50002: the column \"n\" is text")));
  EXPECT_EQ(table_of(frame).front(), (Row{"1.50", "2", "x"}));
  EXPECT_EQ(table_of(frame).back(), (Row{"At-Large", "-", "7"}));
  EXPECT_EQ(rows(text, {.null_words = {"-"}}).back(), (Row{"At-Large", {}, "7"}));
}

TEST_F(CsvCellsTest, ColumnsAreKnownByTheirNames) {
  DataFrame frame = load("x,y,x,x_2\n1,a,2,3\n");
  EXPECT_EQ(frame.schema()[2].name, "x_3");
  append(frame, "y,x_2,x,x\nb,6,4,5\n");
  append(frame, "x_3;x_2;y;x\n8;9;c;7;\n");
  EXPECT_TRUE(same_rows(table_of(frame), {{1, "a", 2, 3}, {4, "b", 5, 6}, {7, "c", 8, 9}}));
  EXPECT_THAT(fault("a,b\n1,2\n1,2,\n"), StartsWith("line 3: the row has 3 cells"));
}

// The text is long enough to be cut into many blocks, and each cut depends on the quotes before it.
TEST_F(CsvCellsTest, AQuoteInsideACellIsPartOfIt) {
  const std::vector<std::pair<std::string, std::string>> forms = {
      {"12\" pipe", "12\" pipe"},
      {"6'2\"", "6'2\""},
      {"\"Al\" Y", "\"Al\" Y"},
      {"\"a\n\"\"b\"\",\"", "a\n\"b\","},
      {" \"a\nb\" ", "a\nb"},
      {"a\"\"", "a\"\""},
      {"\"a \"b\" c\"", "\"a \"b\" c\""},
      {"\"\"", ""}};
  Dice dice(3);
  std::string text = "size 1\";b\n";
  Table expected(60'000);
  for (Row& row : expected) {
    for (const char end : {';', '\n'}) {
      const auto& [written, meant] = forms[dice.below(forms.size())];
      text += written + end;
      row.emplace_back(meant);
    }
  }
  EXPECT_TRUE(same_rows(rows(text), expected));
}

TEST_F(CsvCellsTest, WhateverWasWrittenLoadsAgain) {
  using enum ColumnType;
  const std::vector<std::pair<Schema, Table>> frames = {
      {{{"a", kString}, {"b", kString}}, {{"x", {}}, {{}, {}}, {"NA", ""}, {"", "NA"}}},
      {{{"sep=x", kString}}, {{Cell{}}, {"a\0b"s}, {" "}}},
      {{{"a", kString}}, {{"NA"}}},
      {{{"a", kString}}, {{"1"}, {"2"}, {"3"}, {"4"}, {"x"}}},
      {{{"a", kString}, {"b", kString}}, {{"01/02/2024", "1,234"}}},
      {{{"a", kFloat64}, {"b", kFloat64}}, {{1.234, 9007199254740994.0}, {-1.5e-7, 0.1 + 0.2}}},
      {{{"a", kFloat64}, {"b", kInt64}}, {{1.234, INT64_MIN}}},
      {{{"a", kTimestamp}}, {{Timestamp::max()}, {Timestamp::min()}, {at(year(-1) / 1 / 1)}}},
      {{{" a", kInt64}, {"a", kInt64}, {"", kInt64}, {"-b", kInt64}}, {{1, 2, 3, 4}}}};
  for (const auto& [schema, table] : frames) {
    for (const char delimiter : {',', ';', '\t'}) {
      auto frame = heap().temporary<DataFrame>();
      frame.append(batch_of(schema, table));
      std::ostringstream text;
      write_csv(frame, text, {.delimiter = delimiter, .guard_formulas = true});
      EXPECT_TRUE(same_rows(rows(text.str(), {.guard_formulas = true}), table)) << text.str();
      auto typed = heap().temporary<DataFrame>(schema);
      append(typed, text.str(), {.guard_formulas = true});
      EXPECT_TRUE(same_rows(table_of(typed), table)) << text.str();
    }
  }
  const DataFrame bytes = load("a\ncaf\xE9\n", {.raw_bytes = true});
  std::ostringstream text;
  EXPECT_THAT(refusal([&] { write_csv(bytes, text); }), HasSubstr("not UTF-8"));
  write_csv(bytes, text = {}, {.raw_bytes = true});
  EXPECT_EQ(text.str(), "a\ncaf\xE9\n");
}

TEST_F(CsvCellsTest, AnEpochFormatReadsItsFraction) {
  EXPECT_EQ(column({"1700000000.250000", "1700000060.000001", "-1.5", "0.25", "60.0"}, ',',
                   {.timestamp_formats = {{"a", "%s.%f"}}}),
            (Row{Timestamp(1'700'000'000'250ms), Timestamp(1'700'000'060s + 1us),
                 Timestamp(-1500ms), Timestamp(250ms), Timestamp(60s)}));
  EXPECT_EQ(column({"60 +0100"}, ',', {.timestamp_format = "%s %z"}), Row{Timestamp(60s)});
  for (const std::string cell : {"1.0000001", "-0.25"}) {
    EXPECT_THAT(fault("t\n" + cell, {.timestamp_formats = {{"t", "%s.%f"}}}),
                StartsWith("line 2: "));
  }
  for (const char* format : {"%s%f", "%s %H", "%s.%E*S"}) {
    EXPECT_THAT(fault("t\n", {.timestamp_format = format}), HasSubstr("the timestamp format"));
  }
}

TEST_F(CsvCellsTest, AFormatRefusesALeapSecond) {
  for (const char* format : {"%d/%m/%Y %H:%M:%S.%f", "%d/%m/%Y %T.%f"}) {
    for (const std::string time : {"23:59:60.5", "23:59:60.0", "10:15:60.60", "10:15:61.0"}) {
      EXPECT_THAT(fault("t\n31/12/2016 " + time, {.timestamp_formats = {{"t", format}}}),
                  StartsWith("line 2: "));
    }
    EXPECT_EQ(column({"31/12/1960 10:06:00.60"}, ',', {.timestamp_format = format}),
              Row{at(1960y / 12 / 31, 10h + 6min + 600ms)});
  }
}

TEST_F(CsvCellsTest, OnlyANullWordIsNotANumber) {
  EXPECT_EQ(rows("province\nNan\n")[0], Row{"Nan"});
  EXPECT_EQ(rows("a\n1.5\nnan(abc)\n")[1], Row{"nan(abc)"});
  EXPECT_EQ(rows("a\n1.5\nnan\n", {.null_words = {}})[1], Row{"nan"});
  EXPECT_TRUE(same_rows(rows("a\n1.5\nNaN\n-nan\n"), {{1.5}, {Cell{}}, {Cell{}}}));
}

TEST_F(CsvCellsTest, TwoMarksThatCouldSwapRolesAreInDoubt) {
  for (const char delimiter : {',', ';', '\t'}) {
    expect_doubt({"1.200", "2,750"}, delimiter, "`decimal`");
  }
  EXPECT_EQ(column({"1.200", "2,750"}, ',', {.decimal = '.'}), (Row{1.2, 2750.0}));
  EXPECT_EQ(column({"1.200", "2,750"}, ';', {.decimal = ','}), (Row{1200.0, 2.75}));
}

TEST_F(CsvCellsTest, LateTextInAStreamHasASayInWhatANullWordIs) {
  const std::string start = "\"id\",\"country\"\n0,NA\n" + repeat("100000,\n", 40'000);
  const CsvReadOptions typed{
      .types = {{"id", ColumnType::kInt64}, {"country", ColumnType::kString}}};
  const Table bare = rows(start + "1,US\n2,NA\n", typed);
  EXPECT_EQ(bare.front(), (Row{0, "NA"}));
  EXPECT_EQ(bare.back(), (Row{2, "NA"}));
  EXPECT_THAT(fault(start + "1,\"US\"\n2,NA\n", typed), StartsWith("line 2: "));
}

}  // namespace
}  // namespace farheap::testing
