#include "containers/frame/csv/output_file.hpp"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <linux/magic.h>
#include <sys/vfs.h>

#include <cerrno>
#include <fstream>
#include <optional>
#include <system_error>

#include "base/file_descriptor.hpp"
#include "base/random_id.hpp"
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

/// The regular file that the path leads to, which need not exist yet. Empty for anything else.
std::optional<fs::path> file_to_replace(fs::path path) {
  for (int links = 0; links <= kMostLinks; ++links) {
    std::error_code error;
    const fs::file_status status = fs::symlink_status(path, error);
    if (!fs::exists(status) || fs::is_regular_file(status)) return path;
    if (!fs::is_symlink(status) || is_in_proc(path)) break;
    const fs::path target = fs::read_symlink(path, error);
    if (!error) path = path.parent_path() / target;
  }
  return std::nullopt;
}

}  // namespace

void write_whole_file(const fs::path& path, FunctionRef<void(std::ostream&)> fill) {
  const auto require = [&](bool done) {
    if (done) return;
    const std::error_code cause(errno, std::generic_category());
    throw Error(fmt::format("cannot write {:?}: {}", path.string(), cause.message()));
  };
  const std::optional<fs::path> file = file_to_replace(path);
  const fs::path draft =
      file ? file->parent_path() / fmt::format(".farheap-{:x}.csv", random_id()) : path;
  std::ofstream output(draft, std::ios::binary);
  require(output.good());
  std::error_code ignored;
  const absl::Cleanup discard = [&] {
    if (file) fs::remove(draft, ignored);
  };
  // Opened before the old file's permissions can forbid it.
  const FileDescriptor synced(file ? ::open(draft.c_str(), O_WRONLY | O_CLOEXEC) : -1);
  require(!file || synced);
  if (const fs::file_status old = fs::status(path, ignored); file && fs::exists(old)) {
    fs::permissions(draft, old.permissions(), ignored);
  }

  fill(output);
  output.close();
  require(output.good());
  if (!file) return;
  require(::fsync(synced.get()) == 0 || errno == EINVAL);
  require(::rename(draft.c_str(), file->c_str()) == 0);
}

}  // namespace farheap::frame
