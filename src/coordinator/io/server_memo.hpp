// A coordinator's own note, on its own disk, of its pool and the servers that may hold its heaps.
//
// An empty etcd with only new servers looks just like a new pool. This note is what tells them
// apart, so that no heap is made under a name that silent servers still hold.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "coordinator/state/witnesses.hpp"
#include "transport/credentials.hpp"

namespace farheap::coordinator {

class ServerMemo {
 public:
  /// Other pools and coordinators may share the folder. `listen` is what tells this one from them.
  ServerMemo(const std::filesystem::path& folder, const transport::Credentials& secret,
             const std::string& etcd_prefix, const std::string& listen);

  /// With no note of its own, it may have moved, so it takes all those of its secret and prefix.
  /// Empty if there is none. Throws `InvalidArgument` if one cannot be read.
  std::optional<ServerList> load() const;
  /// Replaces the note as a whole. Throws `Error` if it cannot.
  void save(const ServerList& servers) const;

  /// Zero if it has noted none. Otherwise these are as above.
  protocol::PoolId load_pool() const;
  void save_pool(protocol::PoolId id) const;
  std::uint64_t load_roll_number() const;
  void save_roll_number(std::uint64_t number) const;

 private:
  std::filesystem::path file_with(const char* extension) const;

  std::string stem_;
  std::filesystem::path file_;
};

}  // namespace farheap::coordinator
