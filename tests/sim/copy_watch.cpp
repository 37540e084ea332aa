#include "sim/copy_watch.hpp"

#include <algorithm>

#include "coordinator/state/spans.hpp"

namespace farheap::sim {

using protocol::Epoch;

bool CopyWatch::is_kept(protocol::ShardIndex index, protocol::Shard shard, Epoch idle_since) const {
  coordinator::bridge_idle_epochs(shard, idle_since, UINT64_MAX);
  return idle_since <= 1 || coordinator::covered(shard, std::bind_front(keeps_, index));
}

void CopyWatch::check(const protocol::HeapRecord& before, const protocol::HeapRecord& after) {
  if (stopped_) return doubts_.clear();
  for (protocol::ShardIndex index = 0; index < after.shards.size(); ++index) {
    const auto doubt = doubts_.find(index);
    const bool in_doubt = doubt != doubts_.end();
    if (coordinator::covered(after.shards[index], std::bind_front(keeps_, index))) {
      doubts_.erase(index);
      continue;
    }
    const bool is_new = before.heap != after.heap || before.shards.empty();
    const Epoch idle_since = in_doubt ? doubt->second.since : (is_new ? 1 : before.epoch);
    // A test has killed every copy.
    if (!is_new && !is_kept(index, before.shards[index], in_doubt ? idle_since : before.epoch + 1))
      continue;
    if (in_doubt && doubt->second.is_given_up && !is_new && before.shards[index].lost &&
        after.shards[index].lost && after.shards[index].ousted.empty()) {
      continue;
    }
    if (!is_kept(index, after.shards[index], idle_since)) {
      world_.violate(
          fmt::format("record {} gives up the last whole copy of shard {}", after.epoch, index));
    } else if (!in_doubt && after.owner_token != 0) {
      doubts_[index] = {idle_since, after.owner_epoch};
    }
  }
}

bool CopyWatch::is_beyond_telling(const protocol::HeapRecord& record,
                                  protocol::ShardIndex shard) const {
  const auto doubt = doubts_.find(shard);
  return doubt != doubts_.end() && record.shards[shard].lost &&
         record.owner_epoch > doubt->second.owner_epoch;
}

ShardSet CopyWatch::shards_in_doubt() const {
  ShardSet shards;
  for (const auto& [shard, doubt] : doubts_) shards.insert(shard);
  return shards;
}

bool CopyWatch::awaits_word(std::optional<Epoch> owner_epoch) const {
  return std::ranges::any_of(doubts_, [&](const auto& entry) {
    const Doubt& doubt = entry.second;
    return doubt.owner_epoch == owner_epoch.value_or(doubt.owner_epoch);
  });
}

}  // namespace farheap::sim
