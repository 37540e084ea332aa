#include "containers/frame/csv/blocks.hpp"

#include <algorithm>
#include <array>
#include <utility>

namespace farheap::frame {
namespace {

constexpr std::size_t kMaxRecordBytes = std::size_t{16} << 20;
/// The delimiter is chosen from this much of the first line.
constexpr std::size_t kStartBytes = std::size_t{32} << 10;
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

/// Where the last record that is surely whole ends, or zero if none ends after `from`. `quoted`
/// says whether the text ends inside quotes.
std::size_t last_record_end(std::string_view text, std::size_t from, bool quoted) {
  for (std::size_t end = text.size(); end > from; --end) {
    const char c = text[end - 1];
    quoted = quoted != (c == '"');
    if (!quoted && (c == '\n' || (c == '\r' && end < text.size()))) return end;
  }
  return 0;
}

/// CR, LF and CRLF each count once. The text ends with one.
std::uint64_t count_line_ends(std::string_view text) {
  const auto ends_line = [at = text.data()](std::size_t i) {
    return static_cast<int>(at[i] == '\n') |
           (static_cast<int>(at[i] == '\r') & static_cast<int>(at[i + 1] != '\n'));
  };
  return count_where(text.size() - 1, ends_line) + 1;
}

}  // namespace

Blocks::Blocks(ReadBytes read, const CsvReadOptions& options)
    : input_(std::move(read), options.encoding), delimiter_(options.delimiter) {
  skip_lines(options.skip_lines);
  input_.append(kStartBytes, rest_);
  if (rest_.starts_with(kDelimiterHint) &&
      rest_.find_first_of(kLineEnds) == kDelimiterHint.size() + 1) {
    if (delimiter_ == 0) delimiter_ = rest_[kDelimiterHint.size()];
    skip_lines(1);
  }
  if (delimiter_ == 0) delimiter_ = detect_delimiter(rest_);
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
  bool quoted = false;
  for (std::size_t seen = 0; input_.append(bytes, text); seen = text.size()) {
    const auto is_quote = [at = text.data() + seen](std::size_t i) { return at[i] == '"'; };
    quoted = quoted != (count_where(text.size() - seen, is_quote) % 2 == 1);
    if (const std::size_t end = last_record_end(text, seen, quoted); end > 0) {
      rest_.assign(text, end);
      text.resize(end);
      line_ += count_line_ends(text);
      return true;
    }
    if (text.size() > kMaxRecordBytes) {
      block.fault = Block::Fault::kLongRow;
      break;
    }
  }
  if (input_.is_malformed()) block.fault = Block::Fault::kEncoding;
  ended_ = true;
  return !text.empty() || block.fault != Block::Fault::kNone;
}

}  // namespace farheap::frame
