// Reads the sound entries of a file, a few megabytes at a time. Damage shows as a gap in their
// numbers.
#pragma once

#include <array>
#include <future>
#include <span>
#include <string>
#include <vector>

#include "server/disk/disk.hpp"
#include "server/disk/format.hpp"

namespace farheap::server {

class EntryReader {
 public:
  struct File {
    std::string name;
    std::uint64_t bytes = 0;
    disk_format::Position first = 1;
    /// Batches from here on were torn, and a later file has taken their numbers.
    disk_format::Position until = UINT64_MAX;
  };

  /// In a long file, another thread reads and checks while the caller works.
  EntryReader(Disk& disk, std::uint32_t salt, File file);
  EntryReader(const EntryReader&) = delete;
  EntryReader& operator=(const EntryReader&) = delete;
  ~EntryReader() = default;

  /// Empty at the end of the file. They last until the next call.
  std::span<const disk_format::Entry> next();
  /// At the end: the number after the last entry that is known to have been synced, sound or not.
  /// A flawed batch that nothing follows was torn, and counts for nothing.
  disk_format::Position end() const { return end_; }

 private:
  struct alignas(kDiskBlockBytes) Block {
    std::array<char, kDiskBlockBytes> bytes;
  };

  struct Window {
    std::vector<Block> blocks;
    std::vector<disk_format::Entry> entries;
  };

  void fill(Window& window);
  /// Moves what is unparsed to the window's start, and reads on.
  void read_into(Window& window);
  void parse(Window& window);
  void parse_batch(const disk_format::BatchHeader& header, bool may_be_torn, Window& window);

  Disk& disk_;
  const std::uint32_t salt_;
  const File file_;
  std::array<Window, 2> windows_;
  std::size_t turn_ = 0;
  std::uint64_t read_to_ = 0;
  std::string_view unparsed_;
  std::size_t needed_bytes_ = 0;  // For the batch that starts it.
  disk_format::Position end_;
  std::future<void> ahead_;
};

}  // namespace farheap::server
