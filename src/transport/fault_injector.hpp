// Network faults on demand, without root or netem. Thread-safe.
//
// Faults act at the listening end of each link (a server or a coordinator), in both directions and
// on both streams and datagrams. Rules name processes by their FARHEAP_NAME, and are separated by
// newlines or semicolons:
//
//   round_trip=10us                          added once, to what the listening end sends
//   from=client-1 to=server-2 block          one way
//   between=server-* and=coordinator-0 block both ways; a trailing * matches any ending
//   to=server-3 delay=2ms jitter=1ms loss=0.05 duplicate=0.01 reorder=0.1
//   seed=7
//
// A stream loses nothing, like TCP: blocked bytes wait, a close included, and loss adds delay.
#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>
#include <vector>

#include "base/file_descriptor.hpp"

namespace farheap::transport {

class FaultRules;

/// FARHEAP_NAME, or else the program's name and process id.
const std::string& process_name();

class FaultInjector {
 public:
  /// The default for every listener and socket. It starts with the rules in FARHEAP_FAULT_RULES,
  /// or follows the file that FARHEAP_FAULTS names. Throws InvalidArgument for bad rules.
  static FaultInjector& for_process();

  explicit FaultInjector(std::string name = process_name());
  FaultInjector(const FaultInjector&) = delete;
  FaultInjector& operator=(const FaultInjector&) = delete;
  ~FaultInjector();

  /// Replaces every rule, on open links too. Throws InvalidArgument, and then changes nothing.
  void set_rules(std::string_view text);
  /// Takes the rules from a file, now and within 20 ms of each change. Replace it by renaming. A
  /// missing file means no faults, and a later malformed one is ignored.
  void follow_file(const std::filesystem::path& path);

  const std::string& name() const { return name_; }
  /// Zero until there have been rules. It changes whenever they do.
  std::uint64_t generation() const { return generation_.load(std::memory_order_acquire); }
  std::shared_ptr<const FaultRules> rules() const;

  /// Keeps a socket open until `peer` can be reached, because a close cannot cross a partition.
  void close_when_healed(FileDescriptor socket, std::string peer);

 private:
  class Follower;
  struct HeldSocket {
    FileDescriptor socket;
    std::string peer;
  };
  void close_healed_sockets();

  std::string name_;
  std::atomic<std::uint64_t> generation_{0};
  mutable std::mutex mutex_;
  std::shared_ptr<const FaultRules> rules_;
  std::vector<HeldSocket> held_;
  std::unique_ptr<Follower> follower_;
};

}  // namespace farheap::transport
