#include "base/file_descriptor.hpp"

#include <fcntl.h>
#include <pthread.h>
#include <sys/eventfd.h>
#include <sys/resource.h>

#include <algorithm>
#include <mutex>
#include <unordered_set>

#include "base/check.hpp"
#include "base/uncancellable.hpp"

namespace farheap {
namespace {

// Both are used under a `NoFork`.
constinit std::mutex closed_on_fork_mutex;
constinit std::unordered_set<int>* closed_on_fork = nullptr;

[[gnu::constructor(101)]] void close_descriptors_in_children() {
  closed_on_fork = new std::unordered_set<int>;
  const auto in_child = [] {
    const Uncancellable uncancellable;
    for (const int fd : *closed_on_fork) ::close(fd);
    closed_on_fork->clear();
  };
  FARHEAP_CHECK(pthread_atfork(nullptr, nullptr, in_child) == 0);
}

}  // namespace

FileDescriptor FileDescriptor::close_on_fork(FunctionRef<int()> open) {
  const Uncancellable uncancellable;
  const NoFork no_fork;
  FileDescriptor descriptor(open());
  if (!descriptor) return descriptor;
  const std::lock_guard lock(closed_on_fork_mutex);
  closed_on_fork->insert(descriptor.fd_);
  descriptor.closes_on_fork_ = true;
  return descriptor;
}

void FileDescriptor::reset(int fd) {
  const Uncancellable uncancellable;
  if (*this && closes_on_fork_) {
    const NoFork no_fork;
    const std::lock_guard lock(closed_on_fork_mutex);
    closed_on_fork->erase(fd_);
    ::close(fd_);
  } else if (*this) {
    ::close(fd_);
  }
  fd_ = fd;
  closes_on_fork_ = false;
}

std::size_t descriptor_limit() {
  rlimit limit{};
  return ::getrlimit(RLIMIT_NOFILE, &limit) == 0 ? limit.rlim_cur : RLIM_INFINITY;
}

// A failure costs only time, later.
void make_room_for_descriptors() {
  constexpr rlim_t kSpare = 256;
  const NoFork no_fork;
  const FileDescriptor lowest_free(::eventfd(0, EFD_CLOEXEC));
  rlimit limit{};
  if (!lowest_free || ::getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  const rlim_t wanted =
      std::min((2 * static_cast<rlim_t>(lowest_free.get())) + kSpare, limit.rlim_cur - 1);
  const FileDescriptor highest(
      ::fcntl(lowest_free.get(), F_DUPFD_CLOEXEC, static_cast<int>(wanted)));
}

}  // namespace farheap
