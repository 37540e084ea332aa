#include "containers/frame/csv/records.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "agents/columns.hpp"

namespace farheap::frame {
namespace {

constexpr std::size_t kMaxRecordBytes = std::size_t{16} << 20;
constexpr std::size_t kBufferStepBytes = std::size_t{256} << 10;
constexpr std::string_view kLineEnds = "\r\n";
/// Excel reads and writes a first line such as "sep=;".
constexpr std::string_view kDelimiterHint = "sep=";

/// On a tie the comma loses, because it is the likeliest to be part of a name.
char detect_delimiter(std::string_view text) {
  constexpr std::string_view kCandidates = "\t;|,";
  std::array<std::size_t, kCandidates.size()> counts{};
  bool quoted = false;
  for (const char c : text.substr(std::min(text.size(), text.find_first_not_of(" \r\n")))) {
    quoted = quoted != (c == '"');
    if (quoted) continue;
    if (c == '\r' || c == '\n') break;
    if (const std::size_t at = kCandidates.find(c); at != std::string_view::npos) ++counts[at];
  }
  const auto* most = std::ranges::max_element(counts);
  return *most == 0 ? ',' : kCandidates[most - counts.begin()];
}

std::uint64_t count_lines(std::string_view text) {
  std::uint64_t lines = 0;
  for (std::size_t i = 0; i < text.size(); ++i) {
    if (text[i] == '\r' || (text[i] == '\n' && (i == 0 || text[i - 1] != '\r'))) ++lines;
  }
  return lines;
}

}  // namespace

void throw_at_line(std::uint64_t line, std::string_view cause) {
  throw InvalidArgument(fmt::format("line {}: {}", line, cause));
}

Records::Records(std::istream& input, const CsvReadOptions& options)
    : input_(input, options.encoding),
      encoding_(options.encoding),
      text_(input_.next()),
      delimiter_(options.delimiter) {
  skip_lines(options.skip_lines);
  text_ += input_.next();
  if (text_.starts_with(kDelimiterHint) &&
      text_.find_first_of(kLineEnds) == kDelimiterHint.size() + 1) {
    if (delimiter_ == 0) delimiter_ = text_[kDelimiterHint.size()];
    skip_lines(1);
  }
  if (delimiter_ == 0) delimiter_ = detect_delimiter(text_);
  csv_init(&parser_, CSV_STRICT | CSV_STRICT_FINI | CSV_REPALL_NL | CSV_EMPTY_IS_NULL);
  csv_set_delim(&parser_, static_cast<unsigned char>(delimiter_));
  csv_set_space_func(&parser_, [](unsigned char /*c*/) { return 0; });
  csv_set_blk_size(&parser_, kBufferStepBytes);
}

Records::~Records() { csv_free(&parser_); }

void Records::skip_lines(std::uint64_t count) {
  while (count > 0 && !text_.empty()) {
    const std::size_t end = text_.find_first_of(kLineEnds);
    if (end == std::string::npos) {
      text_ = input_.next();
      continue;
    }
    if (end + 2 >= text_.size()) text_ += input_.next();
    text_.erase(0, end + (text_.compare(end, 2, kLineEnds) == 0 ? 2 : 1));
    open_.line = ++line_;
    --count;
  }
}

bool Records::next(Record& record) {
  while (ready_.empty()) {
    if (!fault_.empty()) throw_at_line(line_, fault_);
    if (ended_) return false;
    parse_more();
  }
  record = ready_.front();
  ready_.pop_front();
  return true;
}

void Records::parse_more() {
  if (open_.begin > 0) {
    Column unfinished{.type = ColumnType::kString};
    agents::append_range(unfinished, cells_, open_.begin, cells_.size());
    cells_.clear();
    agents::append_range(cells_, unfinished, 0, unfinished.size());
    open_.begin = 0;
  }
  if (text_.empty()) text_ = input_.next();
  const std::string_view text = std::string_view(text_).substr(0, text_.find('\0'));
  if (csv_parse(&parser_, text.data(), text.size(), on_cell, on_record_end, this) < text.size()) {
    fault_ = csv_error(&parser_) != CSV_EPARSE
                 ? csv_strerror(csv_error(&parser_))
                 : "a quote is out of place; quote the whole cell, and double each quote inside it";
  } else if (text.size() < text_.size() || (text.empty() && input_.is_malformed())) {
    fault_ = fmt::format(
        "this is not {} text; save the file as CSV in UTF-8, or set the option `encoding`",
        encoding_);
  } else if (csv_get_buffer_size(&parser_) + cells_.chars.size() + cells_.size() >
             kMaxRecordBytes) {
    fault_ = "the row is longer than 16 MiB; is a closing quote missing?";
  } else if (text.empty()) {
    ended_ = true;
    if (csv_fini(&parser_, on_cell, on_record_end, this) != 0) fault_ = "a quote is never closed";
  }
  text_.clear();
  if (callback_error_) std::rethrow_exception(callback_error_);
}

void Records::on_cell(void* data, std::size_t size, void* self) noexcept {
  Records& records = *static_cast<Records*>(self);
  const std::string_view text(static_cast<const char*>(data), size);
  records.line_ += count_lines(text);
  try {
    data == nullptr ? records.cells_.push_null() : records.cells_.push_text(text);
  } catch (const std::bad_alloc&) {
    records.callback_error_ = std::current_exception();
  }
}

void Records::on_record_end(int terminator, void* self) noexcept {
  Records& records = *static_cast<Records*>(self);
  Record& open = records.open_;
  open.end = records.cells_.size();
  const bool after_return = std::exchange(records.after_return_, terminator == '\r');
  if (after_return && terminator == '\n' && open.size() == 0) return;
  try {
    records.ready_.push_back(open);
  } catch (const std::bad_alloc&) {
    records.callback_error_ = std::current_exception();
  }
  open.line = ++records.line_;
  open.begin = open.end;
}

}  // namespace farheap::frame
