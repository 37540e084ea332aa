// Where a session runs, so that a later one on the same machine can tell that it has ended.
//
// A *site* names a machine, its boot, and a network namespace. A session holds an abstract socket
// there that is named after its token, and which the kernel frees with the process. Containers
// share a boot, so only one in the same namespace can look for that. Containers on different
// machines may share a host name and a machine ID, so one with a host name of its own names no
// machine. Nor does a site from which no network card can be seen.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>

#include "base/file_descriptor.hpp"

namespace farheap::client {

/// Each part is a hash, or zero if it is unknown.
struct Site {
  std::uint64_t machine = 0;
  std::uint64_t boot = 0;
  std::uint64_t network = 0;

  /// Of the calling thread. `root` is where /proc, /sys and /etc are.
  static Site here(const std::filesystem::path& root = "/");
  /// All zero if the text is not a site's.
  static Site parse(std::string_view text);
  std::string text() const;

  /// Whether the session with that token, which ran at `other`, is sure to have ended. This must be
  /// the calling thread's site.
  bool has_seen_end(const Site& other, std::uint64_t token) const;
};

/// Shows that a session lives, for as long as it is kept.
class Presence {
 public:
  Presence() = default;
  explicit Presence(std::uint64_t token);

  const Site& site() const { return site_; }

 private:
  Site site_;
  FileDescriptor socket_;
};

}  // namespace farheap::client
