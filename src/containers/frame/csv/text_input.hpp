// A stream's bytes as UTF-8, a chunk at a time, with no byte order mark.
#pragma once

#include <iconv.h>

#include <cstdint>
#include <istream>
#include <string>

namespace farheap::frame {

class TextInput {
 public:
  /// Throws `InvalidArgument` for an unknown encoding.
  TextInput(std::istream& input, const std::string& encoding);
  TextInput(const TextInput&) = delete;
  TextInput& operator=(const TextInput&) = delete;
  ~TextInput();

  /// Empty at the end, and from the first bytes that are not in the encoding.
  std::string next();
  /// Whether such bytes are what ended the text.
  bool is_malformed() const { return malformed_; }
  std::uint64_t bytes_read() const { return bytes_read_; }

 private:
  std::istream& input_;
  iconv_t converter_;
  std::string unconverted_;
  std::uint64_t bytes_read_ = 0;
  bool malformed_ = false;
};

}  // namespace farheap::frame
