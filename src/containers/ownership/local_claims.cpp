#include "containers/ownership/local_claims.hpp"

#include <absl/container/btree_map.h>
#include <absl/hash/hash.h>

#include <algorithm>
#include <array>
#include <cstddef>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <span>
#include <utility>
#include <vector>

#include "base/check.hpp"
#include "base/fork.hpp"
#include "base/pause_point.hpp"
#include "base/spin_lock.hpp"
#include "containers/ownership/kept_names.hpp"
#include "containers/ownership/moved_from.hpp"
#include "containers/ownership/open_build.hpp"
#include "farheap/detail/codec_calls.hpp"
#include "farheap/ptr.hpp"
#include "runtime/api/open_heaps.hpp"
#include "runtime/catalog/catalog.hpp"
#include "runtime/interface/caller.hpp"
#include "runtime/interface/open_heap.hpp"
#include "runtime/interface/space.hpp"

namespace farheap::containers {
namespace {

constexpr std::size_t kLocalClaimShards = 61;
constexpr std::size_t kLanesOfShard = 16;

/// Its object, and its address.
using FieldKey = std::pair<ObjectId, std::uintptr_t>;

struct alignas(kCacheLineBytes) FieldLane {
  /// No claim may end under it.
  SpinLock lock;
  absl::btree_map<FieldKey, LocalField> fields;
};

/// Threads that copy fields of one object use different lanes. Locking the shard locks them all.
struct LocalClaimShard {
  using Inherited = absl::btree_map<ObjectId, detail::Claim>;

  void lock() {
    for (FieldLane& lane : lanes) lane.lock.lock();
  }
  void unlock() {
    for (FieldLane& lane : lanes) lane.lock.unlock();
  }
  /// Threads' stacks lie megabytes apart, as do their arenas.
  FieldLane& lane_of(const ObjectId& field) {
    return lanes[absl::HashOf(reinterpret_cast<std::uintptr_t>(&field) >> 21) % kLanesOfShard];
  }
  /// It counts no further than two.
  int few_fields_on(ObjectId object) const {
    int count = 0;
    for (const FieldLane& lane : lanes) {
      if (lane.fields.empty()) continue;
      for (auto at = lane.fields.lower_bound({object, 0});
           count < 2 && at != lane.fields.end() && at->first.first == object; ++at)
        ++count;
    }
    return count;
  }
  Inherited::iterator find_inherited(const detail::Claim& like) {
    const auto found = inherited.find(like.id);
    if (found == inherited.end()) return found;
    const detail::Claim& claim = found->second;
    return claim.sharing == like.sharing && claim.opening == like.opening ? found : inherited.end();
  }
  /// A close reports these, as it does any claim that is not stored.
  void add_inherited(const detail::Claim& claim) {
    // Another is void, or would free it again.
    if (const auto other = inherited.find(claim.id); other != inherited.end())
      take_inherited(other);
    inherited.emplace(claim.id, claim);
    detail::count_unstored_claims(claim.id, claim.opening, 1);
  }
  detail::Claim take_inherited(Inherited::iterator found) {
    const detail::Claim claim = inherited.extract(found).mapped();
    detail::count_unstored_claims(claim.id, claim.opening, -1);
    return claim;
  }

