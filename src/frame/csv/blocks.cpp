#include "frame/csv/blocks.hpp"

#include <algorithm>
#include <bit>
#include <utility>
#include <vector>

#include "frame/csv/byte_marks.hpp"
#include "frame/csv/delimiter.hpp"
#include "frame/csv/records.hpp"

namespace farheap::frame {
namespace {

/// The delimiter is chosen from this much of the text.
constexpr std::size_t kStartBytes = std::size_t{32} << 10;
constexpr std::string_view kLineEnds = "\r\n";
/// Excel reads and writes a first line such as "sep=;".
constexpr std::string_view kDelimiterHint = "sep=";

/// How many of the positions below `end` pass. A count of one byte lets it use whole vectors.
template <class Test>
std::uint64_t count_where(std::size_t end, Test test) {
  constexpr std::size_t kRun = 240;
  std::uint64_t total = 0;
  for (std::size_t begin = 0; begin < end; begin += kRun) {
    std::uint8_t count = 0;
    for (std::size_t i = begin, stop = std::min(end, begin + kRun); i < stop; ++i) count += test(i);
    total += count;
  }
  return total;
}

/// Follows the quotes of a text that starts at a record, and may grow.
class QuoteTracker {
 public:
  QuoteTracker(char delimiter, CsvQuotes form) : delimiter_(delimiter), form_(form) {}

  /// Where the last record that is surely whole ends, or zero if none ends in what is new.
  std::size_t last_record_end(std::string_view text) {
    const std::size_t from = std::exchange(seen_, text.size());
    literal_.clear();
    for (std::size_t start = text.find('"', from); start < text.size();
         start = text.find('"', start + kWindowBytes)) {
      for (std::uint64_t quotes = find_bytes(text, start, '"'); quotes != 0; quotes &= quotes - 1) {
        pass_quote(text, start + static_cast<std::size_t>(std::countr_zero(quotes)));
      }
    }
    bool quoted = quoted_;
    for (std::size_t end = text.size(); end > from; --end) {
      const char c = text[end - 1];
      if (!literal_.empty() && literal_.back() == end - 1) {
        literal_.pop_back();
      } else if (c == '"') {
        quoted = !quoted;
      } else if (!quoted && (c == '\n' || (c == '\r' && end < text.size()))) {
        return end;
      }
    }
    return 0;
  }

 private:
  void pass_quote(std::string_view text, std::size_t at) {
    if (quoted_ && (form_ != CsvQuotes::kBackslashed || !is_escaped(text, at))) {
      quoted_ = false;
      after_close_ = at + 1;
    } else if (!quoted_ && form_ != CsvQuotes::kText &&
               (at == after_close_ || starts_cell(text, at))) {
      quoted_ = true;
    } else {
      literal_.push_back(at);
    }
  }

  bool starts_cell(std::string_view text, std::size_t at) const {
    while (at > 0 && text[at - 1] == ' ' && delimiter_ != ' ') --at;
    return at == 0 || text[at - 1] == delimiter_ || text[at - 1] == '\n' || text[at - 1] == '\r';
  }

  const char delimiter_;
  const CsvQuotes form_;
  std::size_t seen_ = 0;
  bool quoted_ = false;
  /// A quote here is the second of a doubled pair.
  std::size_t after_close_ = 0;
  /// Where the quotes are that neither open nor close a cell.
  std::vector<std::size_t> literal_;
};

/// CR, LF and CRLF each count once. The text ends with one.
std::uint64_t count_line_ends(std::string_view text) {
  const auto ends_line = [at = text.data()](std::size_t i) {
    return static_cast<int>(at[i] == '\n') |
           (static_cast<int>(at[i] == '\r') & static_cast<int>(at[i + 1] != '\n'));
  };
  return count_where(text.size() - 1, ends_line) + 1;
}

}  // namespace

Blocks::Blocks(ReadBytes read, const CsvReadOptions& options, std::size_t most_record_bytes)
    : input_(std::move(read), options.encoding),
      most_record_bytes_(most_record_bytes),
      delimiter_(options.delimiter),
      quotes_(options.quotes.value_or(CsvQuotes::kDoubled)) {
  skip_lines(options.skip_lines);
  input_.append(kStartBytes, rest_);
  if (rest_.starts_with(kDelimiterHint) &&
      rest_.find_first_of(kLineEnds) == kDelimiterHint.size() + 1) {
    if (delimiter_ == 0) delimiter_ = rest_[kDelimiterHint.size()];
    skip_lines(1);
  }
  if (!options.trust_header && options.column_names.empty() && looks_like_json(rest_)) {
    throw_at_line(line_,
                  "this looks like JSON and not CSV; convert it, or else set `trust_header`");
  }
  if (delimiter_ == 0) delimiter_ = detect_delimiter(rest_, quotes_, line_);
}

void Blocks::skip_lines(std::uint64_t count) {
  while (count > 0) {
    const std::size_t end = rest_.find_first_of(kLineEnds);
    if (end == std::string::npos) {
      rest_.clear();
      if (input_.append(kStartBytes, rest_)) continue;
      return;
    }
    if (end + 1 == rest_.size()) input_.append(kStartBytes, rest_);
    rest_.erase(0, end + (rest_.compare(end, 2, kLineEnds) == 0 ? 2 : 1));
    ++line_;
    --count;
  }
}

bool Blocks::next(std::size_t bytes, Block& block) {
  if (ended_) return false;
  std::string& text = block.text;
  text = rest_;
  block.line = line_;
  block.fault = Block::Fault::kNone;
  for (QuoteTracker quotes(delimiter_, quotes_); input_.append(bytes, text);) {
    if (const std::size_t end = quotes.last_record_end(text); end > 0) {
      rest_.assign(text, end);
      text.resize(end);
      line_ += count_line_ends(text);
      return true;
    }
    if (text.size() > most_record_bytes_) {
      block.fault = Block::Fault::kLongRow;
      break;
    }
  }
  if (input_.is_malformed()) block.fault = Block::Fault::kEncoding;
  ended_ = true;
  return !text.empty() || block.fault != Block::Fault::kNone;
}

}  // namespace farheap::frame
