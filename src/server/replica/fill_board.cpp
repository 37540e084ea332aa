#include "server/replica/fill_board.hpp"

#include <algorithm>

namespace farheap::server {

bool FillBoard::follow(const std::shared_ptr<HeapCopy>& heap, const protocol::HeapRecord& record,
                       protocol::ServerId self) {
  const std::lock_guard hold(mutex_);
  bool began = false;
  for (protocol::ShardIndex index = 0; index < heap->shard_count(); ++index) {
    const std::uint64_t generation = heap->shard(index).progress().generation;
    if (const auto running = fills_.find({record.heap, index}); running != fills_.end()) {
      if (running->second->generation == generation) continue;
      running->second->ended = true;
      fills_.erase(running);
    }
    const protocol::Member* member =
        record.removed ? nullptr : record.shards[index].find_member(self);
    if (member == nullptr || member->complete()) continue;
    const std::string* address = record.address_of(member->source);
    if (address == nullptr) continue;
    waiting_.emplace_back(new Fill{heap, index, *member, *address, generation});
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
    if (fill->only_mends) continue;
    reports.push_back(
        {name.first, name.second, fill->member.since, fill->member.source, fill->state});
  }
  return reports;
}

}  // namespace farheap::server
