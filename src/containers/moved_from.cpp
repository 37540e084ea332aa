#include "containers/moved_from.hpp"

#include <functional>
#include <mutex>

#include "base/fork.hpp"

namespace farheap::containers {

namespace {

// A `UniquePtr` may have become a `SharedPtr` on its way.
bool may_have_come_from(detail::MoveSource kind, detail::Sharing sharing) {
  using enum detail::MoveSource;
  return kind == kUniquePtr || (kind == kUniqueField) == (sharing != detail::Sharing::kShared);
}

}  // namespace

MovedFrom::Update MovedFrom::begin(const Update* around) {
  const std::uint64_t now = ++time_;
  return {around != nullptr ? around->outermost : now, now};
}

void MovedFrom::end(const Update& update) {
  if (update.start != update.outermost) return;
  const std::lock_guard lock(lock_);
  auto at = sources_.lower_bound({update.outermost, ObjectId(), 0});
  while (at != sources_.end() && std::get<0>(at->first) == update.outermost) at = erase(at);
}

void MovedFrom::note(const Update& update, const Source& source) {
  forget(*source.content);
  const Move move{update.outermost, detail::object_of(*source.content), ++time_};
  const std::lock_guard lock(lock_);
  sources_.emplace(move, source);
  moves_.emplace(source.content, move);
  ++count_near(source.content);
}

void MovedFrom::forget(const ObjectId& source) {
  if (count_near(&source) != 0) forget_all_in(std::as_bytes(std::span(&source, 1)));
}

void MovedFrom::forget_all_in(std::span<const std::byte> bytes) {
  if (bytes.empty()) return;
  const void* const end = bytes.data() + bytes.size();
  const std::lock_guard lock(lock_);
  for (auto at = moves_.lower_bound(bytes.data());
       at != moves_.end() && std::less()(at->first, end); at = moves_.lower_bound(bytes.data())) {
    erase(sources_.find(at->second));
  }
}

void MovedFrom::give_back(const Update& update, const detail::Claim& claim,
                          const std::shared_ptr<LocalClaim>& local) {
  std::unique_lock lock(lock_);
  const auto last = sources_.lower_bound({update.outermost, claim.id, UINT64_MAX});
  auto last_swapped = last;
  for (auto at = sources_.lower_bound({update.outermost, claim.id, update.start}); at != last;
       ++at) {
    const auto [content, kind, take_back, is_swapped] = at->second;
    if (!may_have_come_from(kind, claim.sharing)) continue;
    if (is_swapped) last_swapped = at;
    if (content->number != 0) continue;
    if (take_back.call != nullptr) {
      if (!local || !local->try_take(local->claim().opening)) continue;
      take_back.call(take_back.pointer, local->claim());
    } else if (local) {
      attach_local_claim(local, *content);
    } else {
      *content = claim.id;
    }
    erase(at);
    return;
  }
  if (last_swapped == last || !local) return;
  ObjectId& swapped = *last_swapped->second.content;
  erase(last_swapped);
  lock.unlock();
  const std::shared_ptr<LocalClaim> displaced = detach_local_claim(swapped);
  if (!displaced) return;  // It has been stored since.
  attach_local_claim(local, swapped);
  give_back(update, displaced->claim(), displaced);
}

std::atomic<std::uint32_t>& MovedFrom::count_near(const ObjectId* source) {
  return counts_[std::hash<const ObjectId*>()(source) % counts_.size()];
}

MovedFrom::Sources::iterator MovedFrom::erase(Sources::iterator source) {
  --count_near(source->second.content);
  moves_.erase(source->second.content);
  return sources_.erase(source);
}

}  // namespace farheap::containers

namespace farheap::detail {

void forget_move_from(const ObjectId& source) noexcept {
  per_process<containers::MovedFrom>().forget(source);
}

void forget_moves_from(std::span<const std::byte> fields) noexcept {
  per_process<containers::MovedFrom>().forget_all_in(fields);
}

}  // namespace farheap::detail
