// The cgroups that this process runs in: v1, v2, or a hybrid with its controllers on v1.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <vector>

#include "base/kernel_files.hpp"

namespace farheap {

struct MemoryCgroup {
  /// Finds this process's group. `root` stands for "/", so that a test can supply a tree of files.
  static std::optional<MemoryCgroup> find(const std::filesystem::path& root = "/");

  struct Limit {
    std::uint64_t bytes = 0;
    /// What the kernel cannot drop to stay within it: the anonymous and shared memory of every
    /// process below, and under version 2 their socket buffers. The kernel's figure lags a little.
    std::uint64_t held_bytes = 0;
  };
  /// The present limits of this group and its ancestors. Version 2 hides those outside a container.
  std::vector<Limit> limits() const;
  /// The same for a caller that will ask again, when there may be no descriptor to spare.
  std::vector<Limit> limits(KernelFiles& files) const;

  int version = 2;
  std::filesystem::path mount;
  std::filesystem::path directory;  ///< At or below `mount`.
};

/// The CPUs' worth of time that the tightest quota of this process's group and its ancestors
/// allows.
std::optional<double> cpu_quota(const std::filesystem::path& root = "/");

}  // namespace farheap
