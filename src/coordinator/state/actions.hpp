// What the coordinator's state machine asks of the world, and the shape of the store behind it.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "coordinator/state/doubt.hpp"
#include "protocol/control.hpp"

namespace farheap::coordinator {

/// Names one connection. Never zero and never reused.
using LinkId = std::uint64_t;

struct StoreEntry {
  std::string key;
  std::string value;  // In a write, empty deletes the key.

  bool operator==(const StoreEntry&) const = default;
};

inline constexpr std::size_t kStorePageEntries = 256;

/// One atomic step on the store, which holds entries, the pool's identity and the leader's claim.
/// Claims never repeat, so a step also fails on a store that has been restored or emptied.
struct StoreRequest {
  /// The step happens only if the claim is this. Empty: only if there is none.
  std::string expected_claim;
  /// Empty: the request only reads the claim.
  std::string new_claim;
  std::vector<StoreEntry> writes;
  /// Reads up to `page_entries` entries, in order, from this key on.
  std::optional<std::string> read_from;
  /// Replaces the identity, unless it is empty.
  std::string identity;
  std::size_t page_entries = kStorePageEntries;
  /// Replaces the disks' sync counts, unless it is empty.
  std::string sync_counts;
};

/// How far etcd's own log has come. Zero is unknown.
struct RaftPosition {
  std::uint64_t term = 0;   // It changes whenever etcd restarts as a whole.
  std::uint64_t index = 0;  // It falls only when etcd is restored from a snapshot.
};

struct StoreReply {
  bool applied = false;
  std::string claim;  // As it stands afterwards.
  std::vector<StoreEntry> entries;
  std::string identity;     // Only when the step was not applied.
  std::string sync_counts;  // Only beside a page of entries.
  RaftPosition raft;
};

struct Outgoing {
  LinkId link = 0;
  protocol::ControlMessage message;
};

struct Actions {
  std::vector<Outgoing> sends;
  /// Links to close after the sends. The state machine has already forgotten them.
  std::vector<LinkId> closes;
  /// Servers that have been let in, with their links.
  std::vector<std::pair<LinkId, protocol::ServerAddress>> joins;
  /// Servers to try a plain connection to, to learn whether their process has ended.
  std::vector<protocol::ServerAddress> probes;
  /// At most one is outstanding, and each must be answered, if only by a failure.
  std::optional<StoreRequest> store;
  /// The servers that may hold heaps, when they have changed. For the next start's
  /// `recall_servers`.
  std::optional<std::vector<protocol::ServerAddress>> servers_to_note;
  std::optional<std::uint64_t> roll_number_to_note;
  /// The same for the pool's ID, and `recall_pool`.
  std::optional<protocol::PoolId> pool_to_note;
  /// The pool waits for `init_pool`, and for nothing else.
  bool awaits_init = false;
  /// Why it waits for `farheap pool recover`, if it does.
  Doubt doubt = Doubt::kNone;
  /// Lines for the operator's log.
  std::vector<std::string> events;

  void send(LinkId link, protocol::ControlMessage message) {
    if (link != 0) sends.push_back({link, std::move(message)});
  }
};

}  // namespace farheap::coordinator
