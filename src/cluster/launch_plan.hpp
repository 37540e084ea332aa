// The command line of each node of a local pool.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "cluster/local_cluster.hpp"

namespace farheap::cluster {

/// Where a pool's files and control nodes are.
struct Layout {
  std::filesystem::path folder;
  std::vector<std::string> etcd_clients;
  std::vector<std::string> etcd_peers;
  std::vector<std::string> coordinators;

  std::string pool() const;
  std::filesystem::path data_dir(std::size_t server) const;
  std::filesystem::path secret_file() const { return folder / "pool.secret"; }
};

/// Such as "server-3". It names the node's files, and the node in fault rules.
std::string node_name(NodeKind kind, std::size_t index);

/// What makes an empty folder a server's disk.
std::vector<std::string> disk_init_command(const ClusterOptions& options, const Layout& layout,
                                           std::size_t server);

Launch plan_etcd(const ClusterOptions& options, const Layout& layout, std::size_t index);
Launch plan_coordinator(const ClusterOptions& options, const Layout& layout, std::size_t index);
Launch plan_server(const ClusterOptions& options, const Layout& layout, std::size_t index,
                   const ServerOptions& server, const std::string& address);

}  // namespace farheap::cluster
