// The memory cgroup that this process runs in: v1, v2, or a hybrid with memory on v1.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

namespace farheap {

struct MemoryCgroup {
  /// Finds this process's group. `root` stands for "/", so that a test can supply a tree of files.
  static std::optional<MemoryCgroup> find(const std::filesystem::path& root = "/");

  /// The tightest limit of this group and its visible ancestors, if any of them has one.
  std::optional<std::uint64_t> limit_bytes() const;
  /// What is charged to this group now, page cache included.
  std::optional<std::uint64_t> usage_bytes() const;

  int version = 2;
  std::filesystem::path mount;
  std::filesystem::path directory;  ///< At or below `mount`.
};

std::optional<std::uint64_t> cgroup_memory_limit();
std::optional<std::uint64_t> cgroup_memory_usage();

}  // namespace farheap
