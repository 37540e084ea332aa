// Looks in a copy's files for values that flash does not give, while the server serves.
//
// The files have no index, so it reads them through, a window at a time, on the disk's threads.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "server/disk/log.hpp"

namespace farheap::server {

class Salvage : public std::enable_shared_from_this<Salvage> {
 public:
  static constexpr std::size_t kWindowBytes = std::size_t{1} << 20;

  struct Value {
    std::uint64_t hash = 0;
    std::string key;
    std::string bytes;
    std::uint32_t checksum = 0;
  };
  /// No two writes to a shard have the same version.
  using Name = std::pair<protocol::ContainerId, protocol::Version>;
  /// Empty for one that has not been found.
  using Values = std::map<Name, std::optional<Value>>;

  Salvage(Log& log, Log::CopyName copy, Values wanted);

  /// Has the disk read on, and never waits. Returns false once the search is over.
  bool go_on();
  // These two are for then.
  Values& values() { return values_; }
  /// Whether some file could not be read to its end.
  bool has_failed() const { return has_failed_; }

 private:
  void read_window();
  void search(const disk_format::Entry& entry);

  Disk& disk_;
  const std::uint32_t salt_;
  const Log::CopyName copy_;
  const std::vector<EntryReader::File> files_;
  std::atomic<bool> is_reading_{false};  // The rest then belongs to the disk's thread.
  std::size_t next_file_ = 0;
  std::optional<EntryReader> reader_;
  Values values_;
  std::size_t missing_count_;
  bool has_failed_ = false;
};

}  // namespace farheap::server
