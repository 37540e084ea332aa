// Builds a batch: the entries that one append puts in a file.
#pragma once

#include <array>
#include <memory>
#include <string_view>
#include <vector>

#include "server/disk/format.hpp"
#include "server/disk/object_coder.hpp"

namespace farheap::server {

class Batch {
 public:
  explicit Batch(std::uint32_t salt) : salt_(salt) { clear(); }

  bool empty() const { return header_.count == 0; }
  std::size_t bytes() const { return bytes_; }

  /// Starts an entry, whose checksum and size `end()` fills in.
  void begin(const disk_format::EntryHeader& header);
  void put(std::string_view bytes);
  void put(const disk_format::Merged& merged);
  void put(protocol::ContainerId container, const Write& write) {
    put_head(container, write, write.value.size());
    put(write.value);
  }
  /// All of an object but its value.
  void put_head(protocol::ContainerId container, const Write& write, std::size_t value_bytes);
  void end();

  /// Pads it to whole blocks, after which nothing may be added.
  void seal();
  /// They last until `clear()`.
  std::vector<std::string_view> parts() const;
  void clear();

 private:
  struct Chunk {
    std::size_t used;
    std::array<char, std::size_t{64} << 10> bytes;
  };

  /// Room for a few bytes in one piece.
  char* claim(std::size_t bytes);
  void next_chunk();

  std::uint32_t salt_;
  disk_format::BatchHeader header_;
  std::vector<std::unique_ptr<Chunk>> chunks_;
  std::size_t chunks_used_ = 0;
  std::size_t bytes_ = 0;
  // Where the entry that has begun starts.
  char* entry_ = nullptr;
  std::size_t entry_chunk_ = 0;
  std::size_t bytes_before_body_ = 0;
  ObjectCoder coder_;
};

}  // namespace farheap::server
