// Sole ownership of a file descriptor.
#pragma once

#include <unistd.h>

#include <cstddef>
#include <utility>

#include "base/fork.hpp"
#include "farheap/function_ref.hpp"

namespace farheap {

class FileDescriptor {
 public:
  FileDescriptor() = default;
  /// Takes a system call's result as it is: a negative one makes an empty descriptor.
  explicit FileDescriptor(int fd) : fd_(fd) {}
  /// The same for the result of `open`, but it is closed and empty in the child of a `fork()`.
  static FileDescriptor close_on_fork(FunctionRef<int()> open);

  FileDescriptor(FileDescriptor&& other) noexcept { *this = std::move(other); }
  FileDescriptor& operator=(FileDescriptor&& other) noexcept {
    reset(std::exchange(other.fd_, -1));
    closes_on_fork_ = std::exchange(other.closes_on_fork_, false);
    process_ = other.process_;
    return *this;
  }
  ~FileDescriptor() { reset(); }

  int get() const { return closes_on_fork_ && process_.is_inherited() ? -1 : fd_; }
  explicit operator bool() const { return get() >= 0; }
  void reset(int fd = -1);

 private:
  int fd_ = -1;
  bool closes_on_fork_ = false;
  ProcessMark process_;
};

/// How many the process may have open.
std::size_t descriptor_limit();

/// Grows the process's table of descriptors to over twice those that are open. In a process with
/// several threads the kernel takes about 20 ms to grow it, which a miss that opens a socket must
/// not wait for.
void make_room_for_descriptors();

}  // namespace farheap
