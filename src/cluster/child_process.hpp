// A program run as a child, which ends with this object, or with this process however that dies.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <thread>
#include <vector>

namespace farheap::cluster {

struct ChildOptions {
  std::vector<std::string> command;      // A program without a slash is looked for in PATH.
  std::vector<std::string> environment;  // "NAME=value", on top of this process's.
  std::filesystem::path log_file;        // Output is appended to it. Empty: this process's own.
  std::vector<int> cpus;                 // Empty: those of the calling thread.
  int input_fd = -1;                     // Negative: no input.
  bool dies_with_parent = true;
};

class ChildProcess {
 public:
  /// Throws `Error` if the program cannot be started.
  explicit ChildProcess(const ChildOptions& options);
  ~ChildProcess() { kill(); }
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;

  /// Zero once it is known to have ended.
  pid_t pid() const { return pid_; }
  void signal(int number) const;
  /// SIGSTOP; returns once it has stopped.
  void pause() const;
  /// The exit code, or 128 plus the signal. Empty while it runs.
  std::optional<int> poll();
  int wait();
  /// SIGKILL; returns once it has gone.
  void kill();

 private:
  void reap(int flags);

  pid_t pid_ = 0;
  std::optional<int> status_;
  /// The kernel kills the child when the thread that started it ends, so that thread is kept.
  std::jthread parent_thread_;
};

/// The program of that name in the same folder as the running one.
std::filesystem::path sibling_program(const std::string& name);

}  // namespace farheap::cluster