  std::array<FieldLane, kLanesOfShard> lanes;
  /// Each of these objects has a field above. Any lane's lock is enough to read it.
  Inherited inherited;
};
using LocalClaimShards = std::array<LocalClaimShard, kLocalClaimShards>;

constinit std::atomic<bool> any_local_claim_made{false};

FieldKey key_of_field(const ObjectId& field) {
  return {detail::object_of(field), reinterpret_cast<std::uintptr_t>(&field)};
}

LocalClaimShard& local_claims_on(ObjectId object) {
  return per_process<LocalClaimShards>()[object.number % kLocalClaimShards];
}

void enter_local_field(ObjectId object, LocalField entry, ObjectId& field) {
  field = object;
  FieldLane& lane = local_claims_on(object).lane_of(field);
  const std::lock_guard lock(lane.lock);
  std::swap(lane.fields[key_of_field(field)], entry);
  field.number |= detail::kLocalBit;
}

std::set<std::uint64_t> ids_of_named_heap(std::uint64_t heap) {
  std::set<std::uint64_t> ids;
  for (LocalClaimShard& shard : per_process<LocalClaimShards>()) {
    for (FieldLane& lane : shard.lanes) {
      const std::lock_guard lock(lane.lock);
      for (const auto& [key, field] : lane.fields) ids.insert(key.first.heap);
    }
  }
  std::erase_if(ids, [&](std::uint64_t id) { return !runtime::is_same_heap(id, heap); });
  return ids;
}

void end_librarys_names(std::uint64_t heap) {
  const std::set<std::uint64_t> ids = ids_of_named_heap(heap);
  std::vector<detail::Claim> unnamed;
  for (LocalClaimShard& shard : per_process<LocalClaimShards>()) {
    const std::lock_guard lock(shard);
    for (FieldLane& lane : shard.lanes) {
      absl::erase_if(lane.fields, [&](const auto& entry) {
        const auto& [key, field] = entry;
        return field.ends_at_close && !field.claim && ids.contains(key.first.heap);
      });
    }
    const std::size_t first = unnamed.size();
    for (const auto& [object, claim] : shard.inherited) {
      if (shard.few_fields_on(object) == 0) unnamed.push_back(claim);
    }
    for (const detail::Claim& claim : std::span(unnamed).subspan(first))
      shard.take_inherited(shard.inherited.find(claim.id));
  }
  detail::give_up_quietly(unnamed);
}

}  // namespace

LocalClaim::LocalClaim(const detail::Claim& claim, State state, bool was_inherited)
    : claim_(claim), made_at_(per_process<MovedFrom>().now()), was_inherited_(was_inherited) {
  set(state);
}

void LocalClaim::set(State state) {
  const bool was_held = state_.exchange(state) == State::kHeld;
  if (was_held != (state == State::kHeld))
    detail::count_unstored_claims(claim_.id, claim_.opening, was_held ? -1 : 1);
}

bool LocalClaim::try_take(detail::Opening opening) {
  State held = State::kHeld;
  if (claim_.opening != opening || !state_.compare_exchange_strong(held, State::kSpent))
    return false;
  detail::count_unstored_claims(claim_.id, opening, -1);
  return true;
}

FieldAge FieldAge::now() {
  const std::uint64_t time = per_process<MovedFrom>().now();
  return {time, time};
}

KeptName::KeptName(ObjectId object) { attach_name(object, field_); }

void attach_local_claim(std::shared_ptr<LocalClaim> local, ObjectId& field, FieldAge age) {
  if (!any_local_claim_made) any_local_claim_made = true;
  if (OpenBuild* const build = OpenBuild::find()) build->keep(local);
  const ObjectId object = local->claim().id;
  enter_local_field(object, {std::move(local), age}, field);
}

void attach_name(ObjectId object, ObjectId& field, FieldAge age) {
  enter_local_field(object, {nullptr, age}, field);
  const runtime::Caller* const caller = runtime::running_caller;
  if (caller != nullptr && caller->group() != nullptr) caller->group()->note_named_object();
}

std::optional<LocalField> find_local_field(const ObjectId& field) {
  if (!detail::may_have_claim(field)) return std::nullopt;
  FieldLane& lane = local_claims_on(detail::object_of(field)).lane_of(field);
  const std::lock_guard lock(lane.lock);
  const auto found = lane.fields.find(key_of_field(field));
  if (found == lane.fields.end()) return std::nullopt;
  return found->second;
}

std::shared_ptr<LocalClaim> find_local_claim(const ObjectId& field) {
  std::optional<LocalField> found = find_local_field(field);
  return found ? std::move(found->claim) : nullptr;
}

std::shared_ptr<LocalClaim> detach_local_claim(ObjectId& field) {
  if (!detail::may_have_claim(field)) return nullptr;
  field = detail::object_of(field);
  LocalClaimShard& shard = local_claims_on(field);
  FieldLane& lane = shard.lane_of(field);
  if (const std::lock_guard lock(lane.lock); !shard.inherited.contains(field)) {
    auto found = lane.fields.extract(key_of_field(field));
    return found.empty() ? nullptr : std::move(found.mapped().claim);
  }
  std::unique_lock lock(shard);
  auto found = lane.fields.extract(key_of_field(field));
  if (found.empty()) return nullptr;
  if (shard.inherited.contains(field) && shard.few_fields_on(field) == 0) {
    const detail::Claim claim = shard.take_inherited(shard.inherited.find(field));
    lock.unlock();
    detail::give_up_quietly(claim);
  }
  return std::move(found.mapped().claim);
}

// In one step, so that the object is never without the name.
bool move_local_field(ObjectId& from, ObjectId& to) {
  const bool may_be_listed = detail::may_have_claim(from);
  const FieldKey old_key = key_of_field(from);
  from = {};
  to = old_key.first;
  if (!may_be_listed) return false;
  LocalClaimShard& shard = local_claims_on(to);
  FieldLane* const source = &shard.lane_of(from);
  FieldLane* const target = &shard.lane_of(to);
  std::unique_lock first(std::min(source, target)->lock);
  std::unique_lock second(std::max(source, target)->lock, std::defer_lock);
  if (source != target) second.lock();
  auto found = source->fields.extract(old_key);
  if (found.empty()) return false;
  const std::shared_ptr<LocalClaim> local = found.mapped().claim;
  std::swap(found.mapped(), target->fields[key_of_field(to)]);
  to.number |= detail::kLocalBit;
  first.unlock();
  if (second) second.unlock();
  if (OpenBuild* const build = OpenBuild::find(); build != nullptr && local) build->keep(local);
  return local != nullptr;
}

bool try_leave_to_heirs(const detail::Claim& claim) {
  name_in_waiting_runs(claim.id);
  LocalClaimShard& shard = local_claims_on(claim.id);
  std::unique_lock lock(shard);
  if (shard.few_fields_on(claim.id) == 0) return false;
  lock.unlock();
  pause_point("owners.inheriting");
  runtime::OpenHeap& heap = unwrap(detail::objects_of(claim.id.heap)).heap();
  heap.catalog().note_inheritance(&end_librarys_names);
  lock.lock();
  if (shard.few_fields_on(claim.id) == 0) return false;
  any_local_claim_made = true;
  shard.add_inherited(claim);
  return true;
}

bool has_inherited(const detail::Claim& like) {
  LocalClaimShard& shard = local_claims_on(like.id);
  const std::lock_guard lock(shard.lane_of(like.id).lock);
  return shard.find_inherited(like) != shard.inherited.end();
}

bool try_take_inherited(const detail::Claim& like) {
  LocalClaimShard& shard = local_claims_on(like.id);
  const std::lock_guard lock(shard);
  const auto found = shard.find_inherited(like);
  if (found == shard.inherited.end()) return false;
  FARHEAP_CHECK(shard.few_fields_on(like.id) != 0);
  shard.take_inherited(found);
  return true;
}

int count_few_names(ObjectId object) {
  LocalClaimShard& shard = local_claims_on(object);
  const std::lock_guard lock(shard);
  return shard.few_fields_on(object);
}

bool has_had_local_claims() { return any_local_claim_made; }

bool is_held_locally(ObjectId object) {
  LocalClaimShard& shard = local_claims_on(object);
  const std::lock_guard lock(shard);
  for (const FieldLane& lane : shard.lanes) {
    for (auto at = lane.fields.lower_bound({object, 0});
         at != lane.fields.end() && at->first.first == object; ++at) {
      const LocalClaim* const local = at->second.claim.get();
      if (local != nullptr && local->state() != LocalClaim::State::kSpent) return true;
    }
  }
  return shard.inherited.contains(object);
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
  containers::FieldAge age = containers::FieldAge::now();
  if (auto source = containers::find_local_field(from)) {
    age.read_at = source->age.read_at;
    if (source->claim) return containers::attach_local_claim(std::move(source->claim), to, age);
  }
  if (CodecCall::step() == CodecStep::kDecode) return;
  pause_point("owners.naming");
  containers::attach_name(to, to, age);
}

void name_object(ObjectId& field) noexcept {
  if (CodecCall::step() != CodecStep::kDecode && !containers::find_local_claim(field))
    containers::attach_name(object_of(field), field);
}

void keep_only_until_close(const ObjectId& field) noexcept {
  containers::FieldLane& lane = containers::local_claims_on(object_of(field)).lane_of(field);
  const std::lock_guard lock(lane.lock);
  const auto found = lane.fields.find(containers::key_of_field(field));
  if (found != lane.fields.end()) found->second.ends_at_close = true;
}

void leave_claim(ObjectId& field) noexcept { containers::detach_local_claim(field); }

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
