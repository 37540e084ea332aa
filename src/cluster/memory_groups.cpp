#include "cluster/memory_groups.hpp"

#include <absl/base/config.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <fstream>
#include <thread>

#include "base/cgroup.hpp"
#include "base/random_id.hpp"
#include "base/system_error.hpp"

namespace farheap::cluster {
namespace {

namespace fs = std::filesystem;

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

}  // namespace

MemoryGroups::MemoryGroups(std::size_t count, std::uint64_t limit_bytes) {
#if defined(ABSL_HAVE_ADDRESS_SANITIZER) || defined(ABSL_HAVE_THREAD_SANITIZER)
  throw Error("a sanitizer needs memory of its own");
#endif
  const std::optional<MemoryCgroup> own = MemoryCgroup::find();
  if (!own) throw Error("no memory controller is mounted");
  version_ = own->version;
  try {
    while (groups_.size() < count) {
      make_group(own->directory / fmt::format("farheap-{}-{:x}", ::getpid(), random_id()),
                 limit_bytes);
    }
    start_janitor();
  } catch (const Error&) {
    remove_groups();
    throw;
  }
}

MemoryGroups::~MemoryGroups() {
  [[maybe_unused]] const ssize_t woken = ::write(janitor_pipe_.get(), "", 1);
  ::waitpid(janitor_, nullptr, 0);
}

void MemoryGroups::make_group(const fs::path& group, std::uint64_t limit_bytes) {
  make_folder(group);
  groups_.push_back(group);
  // The swap settings exist only where the kernel accounts for swap.
  if (version_ == 1) {
    write_setting(group / "memory.limit_in_bytes", limit_bytes);
    write_setting(group / "memory.swappiness", 0);
    try_write(group / "memory.memsw.limit_in_bytes", limit_bytes);
  } else {
    if (!fs::exists(group / "memory.max")) delegate_memory();
    write_setting(group / "memory.max", limit_bytes);
    try_write(group / "memory.swap.max", 0);
  }
}

// v2 gives a controller to a group's children only while the group itself has no process. So this
// works when the process is alone in its group, as under `systemd-run --scope -p Delegate=yes`.
void MemoryGroups::delegate_memory() {
  refuge_ = groups_.front().string() + "-harness";
  make_folder(refuge_);
  write_setting(refuge_ / "cgroup.procs", ::getpid());
  write_setting(refuge_.parent_path() / "cgroup.subtree_control", "+memory");
}

void MemoryGroups::remove_groups() const {
  for (const fs::path& group : groups_) remove_when_empty(group);
  if (refuge_.empty()) return;
  const fs::path home = refuge_.parent_path();
  try_write(home / "cgroup.subtree_control", "-memory");
  std::ifstream members(refuge_ / "cgroup.procs");
  for (pid_t pid = 0; members >> pid;) try_write(home / "cgroup.procs", pid);
  remove_when_empty(refuge_);
}

// A process that outlives this one just long enough to remove the groups.
void MemoryGroups::start_janitor() {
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
  remove_groups();
  ::_exit(0);
}

void MemoryGroups::enter(std::size_t index) const {
  write_setting(groups_.at(index) / "cgroup.procs", ::getpid());
}

void MemoryGroups::confine(std::vector<std::string>& command, std::size_t index) const {
  command.insert(command.begin(),
                 {"sh", "-c", R"(echo $$ >"$0" && exec "$@")", groups_.at(index) / "cgroup.procs"});
}

std::uint64_t MemoryGroups::peak_bytes(std::size_t index) const {
  const char* file = version_ == 1 ? "memory.max_usage_in_bytes" : "memory.peak";
  std::uint64_t peak = 0;
  std::ifstream(groups_.at(index) / file) >> peak;
  return peak;
}

}  // namespace farheap::cluster
