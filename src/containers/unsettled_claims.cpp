#include "containers/unsettled_claims.hpp"

#include <algorithm>
#include <mutex>

namespace farheap::containers {

template <class Change>
void UnsettledClaims::update(std::uint64_t object, Change change) {
  Shard& shard = shard_of(object);
  const std::lock_guard lock(shard.lock);
  const auto found = shard.objects.try_emplace(object).first;
  change(found->second);
  if (found->second.open_moves == 0 && found->second.extras == 0) shard.objects.erase(found);
  shard.has_any.store(!shard.objects.empty(), std::memory_order_release);
}

void UnsettledClaims::open_move(std::uint64_t object) {
  update(object, [](Object& entry) { ++entry.open_moves; });
}

void UnsettledClaims::close_move(std::uint64_t object, std::vector<detail::Claim>& to_end) {
  update(object, [&](Object& entry) {
    if (entry.open_moves != 0) --entry.open_moves;
    if (entry.open_moves != 0) return;
    to_end.insert(to_end.end(), entry.waiting.begin(), entry.waiting.end());
    entry.waiting.clear();
  });
}

void UnsettledClaims::add_extra(std::uint64_t object) {
  update(object, [](Object& entry) { ++entry.extras; });
}

std::uint32_t UnsettledClaims::extras(std::uint64_t object) {
  std::uint32_t count = 0;
  if (shard_of(object).has_any) update(object, [&](const Object& entry) { count = entry.extras; });
  return count;
}

void UnsettledClaims::remove_extras(std::uint64_t object, std::uint32_t count) {
  update(object, [&](Object& entry) { entry.extras -= std::min(entry.extras, count); });
}

bool UnsettledClaims::has(std::uint64_t object) {
  Shard& shard = shard_of(object);
  if (!shard.has_any) return false;
  const std::lock_guard lock(shard.lock);
  return shard.objects.contains(object);
}

bool UnsettledClaims::try_absorb(const detail::Claim& claim) {
  if (!shard_of(claim.id.number).has_any) return false;
  bool absorbed = true;
  update(claim.id.number, [&](Object& entry) {
    if (entry.open_moves != 0) {
      entry.waiting.push_back(claim);
    } else if (entry.extras != 0) {
      --entry.extras;
    } else {
      absorbed = false;
    }
  });
  return absorbed;
}

}  // namespace farheap::containers
