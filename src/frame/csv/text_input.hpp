// A source's bytes as UTF-8, with no byte order mark.
#pragma once

#include <iconv.h>

#include <cstddef>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

namespace farheap::frame {

inline constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

/// Appends up to `bytes` more to `out`, and nothing only at the end.
using ReadBytes = std::function<void(std::size_t bytes, std::string& out)>;

/// From some encoding to UTF-8.
class Converter {
 public:
  /// Throws `InvalidArgument` for an unknown encoding.
  explicit Converter(const std::string& encoding);
  Converter(const Converter&) = delete;
  Converter& operator=(const Converter&) = delete;
  ~Converter() { iconv_close(converter_); }

  /// Moves whole characters from `bytes` to `out`. False if it stopped at ones that are malformed.
  bool convert(std::string_view& bytes, std::string& out);
  /// At the end of the text, adds any letter that was held back in case an accent followed.
  bool finish(std::string& out);

 private:
  /// One call of iconv. Gives its error, or zero.
  int step(char** from, std::size_t* from_left, std::string& out);

  iconv_t converter_;
};

inline bool is_ascii(std::string_view text) {
  unsigned char bits = 0;
  for (const char c : text) bits |= static_cast<unsigned char>(c);
  return bits < 0x80;
}

/// How much of the text comes before anything that is not UTF-8.
std::size_t sound_text_bytes(std::string_view text);

/// Text that is said to be UTF-8 passes unchecked, because checking can be done in parallel.
class TextInput {
 public:
  TextInput(ReadBytes read, const std::string& encoding);

  /// Appends about `bytes` more. Returns false at the end, and from the first bytes that are not in
  /// the encoding.
  bool append(std::size_t bytes, std::string& text);
  /// Whether such bytes are what ended the text.
  bool is_malformed() const { return malformed_; }

 private:
  ReadBytes read_;
  std::optional<Converter> converter_;
  std::string unconverted_;
  bool started_ = false;
  bool malformed_ = false;
};

}  // namespace farheap::frame
