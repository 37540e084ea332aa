// Where a file could mean two things, a load keeps the text or says so, and never guesses.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "frame/csv_fixture.hpp"

namespace farheap::testing {
namespace {

using namespace std::chrono;
using ::testing::AllOf;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::StartsWith;

class CsvDoubtTest : public CsvTest {
 protected:
  CsvSummary summary(const std::string& text, const CsvReadOptions& options = {}) {
    auto frame = heap().temporary<DataFrame>();
    return append(frame, text, options);
  }
  static auto names(int line, const std::string& option) {
    return AllOf(StartsWith("line " + std::to_string(line) + ": "), HasSubstr('`' + option + '`'));
  }
};

TEST_F(CsvDoubtTest, AnotherColumnDoesNotSettleAMark) {
  const std::string text = "latitude;lines\n48.137;7\n52.520;3,5\n";
  EXPECT_EQ(rows(text)[0], (Row{"48.137", 7.0}));
  EXPECT_THAT(summary(text).notes, ElementsAre(names(2, "decimal")));
  EXPECT_THAT(fault(text, {.types = {{"latitude", ColumnType::kFloat64}}}), names(2, "decimal"));
  EXPECT_THAT(fault("a\tb\n1.234\t0,5\n"), names(2, "decimal"));
}

TEST_F(CsvDoubtTest, AddingAColumnChangesNoOther) {
  const std::vector<std::string> cells = {"1.234",     "\"1,234\"", "\"0,5\"",   "0.5",  "7",
                                          "\"7\"",     "1 234",     "1.234.567", "NA",   "\"NA\"",
                                          "\"f\"",     "f",         "\"\"",      "true", "1/2/2023",
                                          "19/1/2023", "1/19/2023", "\"'=1\""};
  int compared = 0;
  for (std::uint64_t seed = 0; seed < 1000 && !HasFailure(); ++seed) {
    Dice dice(seed);
    const char delimiter = ",;\t"[dice.below(3)];
    std::string narrow = dice.one_in(3) ? "\"a\"" : "a";
    std::string wide = narrow + delimiter + (dice.one_in(3) ? "\"b\"" : "b");
    for (std::uint64_t count = 1 + dice.below(2); count > 0; --count) {
      const std::string start = '\n' + cells[dice.below(cells.size())];
      narrow += start;
      wide += start + delimiter + cells[dice.below(cells.size())];
    }
    Table with_other;
    try {
      with_other = projected(rows(wide), {0});
    } catch (const InvalidArgument&) {
      continue;
    }
    EXPECT_TRUE(same_rows(with_other, rows(narrow, {.delimiter = delimiter}))) << wide;
    ++compared;
  }
  EXPECT_GT(compared, 900);
}

TEST_F(CsvDoubtTest, EmptyRowsAreNullsUnlessTheyEndTheFile) {
  const std::string text = "a,b\n1,2\n,\n\n3,4\n,\n,\n";
  EXPECT_TRUE(same_rows(rows(text), {{1, 2}, Row(2), {3, 4}}));
  EXPECT_THAT(summary(text).notes,
              ElementsAre(names(3, "keep_empty_rows"), names(6, "keep_empty_rows")));
  EXPECT_EQ(summary(text).empty_rows, 3);
  EXPECT_EQ(rows(text, {.keep_empty_rows = true}).size(), 5);
  EXPECT_EQ(rows(text, {.keep_empty_rows = false}).size(), 2);
  EXPECT_TRUE(same_rows(rows("a\n1\n\n3\n\n"), {{1}, Row(1), {3}}));
  EXPECT_EQ(rows("a\n1\n\n3\n\n", {.keep_empty_rows = true}).size(), 4);
}

TEST_F(CsvDoubtTest, ARunOfEmptyRowsKeepsItsPlaceAcrossBlocks) {
  const std::string gap = repeat(",\n", 150'000);
  const std::string start = "a,b\n1,x\n" + gap;
  Table expected(150'002, Row(2));
  expected.front() = {1, "x"};
  expected.back() = {2, "y"};
  EXPECT_TRUE(same_rows(rows(start + "2,y\n" + gap), expected));
  EXPECT_EQ(summary(start + "2.5,y\n" + gap).rows, expected.size());
}

TEST_F(CsvDoubtTest, AFirstLineThatMayBeARowIsRefused) {
  for (const char* text : {"1,2023-01-19,3.5\n2,2023-01-20,4\n", "Ann,34\nBob,35\n", "1,2\n",
                           "\"Ann\",\"34\"\n\"Bob\",\"35\"\n", "Ann,,3\nBob,1,4\n"}) {
    EXPECT_THAT(fault(text), names(1, "column_names")) << text;
  }
  EXPECT_THAT(fault("Sales,2023-02-01,\nid,day,amount\n1,2023-01-19,3.5\n"),
              names(1, "skip_lines"));
  EXPECT_THAT(fault(",\nAnn,Oslo\nBob,Rome\n"), names(1, "column_names"));
}

TEST_F(CsvDoubtTest, AHeaderMayHaveNumbersForNames) {
  for (const char* text :
       {"country,2019,2020,2021\nPeru,1,2,3\n", "0,1,2\n5,6,7\n", "id,7\n1,2\n",
        "city,2023-01-19\nOslo,4\n", "\"x\",\"7\"\n\"a\",8\n", ",\nname,age\nAnn,34\n"}) {
    EXPECT_EQ(rows(text).size(), 1) << text;
  }
  EXPECT_EQ(rows("country,2019\nPeru,1\n", {.trust_header = true}).size(), 1);
}

TEST_F(CsvDoubtTest, QuotesRoundWhatMayBeRowsOfTabsLeaveANote) {
  EXPECT_THAT(summary("id\ttext\n0\tHi\n1\t\"Hello\n2\tbig\n3\tworld\"\n").notes,
              ElementsAre(AllOf(StartsWith("line 3: "), HasSubstr("quote"))));
  EXPECT_THAT(summary("id\ttext\n1\t\"Hello\nbig\tworld\n!\"\n").notes, ElementsAre());
}

TEST_F(CsvDoubtTest, ARowOfUnitsLeavesANote) {
  EXPECT_THAT(summary("item,weight\n,kg\nnut,1.5\n").notes, ElementsAre(names(2, "skip_lines")));
}

TEST_F(CsvDoubtTest, CommasInNamesAreNotTheDelimiter) {
  EXPECT_EQ(rows("Price, EUR;Weight, kg\n1,5;2,25\n")[0], (Row{1.5, 2.25}));
  EXPECT_EQ(rows("a, b, c; d\n1, 2, 3\n")[0], (Row{1, 2, 3}));
}

TEST_F(CsvDoubtTest, AStrayTabOrBarDoesNotOutvoteSpacedCommas) {
  for (const char* text :
       {"t, x, y, z\t\n1, 2, 3, 4\t\n", "t, x, y, z;;\r\n1, 2, 3, 4;;\r\n",
        "term, coef, t, P>|t|\na, 1.5, 7.5, 0.01", "a, b, c, d|e\n1,2,3,4\n5,6,7,8|9\n"}) {
    EXPECT_EQ(load(text).schema().size(), 4) << text;
    EXPECT_THAT(summary(text).notes, ::testing::Each(::testing::Not(HasSubstr("`delimiter`"))));
  }
  EXPECT_EQ(rows("Price, EUR;Weight, kg\n1,5;2,25;\n3;4;\n")[1], (Row{3.0, 4.0}));
  EXPECT_EQ(rows("Last, First;City, State\nDoe, J;Austin, TX\nRoe;Reno\n")[1],
            (Row{"Roe", "Reno"}));
}

TEST_F(CsvDoubtTest, TwoDelimitersThatFitLeaveANote) {
  const std::string text = "id, name, age, lat|lon\n1, Ann, 30, 48.1|11.5\n";
  EXPECT_EQ(load(text).schema().size(), 4);
  EXPECT_THAT(summary(text).notes, ElementsAre(names(1, "delimiter")));
  EXPECT_THAT(summary(text, {.delimiter = ','}).notes, ElementsAre());
  EXPECT_THAT(summary("Price, EUR;Weight, kg\n1,5;2,25\n").notes,
              ElementsAre(names(1, "delimiter")));
}

TEST_F(CsvDoubtTest, AnApostropheThatOpensAQuotationIsNoGuard) {
  for (const std::string text : {"'--force' is unknown, try again", "'@bob's car'", "'=' or '+'"}) {
    const std::string line = '"' + text + "\"\n";
    EXPECT_EQ(rows("message\n" + line)[0], Row{text});
    EXPECT_EQ(load(line + "1\n").schema()[0].name, text);
    EXPECT_EQ(rows("message\n" + line, {.guard_formulas = true})[0], Row{text.substr(1)});
  }
  EXPECT_EQ(rows("message\n\"'@bob didn't say 'hi'\"\n")[0], Row{"@bob didn't say 'hi'"});
}

TEST_F(CsvDoubtTest, AnApostropheIsNoGuardIfItsQuotesHaveAnotherCause) {
  EXPECT_EQ(rows("\"reading\",\"n\"\n\"'-5\",1\n")[0], (Row{"'-5", 1}));
  for (const std::string text : {"'-5, or so", "'1,234", "'=a\nb"}) {
    const std::string line = '"' + text + "\"\n";
    EXPECT_EQ(rows("reading\n" + line)[0], Row{text});
    EXPECT_EQ(load(line + "x\n").schema()[0].name, text);
    EXPECT_EQ(rows("reading\n" + line, {.guard_formulas = true})[0], Row{text.substr(1)});
  }
}

// Each is also, byte for byte, a common file that loads rightly.
TEST_F(CsvDoubtTest, KnownBugAFileIsReadAsItsCommonerTwin) {
  const Table unguarded = rows("reading\n\"'-5\"\n");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(unguarded[0], Row{"'-5"}), "unguarded");
  const Table guarded = rows("reading\n\"'-5, or so\"\n");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(guarded[0], Row{"-5, or so"}), "guarded");
  const Table headless = rows("Ann,Oslo\nBob,Rome\n");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(headless.size(), 2), "headless");
  const Table ending_in_nulls = rows("a,b\n1,2\n,\n");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(ending_in_nulls.size(), 2), "ending_in_nulls");
  const Table unescaped = rows("id\ttext\n1\t\"Hello\n2\tworld\"\n");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(unescaped.size(), 2), "unescaped");
}

