#include "containers/ownership/local_claims.hpp"

#include <absl/container/btree_map.h>

#include <array>
#include <cstddef>
#include <mutex>
#include <utility>

#include "base/fork.hpp"
#include "base/spin_lock.hpp"
#include "containers/ownership/open_build.hpp"
#include "farheap/detail/codec_calls.hpp"

namespace farheap::containers {
namespace {

constexpr std::size_t kLocalClaimShards = 61;

/// Its object, and its address.
using FieldKey = std::pair<ObjectId, std::uintptr_t>;

struct alignas(kCacheLineBytes) LocalClaimShard {
  /// No claim may end under it.
  SpinLock lock;
  absl::btree_map<FieldKey, std::shared_ptr<LocalClaim>> fields;
};

constinit std::atomic<bool> any_local_claim_made{false};

FieldKey key_of_field(const ObjectId& field) {
  return {detail::object_of(field), reinterpret_cast<std::uintptr_t>(&field)};
}

LocalClaimShard& local_claims_on(ObjectId object) {
  using Shards = std::array<LocalClaimShard, kLocalClaimShards>;
  return per_process<Shards>()[object.number % kLocalClaimShards];
}

}  // namespace

void attach_local_claim(std::shared_ptr<LocalClaim> local, ObjectId& field) {
  if (!any_local_claim_made) any_local_claim_made = true;
  if (OpenBuild* const build = OpenBuild::find()) build->keep(local);
  field = local->claim().id;
  LocalClaimShard& shard = local_claims_on(field);
  const std::lock_guard lock(shard.lock);
  shard.fields[key_of_field(field)].swap(local);
  field.number |= detail::kLocalBit;
}

std::shared_ptr<LocalClaim> find_local_claim(const ObjectId& field) {
  if (!detail::may_have_claim(field)) return nullptr;
  LocalClaimShard& shard = local_claims_on(detail::object_of(field));
  const std::lock_guard lock(shard.lock);
  const auto found = shard.fields.find(key_of_field(field));
  return found == shard.fields.end() ? nullptr : found->second;
}

std::shared_ptr<LocalClaim> detach_local_claim(ObjectId& field) {
  if (!detail::may_have_claim(field)) return nullptr;
  field = detail::object_of(field);
  LocalClaimShard& shard = local_claims_on(field);
  const std::lock_guard lock(shard.lock);
  auto found = shard.fields.extract(key_of_field(field));
  return found.empty() ? nullptr : std::move(found.mapped());
}

bool has_had_local_claims() { return any_local_claim_made; }

bool is_held_locally(ObjectId object) {
  LocalClaimShard& shard = local_claims_on(object);
  const std::lock_guard lock(shard.lock);
  for (auto at = shard.fields.lower_bound({object, 0});
       at != shard.fields.end() && at->first.first == object; ++at) {
    if (at->second->state() != LocalClaim::State::kSpent) return true;
  }
  return false;
}

}  // namespace farheap::containers

namespace farheap::detail {

void hold_claim(const Claim& claim, ObjectId& to) {
  using containers::LocalClaim;
  to = claim.id;
  if (claim.id.number == 0 || CodecCall::step() == CodecStep::kDecode) return;
  containers::attach_local_claim(std::make_shared<LocalClaim>(claim, LocalClaim::State::kHeld), to);
}

void copy_claim(const ObjectId& from, ObjectId& to) noexcept {
  to = object_of(from);
  if (auto local = containers::find_local_claim(from))
    containers::attach_local_claim(std::move(local), to);
}

void leave_claim(ObjectId& field) noexcept { containers::detach_local_claim(field); }

void end_local_claim(ObjectId& field) noexcept {
  const auto local = containers::detach_local_claim(field);
  if (local && local->try_take(local->claim().opening)) give_up_quietly(local->claim());
}

ClaimsInTransit::~ClaimsInTransit() {
  for (auto& [object, field] : fields_) leave_claim(field);
}

void ClaimsInTransit::add(const ObjectId& from) {
  if (may_have_claim(from)) copy_claim(from, fields_.emplace(object_of(from), ObjectId())->second);
}

void ClaimsInTransit::give(ObjectId& to) noexcept {
  const ObjectId object = object_of(to);
  const auto found = fields_.lower_bound(object);
  if (found == fields_.end() || found->first != object) return;
  copy_claim(found->second, to);
  leave_claim(found->second);
  fields_.erase(found);
}

}  // namespace farheap::detail
