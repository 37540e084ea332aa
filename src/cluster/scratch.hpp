// What a local pool borrows from the machine: a private folder and loopback ports.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "base/file_descriptor.hpp"
#include "cluster/child_process.hpp"

namespace farheap::cluster {

/// A new folder that is removed with this object, or after this process however that dies.
class ScratchFolder {
 public:
  /// Empty: a temporary one. Throws `Error` if it exists.
  explicit ScratchFolder(const std::filesystem::path& path = {});
  ~ScratchFolder();
  ScratchFolder(const ScratchFolder&) = delete;
  ScratchFolder& operator=(const ScratchFolder&) = delete;

  const std::filesystem::path& path() const { return path_; }
  /// From now on it stays.
  void keep() { janitor_.reset(); }

 private:
  std::filesystem::path path_;
  FileDescriptor folder_;
  FileDescriptor lifeline_;  // The janitor waits for this to close.
  std::optional<ChildProcess> janitor_;
};

/// A loopback port that the kernel gives to nobody else, and that refuses connections until a
/// listener binds it with SO_REUSEADDR. So it is safe across restarts, with other pools running.
class ReservedPort {
 public:
  /// It takes the address that is wished for, if that is free.
  explicit ReservedPort(const std::string& wish = {});

  const std::string& address() const { return address_; }

 private:
  FileDescriptor socket_;
  std::string address_;
};

}  // namespace farheap::cluster
