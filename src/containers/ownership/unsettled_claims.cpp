#include "containers/ownership/unsettled_claims.hpp"
#include "runtime/interface/abandoned_calls.hpp"

#include <algorithm>
#include <mutex>

namespace farheap::containers {

template <class Change>
void UnsettledClaims::update(std::uint64_t object, Change change) {
  Shard& shard = shard_of(object);
  const std::lock_guard lock(shard.lock);
  const auto found = shard.objects.try_emplace(object).first;
  Object& entry = found->second;
  change(entry);
  if (entry.open_moves == 0 && entry.extras == 0 && entry.frees == 0) shard.objects.erase(found);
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

bool UnsettledClaims::try_add_extra(const detail::Claim& claim) {
  bool added = false;
  update(claim.id.number, [&](Object& entry) {
    added = entry.frees == 0;
    if (!added) return;
    ++entry.extras;
    entry.has_unique_extra |= claim.sharing != detail::Sharing::kShared;
  });
  return added;
}

bool UnsettledClaims::has_extra_to_count(std::uint64_t object) {
  bool has = false;
  update(object, [&](const Object& entry) { has = entry.extras != 0 && !entry.has_unique_extra; });
  return has;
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

bool UnsettledClaims::Object::try_absorb(const detail::Claim& claim) {
  if (open_moves == 0 && extras == 0) return false;
  if (open_moves != 0) {
    waiting.push_back(claim);
  } else if (!has_unique_extra || claim.sharing != detail::Sharing::kShared) {
    --extras;
  }
  return true;
}

bool UnsettledClaims::try_absorb(const detail::Claim& claim) {
  if (!shard_of(claim.id.number).has_any) return false;
  bool absorbed = false;
  update(claim.id.number, [&](Object& entry) { absorbed = entry.try_absorb(claim); });
  return absorbed;
}

void UnsettledClaims::absorb_or_free(const detail::Claim& claim, FunctionRef<void()> free) {
  const std::uint64_t object = claim.id.number;
  bool absorbed = false;
  update(object, [&](Object& entry) {
    absorbed = entry.try_absorb(claim);
    if (!absorbed) ++entry.frees;
  });
  if (absorbed) return;
  runtime::CallCleanup end([&] { update(object, [](Object& entry) { --entry.frees; }); });
  free();
}

bool UnsettledClaims::is_being_freed(std::uint64_t object) {
  bool is_freed = false;
  update(object, [&](const Object& entry) { is_freed = entry.frees != 0; });
  return is_freed;
}

}  // namespace farheap::containers
