#include "base/cgroup.hpp"

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <fstream>
#include <string>
#include <vector>

namespace farheap {
namespace {

namespace fs = std::filesystem;
using Fields = std::vector<std::string>;

/// Version 1 writes "no limit" as the largest multiple of the page size.
constexpr std::uint64_t kUnlimitedBytes = std::uint64_t{1} << 62;

struct Membership {
  int version;
  fs::path path;
};

bool lists_memory(const std::string& controllers) {
  const Fields names = absl::StrSplit(controllers, ',');
  return std::ranges::find(names, "memory") != names.end();
}

/// On a hybrid host both versions have a line, and the controller belongs to version 1.
std::optional<Membership> read_membership(const fs::path& root) {
  std::optional<Membership> unified;
  std::ifstream file(root / "proc/self/cgroup");
  for (std::string line; std::getline(file, line);) {
    const Fields fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    if (fields.size() != 3) continue;
    if (lists_memory(fields[1])) return Membership{1, fields[2]};
    if (fields[0] == "0") unified = Membership{2, fields[2]};
  }
  return unified;
}

fs::path unescape_mount_path(const std::string& text) {
  return absl::StrReplaceAll(text,
                             {{"\\040", " "}, {"\\011", "\t"}, {"\\012", "\n"}, {"\\134", "\\"}});
}

/// Empty for a missing file, and for version 2's "max".
std::optional<std::uint64_t> read_bytes(const fs::path& path) {
  std::uint64_t bytes = 0;
  if (std::ifstream(path) >> bytes && bytes < kUnlimitedBytes) return bytes;
  return std::nullopt;
}

}  // namespace

std::optional<MemoryCgroup> MemoryCgroup::find(const fs::path& root) {
  const auto member = read_membership(root);
  if (!member) return std::nullopt;
  std::ifstream file(root / "proc/self/mountinfo");
  for (std::string line; std::getline(file, line);) {
    // ID PARENT DEVICE ROOT MOUNT-POINT OPTIONS [TAG...] - TYPE SOURCE SUPER-OPTIONS
    const Fields fields = absl::StrSplit(line, ' ');
    if (fields.size() < 10) continue;
    const std::string& type = fields[fields.size() - 3];
    if (member->version == 2 ? type != "cgroup2"
                             : type != "cgroup" || !lists_memory(fields.back())) {
      continue;
    }
    // A container's mount shows only a subtree of the hierarchy.
    const fs::path below = member->path.lexically_relative(unescape_mount_path(fields[3]));
    if (below.empty() || *below.begin() == "..") continue;
    const fs::path mount = root / unescape_mount_path(fields[4]).relative_path();
    return MemoryCgroup{member->version, mount, below == "." ? mount : mount / below};
  }
  return std::nullopt;
}

std::optional<std::uint64_t> MemoryCgroup::limit_bytes() const {
  // Past memory.high the kernel throttles the process, which is as bad as the hard limit.
  const Fields names =
      version == 1 ? Fields{"memory.limit_in_bytes"} : Fields{"memory.max", "memory.high"};
  std::optional<std::uint64_t> tightest;
  for (fs::path group = directory;; group = group.parent_path()) {
    for (const std::string& name : names) {
      const auto limit = read_bytes(group / name);
      if (limit && (!tightest || *limit < *tightest)) tightest = limit;
    }
    if (group == mount || !group.has_relative_path()) return tightest;
  }
}

std::optional<std::uint64_t> MemoryCgroup::usage_bytes() const {
  return read_bytes(directory / (version == 1 ? "memory.usage_in_bytes" : "memory.current"));
}

std::optional<std::uint64_t> cgroup_memory_limit() {
  const auto group = MemoryCgroup::find();
  return group ? group->limit_bytes() : std::nullopt;
}

std::optional<std::uint64_t> cgroup_memory_usage() {
  const auto group = MemoryCgroup::find();
  return group ? group->usage_bytes() : std::nullopt;
}

}  // namespace farheap
