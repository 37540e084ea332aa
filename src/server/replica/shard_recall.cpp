// How a recalled copy levels its own tail, so that it can be a member again with its data.
//
// No owner levels a released copy, so its tail may hold an earlier owner's write that was never
// saved. A complete member has every write that was. The copy therefore gives up each write of its
// tail that such a member has neither got nor replaced, and takes the member's state of that key.
//
// It gives up no saved write, and calls itself level only once every write of its tail has been
// compared under the present owner and shard epoch.
#include <mutex>

#include "protocol/released_copy.hpp"
#include "server/replica/shard_copy.hpp"

namespace farheap::server {

void ShardCopy::follow_recall(const protocol::Shard& shard, protocol::Epoch owner_epoch,
                              protocol::ServerId self) {
  const protocol::OustedCopy* own = shard.find_ousted(self);
  const bool is_recalled = own != nullptr && protocol::is_recalled(*own);
  const bool has_new_epochs = shard.epoch != epochs_.shard || owner_epoch != epochs_.owner;
  if (std::exchange(is_recalled_, is_recalled) == is_recalled && !(is_recalled && has_new_epochs))
    return;
  begin_generation();
  has_compared_tail_ = false;
}

protocol::Epoch ShardCopy::level_through() {
  const std::lock_guard hold(lock_);
  if (standing_ != Standing::kCurrent) return 0;
  if (newest_ <= saved_) return UINT64_MAX;
  return has_compared_tail_ ? epochs_.owner : saved_.owner_epoch;
}

bool ShardCopy::must_level_itself() {
  const protocol::Epoch through = level_through();
  const std::lock_guard hold(lock_);
  return is_recalled_ && tables_ && through < epochs_.owner;
}

std::deque<Damage> ShardCopy::list_tail(Lane& lane) {
  std::deque<Damage> writes;
  std::optional<std::uint64_t> cursor;
  if (held() == nullptr) return writes;
  read_newer(lane, progress().saved, cursor,
             [&](protocol::ContainerId container, const Object& object) {
               const std::uint64_t hash = hash_of(container, object.key());
               writes.push_back({container, {hash, hash}, object.version()});
               return true;
             });
  return writes;
}

Applied ShardCopy::give_up_write(Lane& lane, std::uint64_t generation, const Damage& write,
                                 std::span<const ContainerWrite> theirs) {
  const std::lock_guard hold(lock_);
  if (generation != generation_) return {protocol::DataStatus::kStale};
  for (const HashedObject& own : list_objects(write.container, write.hashes)) {
    if (own.object->version() != write.version) continue;
    const ContainerWrite* newest = nullptr;
    for (const ContainerWrite& other : theirs) {
      if (other.write.key != own.object->key()) continue;
      if (newest == nullptr || other.write.version > newest->write.version) newest = &other;
    }
    if (newest != nullptr && newest->write.version >= write.version) return {};
    // The member may have saved a drop and forgotten it, or never have got it.
    if (write.container == protocol::kDropsContainer) return {protocol::DataStatus::kNotServed};
    return put_back(lane, write.container, own, newest);
  }
  return {};
}

void ShardCopy::note_tail_compared(std::uint64_t generation) {
  const std::lock_guard hold(lock_);
  if (generation == generation_) has_compared_tail_ = true;
}

}  // namespace farheap::server
