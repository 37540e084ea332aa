// Where a file could mean two things, a load keeps the text or throws, and never guesses.
#include <gmock/gmock.h>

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
  EXPECT_THAT(fault(text), names(2, "decimal"));
  EXPECT_EQ(rows(text, {.types = {{"latitude", ColumnType::kString}}})[0], (Row{"48.137", 7.0}));
  EXPECT_THAT(fault(text, {.types = {{"latitude", ColumnType::kFloat64}}}), names(2, "decimal"));
  EXPECT_THAT(fault("a\tb\n1.234\t0,5\n"), names(2, "decimal"));
}

TEST_F(CsvDoubtTest, AddingAColumnChangesNoOther) {
  const std::vector<std::string> cells = {"1.234",     "\"1,234\"", "\"0,5\"",   "0.5",  "7",
                                          "\"7\"",     "1 234",     "1.234.567", "NA",   "\"NA\"",
                                          "\"f\"",     "f",         "\"\"",      "true", "1/2/2023",
                                          "19/1/2023", "1/19/2023", "\"'=1\""};
  int compared = 0;
  for (std::uint64_t seed = 0; seed < 2000 && !HasFailure(); ++seed) {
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

TEST_F(CsvDoubtTest, EmptyRowsAreNullsButInDoubtAtTheEnd) {
  const std::string start = "a,b\n1,2\n,\n\n3,4\n";
  EXPECT_TRUE(same_rows(rows(start + "\n"), {{1, 2}, Row(2), {3, 4}}));
  EXPECT_THAT(summary(start).notes, ElementsAre(names(3, "keep_empty_rows")));
  const std::string text = start + ",\n,\n\n";
  EXPECT_THAT(fault(text), names(7, "keep_empty_rows"));
  EXPECT_EQ(rows(text, {.keep_empty_rows = true}).size(), 5);
  EXPECT_EQ(rows(text, {.keep_empty_rows = false}).size(), 2);
  EXPECT_EQ(summary(text, {.keep_empty_rows = false}).empty_rows, 5);
  EXPECT_TRUE(same_rows(rows("a\n1\n\n3\n"), {{1}, Row(1), {3}}));
  EXPECT_THAT(fault("a\n1\n\n3\n\n"), names(5, "keep_empty_rows"));
  EXPECT_EQ(rows("a\n1\n\n3\n\n", {.keep_empty_rows = true}).size(), 4);
}

TEST_F(CsvDoubtTest, ARunOfEmptyRowsKeepsItsPlaceAcrossBlocks) {
  const std::string start = "a,b\n1,x\n" + repeat(",\n", 150'000);
  Table expected(150'002, Row(2));
  expected.front() = {1, "x"};
  expected.back() = {2, "y"};
  EXPECT_TRUE(same_rows(rows(start + "2,y\n"), expected));
  EXPECT_EQ(summary(start + "2.5,y\n").rows, expected.size());
  EXPECT_THAT(fault(start + repeat("\n", 500'000)), names(150'002, "keep_empty_rows"));
}

TEST_F(CsvDoubtTest, AFirstLineThatMayBeARowIsRefused) {
  for (const char* text : {"1,2023-01-19,3.5\n2,2023-01-20,4\n",
                           "Ann,34\nBob,35\n",
                           "1,2\n",
                           "\"Ann\",\"34\"\n\"Bob\",\"35\"\n",
                           "Ann,,3\nBob,1,4\n",
                           "Ann,02134,5\nBob,60601,7\n",
                           "Ann,02134\nBob,02135\n",
                           "Ann,10001,?\nBob,60601,7\n",
                           "Ann,?\nBob,7\n",
                           "Ann,NA\nBob,7\n",
                           "Ann,none,none,5\nBob,1,2,3\n",
                           "Ann,1/19/23\nBob,1/20/23\n",
                           "Ann,5\nBob,many\nCy,6\n",
                           "0,1,2\n3,4,5\n",
                           "Ann,1,2,3\nBob,4,5,6\n",
                           "Ann,2019,2020\nBob,2015,2021\n",
                           "flat,1800,1900,2000\nhouse,2500,2600,2700\n",
                           "a,0.25,0.5,0.75\nb,0.1,1.2,1.3\n",
                           "gold,1950,1955\noil,80,82\n",
                           "run1,0.12,0.35,0.81\nrun2,1.5,2.2,3.0\n"}) {
    EXPECT_THAT(fault(text), names(1, "column_names")) << text;
  }
  const std::string wide = ',' + std::string(150'000, 'x') + '\n';
  EXPECT_THAT(fault('1' + wide + '2' + wide), names(1, "column_names"));
  EXPECT_THAT(fault("Sales,2023-02-01,\nid,day,amount\n1,2023-01-19,3.5\n"),
              names(1, "skip_lines"));
  EXPECT_THAT(fault("Sales\nid;amount\n1;3\n"), names(1, "skip_lines"));
  EXPECT_THAT(fault(",\nAnn,Oslo\nBob,Rome\n"), names(1, "column_names"));
}

TEST_F(CsvDoubtTest, AHeaderMayHaveNumbersForNames) {
  for (const char* text :
       {"country,2019,2020,2021\nPeru,1,2,3\n", "0,1,2\n5.0,6.5,7.0\n", "id,age,7\n1,2,3\n",
        "city,2023-01-19\nOslo,4\n", "\"x\",\"7\"\n\"a\",8\n", ",\nname,age\nAnn,34\n",
        "#,name\n1,Ann\n", "name,2023-01-19\nAnn,present\n", "town,0-4,5-9\nOslo,7,8\n"}) {
    EXPECT_EQ(rows(text).size(), 1) << text;
  }
  EXPECT_EQ(rows("country,2019\nPeru,1\n", {.trust_header = true}).size(), 1);
}

TEST_F(CsvDoubtTest, AnyNamesMayStandAboveTheRowNumbersOfPandas) {
  for (const char* header : {",town,1950,1975\n", ",town,NA,NA\n", ",1,2,3\n"}) {
    EXPECT_EQ(rows(header + std::string("0,a,5,7\n1,b,6,8\n2,c,7,9\n")).size(), 3) << header;
  }
  for (const char* text : {",5\n0,7\n1,9\n", ",5\n0,7\n1,9\n1,4\n", "-1,5\n0,7\n1,9\n2,4\n"}) {
    EXPECT_THAT(fault(text), names(1, "trust_header")) << text;
  }
}

TEST_F(CsvDoubtTest, JsonIsRefused) {
  for (const char* text :
       {"{\"a\":1,\"b\":\"x\"}\n{\"a\":2,\"b\":\"y\"}\n", "{ \"a\": 1 }\n", "[1,2]\n[3,4]\n",
        "[\n  1\n]\n", "\n[{\"a\":1}]", "[\"a\"]\n[\"b\"]\n"}) {
    EXPECT_THAT(fault(text), AllOf(HasSubstr("JSON"), HasSubstr("`trust_header`"))) << text;
  }
  for (const char* text : {"[id],[name]\n1,x\n", "[id]\n1\n", "{a},b\n1,x\n"}) {
    EXPECT_EQ(rows(text).size(), 1) << text;
  }
  EXPECT_EQ(rows("{\"a\":1}\n", {.column_names = {"json"}})[0], Row{"{\"a\":1}"});
}

TEST_F(CsvDoubtTest, QuotesRoundWhatMayBeRowsAreRefused) {
  const std::string text = "id\ttext\n0\tHi\n1\t\"Hello\n2\tbig\n\n3\tworld\"\n";
  EXPECT_THAT(fault(text), names(3, "quotes"));
  EXPECT_THAT(fault("id|text\n1|\"Hello\n2|world\"\n"), names(2, "quotes"));
  EXPECT_TRUE(same_rows(rows(text, {.quotes = CsvQuotes::kText}),
                        {{0, "Hi"}, {1, "\"Hello"}, {2, "big"}, {3, "world\""}}));
  EXPECT_EQ(rows(text, {.quotes = CsvQuotes::kDoubled})[1], (Row{1, "Hello\n2\tbig\n\n3\tworld"}));
  EXPECT_EQ(rows("id\ttext\n1\t\"Hello\nbig\tworld\n!\"\n").size(), 1);
  const std::string one_quote = "id\ttext\n0\t\"\n" + repeat("1\tx\n", 100'000);
  EXPECT_THAT(fault(one_quote), names(2, "quotes"));
  EXPECT_EQ(rows(one_quote, {.quotes = CsvQuotes::kText}).size(), 100'001);
}

TEST_F(CsvDoubtTest, BackslashesBeforeQuotesNeedTheirOption) {
  const std::vector<std::pair<std::string, std::string>> forms = {
      {R"("the \"best\" lamp")", R"(the "best" lamp)"},
      {R"("12\"")", R"(12")"},
      {"\"a \\\",\n\\\" b\"", "a \",\n\" b"},
      {R"("C:\\dir\\")", R"(C:\dir\)"}};
  for (std::size_t i = 0; i < 3; ++i) {
    EXPECT_THAT(fault("id,title\n1," + forms[i].first + "\n2,x\n"), names(2, "quotes")) << i;
  }
  // The text is long enough to be cut into many blocks.
  Dice dice(1);
  std::string text = "id,title\n";
  Table expected(50'000);
  for (Row& row : expected) {
    const auto& [written, meant] = forms[dice.below(forms.size())];
    text += "1," + written + '\n';
    row = {1, meant};
  }
  EXPECT_TRUE(same_rows(rows(text, {.quotes = CsvQuotes::kBackslashed}), expected));
  EXPECT_EQ(rows("a,b\n"
                 R"("C:\dir\","x\""y")")[0],
            (Row{R"(C:\dir\)", R"(x\"y)"}));
}

TEST_F(CsvDoubtTest, ATimeIsCutToMicrosecondsOnlyWhenAsked) {
  const Row cut{Timestamp(sys_days(2023y / 1 / 19) + 13h + 9s + 123'456us), 0.123456789};
  for (const std::string time : {"2023-01-19 13:00:09.123456789", "2023-01-19T13:00:09.1234567Z"}) {
    const std::string text = "t,x\n" + time + ",0.123456789\n";
    EXPECT_EQ(rows(text)[0][0], Cell(time));
    EXPECT_THAT(summary(text).notes, ElementsAre(names(2, "truncate_times")));
    EXPECT_THAT(fault(text, {.types = {{"t", ColumnType::kTimestamp}}}),
                names(2, "truncate_times"));
    EXPECT_EQ(rows(text, {.truncate_times = true})[0], cut);
  }
  EXPECT_EQ(
      rows("t\n1.0000019\n", {.timestamp_formats = {{"t", "%s.%f"}}, .truncate_times = true})[0],
      Row{Timestamp(1s + 1us)});
}

TEST_F(CsvDoubtTest, AShortYearLeavesANote) {
  EXPECT_THAT(summary("t\n01/19/23 10:00\n").notes, ElementsAre(names(2, "timestamp_format")));
}

TEST_F(CsvDoubtTest, ARowOfUnitsLeavesANote) {
  EXPECT_THAT(summary("item,weight\n,kg\nnut,1.5\n").notes, ElementsAre(names(2, "skip_lines")));
}

TEST_F(CsvDoubtTest, CommasInNamesAreNotTheDelimiter) {
  EXPECT_EQ(rows("Price, EUR;Weight, kg\n1,5;2\n")[0], (Row{1.5, 2}));
  EXPECT_EQ(rows("a, b, c; d\n1, 2, 3\n")[0], (Row{1, 2, 3}));
}

TEST_F(CsvDoubtTest, AStrayTabOrBarDoesNotOutvoteSpacedCommas) {
  for (const char* text :
       {"t, x, y, z\t\n1, 2, 3, 4\t\n", "t, x, y, z;;\r\n1, 2, 3, 4;;\r\n",
        "term, coef, t, P>|t|\na, 1.5, 7.5, 0.01", "a, b, c, d|e\n1,2,3,4\n5,6,7,8|9\n1,2,3,4\n"}) {
    EXPECT_EQ(load(text).schema().size(), 4) << text;
  }
  EXPECT_EQ(rows("Price, EUR;Weight, kg\n1,5;2,25;\n3;4;\n5;6;\n")[1], (Row{3.0, 4.0}));
  EXPECT_EQ(rows("Last, First;City, State\nDoe, J;Austin, TX\nRoe;Reno\nPoe;Waco\n")[1],
            (Row{"Roe", "Reno"}));
}

TEST_F(CsvDoubtTest, TwoDelimitersThatFitAreRefused) {
  const std::string text = "id, name, age, lat|lon\n1, Ann, 30, 48.1|11.5\n";
  EXPECT_THAT(fault(text), names(1, "delimiter"));
  EXPECT_EQ(load(text, {.delimiter = ','}).schema().size(), 4);
  EXPECT_THAT(fault("Price, EUR;Weight, kg\n1,5;2,25\n"), names(1, "delimiter"));
}

TEST_F(CsvDoubtTest, AQuotedApostropheThatMayBeAGuardIsRefused) {
  for (const std::string text : {"'-5", "'-5, or so", "'--force' is unknown", "'1,234", "'=a\nb"}) {
    for (const std::string name : {"reading\n", "\"reading\"\n"}) {
      const std::string file = std::string(name).append('"' + text + "\"\n");
      EXPECT_THAT(fault(file), names(2, "guard_formulas")) << text;
      EXPECT_EQ(rows(file, {.guard_formulas = false})[0], Row{text});
      EXPECT_EQ(rows(file, {.guard_formulas = true})[0], Row{text.substr(1)});
    }
  }
  EXPECT_THAT(fault("\"'=a\"\n1\n"), names(1, "guard_formulas"));
  EXPECT_EQ(rows("a\n\"'tis, or so\"\n")[0], Row{"'tis, or so"});
}

TEST_F(CsvDoubtTest, TheGuardsOfRelease06AreRemoved) {
  const std::string text = "a,b\n\"'''@James' car\",\"'''1,234.5\"\n<NA>,\n\"'=1\",\"'' 7\"\n";
  EXPECT_TRUE(same_rows(rows(text, {.guard_formulas = true}),
                        {{"@James' car", "1,234.5"}, Row(2), {"=1", "' 7"}}));
}

// Each is also, byte for byte, a common file with a header: docs/limits.md.
TEST_F(CsvDoubtTest, LimitAFirstRowThatLooksLikeNamesBecomesTheHeader) {
  for (const char* text : {"Ann,Oslo,red\nBob,Rome,blue\n", "Ann,unknown,absent\nBob,1,2\n",
                           "gold,1950,1951\noil,80,82\n"}) {
    EXPECT_EQ(rows(text).size(), 1) << text;
    EXPECT_EQ(rows(text, {.column_names = {"a", "b", "c"}}).size(), 2) << text;
  }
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
