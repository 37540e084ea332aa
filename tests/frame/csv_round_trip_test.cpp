// What `write_csv` wrote reads back the same, and a write that fails leaves the old file.
#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/stat.h>
#include <unistd.h>

#include <bit>
#include <cmath>
#include <csignal>
#include <fstream>
#include <iostream>
#include <thread>

#include "base/file_descriptor.hpp"
#include "frame/csv_fixture.hpp"

namespace farheap::testing {
namespace {

using namespace std::string_literals;
using enum ColumnType;

/// Made of the pieces that mean something to a reader.
std::string awkward_text(Dice& dice) {
  static const std::vector<std::string> pieces = {
      "NA", "NA", "null", "<NA>", "nan", "-", " ",   " ",    "\t",     "\v", ",", ",",  ";",
      "|",  "\"", "\n",   "\r",   "x",   "é", "1.5", "sep=", "\uFEFF", "'",  "=", "\0"s};
  std::string text;
  for (std::uint64_t count = dice.below(4); count > 0; --count) {
    text += pieces[dice.below(pieces.size())];
  }
  return text;
}

Cell awkward_cell(ColumnType type, Dice& dice) {
  const auto whole = static_cast<std::int64_t>(dice.one_in(2) ? dice() : dice.scaled(62));
  if (type == kString) return awkward_text(dice);
  if (type == kInt64) return whole;
  if (type == kBool) return dice.one_in(2);
  if (type == kTimestamp) return Timestamp(std::chrono::microseconds(whole));
  const double real = dice.one_in(3) ? std::bit_cast<double>(whole)
                                     : static_cast<double>(whole) / (dice.one_in(2) ? 1000 : 16);
  return std::isnan(real) ? -HUGE_VAL : real;
}

class CsvRoundTripTest : public CsvTest {
 protected:
  DataFrame frame_of(const Schema& schema, const Table& table) {
    auto frame = heap().temporary<DataFrame>(schema);
    frame.append(batch_of(schema, table));
    return frame;
  }
  std::string written(const Schema& schema, const Table& table,
                      const CsvWriteOptions& options = {}) {
    std::ostringstream text;
    write_csv(frame_of(schema, table), text, options);
    return text.str();
  }
  void expect_round_trip(const Schema& schema, const Table& table,
                         const CsvWriteOptions& options = {}) {
    const std::string text = written(schema, table, options);
    SCOPED_TRACE(::testing::PrintToString(text.substr(0, 500)));
    CsvReadOptions reading{.keep_empty_rows = true,
                           .guard_formulas = options.guard_formulas,
                           .quotes = CsvQuotes::kDoubled};
    for (std::size_t i = 0; !options.header && i < schema.size(); ++i) {
      reading.column_names.push_back(schema[i].name);
    }
    auto back = heap().temporary<DataFrame>(schema);
    ASSERT_NO_THROW(append(back, text, reading));
    EXPECT_TRUE(same_rows(table_of(back), table));
  }
  static std::string contents(const std::filesystem::path& file) {
    std::ostringstream text;
    text << std::ifstream(file).rdbuf();
    return text.str();
  }
};

TEST_F(CsvRoundTripTest, RandomFramesReadBackTheSame) {
  for (std::uint64_t seed = 0; seed < 1500 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Dice dice(seed);
    Schema schema;
    for (const std::uint64_t width = 1 + dice.below(4); schema.size() < width;) {
      const std::string name = awkward_text(dice);
      if (std::ranges::count(schema, name, &Field::name) > 0) continue;
      schema.push_back({name, dice.one_in(2) ? kString : static_cast<ColumnType>(dice.below(5))});
    }
    Table table(dice.below(7));
    for (Row& row : table) {
      const bool all_null = dice.one_in(4);
      for (const Field& field : schema) {
        row.push_back(all_null || dice.one_in(5) ? Cell{} : awkward_cell(field.type, dice));
      }
    }
    expect_round_trip(schema, table,
                      {.delimiter = ",;\t|"[dice.below(4)],
                       .header = !dice.one_in(4),
                       .guard_formulas = dice.one_in(2)});
  }
}

TEST_F(CsvRoundTripTest, EveryShortMixOfApostrophesAndFormulasReadsBack) {
  std::vector<std::string> texts = {""};
  for (std::size_t i = 0; texts[i].size() < 7; ++i) {
    for (const char c : {'\'', '=', '1', ' '}) texts.push_back(texts[i] + c);
  }
  Table table;
  for (const std::string& text : texts) table.push_back({text});
  for (const char* name : {"=a'", "'=a'", "''=a'"}) {
    const Schema schema = {{name, kString}};
    expect_round_trip(schema, table, {.guard_formulas = true});
    const DataFrame back =
        load(written(schema, table, {.guard_formulas = true}), {.guard_formulas = true});
    EXPECT_EQ(back.schema()[0].name, name);
    EXPECT_TRUE(same_rows(table_of(back), table));
  }
}

TEST_F(CsvRoundTripTest, RandomFramesReadBackIntoANewFrameOrNameTheirOption) {
  int with_no_options = 0;
  const std::vector<std::string> like_values = {
      "1.10",         "7",    "-7",  "2023", "1,5",        "1,234.5",          "1 234,5",
      " 7",           "true", "1e5", "inf",  "2023-01-19", "2023-01-19 09:00", "Jan 2, 2023",
      "+14155550123", "",     "NA"};
  for (std::uint64_t seed = 0; seed < 2000 && !HasFailure(); ++seed) {
    Dice dice(seed);
    const auto any_text = [&] {
      if (dice.one_in(3)) return awkward_text(dice);
      return (dice.one_in(6) ? "'" : "") + like_values[dice.below(like_values.size())];
    };
    Schema schema;
    for (const std::uint64_t width = 1 + dice.below(4); schema.size() < width;) {
      const std::string name = dice.one_in(2) ? any_text() : "c" + std::to_string(schema.size());
      if (std::ranges::count(schema, name, &Field::name) > 0) continue;
      schema.push_back({name, dice.one_in(2) ? kString : static_cast<ColumnType>(dice.below(5))});
    }
    Table table(dice.below(4));
    Schema expected = schema;
    for (Field& field : expected) field.type = kFloat64;  // As any column with no value is.
    for (Row& row : table) {
      for (std::size_t i = 0; i < schema.size(); ++i) {
        const ColumnType type = schema[i].type;
        row.emplace_back();
        if (dice.one_in(4)) continue;
        row.back() = type == kString ? Cell(any_text()) : awkward_cell(type, dice);
        expected[i].type = type;
      }
    }
    const char delimiter = ",;\t|"[dice.below(4)];
    const auto expect_same = [&](const CsvReadOptions& options) {
      const std::string text = written(
          schema, table, {.delimiter = delimiter, .guard_formulas = options.guard_formulas});
      SCOPED_TRACE(::testing::PrintToString(text));
      const DataFrame back = load(text, options);
      EXPECT_EQ(back.schema(), expected);
      EXPECT_TRUE(same_rows(table_of(back), table));
    };
    SCOPED_TRACE(seed);
    expect_same({.keep_empty_rows = true, .guard_formulas = true, .quotes = CsvQuotes::kDoubled});
    try {
      expect_same({});
      ++with_no_options;
    } catch (const InvalidArgument& doubt) {
      EXPECT_THAT(doubt.what(),
                  ::testing::ContainsRegex("`(keep_empty_rows|guard_formulas|quotes)`"));
    }
  }
  EXPECT_GT(with_no_options, 500);
}

TEST_F(CsvRoundTripTest, NoApostropheIsAddedUnlessAsked) {
  const Schema schema = {{"a", kString}};
  for (const std::string text : {"+14155550123", "@bob", "-A7", "\t=1+1", "1,234.5"}) {
    EXPECT_THAT(refusal([&] { written(schema, {{text}}); }),
                ::testing::HasSubstr("`guard_formulas`"));
    EXPECT_THAT(written(schema, {{text}}, {.guard_formulas = false}),
                ::testing::AnyOf("a\n" + text + '\n', "a\n\"" + text + "\"\n"));
    EXPECT_EQ(written(schema, {{text}}, {.guard_formulas = true}), "a\n\"'" + text + "\"\n");
  }
  for (const char* name : {"=a", " a", ""}) {
    EXPECT_THAT(refusal([&] { written({{name, kInt64}}, {}); }),
                ::testing::HasSubstr("`guard_formulas`"));
  }
  EXPECT_EQ(written(schema, {{"-"}, {"-5"}, {"'=1"}, {"a=b"}}), "a\n-\n-5\n'=1\na=b\n");
}

TEST_F(CsvRoundTripTest, TextWithNoGuardsReadsBackOrNamesTheOptionThatItNeeds) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"Section, clause", "1.10"}, {"2023", "true"}, {"a", "1,234"}, {"a", "2023-01-19 13:05"}};
  for (const auto& [name, cell] : cases) {
    const Schema schema = {{name, kString}, {"Amount ", kInt64}};
    const Table table = {{cell, std::int64_t{5}}};
    const std::string text = written(schema, table, {.guard_formulas = false});
    CsvReadOptions options{.guard_formulas = false};
    options.trust_header = true;
    auto back = heap().temporary<DataFrame>();
    EXPECT_THAT(refusal([&] { append(back, text, options); }), ::testing::HasSubstr("`types`"));
    options.types = {{name, kString}};
    back = heap().temporary<DataFrame>();
    append(back, text, options);
    EXPECT_TRUE(back.schema() == schema) << text;
    EXPECT_TRUE(same_rows(table_of(back), table));
  }
  auto all_quoted = heap().temporary<DataFrame>();
  append(all_quoted, "\"a, b\",\"c\",\"d \"\n\"1\",\"2\",\"3\"\n", {.guard_formulas = false});
  EXPECT_TRUE((all_quoted.schema() == Schema{{"a, b", kInt64}, {"c", kInt64}, {"d", kInt64}}));
}

