#include "backup_files.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/file_descriptor.hpp"
#include "base/system_error.hpp"
#include "farheap/errors.hpp"

namespace farheap::cli {
namespace {

/// No finished export has such a name, so the next export may remove the file.
constexpr const char* kPartialSuffix = ".farheap-partial";

File standard(std::FILE* stream) {
  if (isatty(fileno(stream)) != 0) {
    throw InvalidArgument("an export is not text, so \"-\" must be a pipe or a file");
  }
  return {stream, [](std::FILE*) { return 0; }};
}

/// Only the holder of a partial file's lock may rename or remove it.
void lock(int fd, const std::string& path) {
  if (flock(fd, LOCK_EX | LOCK_NB) != 0) throw_errno("cannot lock " + path);
  struct stat held{};
  struct stat named{};
  if (fstat(fd, &held) != 0 || lstat(path.c_str(), &named) != 0 || held.st_ino != named.st_ino) {
    throw Error("another export is writing " + path);
  }
}

/// An export that was killed leaves its file. To reuse it would be to inherit its mode and links.
void remove_if_abandoned(const std::string& partial) {
  const FileDescriptor file(open(partial.c_str(), O_RDWR | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  if (!file) return;
  lock(file.get(), partial);
  if (unlink(partial.c_str()) != 0) throw_errno("cannot remove " + partial);
}

}  // namespace

File open_for_reading(const std::string& path) {
  if (path == kStandardStream) return standard(stdin);
  File file(std::fopen(path.c_str(), "re"), std::fclose);
  if (!file) throw_errno<InvalidArgument>("cannot read " + path);
  return file;
}

NewFile::NewFile(const std::string& path) : path_(path), file_(nullptr, std::fclose) {
  if (path == kStandardStream) {
    file_ = standard(stdout);
    return;
  }
  if (path.ends_with(kPartialSuffix))
    throw InvalidArgument(path + " is a name for unfinished exports; choose another");
  check_absent();
  const std::string partial = path + kPartialSuffix;
  remove_if_abandoned(partial);
  const int fd = open(partial.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600);
  if (fd >= 0) file_.reset(fdopen(fd, "w"));
  if (!file_) throw_errno<InvalidArgument>("cannot create " + partial);
  lock(fd, partial);
  partial_ = partial;
}

NewFile::~NewFile() {
  if (!partial_.empty()) unlink(partial_.c_str());
}

void NewFile::check_absent() const {
  if (exists(symlink_status(path_))) {
    throw InvalidArgument(path_.string() + " exists already; remove it, or choose another name");
  }
}

void NewFile::commit() {
  if (partial_.empty()) return;
  const std::string failure = "cannot write " + path_.string();
  if (fsync(fileno(file_.get())) != 0) throw_errno(failure);
  check_absent();
  std::filesystem::rename(partial_, path_);
  partial_.clear();
  const FileDescriptor folder(open(absolute(path_).parent_path().c_str(), O_RDONLY | O_CLOEXEC));
  if (folder && fsync(folder.get()) != 0 && errno != EINVAL) throw_errno(failure);
}

}  // namespace farheap::cli
