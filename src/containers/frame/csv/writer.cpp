// Writes CSV. Threads format batches, and the caller writes them in order.
//
// A null is an empty cell, as nulls.hpp says, and an empty string is "". Numbers read back exactly.
#include <csv.h>
#include <fmt/compile.h>

#include <algorithm>
#include <array>
#include <ostream>

#include "base/uncancellable.hpp"
#include "containers/frame/csv/cells.hpp"
#include "containers/frame/csv/nulls.hpp"
#include "containers/frame/csv/output_file.hpp"
#include "containers/frame/csv/text_input.hpp"
#include "containers/frame/row_scan.hpp"
#include "containers/frame/timestamp_text.hpp"

namespace farheap {
namespace frame {
namespace {

using agents::Columns;

/// Other delimiters could occur in numbers and timestamps.
constexpr std::string_view kDelimiters = ",;\t|";

/// Every possible delimiter is quoted, so that a reader cannot detect the wrong one.
bool needs_quotes(std::string_view text) {
  static constexpr auto kSpecial = [] {
    std::array<std::uint8_t, 256> special{};
    for (const char c : std::string_view("\"\r\n\0", 4)) special[static_cast<unsigned char>(c)] = 1;
    for (const char c : kDelimiters) special[static_cast<unsigned char>(c)] = 1;
    return special;
  }();
  return std::ranges::any_of(text,
                             [](char c) { return kSpecial[static_cast<unsigned char>(c)] != 0; });
}

/// Text that a reader would take for a null, or for a sign about the file.
bool is_reserved_word(std::string_view text) {
  static const NullWords null_words(CsvReadOptions().null_words);
  const std::string_view word = trim(text);
  const bool names_delimiter = text.size() <= 5 && text.starts_with("sep=");
  return word.empty() || null_words.contains(word) || text == kNullRowMark || names_delimiter ||
         text.starts_with(kByteOrderMark);
}

void format_text(std::string_view text, bool always_quoted, const CsvWriteOptions& options,
                 std::string& out) {
  std::string guarded;
  if (options.guard_formulas && looks_like_formula(text)) text = (guarded = "'").append(text);
  if (!always_quoted && !is_reserved_word(text) && !needs_quotes(text)) {
    out += text;
    return;
  }
  const std::size_t before = out.size();
  out.resize(before + 2 * text.size() + 2);
  out.resize(before + csv_write(&out[before], out.size() - before, text.data(), text.size()));
}

void format_cell(const Column& column, std::size_t row, bool always_quoted,
                 const CsvWriteOptions& options, std::string& out) {
  if (column.is_null(row)) return;
  std::array<char, 32> digits;  // NOLINT(*-member-init)
  const auto put = [&](auto number) {
    const std::string_view text(digits.data(),
                                fmt::format_to(digits.data(), FMT_COMPILE("{}"), number));
    out += text;
    return text;
  };
  const auto is_whole = [](char c) { return c == '-' || (c >= '0' && c <= '9'); };
  switch (column.type) {
    case ColumnType::kString:
      return format_text(column.text(row), always_quoted, options, out);
    case ColumnType::kTimestamp:
      return format_timestamp(Timestamp(std::chrono::microseconds(column.ints[row])), out);
    case ColumnType::kBool:
      out += column.ints[row] != 0 ? "true" : "false";
      return;
    case ColumnType::kInt64:
      put(column.ints[row]);
      return;
    case ColumnType::kFloat64:
      if (const std::string_view text = put(column.floats[row]);
          std::ranges::all_of(text, is_whole)) {
        out += ".0";
      } else if (options.delimiter == ';' && text.size() > 4 && text[text.size() - 4] == '.' &&
                 text.find('e') == std::string_view::npos) {
        out += '0';  // Between semicolons, 1.234 could mean 1234.
      }
      return;
  }
}

/// How to write a row of nothing but nulls, since readers skip a line of only delimiters.
struct NullRow {
  std::size_t column = 0;
  std::string_view cell = "\"\"";
  /// In a string column, a null word stands for null only if all its text is quoted.
  bool quotes_column = false;
};

NullRow choose_null_row(FrameView rows, bool has_header) {
  const Schema schema = rows.schema();
  const auto other =
      std::ranges::find_if(schema, [](auto& f) { return f.type != ColumnType::kString; });
  if (other != schema.end()) return {static_cast<std::size_t>(other - schema.begin())};
  // More programs know NA, but our reader needs the header to show that all text is quoted.
  const NullRow marked{0, kNullRowMark};
  if (schema.empty() || !has_header || !quotes_are_needless(schema[0].name)) return marked;
  constexpr std::size_t kMostColumnsTested = 16;
  for (std::size_t i = 0; i < std::min(schema.size(), kMostColumnsTested); ++i) {
    rows = rows.filter(col(schema[i].name).is_null());
  }
  return rows.size() > 0 ? NullRow{0, "NA", true} : marked;
}

std::string format_rows(const Columns& columns, const NullRow& null_row,
                        const CsvWriteOptions& options) {
  std::string out;
  for (std::size_t row = 0; row < agents::row_count(columns); ++row) {
    const std::size_t before = out.size();
    for (const Column& column : columns) {
      format_cell(column, row, null_row.quotes_column && &column == columns.data(), options, out);
      out += options.delimiter;
    }
    out.back() = '\n';
    if (out.size() - before == columns.size()) out.insert(before + null_row.column, null_row.cell);
  }
  if (const std::size_t sound = options.raw_bytes ? out.size() : sound_text_bytes(out);
      sound < out.size()) {
    constexpr std::size_t kContextBytes = 30;
    throw InvalidArgument(fmt::format(
        "a string is not UTF-8, near {:?}; to write it as it is, set the option `raw_bytes`",
        out.substr(sound - std::min(sound, kContextBytes), 2 * kContextBytes)));
  }
  return out;
}

/// Throws `Error`, whatever the stream's own exceptions are set to.
void put_text(std::ostream& output, std::string_view text, bool flush) {
  constexpr const char* kFailure = "writing the CSV text failed; is the disk full?";
  try {
    output.write(text.data(), std::ssize(text));
    if (flush) output.flush();
  } catch (const std::ios_base::failure&) {
    throw Error(kFailure);
  }
  if (!output) throw Error(kFailure);
}

}  // namespace
}  // namespace frame

std::uint64_t write_csv(const FrameView& rows, std::ostream& output,
                        const CsvWriteOptions& options) {
  const Uncancellable uncancellable;
  if (frame::kDelimiters.find(options.delimiter) == std::string_view::npos) {
    throw InvalidArgument("the option `delimiter` must be a comma, a semicolon, a tab or '|'");
  }
  const frame::Job job = unwrap(rows).start();
  const std::uint64_t total_rows = job.plan.filters.empty() ? job.source.extent.rows : 0;
  const frame::NullRow null_row = frame::choose_null_row(rows, options.header);
  CsvProgress progress;
  const auto write = [&](std::string_view text, std::size_t count, bool is_last) {
    frame::put_text(output, text, is_last);
    progress.bytes += text.size();
    progress.rows += count;
    progress.fraction = total_rows == 0 ? 0 : 1.0 * progress.rows / (total_rows + 1);
    if (is_last) progress.fraction = 1;
    if (options.on_progress) options.on_progress(progress);
  };

  if (options.header && !job.schema.empty()) {
    agents::Columns names(job.schema.size(), {.type = ColumnType::kString});
    for (std::size_t i = 0; i < names.size(); ++i) names[i].push_text(job.schema[i].name);
    write(frame::format_rows(names, null_row, options), 0, false);
  }
  frame::scan_rows(job, [&](unsigned /*thread*/, const agents::Columns& batch) {
    return [&write, text = frame::format_rows(batch, null_row, options),
            count = agents::row_count(batch)] { write(text, count, false); };
  });
  write("", 0, true);
  return progress.rows;
}

std::uint64_t write_csv(const FrameView& rows, const std::filesystem::path& file,
                        const CsvWriteOptions& options) {
  std::uint64_t count = 0;
  frame::write_whole_file(file,
                          [&](std::ostream& output) { count = write_csv(rows, output, options); });
  return count;
}

}  // namespace farheap
