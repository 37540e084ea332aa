#include "frame/csv/text_input.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/locale/utf.hpp>
#include <cerrno>
#include <cstdint>
#include <utility>

#include "base/plain_text.hpp"
#include "base/uncancellable.hpp"
#include "farheap/errors.hpp"

namespace farheap::frame {
namespace {

constexpr std::size_t kMaxGrowth = 4;
constexpr std::size_t kCheckBytes = 256;
/// Room for all that one byte gives, with any letters that were held back.
constexpr std::size_t kSpareBytes = 64;

// With no name, iconv takes the locale's encoding.
iconv_t open_converter(const std::string& encoding) {
  const Uncancellable uncancellable;
  const PlainLocale locale;
  return iconv_open("UTF-8", encoding.c_str());
}

}  // namespace

Converter::Converter(const std::string& encoding) : converter_(open_converter(encoding)) {
  if (reinterpret_cast<std::intptr_t>(converter_) == -1) {
    throw InvalidArgument(fmt::format("the encoding {:?} is unknown; see `iconv -l`", encoding));
  }
}

int Converter::step(char** from, std::size_t* from_left, std::string& out) {
  std::size_t to_left = (from != nullptr ? *from_left * kMaxGrowth : 0) + kSpareBytes;
  out.resize(out.size() + to_left);
  char* to = out.data() + out.size() - to_left;
  const int error = iconv(converter_, from, from_left, &to, &to_left) == SIZE_MAX ? errno : 0;
  out.resize(out.size() - to_left);
  return error;
}

bool Converter::convert(std::string_view& bytes, std::string& out) {
  std::size_t from_left = bytes.size();
  char* from = const_cast<char*>(bytes.data());  // iconv only reads it.
  int error = E2BIG;
  while (error == E2BIG && from_left > 0) error = step(&from, &from_left, out);
  bytes.remove_prefix(bytes.size() - from_left);
  return error != EILSEQ;
}

bool Converter::finish(std::string& out) { return step(nullptr, nullptr, out) == 0; }

std::size_t sound_text_bytes(std::string_view text) {
  namespace utf = boost::locale::utf;
  for (std::size_t at = 0; at < text.size();) {
    const std::size_t end = std::min(at + kCheckBytes, text.size());
    if (is_ascii(text.substr(at, end - at))) at = end;
    while (at < end) {
      const char* next = text.data() + at;
      const utf::code_point code = utf::utf_traits<char>::decode(next, text.data() + text.size());
      if (code == utf::illegal || code == utf::incomplete) return at;
      at = static_cast<std::size_t>(next - text.data());
    }
  }
  return text.size();
}

TextInput::TextInput(ReadBytes read, const std::string& encoding) : read_(std::move(read)) {
  if (encoding != "UTF-8") converter_.emplace(encoding);
}

bool TextInput::append(std::size_t bytes, std::string& text) {
  if (malformed_) return false;
  const std::size_t before = text.size();
  std::string& raw = converter_ ? unconverted_ : text;
  const std::size_t kept = raw.size();
  read_(bytes, raw);
  bool more = raw.size() > kept;
  if (converter_) {
    // A character that the read cuts in two waits for the next.
    std::string_view rest = unconverted_;
    malformed_ =
        !converter_->convert(rest, text) || (!more && (!rest.empty() || !converter_->finish(text)));
    unconverted_.erase(0, unconverted_.size() - rest.size());
    more = more || text.size() > before;
  }
  if (!std::exchange(started_, true) && text.starts_with(kByteOrderMark)) {
    text.erase(0, kByteOrderMark.size());
  }
  return more;
}

}  // namespace farheap::frame
