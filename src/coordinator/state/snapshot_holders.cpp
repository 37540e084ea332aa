#include "coordinator/state/snapshot_holders.hpp"

#include <algorithm>

#include "protocol/safety_rules.hpp"

namespace farheap::coordinator {

using protocol::ServerId;

SnapshotHolders::Reader& SnapshotHolders::renew(LinkId reader, Instant now) {
  std::erase_if(readers_, [&](const auto& entry) { return now >= entry.second.until; });
  Reader& renewed = readers_[reader];
  renewed.until = now + kHeardWithin;
  return renewed;
}

void SnapshotHolders::note_taking(LinkId reader, Instant now) {
  renew(reader, now).holders.clear();
}

void SnapshotHolders::note_reading(LinkId reader, const Holders& named,
                                   const protocol::HeapRecord& record, Instant now) {
  Holders& all = renew(reader, now).holders;
  all.resize(record.shards.size());
  for (protocol::ShardIndex index = 0; index < all.size(); ++index) {
    const protocol::Shard& shard = record.shards[index];
    std::vector<ServerId>& holders = all[index];
    // Where all have gone, so has that snapshot, and its reader will take another.
    if (std::ranges::none_of(holders, [&](ServerId holder) { return shard.holds(holder); }))
      holders = protocol::readable_members(shard);
    if (index >= named.size()) continue;
    std::erase_if(holders, [&](ServerId id) { return std::ranges::count(named[index], id) == 0; });
  }
}

void SnapshotHolders::note_new_copy(protocol::ShardIndex index, ServerId server) {
  for (auto& [link, reader] : readers_) {
    if (index < reader.holders.size()) std::erase(reader.holders[index], server);
  }
}

bool SnapshotHolders::any(Instant now) const {
  return std::ranges::any_of(readers_, [&](const auto& entry) { return now < entry.second.until; });
}

bool SnapshotHolders::need(const protocol::Shard& shard, protocol::ShardIndex index,
                           ServerId server, Instant now) const {
  return std::ranges::any_of(readers_, [&](const auto& entry) {
    const auto& [until, all] = entry.second;
    if (now >= until || all.empty()) return now < until;
    std::vector<ServerId> holders = all.at(index);
    std::erase_if(holders, [&](ServerId holder) { return shard.find_member(holder) == nullptr; });
    return holders == std::vector{server};
  });
}

}  // namespace farheap::coordinator
