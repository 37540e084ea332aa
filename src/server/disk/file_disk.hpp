// A folder of a real disk, which one process at a time may use.
//
// It goes round the page cache, since a server's memory is all spoken for. The log has a thread of
// its own, so that no sync waits in line behind a checkpoint.
#pragma once

#include <array>
#include <atomic>
#include <condition_variable>
#include <deque>
#include <filesystem>
#include <functional>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "base/file_descriptor.hpp"
#include "server/disk/disk.hpp"
#include "server/disk/disk_faults.hpp"
#include "server/disk/spent_files.hpp"

namespace farheap::server {

class FileDisk final : public Disk {
 public:
  /// Throws `InvalidArgument` if the folder cannot be written to, or another process has it.
  explicit FileDisk(const std::filesystem::path& folder);
  ~FileDisk() override { abandon(); }

  void append(const std::string& file, std::string_view bytes, Done done) override;
  void sync(const std::string& file, Done done) override;
  void rename(const std::string& file, const std::string& to, Done done) override;
  void remove(const std::string& file, Done done) override;
  void in_background(std::function<void()> reads) override;
  std::map<std::string, std::uint64_t> list() override;
  void read(const std::string& file, std::uint64_t offset, std::span<char> into) override;
  void finish() override;
  /// It makes no later change either.
  void abandon() override;

  /// Counts the times that its threads have been given a core.
  std::int64_t slices() const { return slices_; }

  /// Its threads may have taken a worker's core. While this holds, they offer it back after each
  /// change, so that a read waits for one at most. Set it while no change is under way.
  std::function<bool()> keeps_reads_waiting = [] { return false; };

 private:
  struct OpenFile {
    FileDescriptor descriptor;
    std::uint64_t bytes = 0;
    bool has_synced_name = false;
  };

  /// `make` returns an `errno`.
  struct Change {
    std::string file;
    std::function<int(OpenFile&)> make;
    Done done;
    bool is_urgent = false;
  };

  static constexpr std::size_t kThreads = 4;

  void request(Change change);
  void run(bool takes_urgent);
  FileDescriptor open(const std::string& file, int flags) const;
  int open_to_write(const std::string& file, OpenFile& open_file) const;
  int write(const std::string& file, std::string_view bytes, OpenFile& open_file);
  int sync_file(const std::string& file, OpenFile& open_file);
  int sync_folder() const;

  const std::filesystem::path folder_;
  const FileDescriptor folder_descriptor_;
  std::optional<DiskFaults> faults_;
  SpentFiles spent_;

  std::mutex mutex_;
  std::array<std::condition_variable, 2> has_work_;  // The second is for what is urgent.
  std::condition_variable is_idle_;
  std::deque<Change> waiting_;
  std::map<std::string, OpenFile> open_files_;
  std::vector<std::string> busy_files_;
  bool stopping_ = false;
  std::atomic<std::int64_t> slices_{0};
  std::vector<std::thread> threads_;
};

}  // namespace farheap::server
