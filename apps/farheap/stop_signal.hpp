// Turns the signals that ask a process to stop into something to wait for.
#pragma once

#include <sys/signalfd.h>

#include <csignal>

#include "base/file_descriptor.hpp"
#include "base/system_error.hpp"

namespace farheap::cli {

/// Make it before any thread, so that every thread leaves the signals to it.
class StopSignal {
 public:
  StopSignal() {
    sigset_t signals;
    sigemptyset(&signals);
    for (const int number : {SIGINT, SIGTERM}) sigaddset(&signals, number);
    // Once blocked, it would arrive even under `nohup`.
    struct sigaction inherited{};
    sigaction(SIGHUP, nullptr, &inherited);
    if (inherited.sa_handler != SIG_IGN) sigaddset(&signals, SIGHUP);
    fd_.reset(signalfd(-1, &signals, SFD_CLOEXEC));
    if (!fd_) throw_errno("cannot watch for signals");
    // A peer that hangs up must not end the process either.
    sigaddset(&signals, SIGPIPE);
    pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  }

  int fd() const { return fd_.get(); }

  void wait() const {
    signalfd_siginfo info{};
    TEMP_FAILURE_RETRY(read(fd_.get(), &info, sizeof info));
  }

 private:
  FileDescriptor fd_;
};

}  // namespace farheap::cli