TEST_F(CsvRoundTripTest, AReplacedFileKeepsItsGroup) {
  const auto path = pool().folder() / "pay.csv";
  std::ofstream(path) << "old";
  const gid_t group = getegid() + 1;
  if (chown(path.c_str(), geteuid(), group) != 0) GTEST_SKIP() << "needs a second group";
  ASSERT_EQ(chmod(path.c_str(), 0640), 0);
  write_csv(frame_of({{"a", kInt64}}, {{1}}), path);
  struct stat status{};
  ASSERT_EQ(stat(path.c_str(), &status), 0);
  EXPECT_EQ(status.st_gid, group);
  EXPECT_EQ(status.st_mode & ACCESSPERMS, 0640U);
}

TEST_F(CsvRoundTripTest, RandomNumbersAndTimesReadBackWithNoTypesGiven) {
  const Schema schema = {{"i", kInt64}, {"f", kFloat64}, {"t", kTimestamp}};
  Dice dice(1);
  Table table(30'000);
  for (Row& row : table) {
    for (const Field& field : schema) row.push_back(awkward_cell(field.type, dice));
  }
  EXPECT_TRUE(same_rows(rows(written(schema, table, {.delimiter = ';'})), table));
}

TEST_F(CsvRoundTripTest, ARowOfNullsIsWrittenAsOtherProgramsWriteIt) {
  const Table table = {{"Doe, Jane", "Oslo"}, {{}, {}}, {"Roe, John", "Lima"}};
  const Schema schema = {{"Last, First", kString}, {"City", kString}};
  EXPECT_TRUE(same_rows(rows(written(schema, table)), table));
  expect_round_trip(schema, table, {.header = false});
  EXPECT_EQ(written({{"a", kString}}, {{Cell{}}, {"x"}}), "a\n\nx\n");
  EXPECT_EQ(written({{"a", kString}, {"b", kInt64}}, {Row(2), {"x", 1}}), "a,b\n,\nx,1\n");
  EXPECT_EQ(rows("a,b\n<NA>,x\n")[0], (Row{"<NA>", "x"}));
}

TEST_F(CsvRoundTripTest, ALoneColumnOfValuesHasNoBlankLinesForPandasToSkip) {
  const Table table = {{Cell{}}, {1}, {Cell{}}};
  const std::string text = written({{"a", kInt64}}, table);
  EXPECT_EQ(text, "a\n\"\"\n1\n\"\"\n");
  EXPECT_TRUE(same_rows(rows(text), table));
  EXPECT_EQ(written({{"a", kInt64}}, {{Cell{}}}), "a\n\n");
}

TEST_F(CsvRoundTripTest, TextThatLooksLikeANullStaysText) {
  for (const char* text : {"NA ", " null", "\vNaN", "<NA>", " "}) {
    for (const Table& table : {Table{{"NA"}, {text}}, Table{{text}}}) {
      EXPECT_TRUE(same_rows(rows(written({{"a", kString}}, table)), table)) << text;
    }
  }
}

TEST_F(CsvRoundTripTest, AByteOrderMarkThatStartsTheTextIsKept) {
  expect_round_trip({{"\uFEFFid", kInt64}}, {{7}});
  expect_round_trip({{"a", kString}}, {{"\uFEFFx"}}, {.header = false});
}

TEST_F(CsvRoundTripTest, AFileBehindLinksIsReplacedOnlyOnceTheNewOneIsComplete) {
  namespace fs = std::filesystem;
  const fs::path folder = pool().folder();
  fs::create_directory(folder / "old");
  fs::create_symlink("report.csv", folder / "old/current.csv");
  fs::create_symlink("old/current.csv", folder / "latest.csv");
  const DataFrame bad = frame_of({{"a", kString}}, {{"caf\xE9"}});
  EXPECT_THROW(write_csv(bad, folder / "latest.csv"), InvalidArgument);
  EXPECT_FALSE(fs::exists(folder / "old/report.csv"));

  for (const std::string text : {"first", "second"}) {
    write_csv(frame_of({{"a", kString}}, {{text}}), folder / "latest.csv");
    EXPECT_THROW(write_csv(bad, folder / "latest.csv"), InvalidArgument);
    EXPECT_EQ(contents(folder / "old/report.csv"), "a\n" + text + "\n");
  }
  EXPECT_TRUE(fs::is_symlink(folder / "latest.csv") && fs::is_symlink(folder / "old/current.csv"));
  EXPECT_EQ(std::distance(fs::directory_iterator(folder / "old"), {}), 2);

  fs::create_symlink("loop.csv", folder / "loop.csv");
  EXPECT_THROW(write_csv(frame_of({{"a", kInt64}}, {{1}}), folder / "loop.csv"), Error);
}

/// While it lives, a standard stream is another descriptor, which it closes.
class Redirection {
 public:
  Redirection(int standard, int other) : standard_(standard), usual_(dup(standard)) {
    dup2(FileDescriptor(other).get(), standard);
  }
  Redirection(const Redirection&) = delete;
  Redirection& operator=(const Redirection&) = delete;
  ~Redirection() {
    dup2(usual_.get(), standard_);
    std::clearerr(stdin);
    std::cin.clear();
  }

 private:
  int standard_;
  FileDescriptor usual_;
};

// As /dev/stdout is, when the output is redirected.
TEST_F(CsvRoundTripTest, ALinkToAnOpenFileIsWrittenThrough) {
  const int file = open((pool().folder() / "out").c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600);
  const std::string path = "/dev/fd/" + std::to_string(file);
  write_csv(frame_of({{"a", kInt64}}, {{1}}), path);
  EXPECT_EQ(contents(path), "a\n1\n");
  close(file);
}

TEST_F(CsvRoundTripTest, StandardOutputKeepsWhatIsWrittenBeforeAndAfter) {
  const auto path = pool().folder() / "out";
  const auto frame = frame_of({{"a", kInt64}}, {{1}});
  {
    const Redirection to_file(STDOUT_FILENO,
                              open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
    ASSERT_EQ(write(STDOUT_FILENO, "before\n", 7), 7);
    write_csv(frame, "/dev/stdout");
    ASSERT_EQ(write(STDOUT_FILENO, "after\n", 6), 6);
  }
  const FileDescriptor appending(open(path.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC));
  write_csv(frame, "/dev/fd/" + std::to_string(appending.get()));
  EXPECT_EQ(contents(path), "before\na\n1\nafter\na\n1\n");
}

TEST_F(CsvRoundTripTest, AFailedReadOfStandardInputIsNoEnd) {
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe2(ends.data(), O_NONBLOCK | O_CLOEXEC), 0);
  const FileDescriptor writer(ends[1]);
  const Redirection from_pipe(STDIN_FILENO, ends[0]);
  ASSERT_EQ(write(writer.get(), "cents\n12", 8), 8);
  auto frame = heap().temporary<DataFrame>();
  EXPECT_THROW(read_csv(frame, std::cin), Error);
  EXPECT_EQ(frame.size(), 0U);
}

TEST_F(CsvRoundTripTest, StandardInputIsReadOnAfterASignal) {
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe2(ends.data(), O_CLOEXEC), 0);
  const Redirection from_pipe(STDIN_FILENO, ends[0]);
  struct sigaction interrupts{};
  interrupts.sa_handler = [](int /*signal*/) {};
  ASSERT_EQ(sigaction(SIGURG, &interrupts, nullptr), 0);
  auto frame = heap().temporary<DataFrame>();
  const std::jthread writer([out = FileDescriptor(ends[1]), reader = pthread_self()] {
    EXPECT_EQ(write(out.get(), "cents\n12", 8), 8);
    for (int signals = 0; signals < 30; ++signals) {
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
      pthread_kill(reader, SIGURG);
    }
    EXPECT_EQ(write(out.get(), "345\n", 4), 4);
  });
  read_csv(frame, std::cin);
  EXPECT_EQ(table_of(frame), (Table{{12345}}));
}

}  // namespace
}  // namespace farheap::testing