TEST_F(CsvDoubtTest, CodesThatPassForExponentsAreText) {
  for (const std::string code : {"12E3", "1E3", "40e17"}) {
    const std::string text = "well,n\n7,1\n,2\n" + code + ",3\n";
    EXPECT_EQ(rows(text)[2], (Row{code, 3}));
    EXPECT_THAT(summary(text).notes, ElementsAre(names(4, "types")));
  }
  EXPECT_EQ(rows("a\n12E3\n", {.types = {{"a", ColumnType::kFloat64}}})[0], Row{12000.0});
  for (const std::string number : {"0.5", "-2", "1E+05", "1E-5", "1.0E5"}) {
    EXPECT_EQ(rows("a\n12E3\n" + number)[0], Row{12000.0}) << number;
  }
  EXPECT_EQ(rows("a\n1e3\n7\n")[0], Row{1000.0});
}

TEST_F(CsvDoubtTest, QuotesMakeTextOnlyUnderABareName) {
  EXPECT_EQ(rows("a,b\n\"1.10\",2\n")[0], (Row{"1.10", 2}));
  EXPECT_THAT(summary("a,b\n\"1.10\",2\n").notes, ElementsAre(names(2, "types")));
  EXPECT_EQ(rows("\"a\",\"b, c\"\n\"1.10\",\"2\"\n")[0], (Row{1.1, 2}));
  EXPECT_EQ(rows("a,b\n\"1,234.5\",\"1970-01-01 00:00\"\n")[0], (Row{1234.5, Timestamp()}));
}

