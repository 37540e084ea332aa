#include "containers/frame/csv/records.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "farheap/errors.hpp"

namespace farheap::frame {
namespace {

constexpr std::size_t kWindowBytes = 64;
constexpr std::string_view kMisplacedQuote =
    "a quote is out of place; quote the whole cell, and double each quote inside it";

}  // namespace

void throw_at_line(std::uint64_t line, std::string_view cause) {
  throw InvalidArgument(fmt::format("line {}: {}", line, cause));
}

Records::Records(Block& block, char delimiter, const std::string& encoding)
    : block_(block), delimiter_(delimiter), encoding_(encoding), line_(block.line) {
  const std::size_t sound_bytes = sound_text_bytes(block.text);
  // The end of a row that is too long may be in the middle of a character.
  const std::size_t excused_bytes = block.fault == Block::Fault::kLongRow ? 3 : 0;
  if (sound_bytes + excused_bytes < block.text.size()) block.fault = Block::Fault::kEncoding;
  block.text.resize(sound_bytes);
  find_marks();
}

// Testing 64 bytes at once leaves no branch that depends on the length of a cell.
void Records::find_marks() {
  const std::string& text = block_.text;
  std::array<char, kWindowBytes> bytes;  // NOLINT(*-member-init)
  if (window_ + kWindowBytes <= text.size()) {
    std::memcpy(bytes.data(), &text[window_], kWindowBytes);
  } else {
    bytes.fill('\n');
    text.copy(bytes.data(), kWindowBytes, std::min(window_, text.size()));
  }
  using Vector = char __attribute__((vector_size(16)));
  std::uint64_t marks = 0;
  for (int shift = 0; const Vector c : std::bit_cast<std::array<Vector, 4>>(bytes)) {
    const auto found = (c == delimiter_) | (c == '"') | (c == '\r') | (c == '\n');
    for (const auto flags : std::bit_cast<std::array<std::uint64_t, 2>>(found)) {
      // Each byte keeps a bit of its own, and the product adds them up in its highest byte.
      marks |= ((flags & 0x8040'2010'0804'0201ULL) * 0x0101'0101'0101'0101ULL >> 56) << shift;
      shift += 8;
    }
  }
  marks_ = marks;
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
  record.cells.clear();
  std::size_t end = 0;
  do {
    end = next_mark();
    if (text[end] != '"') [[likely]] {
      record.cells.emplace_back(end == at_ ? nullptr : text + at_, end - at_);
    } else if (end == at_) {
      end = take_quoted(record);
    } else {
      throw_at_line(line_, kMisplacedQuote);
    }
    at_ = end + 1;
  } while (text[end] == delimiter_);

  if (end == size) throw_if_cut_short();
  if (text[end] == '\r' && text[at_] == '\n') at_ = next_mark() + 1;
  if (record.size() == 1 && record.is_null(0)) record.cells.clear();
  ++line_;
  return true;
}

std::size_t Records::take_quoted(Record& record) {
  char* const text = block_.text.data();
  const std::size_t size = block_.text.size();
  char* const cell = text + at_ + 1;
  std::size_t length = 0;
  std::uint64_t line_ends = 0;
  for (std::size_t from = at_ + 1;;) {
    const std::size_t mark = next_mark();
    if (mark == size) {
      throw_if_cut_short();
      throw_at_line(line_, "a quote is never closed");
    }
    if (text[mark] != '"') {
      line_ends += text[mark] == '\n' || (text[mark] == '\r' && text[mark + 1] != '\n') ? 1 : 0;
      continue;
    }
    const std::size_t after = next_mark();
    if (after != mark + 1) throw_at_line(line_, kMisplacedQuote);
    const bool doubled = text[after] == '"';
    const std::size_t bytes = (doubled ? after : mark) - from;
    if (cell + length != text + from) std::memmove(cell + length, text + from, bytes);
    length += bytes;
    from = after + 1;
    if (doubled) continue;
    record.cells.emplace_back(cell, length);
    line_ += line_ends;
    return after;
  }
}

void Records::throw_if_cut_short() const {
  if (block_.fault == Block::Fault::kLongRow) {
    throw_at_line(line_, "the row is longer than 16 MiB; is a closing quote missing?");
  }
  if (block_.fault == Block::Fault::kEncoding) {
    throw_at_line(line_, fmt::format("this is not {} text; save the file as CSV in UTF-8, or set "
                                     "the option `encoding`",
                                     encoding_));
  }
}

void Records::drop_given() {
  block_.text.erase(0, at_);
  block_.line = line_;
  at_ = window_ = 0;
  find_marks();
}

}  // namespace farheap::frame
