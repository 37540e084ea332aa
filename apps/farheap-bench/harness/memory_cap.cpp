#include "harness/memory_cap.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>
#include <algorithm>
#include <array>
#include <csignal>
#include <cstdlib>
#include <fstream>
#include <string>
#include <thread>

#include "base/cgroup.hpp"
#include "base/system_error.hpp"
#include "base/units.hpp"
#include "harness/sanitizers.hpp"

namespace farheap::bench {
namespace {

namespace fs = std::filesystem;

constexpr std::uint64_t kLeastCapBytes = 24 * kMiB;

template <class Value>
bool try_write(const fs::path& file, const Value& value) {
  const std::string text = fmt::format("{}", value);
  const FileDescriptor fd(::open(file.c_str(), O_WRONLY | O_CLOEXEC));
  return fd && ::write(fd.get(), text.data(), text.size()) >= 0;
}

template <class Value>
void write_setting(const fs::path& file, const Value& value) {
  if (!try_write(file, value)) throw_errno("cannot write " + file.string());
}

void make_folder(const fs::path& folder) {
  if (::mkdir(folder.c_str(), 0755) != 0) throw_errno("cannot make " + folder.string());
}

// A group is busy until its last process has been torn down.
void remove_when_empty(const fs::path& group) {
  for (int tries = 0; tries < 1000 && ::rmdir(group.c_str()) != 0 && errno == EBUSY; ++tries) {
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }
}

double to_mib(std::uint64_t bytes) { return static_cast<double>(bytes) / kMiB; }

}  // namespace

std::uint64_t process_memory_bytes(pid_t pid, const char* field) {
  std::ifstream status(fmt::format("/proc/{}/status", pid));
  const std::string label = fmt::format("{}:", field);
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with(label)) return std::stoull(line.substr(label.size())) * kKiB;
  }
  return 0;
}

MemoryCap::MemoryCap(std::uint64_t cap_bytes, std::uint64_t bookkeeping_bytes)
    : cap_bytes_(cap_bytes), limit_bytes_(cap_bytes + bookkeeping_bytes), owner_(::getpid()) {
  if (cap_bytes == 0) return;
  if (cap_bytes < kLeastCapBytes)
    throw InvalidArgument("--cap must be at least " + format_bytes(kLeastCapBytes));
  try {
    make_group();
    start_janitor();
    enforced_ = true;
  } catch (const Error& error) {
    remove_group();
    note(
        fmt::format("No memory cgroup ({}). The process keeps to its budget by itself, and "
                    "peak_memory_mib is its peak RSS.",
                    error.what()));
  }
}

MemoryCap::~MemoryCap() {
  if (janitor_ <= 0) return;
  [[maybe_unused]] const ssize_t woken = ::write(janitor_pipe_.get(), "", 1);
  ::waitpid(janitor_, nullptr, 0);
}

void MemoryCap::make_group() {
  if (kSanitized) throw Error("a sanitizer needs memory of its own");
  const std::optional<MemoryCgroup> own = MemoryCgroup::find();
  if (!own) throw Error("no memory controller is mounted");
  version_ = own->version;
  group_ = own->directory / fmt::format("farheap-bench-{}", owner_);
  make_folder(group_);
  // The swap settings exist only where the kernel accounts for swap.
  if (version_ == 1) {
    write_setting(group_ / "memory.limit_in_bytes", limit_bytes_);
    write_setting(group_ / "memory.swappiness", 0);
    try_write(group_ / "memory.memsw.limit_in_bytes", limit_bytes_);
  } else {
    if (!fs::exists(group_ / "memory.max")) delegate_memory();
    write_setting(group_ / "memory.max", limit_bytes_);
    try_write(group_ / "memory.swap.max", 0);
  }
}

// v2 gives a controller to a group's children only while the group itself has no process. So this
// works when the benchmark is alone in its group, as under `systemd-run --scope -p Delegate=yes`.
void MemoryCap::delegate_memory() {
  refuge_ = group_.string() + "-harness";
  make_folder(refuge_);
  write_setting(refuge_ / "cgroup.procs", owner_);
  write_setting(group_.parent_path() / "cgroup.subtree_control", "+memory");
}

void MemoryCap::remove_group() const {
  if (group_.empty()) return;
  remove_when_empty(group_);
  if (refuge_.empty()) return;
  const fs::path home = group_.parent_path();
  try_write(home / "cgroup.subtree_control", "-memory");
  std::ifstream members(refuge_ / "cgroup.procs");
  for (pid_t pid = 0; members >> pid;) try_write(home / "cgroup.procs", pid);
  remove_when_empty(refuge_);
}

// A process that outlives this one just long enough to remove the group.
void MemoryCap::start_janitor() {
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) != 0) throw_errno("cannot make a pipe");
  const FileDescriptor wake(ends[0]);
  janitor_pipe_.reset(ends[1]);
  janitor_ = ::fork();
  if (janitor_ < 0) throw_errno("cannot fork");
  if (janitor_ > 0) return;
  ::setsid();
  (void)std::signal(SIGTERM, SIG_IGN);
  janitor_pipe_.reset();
  char byte = 0;
  [[maybe_unused]] const ssize_t woken = ::read(wake.get(), &byte, 1);
  remove_group();
  ::_exit(0);
}

void MemoryCap::enter() const {
  if (enforced_) {
    write_setting(group_ / "cgroup.procs", ::getpid());
  } else if (cap_bytes_ != 0) {
    // The program's code, stacks and histograms count against the cap too.
    const std::uint64_t budget = cap_bytes_ - std::min(cap_bytes_ / 2, 20 * kMiB);
    // NOLINTNEXTLINE(concurrency-mt-unsafe): the process has one thread yet.
    ::setenv("FARHEAP_BUDGET", std::to_string(budget).c_str(), 1);
  }
}

Report MemoryCap::report(pid_t measured) const {
  const std::uint64_t peak_rss = process_memory_bytes(measured, "VmHWM");
  std::uint64_t peak = 0;
  Report report;
  if (enforced_) {
    std::ifstream(group_ / (version_ == 1 ? "memory.max_usage_in_bytes" : "memory.peak")) >> peak;
    report.set("capped_by", fmt::format("cgroup v{}", version_));
  } else {
    report.set("capped_by", cap_bytes_ == 0 ? "nothing" : "budget");
  }
  if (cap_bytes_ != 0) report.set("limit_mib", to_mib(limit_bytes_));
  return report.set("peak_memory_mib", to_mib(peak == 0 ? peak_rss : peak))
      .set("peak_rss_mib", to_mib(peak_rss));
}

}  // namespace farheap::bench
