#include "client/idle_witness.hpp"

#include <algorithm>
#include <utility>

namespace farheap::client {
namespace {

constexpr Duration kRetellPause = std::chrono::milliseconds(250);

}  // namespace

void IdleWitness::follow_record() {
  last_seen_.resize(context_.shard_count());
  for (protocol::ShardIndex index = 0; index < context_.shard_count(); ++index) {
    const protocol::Shard& shard = context_.record.shards[index];
    protocol::ServerId members = 0;
    for (const protocol::Member& member : shard.members) members ^= member.server;
    const auto [last_epoch, last_members] =
        std::exchange(last_seen_[index], {shard.epoch, members});
    if (shard.epoch == last_epoch) continue;
    const protocol::IdleEpochs idle{index, replicator_.idle_since(index), shard.epoch};
    const auto would_grow = [&](const protocol::OustedCopy& copy) {
      return copy.until >= idle.since && copy.until < idle.until;
    };
    const bool asked = members == last_members;
    const bool never_written = idle.since == 1 && !shard.settled();
    const bool is_news = never_written || std::ranges::any_of(shard.ousted, would_grow);
    if (asked || is_news) untold_.push_back(idle);
    if (is_news) context_.untold_shards.insert(index);
  }
}

void IdleWitness::advance() {
  if (untold_.empty() || !context_.due(tell_at_)) return;
  tell_at_ = Instant::max();
  const auto finish = [this, told = std::ssize(untold_)](const protocol::HeapReply& reply) {
    const bool heard = reply.verdict == protocol::Verdict::kOk;
    if (heard) untold_.erase(untold_.begin(), untold_.begin() + told);
    if (untold_.empty()) context_.untold_shards.clear();
    tell_at_ = context_.now + (heard ? Duration{} : kRetellPause);
  };
  coordinator_.ask(protocol::SavedNothing{.owner = coordinator_.ownership(), .shards = untold_},
                   finish);
}

}  // namespace farheap::client
