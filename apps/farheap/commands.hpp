// What each command of the `farheap` program takes and does. Each returns its exit code, or throws.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/clock.hpp"
#include "cluster/local_cluster.hpp"
#include "coordinator/io/service.hpp"
#include "server/server.hpp"

namespace farheap::cli {

inline constexpr int kExitOk = 0;
inline constexpr int kExitDegraded = 1;  // Also a comparison that could not be completed.
inline constexpr int kExitAbsent = 1;
inline constexpr int kExitDamaged = 2;  // Data is lost, or copies differ.
inline constexpr int kExitFailed = 3;   // The command could not do its job.

/// Where `cluster up` keeps a pool, unless told otherwise.
inline constexpr const char* kClusterFolder = ".farheap-cluster";
/// The file in that folder that holds the coordinators' addresses.
inline constexpr const char* kPoolFile = "pool";

/// How an operator's command reaches the pool, and how it prints.
struct Access {
  std::string pool;
  std::string secret_file;
  Duration timeout = std::chrono::seconds(10);
  bool json = false;
};

struct HeapName {
  std::string heap;  // A name, or an ID.
  std::string tenant = "default";
};

struct GetOptions {
  std::string root;
  /// A key, an index, or with `is_pointer` a pointer's ID.
  std::optional<std::string> key;
  bool is_hex = false;
  bool is_pointer = false;
  std::string pointer_type;
};

struct DrainOptions {
  std::string server;
  bool wait = true;
  bool cancel = false;
  bool force = false;
};

struct RecoveryOptions {
  bool dry_run = false;
  bool force = false;
};

struct AdoptionOptions {
  std::string server;  // Whose history to keep, if there are two.
  std::string name;    // Empty: its own.
};

int run_server(const server::ServerOptions& options);
int run_coordinator(const coordinator::ServiceOptions& options);

int cluster_up(cluster::ClusterOptions options, bool foreground);
int cluster_down(const std::filesystem::path& folder, bool erase);

int init_pool(const Access& access);
int recover_pool(const Access& access, const RecoveryOptions& options);
int show_status(const Access& access, bool watch);

int list_heaps(const Access& access, const std::string& tenant);
int show_heap(const Access& access, const HeapName& name);
int list_roots(const Access& access, const HeapName& name);
int get_value(const Access& access, const HeapName& name, const GetOptions& options);
int publish_heap(const Access& access, const HeapName& name, const std::string& public_name,
                 std::uint32_t read_width);
int list_readers(const Access& access, const HeapName& name);
int release_heap(const Access& access, const HeapName& name);
int remove_heap(const Access& access, const HeapName& name, bool force);
int adopt_heap(const Access& access, const HeapName& name, const AdoptionOptions& options);
int accept_loss(const Access& access, const HeapName& name);
int verify_heap(const Access& access, const HeapName& name);
int clone_heap(const Access& access, const HeapName& name, const std::string& clone_name,
               std::uint64_t most_bytes_per_s);
int export_heap(const Access& access, const HeapName& name, const std::string& path,
                std::uint64_t most_bytes_per_s, bool accepts_loss);
/// An empty name means the one in the file.
int import_heap(const Access& access, const HeapName& wanted, const std::string& path,
                bool ignores_abi);
/// Every heap of the pool, unless one is named.
int upgrade_heaps(const Access& access, const std::optional<HeapName>& only);

int drain_server(const Access& access, const DrainOptions& options);
int forget_server(const Access& access, const std::string& server);

struct RotationOptions {
  std::string tenant;       // Empty: the pool's secret.
  bool only_reads = false;  // The tenant's read-only key.
  bool skips_silent = false;
  bool force = false;
};
int rotate_key(const Access& access, const RotationOptions& options);
int switch_secret(const Access& access, const RotationOptions& options);
int retire_key(const Access& access, const RotationOptions& options);
int reload_keys(const Access& access, const RotationOptions& options);
int show_keys(const Access& access);

int new_secret(const std::string& file);
int write_tenant_key(const Access& access, const std::string& tenant, bool only_reads,
                     const std::string& file);
int list_tenants(const Access& access);
/// "none" lifts the quota.
int set_quota(const Access& access, const std::string& tenant, const std::string& size);

}  // namespace farheap::cli
