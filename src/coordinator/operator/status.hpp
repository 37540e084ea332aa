// The state of the pool at a glance, for `farheap status` and for metrics.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.hpp"
#include "protocol/server_control.hpp"

namespace farheap::coordinator {

struct Pool;
struct Heap;

struct ServerStatus {
  std::string id;
  std::string address;
  std::string failure_domain;
  std::string state;  // "up", "starting", "silent", "down", "gone" or "unreachable".
  bool has_disk = false;
  bool draining = false;
  bool let_go = false;   // It asked to stop, and was told that it may.
  bool reached = false;  // At its address. Until then it gets no shards.
  bool avoided = false;  // It has lately been slow or flapping.
  bool awaited = false;  // Its shards' repairs wait for its return.
  std::uint32_t workers = 0;
  std::uint64_t capacity_bytes = 0;
  std::uint64_t used_bytes = 0;
  std::uint64_t credit_bytes = 0;
  std::uint64_t shards = 0;
  std::uint64_t heaps = 0;
  std::uint64_t repaired_bytes = 0;  // Since it started.
  std::uint32_t busy_percent = 0;
  Duration linked_for{};
  double reads_per_s = 0;
  double writes_per_s = 0;
  /// The heaps whose owners get no datagram from it, and those that get only small ones.
  std::uint64_t no_datagram_heaps = 0;
  std::uint64_t small_datagram_heaps = 0;
  std::optional<protocol::FlashReport> flash;
};

struct TenantStatus {
  std::string name;
  std::uint64_t heaps = 0;
  std::uint64_t committed_bytes = 0;  // Over both copies, credit included.
  std::optional<std::uint64_t> quota_bytes;
  protocol::Traffic traffic;
};

struct HeapTraffic {
  std::string tenant;
  std::string name;
  std::string id;
  protocol::Traffic traffic;
};

struct SealedHeap {
  std::string tenant;
  std::string name;
};

struct ShardCounts {
  std::uint64_t degraded = 0;  // Fewer than two complete copies that the owner can use.
  /// Of those, the ones that wait for a disk to come back, and for their copies to be compared.
  std::uint64_t offline = 0;
  std::uint64_t unchecked = 0;
  std::uint64_t moving = 0;
  std::uint64_t lost = 0;
  std::uint64_t in_one_domain = 0;  // Not degraded, but the pool has a domain that they do not use.
};

struct PoolStatus {
  bool leading = false;
  bool etcd_reachable = false;
  std::uint64_t heaps = 0;
  std::uint64_t heaps_on_disk = 0;
  std::uint64_t changes_stored = 0;  // In this leader's term.
  std::uint64_t servers_up = 0;
  std::uint64_t capacity_bytes = 0;
  std::uint64_t headroom_bytes = 0;
  std::uint64_t used_bytes = 0;
  std::uint64_t credit_bytes = 0;
  ShardCounts shards;
  std::uint64_t bad_paths = 0;
  std::uint64_t transfer_bytes_left = 0;
  double transfer_bytes_per_s = 0;
  std::string standstill;  // Why no heap opens and no shard moves, or empty.
  bool awaits_init = false;
  bool awaits_recovery = false;
  std::uint64_t disputed_heaps = 0;
  std::uint64_t frozen_heaps = 0;
  std::uint64_t frozen_for_owners = 0;  // Those of them that wait for nothing else.
  std::vector<SealedHeap> sealed_heaps;
  /// False if it has three failure domains or more, and its data would not fit without the largest.
  bool can_lose_a_domain = true;
  std::vector<ServerStatus> servers;
  std::vector<TenantStatus> tenants;
  std::vector<HeapTraffic> busiest_heaps;

  bool healthy() const {
    return standstill.empty() && servers_up >= 2 && shards.degraded == 0 && shards.lost == 0 &&
           shards.in_one_domain == 0 && bad_paths == 0 && disputed_heaps == 0 && frozen_heaps == 0;
  }
};

/// Looks at the shards only of heaps in trouble. Leaves out the tenants.
PoolStatus survey_pool(Pool& pool);

ShardCounts count_shards(Pool& pool, const Heap& heap);
/// Whether a power cut of the whole pool would cost the heap nothing.
bool is_on_disk(const Heap& heap);

}  // namespace farheap::coordinator