TEST_F(CsvDoubtTest, PhoneNumbersAndLongNumbersKeepTheirDigits) {
  for (const std::string cell : {"+34 612 345 678", "+34\u00A0612\u00A0345\u00A0678", "555 123 456",
                                 "+34.612.345.678", "12345678901234567891e0"}) {
    EXPECT_EQ(rows("phone;n\n" + cell + ";1,5\n", {.decimal = ','})[0], (Row{cell, 1.5}));
  }
}

TEST_F(CsvDoubtTest, ATimeBehindUtcThatMayBeARangeLeavesANote) {
  const std::string text = "t\n2023-01-19 09:00-05:00\n";
  EXPECT_THAT(summary(text).notes, ElementsAre(names(2, "timestamp_format")));
  EXPECT_THAT(summary("t\n1/19/2023 09:00Z\n1/19/2023 09:00-05:00\n").notes,
              ElementsAre(names(3, "timestamp_format")));
  EXPECT_THAT(summary("t\n2023-01-19 09:00-17:00\n").notes, ElementsAre());
  EXPECT_EQ(rows(text, {.timestamp_format = "%F %R%Z"})[0],
            Row{Timestamp(sys_days(2023y / 1 / 19) + 14h)});
}

TEST_F(CsvDoubtTest, ARangeOfTimesHasNoZone) {
  for (const std::string time :
       {" 09:00-17:00", " 09:00-11:30", " 22:00-06:00", " 09:00:00-17:00"}) {
    EXPECT_EQ(rows("t\n2023-01-19" + time)[0], Row{"2023-01-19" + time});
  }
  for (const std::string time :
       {"T09:00-05:00", " 09:00:00-05:00", " 09:00 -05:00", " 15:00+01:00"}) {
    EXPECT_EQ(rows("t\n2023-01-19" + time)[0], Row{Timestamp(sys_days(2023y / 1 / 19) + 14h)});
  }
}

