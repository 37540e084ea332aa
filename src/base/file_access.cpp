#include "base/file_access.hpp"

#include <linux/limits.h>
#include <sys/xattr.h>

#include <cerrno>
#include <string>

namespace farheap {

bool copy_access_list(const std::filesystem::path& file, int draft) {
  constexpr const char* kAccessList = "system.posix_acl_access";
  const auto has_no_list = [] { return errno == ENODATA || errno == ENOTSUP; };
  std::string list(XATTR_SIZE_MAX, '\0');
  const ssize_t bytes = ::getxattr(file.c_str(), kAccessList, list.data(), list.size());
  if (bytes >= 0)
    return ::fsetxattr(draft, kAccessList, list.data(), static_cast<std::size_t>(bytes), 0) == 0;
  return has_no_list() && (::fremovexattr(draft, kAccessList) == 0 || has_no_list());
}

}  // namespace farheap
