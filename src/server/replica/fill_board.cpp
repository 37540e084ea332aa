#include "server/replica/fill_board.hpp"

#include <algorithm>

#include "protocol/damage_note.hpp"

namespace farheap::server {

bool FillBoard::follow(const std::shared_ptr<HeapCopy>& heap, const protocol::HeapRecord& record,
                       protocol::ServerId self) {
  const std::lock_guard hold(mutex_);
  bool began = false;
  for (protocol::ShardIndex index = 0; index < heap->shard_count(); ++index) {
    const std::uint64_t generation = heap->shard(index).progress().generation;
    std::deque<Damage> put_off;
    if (const auto running = fills_.find({record.heap, index}); running != fills_.end()) {
      if (running->second->generation == generation) continue;
      running->second->ended = true;
      // No worker claims a fill that is done.
      if (running->second->state == protocol::FillState::kDone) put_off = running->second->put_off;
      fills_.erase(running);
    }
    const protocol::Member* member =
        record.removed ? nullptr : record.shards[index].find_member(self);
    if (member == nullptr || heap->shard(index).held() == nullptr) continue;
    const std::string* address = record.address_of(member->source);
    if (member->complete() ? put_off.empty() : address == nullptr) continue;
    Fill& fill = *waiting_.emplace_back(
        new Fill{heap, index, *member, address != nullptr ? *address : "", generation});
    fill.only_mends = fill.pulled_all = member->complete();
    fill.has_put_off = !put_off.empty();
    fill.put_off = std::move(put_off);
    fills_[{record.heap, index}] = waiting_.back();
    began = true;
  }
  std::erase_if(waiting_, [](const auto& fill) { return fill->ended.load(); });
  any_ = !fills_.empty();
  return began;
}

void FillBoard::add(std::shared_ptr<Fill> fill) {
  const std::lock_guard hold(mutex_);
  if (fill->heap->shard(fill->shard).progress().generation != fill->generation) return;
  if (!fills_.try_emplace({fill->heap->id(), fill->shard}, fill).second) return;
  waiting_.push_back(std::move(fill));
  any_ = true;
}

void FillBoard::remove(const Fill& fill) {
  const std::lock_guard hold(mutex_);
  if (!fill.ended) fills_.erase({fill.heap->id(), fill.shard});
  any_ = !fills_.empty();
}

std::shared_ptr<Fill> FillBoard::claim(absl::FunctionRef<bool(const Fill&)> suits) {
  const std::lock_guard hold(mutex_);
  const auto found = std::ranges::find_if(waiting_, [&](const auto& fill) { return suits(*fill); });
  if (found == waiting_.end()) return nullptr;
  std::shared_ptr<Fill> fill = std::move(*found);
  waiting_.erase(found);
  return fill;
}

void FillBoard::put_back(std::shared_ptr<Fill> fill) {
  const std::lock_guard hold(mutex_);
  if (!fill->ended) waiting_.push_back(std::move(fill));
}

void FillBoard::mark_stalled(protocol::ServerId source) {
  const std::lock_guard hold(mutex_);
  for (const auto& fill : waiting_) {
    if (fill->member.source == source) fill->state = protocol::FillState::kStalled;
  }
}

std::vector<protocol::FillReport> FillBoard::reports() const {
  std::vector<protocol::FillReport> reports;
  const std::lock_guard hold(mutex_);
  reports.reserve(fills_.size());
  for (const auto& [name, fill] : fills_) {
    if (!fill->only_mends) {
      reports.push_back(
          {name.first, name.second, fill->member.since, fill->member.source, fill->state});
    }
    if (fill->has_put_off) reports.push_back(protocol::damage_note(name.first, name.second));
  }
  return reports;
}

}  // namespace farheap::server
