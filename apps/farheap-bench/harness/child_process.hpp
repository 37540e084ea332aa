// Runs part of a scenario in a forked process, which can ask its parent for things.
//
// Fork before starting a pool or any thread. The child then waits until `run` is called. It dies
// with this object, or with the parent, however that dies.
#pragma once

#include <sys/types.h>

#include <functional>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/file_descriptor.hpp"
#include "farheap/errors.hpp"
#include "harness/report.hpp"

namespace farheap::bench {

/// The child ended by itself with no result, as it does after a sanitizer's report.
class ProcessExited : public Error {
 public:
  using Error::Error;
};

/// The child's side. Thread-safe, one request at a time.
class Parent {
 public:
  explicit Parent(FileDescriptor socket) : socket_(std::move(socket)) {}

  /// Waits for the parent's answer.
  Report ask(std::string_view request);

 private:
  friend class ChildProcess;

  std::mutex mutex_;
  FileDescriptor socket_;
};

class ChildProcess {
 public:
  using Body = std::function<Report(Parent&)>;
  using Answer = std::function<Report(const std::string& request)>;

  explicit ChildProcess(const Body& body);
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;
  ~ChildProcess() { kill(); }

  /// Starts the body with these "NAME=value" settings, answers its requests, and returns its
  /// report. Throws if the body threw or the process died, unless `answer` killed it.
  Report run(const std::vector<std::string>& environment, const Answer& answer = {});
  pid_t pid() const { return pid_; }
  /// SIGKILL; returns once the process has gone.
  void kill();

 private:
  static int run_body(const Body& body, Parent& parent);
  int reap();

  pid_t pid_ = 0;
  FileDescriptor socket_;
};

}  // namespace farheap::bench
