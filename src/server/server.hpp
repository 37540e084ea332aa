// A memory server: its workers, its listener and its link to the coordinators.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "protocol/object.hpp"

namespace farheap::server {

struct ServerOptions {
  std::string listen = "127.0.0.1:0";    // Port 0 picks a free one.
  std::string advertise;                 // Where peers reach it. Empty: the listening address.
  std::string coordinators;              // Addresses, separated by commas.
  std::string key_file;                  // The pool's secret.
  std::uint64_t capacity_bytes = 0;      // The footprint that it promises to hold. Zero: what fits.
  std::uint64_t preallocated_bytes = 0;  // Faulted in before it joins, so that growth never waits.
  std::uint32_t workers = 1;
  /// The first worker's UDP port; the others' follow it. Zero: the number of the listening port.
  std::uint16_t datagram_port = 0;
  std::string failure_domain;  // Empty: the advertised host.
  std::string faults;          // Rules for the transport. Empty: the environment's.
  std::string metrics_listen;  // Where Prometheus scrapes it. Empty: nowhere.
  /// A folder that `initialise_data_dir` has prepared. Empty: the server keeps nothing on disk.
  std::string data_dir;
  /// Where values go that do not fit in memory. It is off by default: it saves about 40% of a
  /// pool's memory, but reads are slow for a while after a failover, and a hot server cannot pass
  /// them to second copies. Turn it on where memory costs more than that. journal/flash.md
  std::string flash_file;
  std::uint64_t memory_bytes =
      0;  // With flash, the footprint that fits in memory. Zero: what fits.
  /// For tests.
  struct FlashTrial {
    bool spills_everything = false;
    std::uint32_t fault_percent = 0;
    std::uint64_t file_bytes = 0;  // Zero: as much as the capacity needs.
  } flash_trial;
  std::vector<std::string> plugins;
  /// Makes this program call `serve_plugins` with the libraries that are added to it.
  /// Empty: plug-ins run inside the server.
  std::vector<std::string> plugin_command;
};

/// Serves from construction to destruction, on threads of its own.
class Server {
 public:
  /// Throws `InvalidArgument` for a setting that cannot work. Joins the pool in the background.
  explicit Server(const ServerOptions& options);
  ~Server();
  Server(const Server&) = delete;
  Server& operator=(const Server&) = delete;

  /// Has the pool move this server's shards elsewhere, and serves until it has. Call it at most
  /// once. Destroying a server without it is like a crash.
  void hand_over();

  protocol::ServerId id() const;
  /// The advertised address, with its real port.
  std::string address() const;
  /// Empty when metrics are off.
  std::string metrics_address() const;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace farheap::server
