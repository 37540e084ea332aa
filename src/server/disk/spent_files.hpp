// Gives the blocks of removed files back to the file system, a few at a time. Thread-safe.
//
// Freeing a large file at once holds up every sync on its disk. These files have no name any more,
// so whatever is left of them is freed when this ends, or after a crash.
#pragma once

#include <chrono>
#include <condition_variable>
#include <cstdint>
#include <deque>
#include <mutex>
#include <thread>

#include "base/clock.hpp"
#include "base/file_descriptor.hpp"

namespace farheap::server {

class SpentFiles {
 public:
  static constexpr std::int64_t kStepBytes = std::int64_t{8} << 20;
  /// Any more are freed at once, since the disk is then filling faster than this empties it.
  static constexpr std::size_t kMostWaiting = 32;

  explicit SpentFiles(Duration pause = std::chrono::milliseconds(10));

  /// For a file that is open for writing. One that still has a name, such as a hard link, is only
  /// closed.
  void add(FileDescriptor file);

 private:
  void run(const std::stop_token& stop);

  const Duration pause_;
  std::mutex mutex_;
  std::condition_variable_any has_work_;
  std::deque<FileDescriptor> waiting_;
  std::jthread thread_;
};

}  // namespace farheap::server
