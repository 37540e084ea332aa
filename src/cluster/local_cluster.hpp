// A whole pool on this machine: real etcd members, coordinators and servers as child processes on
// free loopback ports, with fresh keys.
//
// Any number may run at once. The processes and the folder go when the object does, or when this
// process dies, however it dies. Methods may be called from any thread, one at a time, and throw
// `farheap::Error` on failure.
#pragma once

#include <sys/types.h>

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.hpp"

namespace farheap::cluster {

enum class NodeKind : std::uint8_t { kEtcd, kCoordinator, kServer };

/// What one node is started with. Restarts use it again.
struct Launch {
  NodeKind kind = NodeKind::kServer;
  std::size_t index = 0;
  std::string address;  // Where it listens.
  std::string metrics_address;
  std::vector<std::string> command;      // The program, then "--flag=value" for each setting.
  std::vector<std::string> environment;  // "NAME=value", on top of this process's.
  std::vector<int> cpus;                 // Empty: this thread's.
};

struct ServerOptions {
  std::uint64_t capacity_bytes = std::uint64_t{256} << 20;
  unsigned workers = 1;
  std::vector<int> cpus;
  std::string failure_domain;  // Empty: one of its own.
  std::vector<std::string> flags;
  bool disk = false;               // It has a `data_dir` in the pool's folder.
  bool flash = false;              // It has a `flash_file` there.
  std::uint64_t memory_bytes = 0;  // With flash. Zero: 60% of the capacity, or one copy of two.

  /// For tests. The memory would hold everything, so the flash file may be too small.
  void spill_everything(unsigned fault_percent, std::uint64_t file_bytes = 0) {
    flash = true;
    memory_bytes = capacity_bytes;
    flags.insert(flags.end(),
                 {"--flash-spill-all", "--flash-fault-percent=" + std::to_string(fault_percent),
                  "--flash-file-size=" + std::to_string(file_bytes)});
  }
};

struct ClusterOptions {
  std::size_t etcd_members = 1;
  std::size_t coordinators = 1;
  std::size_t servers = 3;
  /// For every server. Its CPUs are dealt out in order, one for each worker, wrapping round.
  ServerOptions server;
  /// When not empty, one server for each entry in place of the two settings above.
  std::vector<ServerOptions> uneven_servers;
  /// Added by servers to each round trip.
  Duration injected_delay{};
  std::vector<int> control_cpus;  // For etcd and coordinators.
  std::vector<std::string> coordinator_flags;
  std::vector<std::string> environment;  // For coordinators and servers.
  bool etcd_tls = false;
  bool metrics = false;  // Each coordinator and server gets a port for Prometheus.
  /// For keys, logs and etcd's data; it must not exist. Empty: a temporary one.
  std::filesystem::path folder;
  /// Once the pool is up, its folder stays. If it is there already, that pool starts again.
  bool keeps_folder = false;
  /// Empty: `farheap` beside the running program.
  std::filesystem::path program;
  /// Sees and may change each launch, to put a proxy or a namespace in the way.
  std::function<void(Launch&)> before_launch;
};

struct ServerSummary {
  std::uint64_t id = 0;
  std::string address;
  bool up = false;
  std::uint64_t capacity_bytes = 0;
  std::uint64_t used_bytes = 0;
  std::uint64_t shards = 0;
  Instant joined_after;  // Its link to the leader is no older.
};

struct ClusterStatus {
  /// Every shard has two complete copies on servers that are up.
  bool healthy = false;
  bool awaits_recovery = false;
  std::size_t servers_up = 0;
  std::size_t heaps = 0;
  std::uint64_t used_bytes = 0;
  std::uint64_t degraded_shards = 0;
  std::uint64_t moving_shards = 0;
  std::uint64_t lost_shards = 0;
  std::vector<ServerSummary> servers;
  std::string json;  // All that `farheap status --json` prints.
};

class LocalCluster {
 public:
  /// Returns once every server has joined and heaps can be opened.
  explicit LocalCluster(ClusterOptions options = {});
  ~LocalCluster();
  LocalCluster(const LocalCluster&) = delete;
  LocalCluster& operator=(const LocalCluster&) = delete;

