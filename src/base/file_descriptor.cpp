#include "base/file_descriptor.hpp"

#include <pthread.h>

#include <mutex>
#include <unordered_set>

#include "base/check.hpp"

namespace farheap {
namespace {

// Both are used under a `NoFork`.
constinit std::mutex closed_on_fork_mutex;
constinit std::unordered_set<int>* closed_on_fork = nullptr;

[[gnu::constructor(101)]] void close_descriptors_in_children() {
  closed_on_fork = new std::unordered_set<int>;
  const auto in_child = [] {
    for (const int fd : *closed_on_fork) ::close(fd);
    closed_on_fork->clear();
  };
  FARHEAP_CHECK(pthread_atfork(nullptr, nullptr, in_child) == 0);
}

}  // namespace

FileDescriptor FileDescriptor::close_on_fork(FunctionRef<int()> open) {
  const NoFork no_fork;
  FileDescriptor descriptor(open());
  if (!descriptor) return descriptor;
  const std::lock_guard lock(closed_on_fork_mutex);
  closed_on_fork->insert(descriptor.fd_);
  descriptor.closes_on_fork_ = true;
  return descriptor;
}

void FileDescriptor::reset(int fd) {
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

}  // namespace farheap
