// `cluster up` and `cluster down`. One supervisor process owns the pool and holds a lock on a file
// in its folder. The lock says who the supervisor is, so a stale process ID can never be signalled.
#include <absl/strings/str_replace.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <sys/wait.h>

#include <array>
#include <cstdio>
#include <fstream>
#include <functional>
#include <optional>
#include <thread>

#include "base/units.hpp"
#include "cluster/kept_pool.hpp"
#include "commands.hpp"
#include "stop_signal.hpp"

namespace farheap::cli {
namespace {

namespace fs = std::filesystem;

constexpr const char* kLockFile = "keeper.lock";

/// Empty if the file is not locked, and zero if its holder is in another PID namespace.
std::optional<pid_t> holder_of(const FileDescriptor& lock_file) {
  struct flock lock{.l_type = F_WRLCK};
  const bool held = fcntl(lock_file.get(), F_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
  return held ? std::optional(lock.l_pid) : std::nullopt;
}

void print_export(const char* name, const std::string& value) {
  fmt::print("export {}='{}'\n", name, absl::StrReplaceAll(value, {{"'", R"('\'')"}}));
}

FileDescriptor lock_folder(const fs::path& folder) {
  FileDescriptor lock_file(open((folder / kLockFile).c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (holder_of(lock_file)) throw Error(fmt::format("the pool in {} is running", folder.string()));
  const struct flock lock{.l_type = F_WRLCK};
  if (fcntl(lock_file.get(), F_SETLK, &lock) != 0) throw_errno("cannot lock the pool's folder");
  return lock_file;
}

void announce(const cluster::LocalCluster& pool) {
  const cluster::ClusterOptions& options = pool.options();
  print_export("FARHEAP_POOL", pool.pool());
  print_export("FARHEAP_KEY_FILE", pool.key_file());
  print_export("FARHEAP_SECRET_FILE", pool.secret_file());
  fmt::print("# {} servers of {} are up. {} are in that folder.\n", options.servers,
             format_bytes(options.server.capacity_bytes),
             options.server.disk ? "Their disks and logs" : "Logs");
  fmt::print(
      "# Paste these lines into a shell to connect. `farheap cluster down` stops the pool.\n");
  if (std::fflush(stdout) != 0) throw_errno("cannot print the pool's address");
}

int keep_pool(const cluster::ClusterOptions& options, const std::function<void()>& on_ready) {
  const StopSignal stop;
  // It outlives the pool, so that `cluster down` returns only when all is gone.
  FileDescriptor lock_file;
  if (fs::exists(options.folder)) lock_file = lock_folder(options.folder);
  const cluster::LocalCluster pool(options);
  if (!lock_file) lock_file = lock_folder(pool.folder());
  std::ofstream(pool.folder() / kPoolFile) << pool.pool() << '\n';
  if (options.metrics) std::ofstream(pool.folder() / "targets.json") << pool.metrics_targets();
  announce(pool);
  on_ready();
  stop.wait();
  return kExitOk;
}

void leave_terminal() {
  const FileDescriptor nothing(open("/dev/null", O_RDWR | O_CLOEXEC));
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) dup2(nothing.get(), stream);
  setsid();
}

}  // namespace

int cluster_up(cluster::ClusterOptions options, bool foreground) {
  const bool starts_again = cluster::holds_kept_pool(options.folder);
  options.keeps_folder = options.server.disk || starts_again;
  if (fs::exists(options.folder) && !starts_again) {
    throw Error(fmt::format("{} exists; run `farheap cluster down`, or choose another --folder",
                            options.folder.string()));
  }
  if (foreground) return keep_pool(options, [] {});
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) throw_errno("cannot make a pipe");
  const FileDescriptor ready(ends[0]);
  FileDescriptor teller(ends[1]);
  const pid_t supervisor = fork();
  if (supervisor < 0) throw_errno("cannot start a process");
  char byte = 0;
  if (supervisor == 0) {
    return keep_pool(options, [&] {
      leave_terminal();
      if (write(teller.get(), &byte, 1) != 1) throw_errno("cannot say that the pool is up");
    });
  }
  teller.reset();
  if (read(ready.get(), &byte, 1) == 1) return kExitOk;
  waitpid(supervisor, nullptr, 0);  // It has said what went wrong.
  return kExitFailed;
}

int cluster_down(const fs::path& folder, bool erase) {
  const bool has_disks = cluster::holds_kept_pool(folder);
  const FileDescriptor lock_file(open((folder / kLockFile).c_str(), O_RDWR | O_CLOEXEC));
  if (!lock_file) throw_errno(fmt::format("there is no pool to stop in {}", folder.string()));
  if (const std::optional<pid_t> supervisor = holder_of(lock_file)) {
    if (*supervisor <= 0) throw Error("the pool runs in another container; stop it from there");
    if (kill(*supervisor, SIGTERM) != 0) throw_errno("cannot stop the pool");
    while (holder_of(lock_file)) std::this_thread::sleep_for(std::chrono::milliseconds(10));
  } else if (!has_disks) {
    // Left by a machine that lost power.
    fs::remove_all(folder);
  }
  if (has_disks && erase) fs::remove_all(folder);
  fmt::print("The pool has stopped.\n");
  if (has_disks && !erase) {
    fmt::print(
        "Its heaps stay in {}. `farheap cluster up` starts it again, and `farheap cluster down "
        "--erase` deletes them.\n",
        folder.string());
  }
  return kExitOk;
}

}  // namespace farheap::cli
