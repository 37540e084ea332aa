#include "base/kernel_files.hpp"

#include <fcntl.h>

#include <array>

#include "base/uncancellable.hpp"

namespace farheap {

const FileDescriptor& KernelFiles::keep_open(const std::filesystem::path& path) {
  FileDescriptor& file = open_[path];
  if (!file) {
    const Uncancellable uncancellable;
    file = FileDescriptor::close_on_fork([&] { return open(path.c_str(), O_RDONLY | O_CLOEXEC); });
  }
  return file;
}

std::optional<std::string> KernelFiles::read(const std::filesystem::path& path) {
  const Uncancellable uncancellable;
  const FileDescriptor& file = keep_open(path);
  std::string text;
  for (std::array<char, 4096> buffer{}; file;) {
    const ssize_t count = pread(file.get(), buffer.data(), buffer.size(), std::ssize(text));
    if (count == 0) return text;
    if (count < 0) break;
    text.append(buffer.data(), static_cast<std::size_t>(count));
  }
  open_.erase(path);  // A controller that is turned on later makes new files.
  return std::nullopt;
}

}  // namespace farheap
