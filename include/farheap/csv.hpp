// CSV in and out of dataframes, as a stream: neither the file nor the frame has to fit in memory.
//
// Reading either appends every row of the file, or throws `InvalidArgument` with the line and the
// cause and leaves the frame as it was. docs/reference/csv.md gives the rules.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <iosfwd>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "farheap/dataframe.hpp"

namespace farheap {

struct CsvProgress {
  /// Of the text, so far.
  std::uint64_t bytes = 0;
  std::uint64_t rows = 0;
  /// From 0 to 1. It stays at 0 for as long as the size of the work is unknown.
  double fraction = 0;
};

/// Runs on the calling thread, often, and last with a fraction of 1. It may throw to cancel. If it
/// changes the frame that is being loaded, that call may throw `UsageError`.
using CsvProgressCallback = std::function<void(const CsvProgress&)>;

/// How a quote is written inside a cell.
enum class CsvQuotes : std::uint8_t {
  /// `"12"" pipe"`, as in RFC 4180.
  kDoubled,
  /// `"12\" pipe"`, as Spark writes it. Inside quotes, two backslashes are one.
  kBackslashed,
  /// `12" pipe`. No cell is in quotes, so every quote is text.
  kText,
};

struct CsvReadOptions {
  /// Zero means the one of comma, semicolon, tab and '|' that fits the first lines.
  char delimiter = 0;
  /// '.' or ','. Zero means whichever each column's own numbers show.
  char decimal = 0;
  /// What separates the thousands in numbers. Zero means whatever they show.
  char thousands = 0;
  /// Any name that iconv knows, such as "UTF-16" or "WINDOWS-1252".
  std::string encoding = "UTF-8";
  /// Lines above the header, such as a title.
  std::uint64_t skip_lines = 0;
  /// For a file that has no header.
  std::vector<std::string> column_names;
  /// A column that is not here, or in the frame already, gets the type that all its cells fit.
  std::map<std::string, ColumnType> types;
  /// Like "%d/%m/%Y %H:%M", for timestamps in any column whose form the file leaves in doubt.
  std::string timestamp_format;
  /// These are null, except in a string column. An empty cell with no quotes is always null.
  std::vector<std::string> null_words = {"NA", "N/A", "n/a", "#N/A", "NULL", "null", "NaN", "nan"};
  /// Whether a line of nothing but delimiters is a row of nulls, as is a blank line if there is one
  /// column. Unset, it is, but one at the end is an error, since spreadsheets pad files so.
  std::optional<bool> keep_empty_rows;
  /// Whether to remove the apostrophe that the writer's option of this name adds. Unset, a cell in
  /// quotes that may have one is an error.
  std::optional<bool> guard_formulas;
  CsvProgressCallback on_progress;
  /// Makes these columns timestamps, each with a format of its own.
  std::map<std::string, std::string> timestamp_formats;
  /// Whether a null word with no quotes is null in a string column. Unset, it is text, or an error
  /// if the column's other text has quotes, as R writes it.
  std::optional<bool> null_words_in_strings;
  /// Accepts strings that are not UTF-8, and keeps their bytes.
  bool raw_bytes = false;
  /// Takes the first line for the header even if it looks like a row, a title or JSON.
  bool trust_header = false;
  /// Unset, they are doubled, and signs of another form are an error.
  std::optional<CsvQuotes> quotes;
  /// Drops the digits of a time that are finer than a microsecond. Otherwise it is no timestamp.
  bool truncate_times = false;
};

struct CsvWriteOptions {
  char delimiter = ',';
  bool header = true;
  /// Whether to put an apostrophe before text that a spreadsheet would run as a formula, and before
  /// the rare text that would load as something else even in quotes. Other programs take the
  /// apostrophe for part of the text. Unset, such text is an error.
  std::optional<bool> guard_formulas;
  CsvProgressCallback on_progress;
  /// Writes strings that are not UTF-8, which is otherwise an error.
  bool raw_bytes = false;
};

struct CsvSummary {
  std::uint64_t rows = 0;
  /// Lines that were skipped for being blank, or nothing but delimiters.
  std::uint64_t empty_rows = 0;
  /// Why each column of numbers or times was loaded as text, and where the first empty row is.
  std::vector<std::string> notes;
};

CsvSummary read_csv(DataFrame& frame, const std::filesystem::path& file,
                    const CsvReadOptions& options = {});
CsvSummary read_csv(DataFrame& frame, std::istream& input, const CsvReadOptions& options = {});

/// These return the number of rows, and throw `Error` if the text cannot be written. A file is
/// replaced only once the new one is complete.
std::uint64_t write_csv(const FrameView& rows, const std::filesystem::path& file,
                        const CsvWriteOptions& options = {});
std::uint64_t write_csv(const FrameView& rows, std::ostream& output,
                        const CsvWriteOptions& options = {});

}  // namespace farheap
