#include "server/disk/data_dir.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/random_id.hpp"
#include "base/system_error.hpp"
#include "protocol/disk_id.hpp"
#include "server/disk/archive.hpp"
#include "server/disk/file_disk.hpp"

namespace farheap::server {
namespace {

/// So that it outlasts a power cut.
void create_folder(const std::filesystem::path& folder) {
  if (::access(folder.c_str(), F_OK) == 0) return;
  create_folder(folder.parent_path());
  const FileDescriptor parent(::open(folder.parent_path().c_str(), O_RDONLY | O_CLOEXEC));
  if ((::mkdir(folder.c_str(), S_IRWXU) != 0 && errno != EEXIST) || ::fsync(parent.get()) != 0) {
    throw_errno<InvalidArgument>("cannot create " + folder.string());
  }
}

}  // namespace

void initialise_data_dir(const std::filesystem::path& folder) {
  if (folder.empty()) throw InvalidArgument("data_dir names no folder");
  create_folder(std::filesystem::absolute(folder));
  FileDisk disk(folder);
  initialise_disk(disk,
                  {protocol::id_with_disk(random_id()), static_cast<std::uint32_t>(random_id())});
}

}  // namespace farheap::server