TEST_F(CsvDoubtTest, AStreamWaitsForADateThatShowsItsOrder) {
  for (const char* start : {"1/1/2023,1\n", ",10000000\n"}) {
    const Table dates = rows("t,n\n" + repeat(start, 30'000) + "1/2/2023,2\n1/19/2023,3\n",
                             {.types = {{"t", ColumnType::kTimestamp}, {"n", ColumnType::kInt64}}});
    EXPECT_EQ(dates[30'000], (Row{Timestamp(sys_days(2023y / January / 2)), 2}));
  }
}

TEST_F(CsvDoubtTest, AFormatNeitherSplitsAShortNumberNorMixesOrders) {
  for (const auto& [format, cell] :
       std::vector<std::pair<std::string, std::string>>{{"%d%m%y", "10123"},
                                                        {"%F %H%M", "2023-01-19 130"},
                                                        {"%Y%m%d", "2023119"},
                                                        {"%D", "10/12/3"},
                                                        {"%T %z %d%m%y", "10:00:00 +0100 10123"}}) {
    EXPECT_THAT(fault("t\n" + cell, {.timestamp_formats = {{"t", format}}}), StartsWith("line 2: "))
        << cell;
  }
  EXPECT_THAT(fault("t\n2023-02-01\n2023-01-19\n", {.timestamp_formats = {{"t", "%Y-%d-%m"}}}),
              StartsWith("line 3: "));
}

}  // namespace
}  // namespace farheap::testing
