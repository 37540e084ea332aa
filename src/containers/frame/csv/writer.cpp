// Writes CSV. Threads format batches, and the caller writes them in order.
//
// A null is an empty cell, and an empty string is "". Numbers read back exactly.
#include <absl/cleanup/cleanup.h>
#include <csv.h>
#include <fmt/compile.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <fstream>
#include <system_error>

#include "base/random_id.hpp"
#include "containers/frame/csv/cells.hpp"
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

/// Text that a reader would take for a null, or for a line about the file.
bool is_reserved_word(std::string_view text) {
  constexpr std::size_t kLongestBytes = 5;
  if (text.size() > kLongestBytes) return false;
  static const std::vector<std::string> null_words = CsvReadOptions().null_words;
  return text.empty() || text.starts_with("sep=") || std::ranges::count(null_words, text) > 0;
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
  /// In a string column, only a null word can stand for null, and only if all its text is quoted.
  bool quotes_column = false;
};

NullRow choose_null_row(FrameView rows) {
  const Schema schema = rows.schema();
  const auto other =
      std::ranges::find_if(schema, [](auto& f) { return f.type != ColumnType::kString; });
  if (other != schema.end()) return {static_cast<std::size_t>(other - schema.begin())};
  if (schema.empty()) return {};
  constexpr std::size_t kMostColumnsTested = 16;
  for (std::size_t i = 0; i < std::min(schema.size(), kMostColumnsTested); ++i) {
    rows = rows.filter(col(schema[i].name).is_null());
  }
  return rows.size() > 0 ? NullRow{0, "NA", true} : NullRow{};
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

}  // namespace
}  // namespace frame

std::uint64_t write_csv(const FrameView& rows, std::ostream& output,
                        const CsvWriteOptions& options) {
  if (frame::kDelimiters.find(options.delimiter) == std::string_view::npos) {
    throw InvalidArgument("the option `delimiter` must be a comma, a semicolon, a tab or '|'");
  }
  const frame::Job job = unwrap(rows).start();
  const std::uint64_t total_rows = job.plan.filters.empty() ? job.source.extent.rows : 0;
  const frame::NullRow null_row = frame::choose_null_row(rows);
  CsvProgress progress;
  const auto write = [&](std::string_view text, std::size_t count, bool is_last) {
    output.write(text.data(), std::ssize(text));
    if (is_last) output.flush();
    if (!output) throw Error("writing the CSV text failed; is the disk full?");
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
  namespace fs = std::filesystem;
  const auto fail = [&](std::error_code cause) {
    throw Error(fmt::format("cannot write {:?}: {}", file.string(), cause.message()));
  };
  // A device, a pipe or a link is written through, and must not be replaced.
  std::error_code error;
  const fs::file_status old = fs::symlink_status(file, error);
  const bool replace = !fs::exists(old) || fs::is_regular_file(old);
  const fs::path draft =
      replace ? file.parent_path() / fmt::format(".farheap-{:x}.csv", random_id()) : file;
  std::ofstream output(draft, std::ios::binary);
  if (!output) fail({errno, std::generic_category()});
  const absl::Cleanup discard = [&] {
    if (replace) fs::remove(draft, error);
  };
  if (fs::is_regular_file(old)) fs::permissions(draft, old.permissions(), error);

  const std::uint64_t count = write_csv(rows, output, options);
  output.close();
  if (!output) fail({errno, std::generic_category()});
  if (!replace) return count;
  fs::rename(draft, file, error);
  if (error) fail(error);
  return count;
}

}  // namespace farheap