  /// The values for FARHEAP_POOL and FARHEAP_KEY_FILE, the key being the tenant "default"'s.
  std::string pool() const;
  std::string key_file() const;
  /// Both as "NAME=value", for a child process.
  std::vector<std::string> client_environment() const;
  /// Writes another tenant's key, and returns its path.
  std::string tenant_key_file(const std::string& tenant) const;
  std::string secret_file() const;
  const std::filesystem::path& folder() const;
  /// As given, or for a pool that has started again, as it was made.
  const ClusterOptions& options() const;

  /// Nodes keep their index for good, dead or alive.
  std::size_t count(NodeKind kind) const;
  pid_t pid(NodeKind kind, std::size_t index) const;  // Zero once killed.
  /// The exit code, or 128 plus the signal. Empty while the node runs.
  std::optional<int> exit_status(NodeKind kind, std::size_t index) const;
  std::string address(NodeKind kind, std::size_t index) const;
  std::string metrics_address(NodeKind kind, std::size_t index) const;
  /// All of those, in the JSON of Prometheus's file-based discovery.
  std::string metrics_targets() const;
  std::filesystem::path log_file(NodeKind kind, std::size_t index) const;
  /// The last lines that each node of the kind has logged.
  std::string log_tails(NodeKind kind) const;
  /// etcd's state, to be copied or removed while the member is dead.
  std::filesystem::path etcd_data(std::size_t index) const;
  /// The same for a server that has a disk.
  std::filesystem::path data_dir(std::size_t server) const;
  /// Gives a server that is dead an empty disk, and so a new ID.
  void replace_disk(std::size_t server);

  /// SIGKILL; returns once the process has gone.
  void kill(NodeKind kind, std::size_t index);
  /// SIGTERM, without waiting. A server hands its shards over before it ends.
  void ask_to_stop(NodeKind kind, std::size_t index);
  void pause(NodeKind kind, std::size_t index);
  void resume(NodeKind kind, std::size_t index);
  /// Kills the node if need be and starts it at the same address, without waiting for it. A server
  /// comes back empty unless it has a disk; etcd keeps its data.
  void restart(NodeKind kind, std::size_t index);
  /// These return the new node's index without waiting for it.
  std::size_t add_server();
  std::size_t add_server(const ServerOptions& options);

  /// Asks the leading coordinator. Throws `Unavailable` if there is none for `timeout`.
  ClusterStatus status(Duration timeout = std::chrono::seconds(20)) const;
  /// Polls until the status passes `test`. Throws `Unavailable`, quoting the last, at the timeout.
  ClusterStatus wait_until(const std::function<bool(const ClusterStatus&)>& test,
                           Duration timeout = std::chrono::seconds(60)) const;
  /// Waits until exactly the running servers are up, and every shard has two copies on them.
  ClusterStatus wait_until_healthy(Duration timeout = std::chrono::seconds(60)) const;
  /// Moves every shard off a server, and returns when it holds none.
  void drain(std::size_t server, Duration timeout = std::chrono::seconds(60)) const;
  /// As `farheap pool recover`, once the pool waits. Throws if it needs a server that is missing.
  void recover() const;
  /// The same without waiting, and only if the leader is in doubt and hears every server.
  void recover_if_all_are_heard() const;
  /// Makes any operator call (see docs/internals/control-protocol.md), with JSON in and out.
  std::string call(const std::string& command, const std::string& arguments = "{}",
                   Duration timeout = std::chrono::seconds(20)) const;

 private:
  class Nodes;
  std::unique_ptr<Nodes> nodes_;
};

}  // namespace farheap::cluster
