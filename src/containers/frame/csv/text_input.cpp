#include "containers/frame/csv/text_input.hpp"

#include <fmt/format.h>

#include <cerrno>
#include <cstdint>
#include <utility>

#include "farheap/errors.hpp"

namespace farheap::frame {
namespace {

constexpr std::size_t kMaxGrowth = 4;
constexpr std::size_t kCheckBytes = 256;
constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

}  // namespace

Converter::Converter(const std::string& encoding)
    : converter_(iconv_open("UTF-8", encoding.c_str())) {
  if (reinterpret_cast<std::intptr_t>(converter_) == -1) {
    throw InvalidArgument(fmt::format("the encoding {:?} is unknown; see `iconv -l`", encoding));
  }
}

bool Converter::convert(std::string_view& bytes, std::string& out) {
  std::size_t from_left = bytes.size();
  std::size_t to_left = bytes.size() * kMaxGrowth;
  out.resize(out.size() + to_left);
  char* from = const_cast<char*>(bytes.data());  // iconv only reads it.
  char* to = out.data() + out.size() - to_left;
  iconv(converter_, &from, &from_left, &to, &to_left);
  const bool sound = from_left == 0 || errno != EILSEQ;
  bytes.remove_prefix(bytes.size() - from_left);
  out.resize(out.size() - to_left);
  return sound;
}

std::size_t sound_text_bytes(std::string_view text) {
  std::optional<Converter> checker;
  std::string unused;
  for (std::size_t at = 0; at < text.size();) {
    std::string_view rest = text.substr(at, kCheckBytes);
    const std::size_t end = at + rest.size();
    if (is_ascii(rest)) {
      at = end;
      continue;
    }
    if (!checker) checker.emplace("UTF-8");
    unused.clear();
    const bool sound = checker->convert(rest, unused);
    at = end - rest.size();
    if (!sound || end == text.size()) return at;
  }
  return text.size();
}

TextInput::TextInput(ReadBytes read, const std::string& encoding) : read_(std::move(read)) {
  if (encoding != "UTF-8") converter_.emplace(encoding);
}

bool TextInput::append(std::size_t bytes, std::string& text) {
  if (malformed_) return false;
  std::string& raw = converter_ ? unconverted_ : text;
  const std::size_t kept = raw.size();
  read_(bytes, raw);
  const bool more = raw.size() > kept;
  if (converter_) {
    // A character that the read cuts in two waits for the next.
    std::string_view rest = unconverted_;
    malformed_ = !converter_->convert(rest, text) || (!more && !rest.empty());
    unconverted_.erase(0, unconverted_.size() - rest.size());
  }
  if (!std::exchange(started_, true) && text.starts_with(kByteOrderMark)) {
    text.erase(0, kByteOrderMark.size());
  }
  return more;
}

}  // namespace farheap::frame
