// Reads the sound entries of a checkpoint, or of the log's segments, a few megabytes at a time.
// Damage shows as a gap in their numbers.
#pragma once

#include <array>
#include <future>
#include <span>
#include <string>
#include <vector>

#include "base/mapping.hpp"
#include "server/disk/disk.hpp"
#include "server/disk/format.hpp"

namespace farheap::server {

class EntryReader {
 public:
  struct File {
    std::string name;
    std::uint64_t bytes = 0;
    disk_format::Position first = 1;
    disk_format::Position synced = 0;  // No batch that starts by this entry was torn.
  };

  /// Beyond the first window, another thread reads and checks while the caller works, unless
  /// `ahead` is deferred.
  EntryReader(Disk& disk, std::uint32_t salt, std::vector<File> files, std::size_t window_bytes,
              std::launch ahead = std::launch::async);
  EntryReader(const EntryReader&) = delete;
  EntryReader& operator=(const EntryReader&) = delete;
  ~EntryReader() = default;

  /// Empty at the end. They last until the next call.
  std::span<const disk_format::Entry> next();
  /// At the end: the number after the last entry that is known to have been synced, sound or not.
  /// A flawed batch that nothing follows was torn, and counts for nothing.
  disk_format::Position end() const { return end_; }

 private:
  struct Window {
    Mapping memory;
    std::vector<disk_format::Entry> entries;
  };

  bool is_in_last_file() const { return std::next(file_) == files_.end(); }
  bool has_read_all() const { return is_in_last_file() && read_to_ >= file_->bytes; }
  void fill(Window& window);
  /// Moves what is unparsed to the window's start, and reads on.
  void read_into(Window& window);
  void parse(Window& window);
  void parse_batch(const disk_format::BatchHeader& header, bool may_be_torn, Window& window);

  Disk& disk_;
  const std::uint32_t salt_;
  const std::vector<File> files_;
  const std::size_t window_bytes_;
  const std::launch launch_;
  std::array<Window, 2> windows_;
  std::size_t turn_ = 0;
  std::vector<File>::const_iterator file_;
  std::uint64_t read_to_ = 0;
  std::string_view unparsed_;
  std::size_t needed_bytes_ = 0;  // For the batch that starts it.
  disk_format::Position end_;
  std::future<void> ahead_;
};

}  // namespace farheap::server
