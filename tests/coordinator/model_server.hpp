// A server as coordinators see it: it obeys records and reports sizes, but stores no objects.
#pragma once

#include <map>
#include <vector>

#include "protocol/control.hpp"

namespace farheap::coordinator {

/// The footprint of each shard of each heap.
using ShardSizes = std::map<protocol::HeapId, std::uint64_t>;

struct ModelServer {
  enum class State : std::uint8_t { kRunning, kPaused, kDead };

  /// Returns the answer, if there is one.
  std::optional<protocol::ControlMessage> obey(const protocol::ControlMessage& message);
  /// Names only the heaps that differ from `told`, which it updates.
  protocol::Heartbeat heartbeat(const ShardSizes& sizes,
                                std::map<protocol::HeapId, protocol::HeapReport>& told) const;
  std::uint64_t used_bytes(const ShardSizes& sizes) const;
  std::vector<protocol::FillReport> fills_held() const;

  protocol::Join about;
  State state = State::kRunning;
  protocol::FillState fills = protocol::FillState::kDone;
  bool fills_take_space = false;  // Before they are done.
  bool has_room_for_tombstones = true;
  bool gets_records = true;
  bool gives_earlier_digests = false;  // Each names another request than it was sent.
  std::optional<protocol::FlashReport> flash;
  std::vector<protocol::UnreachedPeer> unreached;
  bool sees_owners = false;
  bool hears_owners = false;
  std::uint64_t ended_owner = 0;
  std::uint64_t credit_bytes = 0;
  std::uint64_t heap_credit_bytes = 0;  // The part of that which it reports for each heap.
  std::uint64_t overhead_bytes = 0;
  std::uint32_t busy_percent = 0;
  std::map<protocol::HeapId, protocol::HeapRecord> records;
  protocol::Allowance allowance;
  protocol::RollKeeper rolls;

 private:
  /// For each heap held, its shards and its fills, worked out when the record arrives.
  struct Holding {
    std::vector<protocol::ShardIndex> shards;
    std::vector<protocol::FillReport> fills;
  };
  void adopt(const protocol::HeapRecord& record);

  std::map<protocol::HeapId, Holding> holdings_;
};

}  // namespace farheap::coordinator
