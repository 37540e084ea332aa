// The bytes of a CSV file or stream, which can be read a second time.
//
// A regular file is simply read again. Any other stream is copied into the pool as it goes by.
#pragma once

#include <cstddef>
#include <cstdint>
#include <istream>
#include <optional>
#include <string>

#include "farheap/object_space.hpp"

namespace farheap::frame {

class CsvSource {
 public:
  /// `file_bytes` is the size of a regular file. Without it, the copy goes beside `neighbour`.
  CsvSource(std::istream& input, std::optional<std::uint64_t> file_bytes,
            const ObjectSpace& neighbour);

  /// Appends about `bytes` to `out`, and nothing at the end.
  void read(std::size_t bytes, std::string& out);
  /// After the end has been read.
  void rewind();
  bool keeps_copy() const { return copy_.has_value(); }
  /// Says that there will be no `rewind`.
  void keep_no_copy() { copy_.reset(); }

  std::uint64_t position() const { return position_; }
  /// Zero for as long as it is unknown.
  std::uint64_t total_bytes() const { return total_bytes_; }

 private:
  void read_copy(std::size_t bytes, std::string& out);

  std::istream& input_;
  std::uint64_t total_bytes_;
  std::uint64_t position_ = 0;
  /// The key of each chunk is its position.
  std::optional<ObjectSpace> copy_;
  bool ended_ = false;
  bool replaying_ = false;
};

}  // namespace farheap::frame
