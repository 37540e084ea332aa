// Small files in /proc and /sys that are read again and again. Each stays open once it has been
// found, so a process with no descriptor to spare can still read it.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>

#include "base/file_descriptor.hpp"

namespace farheap {

/// One thread at a time may use it.
class KernelFiles {
 public:
  /// The file's present text, or nothing if it cannot be read.
  std::optional<std::string> read(const std::filesystem::path& path);
  /// Opens it without reading. The result is empty if that fails.
  const FileDescriptor& keep_open(const std::filesystem::path& path);

 private:
  std::map<std::filesystem::path, FileDescriptor> open_;
};

}  // namespace farheap
