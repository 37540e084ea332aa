#include "containers/frame/csv/text_input.hpp"

#include <fmt/format.h>

#include <cerrno>

#include "farheap/errors.hpp"

namespace farheap::frame {
namespace {

constexpr std::size_t kChunkBytes = std::size_t{128} << 10;
constexpr std::size_t kMaxGrowth = 4;
constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

}  // namespace

TextInput::TextInput(std::istream& input, const std::string& encoding)
    : input_(input), converter_(iconv_open("UTF-8", encoding.c_str())) {
  if (reinterpret_cast<std::intptr_t>(converter_) == -1) {
    throw InvalidArgument(fmt::format("the encoding {:?} is unknown; see `iconv -l`", encoding));
  }
}

TextInput::~TextInput() { iconv_close(converter_); }

std::string TextInput::next() {
  if (malformed_) return {};
  const std::size_t kept = unconverted_.size();
  unconverted_.resize(kept + kChunkBytes);
  input_.read(unconverted_.data() + kept, kChunkBytes);
  if (input_.fail() && !input_.eof()) throw Error("reading the CSV text failed");
  const auto got = static_cast<std::size_t>(input_.gcount());
  unconverted_.resize(kept + got);

  std::string text(unconverted_.size() * kMaxGrowth, '\0');
  char* from = unconverted_.data();
  char* to = text.data();
  std::size_t from_left = unconverted_.size();
  std::size_t to_left = text.size();
  iconv(converter_, &from, &from_left, &to, &to_left);
  // A character that the chunk cuts in two waits for the next.
  malformed_ = from_left > 0 && (errno == EILSEQ || got == 0);
  unconverted_.erase(0, unconverted_.size() - from_left);
  text.resize(text.size() - to_left);
  if (bytes_read_ == 0 && text.starts_with(kByteOrderMark)) text.erase(0, kByteOrderMark.size());
  bytes_read_ += got;
  return text;
}

}  // namespace farheap::frame
