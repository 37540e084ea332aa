// etcd as a coordinator's state machine sees it, in memory. Copy one to take a backup.
#pragma once

#include <map>
#include <string>

#include "coordinator/state/actions.hpp"

namespace farheap::testing {

struct MemoryStore {
  std::string claim;
  std::map<std::string, std::string> entries;
  std::string identity;
  std::string sync_counts;
  std::size_t sync_count_writes = 0;
  coordinator::RaftPosition raft{.term = 2, .index = 5};

  /// As after a power cut, or on a copy of its files.
  void restart() { ++raft.term; }
  /// As after `etcdctl snapshot restore`.
  void restart_log() { raft = MemoryStore().raft; }

  coordinator::StoreReply apply(const coordinator::StoreRequest& request) {
    if (request.new_claim.empty() || request.expected_claim != claim) {
      return {.claim = claim, .identity = identity, .raft = raft};
    }
    claim = request.new_claim;
    ++raft.index;
    if (!request.identity.empty()) identity = request.identity;
    if (!request.sync_counts.empty()) {
      sync_counts = request.sync_counts;
      ++sync_count_writes;
    }
    for (const auto& [key, value] : request.writes) {
      if (value.empty()) {
        entries.erase(key);
      } else {
        entries[key] = value;
      }
    }
    coordinator::StoreReply reply{.applied = true, .claim = claim, .raft = raft};
    if (!request.writes.empty()) reply.raft.index = 0;
    if (request.read_from) reply.sync_counts = sync_counts;
    auto at = request.read_from ? entries.lower_bound(*request.read_from) : entries.end();
    for (; at != entries.end() && reply.entries.size() < request.page_entries; ++at) {
      reply.entries.push_back({at->first, at->second});
    }
    return reply;
  }
};

}  // namespace farheap::testing
