#include "base/replace_file.hpp"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>

#include "base/file_descriptor.hpp"
#include "base/random_id.hpp"
#include "base/uncancellable.hpp"

namespace farheap {

std::error_code replace_file(const std::filesystem::path& file, std::string_view text) {
  const Uncancellable scope;
  const std::string draft = fmt::format("{}.{:x}", file.string(), random_id());
  const absl::Cleanup discard = [&] { ::unlink(draft.c_str()); };
  const FileDescriptor folder(::open(file.parent_path().c_str(), O_RDONLY | O_CLOEXEC));
  const FileDescriptor output(::open(draft.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0644));
  if (!folder || !output || ::write(output.get(), text.data(), text.size()) != std::ssize(text) ||
      ::fsync(output.get()) != 0 || std::rename(draft.c_str(), file.c_str()) != 0 ||
      ::fsync(folder.get()) != 0) {
    // A short write sets no error.
    return {errno == 0 ? ENOSPC : errno, std::generic_category()};
  }
  return {};
}

}  // namespace farheap
