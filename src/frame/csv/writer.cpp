// Writes CSV. Threads format batches, and the caller writes them in order.
//
// A null is an empty cell, and an empty string is "". Numbers read back exactly.
#include <csv.h>
#include <fmt/compile.h>

#include <algorithm>
#include <array>
#include <ostream>
#include <span>

#include "agents/logical_types.hpp"
#include "base/default_floats.hpp"
#include "base/uncancellable.hpp"
#include "frame/csv/cells.hpp"
#include "frame/csv/output_file.hpp"
#include "frame/csv/tally.hpp"
#include "frame/csv/text_input.hpp"
#include "frame/csv/writing_style.hpp"
#include "frame/query/row_scan.hpp"
#include "frame/query/timestamp_text.hpp"

namespace farheap {
namespace frame {
namespace {

using agents::Columns;

/// Other delimiters could occur in numbers and timestamps.
constexpr std::string_view kDelimiters = ",;\t|";

void format_text(std::string_view text, bool quoted, bool guarded, std::string& out) {
  if (!quoted && !guarded) {
    out += text;
    return;
  }
  const std::string guarded_text = guarded ? with_guard(text) : std::string();
  if (guarded) text = guarded_text;
  const std::size_t before = out.size();
  out.resize(before + 2 * text.size() + 2);
  out.resize(before + csv_write(&out[before], out.size() - before, text.data(), text.size()));
}

/// For text that may have a guard. `is_misread` is whether `read_csv` would change it without one.
bool adds_guard(std::string_view text, bool is_misread, const CsvWriteOptions& options) {
  if (options.guard_formulas.has_value()) return *options.guard_formulas;
  if (!is_misread && !would_run(text)) return false;
  throw InvalidArgument(
      fmt::format("{} {:?}; set the option `guard_formulas`, to true to put an apostrophe before "
                  "it, or to false "
                  "to write it as it is",
                  is_misread ? "even in quotes, `read_csv` would change the text"
                             : "a spreadsheet would run the text",
                  excerpt(text)));
}

void format_string(std::string_view text, TextStyle style, const CsvWriteOptions& options,
                   std::string& out) {
  const bool needs_guards = style.sign == TextStyle::Sign::kGuards;
  const bool may_guard = needs_guards || text.starts_with('\'') ? may_guard_cell(text, style.name)
                                                                : looks_like_formula(text);
  format_text(text, style.sign != TextStyle::Sign::kOwnText || needs_quotes(text),
              may_guard && adds_guard(text, needs_guards && passes_for_value(text), options), out);
}

/// A duration is written as its seconds.
void format_quantity(std::int64_t count, LogicalType type, std::string& out) {
  const std::int64_t one = agents::power_of_ten(type.scale);
  if (type.kind == LogicalType::Kind::kTime) {
    const bool borrow = count % one < 0;
    format_timestamp(Timestamp(std::chrono::seconds(count / one - (borrow ? 1 : 0))), out);
    if (count % one != 0) out += fmt::format(".{:09}", count % one + (borrow ? one : 0));
  } else if (type.scale == 0) {
    out += fmt::to_string(count);
  } else {
    out += fmt::format("{}{}.{:0{}}", count < 0 ? "-" : "", std::abs(count / one),
                       std::abs(count % one), int{type.scale});
  }
}

void format_cell(const Column& column, LogicalType logical, std::size_t row, TextStyle style,
                 const CsvWriteOptions& options, std::string& out) {
  if (column.is_null(row)) {
    if (style.quotes_nulls) out += "\"\"";
    return;
  }
  if (agents::is_counted(logical)) {
    format_quantity(column.ints[row], logical, out);
    // Between semicolons, 1.234 could mean 1234.
    if (options.delimiter == ';' && logical.scale == 3) out += '0';
    return;
  }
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
      return format_string(column.text(row), style, options, out);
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

void check_is_text(const std::string& out, const CsvWriteOptions& options) {
  if (const std::size_t sound = options.raw_bytes ? out.size() : sound_text_bytes(out);
      sound < out.size()) {
    constexpr std::size_t kContextBytes = 30;
    throw InvalidArgument(fmt::format(
        "a string is not UTF-8, near {:?}; to write it as it is, set the option `raw_bytes`",
        out.substr(sound - std::min(sound, kContextBytes), 2 * kContextBytes)));
  }
}

std::string format_header(const Schema& schema, const CsvWriteOptions& options) {
  std::string out;
  for (const Field& field : schema) {
    const bool is_misread = field.name.empty() || trim(field.name) != field.name;
    format_text(field.name, name_needs_quotes(field.name),
                may_guard_name(field.name) && adds_guard(field.name, is_misread, options), out);
    out += options.delimiter;
  }
  out.back() = '\n';
  check_is_text(out, options);
  return out;
}

std::string format_rows(const Schema& schema, const Columns& columns,
                        std::span<const TextStyle> styles, const CsvWriteOptions& options) {
  std::string out;
  for (std::size_t row = 0; row < agents::row_count(columns); ++row) {
    for (std::size_t i = 0; i < columns.size(); ++i) {
      format_cell(columns[i], schema[i].logical, row, styles[i], options, out);
      out += options.delimiter;
    }
    out.back() = '\n';
  }
  check_is_text(out, options);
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
  const DefaultFloats floats;
  const Uncancellable uncancellable;
  if (frame::kDelimiters.find(options.delimiter) == std::string_view::npos) {
    throw InvalidArgument("the option `delimiter` must be a comma, a semicolon, a tab or '|'");
  }
  const frame::Job job = unwrap(rows).start();
  const std::uint64_t total_rows = job.plan.filters.empty() ? job.source.extent.rows : 0;
  const std::vector<frame::TextStyle> styles = frame::choose_text_styles(job, options);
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
    write(frame::format_header(job.schema, options), 0, false);
  }
  frame::scan_rows(job, [&](unsigned /*thread*/, const agents::Columns& batch) {
    return [&write, text = frame::format_rows(job.schema, batch, styles, options),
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
