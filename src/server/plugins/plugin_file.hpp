// A plug-in's library as it was when the server started, even if its file is replaced or removed.
#pragma once

#include <fcntl.h>
#include <fmt/format.h>

#include <filesystem>
#include <string>
#include <utility>

#include "base/file_descriptor.hpp"
#include "base/system_error.hpp"

namespace farheap::server {

class PluginFile {
 public:
  explicit PluginFile(std::string name)
      : name_(std::move(name)), held_(::open(name_.c_str(), O_RDONLY | O_CLOEXEC)) {
    if (!held_) throw_errno<InvalidArgument>(fmt::format("cannot open the plug-in {:?}", name_));
  }

  /// For a child process. It is the file's own name while that serves, so that `$ORIGIN` works.
  std::string path() const {
    std::string held = fmt::format(
        "/proc/{}/fd/{}", std::filesystem::read_symlink("/proc/self").string(), held_.get());
    std::error_code gone;
    return std::filesystem::equivalent(name_, held, gone) ? name_ : held;
  }

 private:
  std::string name_;
  FileDescriptor held_;
};

}  // namespace farheap::server
