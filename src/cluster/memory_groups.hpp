// Memory cgroups with no swap, beneath this process's own, for benchmarks and tests to put
// processes in. Make them before any thread or pool. They are removed however this process ends.
#pragma once

#include <sys/types.h>

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "base/file_descriptor.hpp"

namespace farheap::cluster {

class MemoryGroups {
 public:
  /// Each has the limit to itself. Throws `Error` where no group may be made, and in a build whose
  /// sanitizer would overflow it.
  MemoryGroups(std::size_t count, std::uint64_t limit_bytes);
  MemoryGroups(const MemoryGroups&) = delete;
  MemoryGroups& operator=(const MemoryGroups&) = delete;
  ~MemoryGroups();

  /// Moves the calling process in.
  void enter(std::size_t index) const;
  /// Makes a command run in the group from its start, with the same process ID.
  void confine(std::vector<std::string>& command, std::size_t index) const;
  /// Zero if the kernel does not keep it.
  std::uint64_t peak_bytes(std::size_t index) const;
  int version() const { return version_; }

 private:
  void make_group(const std::filesystem::path& group, std::uint64_t limit_bytes);
  void delegate_memory();
  void start_janitor();
  void remove_groups() const;

  int version_ = 0;
  std::vector<std::filesystem::path> groups_;
  std::filesystem::path refuge_;  // Under v2, where this process waits if it had to move.
  pid_t janitor_ = 0;
  FileDescriptor janitor_pipe_;
};

}  // namespace farheap::cluster
