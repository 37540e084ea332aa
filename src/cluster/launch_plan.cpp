#include "cluster/launch_plan.hpp"

#include <absl/strings/str_join.h>
#include <fmt/core.h>

#include <array>

#include "cluster/child_process.hpp"

namespace farheap::cluster {
namespace {

std::string url_of(const ClusterOptions& options, const std::string& address) {
  return (options.etcd_tls ? "https://" : "http://") + address;
}

void append(std::vector<std::string>& list, const std::vector<std::string>& more) {
  list.insert(list.end(), more.begin(), more.end());
}

std::string file_flag(const std::string& flag, const Layout& layout, const char* file) {
  return fmt::format("--{}={}", flag, (layout.folder / file).string());
}

std::string program_of(const ClusterOptions& options) {
  return options.program.empty() ? sibling_program("farheap") : options.program;
}

Launch plan_farheap(const ClusterOptions& options, const Layout& layout, NodeKind kind,
                    std::size_t index, const std::string& address) {
  Launch launch{.kind = kind, .index = index, .address = address};
  launch.command = {program_of(options), kind == NodeKind::kServer ? "server" : "coordinator",
                    "--listen=" + address, "--secret-file=" + layout.secret_file().string()};
  launch.environment = {"FARHEAP_NAME=" + node_name(kind, index)};
  append(launch.environment, options.environment);
  return launch;
}

}  // namespace

std::string Layout::pool() const { return absl::StrJoin(coordinators, ","); }

std::string node_name(NodeKind kind, std::size_t index) {
  constexpr std::array kNames{"etcd", "coordinator", "server"};
  return fmt::format("{}-{}", kNames.at(static_cast<std::size_t>(kind)), index);
}

std::filesystem::path Layout::data_dir(std::size_t server) const {
  return folder / node_name(NodeKind::kServer, server);
}

std::vector<std::string> disk_init_command(const ClusterOptions& options, const Layout& layout,
                                           std::size_t server) {
  return {program_of(options), "server", "--init",
          "--data-dir=" + layout.data_dir(server).string()};
}

Launch plan_etcd(const ClusterOptions& options, const Layout& layout, std::size_t index) {
  std::vector<std::string> members;
  members.reserve(layout.etcd_peers.size());
  for (const std::string& peer : layout.etcd_peers) {
    members.push_back(node_name(NodeKind::kEtcd, members.size()) + "=" + url_of(options, peer));
  }
  const std::string name = node_name(NodeKind::kEtcd, index);
  const std::string client_url = url_of(options, layout.etcd_clients[index]);
  const std::string peer_url = url_of(options, layout.etcd_peers[index]);
  // A lone member has nobody to lose an election to, so it may as well start at once.
  const bool alone = members.size() == 1;
  Launch launch{
      .kind = NodeKind::kEtcd,
      .index = index,
      .address = layout.etcd_clients[index],
      .command = {"etcd", "--name=" + name, file_flag("data-dir", layout, name.c_str()),
                  "--listen-client-urls=" + client_url, "--advertise-client-urls=" + client_url,
                  "--listen-peer-urls=" + peer_url, "--initial-advertise-peer-urls=" + peer_url,
                  "--initial-cluster=" + absl::StrJoin(members, ","),
                  alone ? "--heartbeat-interval=40" : "--heartbeat-interval=100",
                  alone ? "--election-timeout=200" : "--election-timeout=600", "--logger=zap",
                  "--log-level=error"},
      .environment = {"GOMAXPROCS=4"},
      .cpus = options.control_cpus};
  if (!options.etcd_tls) return launch;
  for (const std::string side : {"", "peer-"}) {
    append(launch.command,
           {"--" + side + "client-cert-auth", file_flag(side + "trusted-ca-file", layout, "ca.pem"),
            file_flag(side + "cert-file", layout, "etcd.pem"),
            file_flag(side + "key-file", layout, "etcd.key")});
  }
  return launch;
}

Launch plan_coordinator(const ClusterOptions& options, const Layout& layout, std::size_t index) {
  Launch launch =
      plan_farheap(options, layout, NodeKind::kCoordinator, index, layout.coordinators[index]);
  std::vector<std::string> urls;
  urls.reserve(layout.etcd_clients.size());
  for (const std::string& address : layout.etcd_clients) urls.push_back(url_of(options, address));
  launch.command.push_back("--etcd=" + absl::StrJoin(urls, ","));
  if (options.etcd_tls) {
    append(launch.command, {file_flag("etcd-ca-file", layout, "ca.pem"),
                            file_flag("etcd-cert-file", layout, "client.pem"),
                            file_flag("etcd-key-file", layout, "client.key")});
  }
  append(launch.command, options.coordinator_flags);
  launch.cpus = options.control_cpus;
  return launch;
}

Launch plan_server(const ClusterOptions& options, const Layout& layout, std::size_t index,
                   const ServerOptions& server, const std::string& address) {
  Launch launch = plan_farheap(options, layout, NodeKind::kServer, index, address);
  const std::string& domain = server.failure_domain;
  append(launch.command,
         {"--coordinators=" + layout.pool(), fmt::format("--capacity={}", server.capacity_bytes),
          fmt::format("--workers={}", server.workers),
          "--failure-domain=" + (domain.empty() ? node_name(NodeKind::kServer, index) : domain)});
  if (server.disk) launch.command.push_back("--data-dir=" + layout.data_dir(index).string());
  if (server.flash) {
    const std::uint64_t memory_bytes =
        server.memory_bytes != 0 ? server.memory_bytes : server.capacity_bytes / 5 * 3;
    append(launch.command, {"--flash-file=" + layout.data_dir(index).string() + ".flash",
                            fmt::format("--memory={}", memory_bytes)});
  }
  append(launch.command, server.flags);
  if (options.injected_delay > Duration{}) {
    launch.environment.push_back(
        fmt::format("FARHEAP_FAULT_RULES=round_trip={}ns",
                    std::chrono::nanoseconds(options.injected_delay).count()));
  }
  launch.cpus = server.cpus;
  return launch;
}

}  // namespace farheap::cluster
