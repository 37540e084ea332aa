// A plug-in's library as it was when the server started, even if its file is replaced or removed.
#pragma once

#include <string>

#include "base/file_descriptor.hpp"

namespace farheap::server {

class PluginFile {
 public:
  /// The library must be loaded.
  explicit PluginFile(std::string name);

  /// For a child process. It is the file's own name while that serves. Otherwise `$ORIGIN` would
  /// not work, so it adds the library's own search path to `folders`, each after a colon.
  std::string path(std::string& folders) const;

 private:
  std::string name_;
  FileDescriptor held_;
  std::string own_folders_;
};

}  // namespace farheap::server
