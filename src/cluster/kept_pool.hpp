// What a local pool with disks leaves in its folder, so that it can be started again.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "cluster/local_cluster.hpp"

namespace farheap::cluster {

bool holds_kept_pool(const std::filesystem::path& folder);

/// Makes the folder's keys durable, and then notes the pool's shape and its nodes' addresses.
void keep_pool_in(const std::filesystem::path& folder, const ClusterOptions& options,
                  const std::vector<std::string>& addresses);
/// For a pool that is kept already. It opens no other file, since closing one would end its lock.
void note_pool_in(const std::filesystem::path& folder, const ClusterOptions& options,
                  const std::vector<std::string>& addresses);

/// Gives `options` the shape of the pool in its folder, and returns those addresses.
std::vector<std::string> recall_kept_pool(ClusterOptions& options);

}  // namespace farheap::cluster
