#include "frame/csv/output_file.hpp"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <cerrno>
#include <ext/stdio_filebuf.h>
#include <fstream>
#include <optional>
#include <string>
#include <system_error>

#include "base/file_access.hpp"
#include "base/file_descriptor.hpp"
#include "base/random_id.hpp"
#include "base/uncancellable.hpp"
#include "farheap/errors.hpp"

namespace farheap::frame {
namespace {

namespace fs = std::filesystem;

/// As many as the kernel follows.
constexpr int kMostLinks = 40;

/// A link in /proc stands for an open file, and not for the name that it shows.
bool is_in_proc(const fs::path& link) {
  struct statfs system{};
  return statfs((link.parent_path() / ".").c_str(), &system) == 0 &&
         system.f_type == PROC_SUPER_MAGIC;
}

/// It stops at a link in /proc. The result need not exist.
fs::path follow_links(fs::path path) {
  for (int links = 0; links < kMostLinks; ++links) {
    std::error_code error;
    const fs::path target = fs::read_symlink(path, error);
    if (error || is_in_proc(path)) break;
    path = path.parent_path() / target;
  }
  return path;
}

bool can_replace(const fs::path& target) {
  std::error_code error;
  const fs::file_status status = fs::symlink_status(target, error);
  return !fs::exists(status) || fs::is_regular_file(status);
}

/// The process's own descriptor that the target names, if it is standard output or error, or it
/// appends. Opening its file anew would erase what has been written there.
std::optional<int> shared_descriptor(const fs::path& target) {
  std::error_code error;
  int descriptor = 0;
  if (!fs::equivalent(target.parent_path(), "/proc/self/fd", error) ||
      !absl::SimpleAtoi(target.filename().string(), &descriptor)) {
    return std::nullopt;
  }
  const int flags = ::fcntl(descriptor, F_GETFL);
  const bool is_shared = descriptor == STDOUT_FILENO || descriptor == STDERR_FILENO ||
                         (flags != -1 && (flags & O_APPEND) != 0);
  return is_shared ? std::optional(descriptor) : std::nullopt;
}

/// Gives the draft the old file's owner, group, access list and mode. If the group or the list
/// cannot be kept, only the owner may use the draft.
bool copy_access(const fs::path& file, const struct stat& old, int draft) {
  const bool has_group = ::fchown(draft, old.st_uid, old.st_gid) == 0 ||
                         ::fchown(draft, static_cast<uid_t>(-1), old.st_gid) == 0;
  // A file that all may use alike is no more open in another group.
  const bool group_is_like_others = (old.st_mode >> 3 & S_IRWXO) == (old.st_mode & S_IRWXO);
  const bool is_kept = (has_group || group_is_like_others) && copy_access_list(file, draft);
  return ::fchmod(draft, old.st_mode & (is_kept ? ACCESSPERMS : S_IRWXU)) == 0 || errno == EPERM ||
         errno == ENOTSUP;
}

}  // namespace

void write_whole_file(const fs::path& path, FunctionRef<void(std::ostream&)> fill) {
  const Uncancellable uncancellable;
  const auto require = [&](bool done) {
    if (done) return;
    const std::error_code cause(errno, std::generic_category());
    throw Error(fmt::format("cannot write {:?}: {}", path.string(), cause.message()));
  };
  const fs::path target = follow_links(path);
  if (const std::optional<int> shared = shared_descriptor(target)) {
    __gnu_cxx::stdio_filebuf<char> buffer(::fcntl(*shared, F_DUPFD_CLOEXEC, 0), std::ios::out);
    require(buffer.is_open());
    std::ostream output(&buffer);
    output.imbue(std::locale::classic());
    fill(output);
    return require(output.flush().good());
  }
  const std::optional<fs::path> file = can_replace(target) ? std::optional(target) : std::nullopt;
  const fs::path draft =
      file ? file->parent_path() / fmt::format(".farheap-{:x}.csv", random_id()) : path;
  struct stat old{};
  const bool replaces = file && ::stat(file->c_str(), &old) == 0;
  const FileDescriptor synced(
      file ? ::open(draft.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, replaces ? 0600 : 0666)
           : -1);
  require(!file || synced);
  std::error_code ignored;
  const absl::Cleanup discard = [&] {
    if (file) fs::remove(draft, ignored);
  };
  // Opened before the old file's permissions can forbid it.
  std::ofstream output(draft, std::ios::binary);
  require(output.good());
  output.imbue(std::locale::classic());
  if (replaces) require(copy_access(target, old, synced.get()));

  fill(output);
  output.close();
  require(output.good());
  if (!file) return;
  require(::fsync(synced.get()) == 0 || errno == EINVAL);
  require(::rename(draft.c_str(), file->c_str()) == 0);
}

}  // namespace farheap::frame
