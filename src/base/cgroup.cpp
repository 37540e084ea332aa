#include "base/cgroup.hpp"

#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <sstream>
#include <string>
#include <vector>

#include "base/plain_text.hpp"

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

bool lists(const std::string& controllers, std::string_view wanted) {
  const Fields names = absl::StrSplit(controllers, ',');
  return std::ranges::find(names, wanted) != names.end();
}

/// On a hybrid host both versions have a line, and the controller belongs to version 1.
std::optional<Membership> read_membership(const fs::path& thread, std::string_view controller) {
  std::optional<Membership> unified;
  std::istringstream file = plain_stream(read_text(thread / "cgroup"));
  for (std::string line; std::getline(file, line);) {
    const Fields fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    if (fields.size() != 3) continue;
    if (lists(fields[1], controller)) return Membership{1, fields[2]};
    if (fields[0] == "0") unified = Membership{2, fields[2]};
  }
  return unified;
}

fs::path unescape_mount_path(const std::string& text) {
  return absl::StrReplaceAll(text,
                             {{"\\040", " "}, {"\\011", "\t"}, {"\\012", "\n"}, {"\\134", "\\"}});
}

/// A missing file, and version 2's "max", are no limit.
std::uint64_t read_limit(KernelFiles& files, const fs::path& path) {
  std::uint64_t bytes = 0;
  return absl::SimpleAtoi(files.read(path).value_or(""), &bytes) ? bytes : kUnlimitedBytes;
}

/// The sum of these lines of memory.stat, if it has any of them.
std::optional<std::uint64_t> read_stat(KernelFiles& files, const fs::path& group,
                                       const Fields& names) {
  std::optional<std::uint64_t> sum;
  std::istringstream file = plain_stream(files.read(group / "memory.stat").value_or(""));
  std::string name;
  for (std::uint64_t bytes = 0; file >> name >> bytes;) {
    if (std::ranges::find(names, name) != names.end()) sum = sum.value_or(0) + bytes;
  }
  return sum;
}

struct Group {
  int version;
  fs::path mount;
  fs::path directory;
};

/// `thread` is a folder in /proc.
std::optional<Group> find_group(const fs::path& root, const fs::path& thread,
                                std::string_view controller) {
  const auto member = read_membership(thread, controller);
  if (!member) return std::nullopt;
  std::istringstream file = plain_stream(read_text(root / "proc/thread-self/mountinfo"));
  for (std::string line; std::getline(file, line);) {
    // ID PARENT DEVICE ROOT MOUNT-POINT OPTIONS [TAG...] - TYPE SOURCE SUPER-OPTIONS
    const Fields fields = absl::StrSplit(line, ' ');
    if (fields.size() < 10) continue;
    const std::string& type = fields[fields.size() - 3];
    if (member->version == 2 ? type != "cgroup2"
                             : type != "cgroup" || !lists(fields.back(), controller)) {
      continue;
    }
    // A container's mount shows only a subtree of the hierarchy.
    const fs::path below = member->path.lexically_relative(unescape_mount_path(fields[3]));
    if (below.empty() || *below.begin() == "..") continue;
    const fs::path mount = root / unescape_mount_path(fields[4]).relative_path();
    return Group{member->version, mount, below == "." ? mount : mount / below};
  }
  return std::nullopt;
}

/// Version 1 can move one thread alone, and charges all memory to the first thread's group. Once
/// that thread has ended, its files say nothing.
fs::path owner_of_memory(const fs::path& root) {
  std::uint64_t mapped_pages = 0;
  plain_stream(read_text(root / "proc/self/statm")) >> mapped_pages;
  return root / (mapped_pages != 0 ? "proc/self" : "proc/thread-self");
}

/// Version 1 writes "no quota" as -1, and version 2 as "max".
std::optional<double> read_quota(int version, const fs::path& group) {
  double quota = 0;
  double period = 0;
  if (version == 2) {
    plain_stream(read_text(group / "cpu.max")) >> quota >> period;
  } else {
    plain_stream(read_text(group / "cpu.cfs_quota_us")) >> quota;
    plain_stream(read_text(group / "cpu.cfs_period_us")) >> period;
  }
  return quota > 0 && period > 0 ? std::optional(quota / period) : std::nullopt;
}

}  // namespace

std::optional<double> cpu_quota(const fs::path& root) {
  const std::optional<Group> own = find_group(root, root / "proc/thread-self", "cpu");
  if (!own) return std::nullopt;
  std::optional<double> tightest;
  for (fs::path group = own->directory;; group = group.parent_path()) {
    const std::optional<double> quota = read_quota(own->version, group);
    if (quota && (!tightest || quota < tightest)) tightest = quota;
    if (group == own->mount || !group.has_relative_path()) return tightest;
  }
}

std::optional<MemoryCgroup> MemoryCgroup::find(const fs::path& root) {
  const std::optional<Group> own = find_group(root, owner_of_memory(root), "memory");
  if (!own) return std::nullopt;
  return MemoryCgroup{own->version, own->mount, own->directory};
}

std::vector<MemoryCgroup::Limit> MemoryCgroup::limits() const {
  KernelFiles files;
  return limits(files);
}

std::vector<MemoryCgroup::Limit> MemoryCgroup::limits(KernelFiles& files) const {
  std::vector<Limit> found;
  std::error_code ignored;
  for (fs::path group = directory;; group = group.parent_path()) {
    const bool is_top = group == mount || !group.has_relative_path();
    // Past memory.high the kernel throttles the process, which is as bad as the hard limit.
    std::uint64_t bytes = version == 2 ? std::min(read_limit(files, group / "memory.max"),
                                                  read_limit(files, group / "memory.high"))
                                       : read_limit(files, group / "memory.limit_in_bytes");
    // Only this line tells of the groups above a container's own. The true root has a
    // release_agent.
    if (version == 1 && is_top && !fs::exists(group / "release_agent", ignored)) {
      bytes = read_stat(files, group, {"hierarchical_memory_limit"}).value_or(bytes);
    }
    if (bytes < kUnlimitedBytes) {
      const Fields held =
          version == 2 ? Fields{"anon", "shmem", "sock"} : Fields{"total_rss", "total_shmem"};
      found.push_back({bytes, read_stat(files, group, held).value_or(0)});
    } else {
      files.keep_open(group / "memory.stat");  // For when a limit is set.
    }
    if (is_top) return found;
  }
}

}  // namespace farheap
