// Builds a batch: the entries that one append puts in a file.
#pragma once

#include <string_view>

#include "base/mapping.hpp"
#include "server/disk/format.hpp"
#include "server/disk/object_coder.hpp"

namespace farheap::server {

class Batch {
 public:
  explicit Batch(std::uint32_t salt) : salt_(salt) {}

  bool empty() const { return header_.count == 0; }
  std::size_t bytes() const { return bytes_; }

  /// Starts an entry, whose checksum and size `end()` fills in.
  void begin(const disk_format::EntryHeader& header);
  void put(std::string_view bytes);
  void put(const disk_format::Merged& merged);
  void put(protocol::ContainerId container, const Write& write) {
    put_head(container, write, write.value.size());
    write.visit_value([this](std::string_view part) { put(part); });
  }
  /// All of an object but its value.
  void put_head(protocol::ContainerId container, const Write& write, std::size_t value_bytes);
  void end();

  /// Pads it to whole blocks, after which nothing may be added.
  void seal();
  /// It lasts until `clear()`, and is aligned so that the disk can take it where it lies.
  std::string_view contents() const { return {memory_.data(), bytes_}; }
  void clear();

 private:
  /// Makes room for so many more bytes, and returns where they go.
  char* room_for(std::size_t bytes) {
    if (bytes_ + bytes > memory_.size()) grow(bytes_ + bytes);
    return memory_.data() + bytes_;
  }
  void grow(std::size_t bytes);
  void end_at(const char* end) { bytes_ = end - memory_.data(); }

  std::uint32_t salt_;
  disk_format::BatchHeader header_;
  Mapping memory_;
  std::size_t bytes_ = disk_format::BatchHeader::kBytes;
  std::size_t entry_offset_ = 0;
  ObjectCoder coder_;
};

}  // namespace farheap::server
