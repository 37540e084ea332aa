#include "server/replica/fill_board.hpp"

#include <algorithm>
#include <iterator>
#include <utility>

#include "protocol/disk_id.hpp"
#include "protocol/returned_copy.hpp"

namespace farheap::server {

bool FillBoard::follow(const std::shared_ptr<HeapCopy>& heap, const protocol::HeapRecord& record,
                       protocol::ServerId self) {
  const std::lock_guard hold(mutex_);
  bool began = false;
  bool any_ended = false;
  for (protocol::ShardIndex index = 0; index < heap->shard_count(); ++index) {
    const std::uint64_t generation = heap->shard(index).progress().generation;
    const Name name{record.heap, index};
    if (const auto running = fills_.find(name); running != fills_.end()) {
      if (running->second->generation == generation) continue;
      running->second->ended = any_ended = true;
      // No worker claims a fill that is done.
      if (running->second->state == protocol::FillState::kDone) {
        for (const Damage& damage : running->second->put_off) unmended_[name].push_back(damage);
      }
      fills_.erase(running);
    }
    const protocol::Member* member =
        record.removed ? nullptr : record.shards[index].find_member(self);
    const bool is_held = !record.removed && heap->shard(index).held() != nullptr;
    const bool is_complete = member != nullptr && member->complete();
    // An uneven shard may never be complete unless a server gives up its copy.
    if (!is_held || (!is_complete && may_be_uneven(record.shards[index]))) unmended_.erase(name);
    if (is_held && heap->shard(index).must_level_itself()) {
      fills_[name].reset(new Fill{.heap = heap,
                                  .shard = index,
                                  .generation = generation,
                                  .only_mends = true,
                                  .levels_tail = true,
                                  .pulled_all = true});
      enqueue(fills_[name]);
      began = true;
    }
    if (member == nullptr || !is_held) continue;
    const std::string* address = record.address_of(member->source);
    if (is_complete ? !unmended_.contains(name) : address == nullptr) continue;
    fills_[name].reset(
        new Fill{heap, index, *member, address != nullptr ? *address : "", generation});
    Fill& fill = *fills_[name];
    fill.only_mends = fill.pulled_all = is_complete;
    fill.may_read_ahead = record.shards[index].find_ousted(self) != nullptr;
    if (is_complete) fill.put_off = unmended_.at(name);
    enqueue(fills_[name]);
    began = true;
  }
  for (auto next = waiting_.begin(); any_ended && next != waiting_.end();) {
    std::erase_if(next->second, [](const Waiting& one) { return one.fill->ended.load(); });
    next = next->second.empty() ? waiting_.erase(next) : std::next(next);
  }
  any_ = !fills_.empty();
  return began;
}

void FillBoard::add(std::shared_ptr<Fill> fill) {
  const std::lock_guard hold(mutex_);
  if (fill->heap->shard(fill->shard).progress().generation != fill->generation) return;
  if (!fills_.try_emplace({fill->heap->id(), fill->shard}, fill).second) return;
  enqueue(std::move(fill));
  any_ = true;
}

void FillBoard::enqueue(std::shared_ptr<Fill> fill) {
  const protocol::ServerId server = fill->next_server();
  waiting_[server].push_back({++last_ticket_, std::move(fill)});
}

void FillBoard::remove(const Fill& fill) {
  const std::lock_guard hold(mutex_);
  if (fill.ended) return;
  fills_.erase({fill.heap->id(), fill.shard});
  if (!fill.levels_tail) unmended_.erase({fill.heap->id(), fill.shard});
  any_ = !fills_.empty();
}

std::shared_ptr<Fill> FillBoard::claim(absl::FunctionRef<bool(protocol::ServerId)> may_ask,
                                       absl::FunctionRef<bool(const Fill&)> suits) {
  const std::lock_guard hold(mutex_);
  auto queue = waiting_.end();
  std::deque<Waiting>::iterator oldest;
  for (auto next = waiting_.begin(); next != waiting_.end(); ++next) {
    if (!may_ask(next->first)) continue;
    const auto found =
        std::ranges::find_if(next->second, [&](const Waiting& one) { return suits(*one.fill); });
    if (found == next->second.end()) continue;
    if (queue != waiting_.end() && oldest->ticket < found->ticket) continue;
    queue = next;
    oldest = found;
  }
  if (queue == waiting_.end()) return nullptr;
  std::shared_ptr<Fill> fill = std::move(oldest->fill);
  queue->second.erase(oldest);
  if (queue->second.empty()) waiting_.erase(queue);
  return fill;
}

void FillBoard::put_back(std::shared_ptr<Fill> fill) {
  const std::lock_guard hold(mutex_);
  if (!fill->ended) enqueue(std::move(fill));
}

void FillBoard::mark_stalled(protocol::ServerId source) {
  const std::lock_guard hold(mutex_);
  for (const auto& [server, queue] : waiting_) {
    for (const auto& [ticket, fill] : queue) {
      if (fill->member.source == source) fill->state = protocol::FillState::kStalled;
    }
  }
}

void FillBoard::report(protocol::Heartbeat& beat) const {
  const std::lock_guard hold(mutex_);
  beat.fills.reserve(fills_.size());
  for (const auto& [name, fill] : fills_) {
    if (fill->levels_tail) continue;
    if (!fill->only_mends) {
      beat.fills.push_back(
          {name.first, name.second, fill->member.since, fill->member.source, fill->state});
    }
    if (fill->recorded_since != 0 && protocol::has_disk(fill->member.server))
      beat.copies[{name.first, name.second}].recorded_since = fill->recorded_since;
    if (fill->has_put_off || fill->only_mends)
      beat.copies[{name.first, name.second}].awaits_mend = true;
  }
  for (const auto& [name, damage] : unmended_)
    beat.copies[{name.first, name.second}].awaits_mend = true;
}

}  // namespace farheap::server
