// How much memory this machine and this process's cgroup have for a server.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

namespace farheap::server {

struct MachineMemory {
  /// `root` stands for "/", so that a test can supply a tree of files.
  static MachineMemory read(const std::filesystem::path& root = "/");

  /// `wanted_bytes`, or if that is zero, what fits in the free memory with some left for the
  /// kernel. Throws `InvalidArgument` if the server's bound, with `extra_bytes`, would be over the
  /// limit.
  std::uint64_t choose_capacity(std::uint64_t wanted_bytes, std::size_t workers,
                                std::uint64_t extra_bytes = 0,
                                const char* setting = "capacity") const;

  std::uint64_t limit_bytes = UINT64_MAX;
  std::string limited_by;
  /// What other processes leave of it.
  std::uint64_t free_bytes = UINT64_MAX;
};

}  // namespace farheap::server
