#include "server/plugins/plugin_file.hpp"

#include <dlfcn.h>
#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <filesystem>
#include <span>
#include <utility>
#include <vector>

#include "base/system_error.hpp"

namespace farheap::server {
namespace {

/// Where the loader looks for what a loaded library needs, or with null, the program.
std::vector<std::string> search_path_of(const char* file) {
  std::vector<std::string> folders;
  void* library = dlopen(file, RTLD_NOW | RTLD_NOLOAD);
  if (library == nullptr) return folders;
  if (Dl_serinfo size{}; dlinfo(library, RTLD_DI_SERINFOSIZE, &size) == 0) {
    std::vector<Dl_serinfo> info((size.dls_size / sizeof size) + 1, size);
    if (dlinfo(library, RTLD_DI_SERINFO, info.data()) == 0) {
      for (const Dl_serpath& each : std::span(&info[0].dls_serpath[0], size.dls_cnt))
        folders.emplace_back(each.dls_name);
    }
  }
  dlclose(library);
  return folders;
}

}  // namespace

PluginFile::PluginFile(std::string name)
    : name_(std::move(name)), held_(::open(name_.c_str(), O_RDONLY | O_CLOEXEC)) {
  if (!held_) throw_errno<InvalidArgument>(fmt::format("cannot open the plug-in {:?}", name_));
  const std::vector<std::string> usual = search_path_of(nullptr);
  for (const std::string& folder : search_path_of(std::filesystem::absolute(name_).c_str())) {
    if (std::ranges::count(usual, folder) == 0) own_folders_ += ":" + folder;
  }
}

std::string PluginFile::path(std::string& folders) const {
  std::string held = fmt::format("/proc/{}/fd/{}",
                                 std::filesystem::read_symlink("/proc/self").string(), held_.get());
  std::error_code gone;
  if (std::filesystem::equivalent(name_, held, gone)) return name_;
  folders += own_folders_;
  return held;
}

}  // namespace farheap::server
