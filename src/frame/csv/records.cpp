#include "frame/csv/records.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cstring>

#include "base/units.hpp"
#include "farheap/errors.hpp"
#include "frame/csv/byte_marks.hpp"

namespace farheap::frame {
namespace {

[[noreturn]] void throw_bad_quote(std::uint64_t line, std::string_view fault) {
  throw_at_line(line, fmt::format("a quote {}; if the file puts a backslash before each quote in a "
                                  "cell, or never quotes a cell, set the option `quotes`",
                                  fault));
}

/// Removes each backslash that escapes a quote or another backslash, and gives the new length.
std::size_t unescape_cell(char* cell, std::size_t length) {
  std::size_t kept = 0;
  for (std::size_t at = 0; at < length; ++at) {
    if (cell[at] == '\\' && at + 1 < length && (cell[at + 1] == '"' || cell[at + 1] == '\\')) ++at;
    cell[kept++] = cell[at];
  }
  return kept;
}

}  // namespace

void throw_at_line(std::uint64_t line, std::string_view cause) {
  throw InvalidArgument(fmt::format("line {}: {}", line, cause));
}

Records::Records(Block& block, char delimiter, const CsvReadOptions& options)
    : block_(block), delimiter_(delimiter), options_(options), line_(block.line) {
  const std::size_t sound_bytes =
      options.raw_bytes ? block.text.size() : sound_text_bytes(block.text);
  has_nul_ = block.text.find('\0') != std::string::npos;
  // The end of a row that is too long may be in the middle of a character.
  const std::size_t excused_bytes = block.fault == Block::Fault::kLongRow ? 3 : 0;
  if (sound_bytes + excused_bytes < block.text.size()) block.fault = Block::Fault::kEncoding;
  block.text.resize(sound_bytes);
  find_marks();
}

void Records::find_marks() {
  marks_ = options_.quotes != CsvQuotes::kText
               ? find_bytes(block_.text, window_, delimiter_, '"', '\r', '\n')
               : find_bytes(block_.text, window_, delimiter_, '\r', '\n');
}

inline std::size_t Records::next_mark() {
  while (marks_ == 0) {
    window_ += kWindowBytes;
    find_marks();
  }
  const std::size_t mark = window_ + static_cast<std::size_t>(std::countr_zero(marks_));
  marks_ &= marks_ - 1;
  return std::min(mark, block_.text.size());
}

bool Records::next(Record& record) {
  const char* const text = block_.text.c_str();
  const std::size_t size = block_.text.size();
  if (at_ >= size) {
    throw_if_cut_short();
    return false;
  }
  record.line = line_;
  record.start = text + at_;
  record.cells.clear();
  std::size_t end = 0;
  do {
    end = next_mark();
    if (text[end] != '"') [[likely]] {
      record.cells.emplace_back(end == at_ ? nullptr : text + at_, end - at_);
    } else {
      end = take_with_quote(end, record);
    }
    at_ = end + 1;
  } while (text[end] == delimiter_);

  if (end == size) throw_if_cut_short();
  if (has_nul_) check_nuls(record);
  if (text[end] == '\r' && text[at_] == '\n') at_ = next_mark() + 1;
  if (record.size() == 1 && record.is_null(0)) record.cells.clear();
  ++line_;
  return true;
}

std::size_t Records::take_with_quote(std::size_t quote, Record& record) {
  const bool opens = quote == at_ || block_.text.find_first_not_of(' ', at_) == quote;
  return opens ? take_quoted(quote, record) : take_unquoted(quote, record);
}

std::size_t Records::take_unquoted(std::size_t mark, Record& record) {
  const char* const text = block_.text.c_str();
  while (text[mark] == '"') mark = next_mark();
  record.cells.emplace_back(text + at_, mark - at_);
  return mark;
}

std::size_t Records::take_quoted(std::size_t quote, Record& record) {
  char* const text = block_.text.data();
  const std::size_t size = block_.text.size();
  char* const cell = text + quote + 1;
  std::size_t length = 0;
  std::uint64_t line_ends = 0;
  const bool backslashed = options_.quotes == CsvQuotes::kBackslashed;
  bool needed_quotes = false;
  for (std::size_t from = quote + 1;; needed_quotes = true) {
    const std::size_t mark = next_mark();
    if (mark == size) {
      throw_if_cut_short();
      throw_bad_quote(line_, "is never closed");
    }
    if (text[mark] != '"') {
      line_ends += text[mark] == '\n' || (text[mark] == '\r' && text[mark + 1] != '\n') ? 1 : 0;
      continue;
    }
    if (backslashed && is_escaped(block_.text, mark)) continue;
    const std::size_t after = next_mark();
    const bool doubled = text[after] == '"';
    if (after != mark + 1 && (doubled || block_.text.find_first_not_of(' ', mark + 1) < after)) {
      if (!options_.quotes && text[mark - 1] == '\\') throw_bad_quote(line_, "follows a backslash");
      // As in `"Weird Al" Yankovic`, the quotes are part of the text.
      if (!needed_quotes) return take_unquoted(after, record);
      has_nul_ ? throw_not_text() : throw_bad_quote(line_, "is out of place");
    }
    const std::size_t bytes = (doubled ? after : mark) - from;
    if (cell + length != text + from) std::memmove(cell + length, text + from, bytes);
    length += bytes;
    from = after + 1;
    if (doubled) continue;
    record.cells.emplace_back(cell, backslashed ? unescape_cell(cell, length) : length);
    line_ += line_ends;
    return after;
  }
}

void Records::check_nuls(const Record& record) const {
  for (std::size_t cell = 0; cell < record.size(); ++cell) {
    if (!record.is_quoted(cell) && record.cells[cell].find('\0') != std::string_view::npos) {
      throw_not_text();
    }
  }
}

void Records::throw_if_cut_short() const {
  if (block_.fault == Block::Fault::kLongRow) {
    throw_at_line(line_, fmt::format("the row is longer than {}; a closing quote is missing, or "
                                     "the local budget is too small for it",
                                     format_bytes(block_.text.size())));
  }
  if (block_.fault == Block::Fault::kEncoding) throw_not_text();
}

void Records::throw_not_text() const {
  throw_at_line(line_, fmt::format("this is not {} text; save the file as CSV in UTF-8, or set the "
                                   "option `encoding`",
                                   options_.encoding));
}

void Records::drop_given() {
  block_.text.erase(0, at_);
  block_.line = line_;
  at_ = window_ = 0;
  find_marks();
}

}  // namespace farheap::frame
