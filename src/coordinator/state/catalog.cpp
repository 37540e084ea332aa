#include "coordinator/state/catalog.hpp"

#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>
#include <fmt/core.h>

#include <algorithm>
#include <set>

#include "base/check.hpp"
#include "coordinator/state/pool.hpp"
#include "coordinator/state/shard_invariants.hpp"
#include "coordinator/state/spans.hpp"
#include "farheap/errors.hpp"
#include "protocol/disk_id.hpp"
#include "protocol/handed_record.hpp"
#include "protocol/published_heap.hpp"
#include "protocol/released_copy.hpp"

namespace farheap::coordinator {
namespace {

using protocol::Member;
using protocol::Shard;

// The digit is the version of the value's format.
constexpr const char* kHeapKey = "heap1/";
constexpr const char* kQuotaKey = "quota1/";
constexpr const char* kDrainKey = "drain1/";

// etcd takes 128 operations and 1.5 MiB in a transaction, and the claim is one of them.
constexpr std::size_t kBatchEntries = 120;
constexpr std::size_t kBatchBytes = std::size_t{768} << 10;
/// Records of removed heaps stay, so that a server that slept through a removal cannot undo it.
/// As many again are kept of those that a holder has missed, so that churn does not push them out.
constexpr std::size_t kRemovedHeapsKept = 10'000;

template <class Visit>
void for_each_holder(const Shard& shard, Visit visit) {
  for (const Member& member : shard.members) visit(member.server);
  for (const protocol::OustedCopy& copy : shard.ousted) visit(copy.server);
}

bool same_members(const Shard& one, const Shard& other) {
  return std::ranges::is_permutation(one.members, other.members, {}, &Member::server,
                                     &Member::server);
}

/// A merge is listed as its fill begins, and taken off as that ends. The repairer puts back one
/// that is done.
void follow_merges(Heap& heap, ShardIndex index, const Shard& after) {
  const Shard& before = heap.record.shards[index];
  std::erase_if(heap.merges, [&](const Merge& merge) {
    return merge.shard == index &&
           (after.find_member(merge.member) == nullptr ||
            earliest_held(after, merge.member) > earliest_held(before, merge.member) ||
            after.find_member(merge.source) != nullptr || !after.holds(merge.source));
  });
  for (const Member& member : after.members) {
    const Member* earlier = before.find_member(member.server);
    if (earlier != nullptr && *earlier == member) continue;
    if (earlier != nullptr) heap.merges.erase({index, member.server, earlier->source});
    if (member.source != 0 && after.find_member(member.source) == nullptr)
      heap.merges.insert({index, member.server, member.source});
  }
}

/// For a record that is being published, and that the server is not sent.
void note_absence(Heap& heap, const Server& server, const HeapRecord& record) {
  if (heap.absence_of(server) == nullptr) {
    heap.absences[server.id()] = {.audible_since = server.audible_since,
                                  .first_unseen = heap.seen_through + 1};
  }
  Absence& absence = heap.absences.at(server.id());
  for (ShardIndex index = 0; index < record.shards.size(); ++index) {
    const Shard& shard = record.shards[index];
    if (shard.epoch >= absence.first_unseen && shard.find_member(server.id()) != nullptr) {
      absence.stalled_since.try_emplace(index, shard.epoch);
    } else {
      absence.stalled_since.erase(index);
    }
  }
}

}  // namespace

bool well_formed(const HeapRecord& record) {
  bool sound = record.heap != 0 && record.removed == record.shards.empty() &&
               (!protocol::is_published(record) || record.owner_token == 0);
  for (const Shard& shard : record.shards) {
    sound = sound && shard.members.size() >= 2;
    for_each_holder(shard, [&](ServerId id) { sound = sound && record.address_of(id) != nullptr; });
  }
  return sound;
}

Duration Streak::extend(Instant now) {
  if (!active(now)) first_ = now;
  last_ = now;
  return now - first_;
}

bool Heap::had_trouble_with(ServerId server, Duration within, Instant now) const {
  const auto lately = [&](const std::map<ServerId, Streak>& streaks) {
    const auto found = streaks.find(server);
    return found != streaks.end() && found->second.within(within, now);
  };
  return lately(complaints) || lately(stalls) || lately(slow_reports);
}

Epoch Heap::ownerless_since() const {
  const bool was_closed = draft ? closed_before_draft : record.owner_token == 0;
  const Epoch since = next_epoch() - (was_closed ? 1 : 0);
  return owner_link == 0 ? std::min(since, owner_seen_through + 1) : since;
}

Epoch Heap::first_unseen_by(const Server& server) const {
  const Absence* absence = absence_of(server);
  return absence != nullptr ? absence->first_unseen : seen_through + 1;
}

const Absence* Heap::absence_of(const Server& server) const {
  const auto found = absences.find(server.id());
  const bool lasts = found != absences.end() && found->second.audible_since == server.audible_since;
  return lasts ? &found->second : nullptr;
}

Catalog::Catalog(Roster& roster, const DisputedHeaps& disputed, const FrozenHeaps& frozen,
                 Actions& actions, std::mt19937_64& random)
    : roster_(roster), disputed_(disputed), frozen_(frozen), actions_(actions), random_(random) {}

void Catalog::load(const std::vector<StoreEntry>& entries, Instant now) {
  for (const StoreEntry& entry : entries) {
    absl::string_view key = entry.key;
    std::uint64_t number = 0;
    if (absl::ConsumePrefix(&key, kQuotaKey) && absl::SimpleAtoi(entry.value, &number)) {
      quotas_[std::string(key)] = number;
    } else if (absl::ConsumePrefix(&key, kDrainKey) && absl::SimpleHexAtoi(key, &number)) {
      drains_.push_back(number);
    } else if (auto record = protocol::decode<HeapRecord>(entry.value);
               absl::ConsumePrefix(&key, kHeapKey) && record && well_formed(*record)) {
      update_digest(install(*record, now));
      loaded_.push_back(std::move(*record));
    } else {
      throw Error(fmt::format(
          "etcd holds the entry '{}', which this version cannot read; upgrade this coordinator, or "
          "give it an etcd prefix of its own",
          entry.key));
    }
  }
  for (auto& [id, server] : roster_.servers()) restore_draining(server);
}

Heap* Catalog::find(HeapId id) {
  const auto found = heaps_.find(id);
  return found == heaps_.end() ? nullptr : &found->second;
}

std::vector<Heap*> Catalog::named(const std::string& tenant, const std::string& name) {
  std::vector<Heap*> heaps;
  for (auto [at, end] = names_.equal_range({tenant, name}); at != end; ++at) {
    heaps.push_back(&heaps_.at(at->second));
  }
  return heaps;
}

std::optional<Epoch> Catalog::stalled_since(const Heap& heap, ShardIndex index) const {
  const Shard& shard = heap.record.shards[index];
  std::optional<Epoch> since;
  const auto include = [&](Epoch epoch) { since = std::min(since.value_or(epoch), epoch); };
  for (const Member& member : shard.members) {
    const Server& holder = roster_.at(member.server);
    const Epoch unseen = heap.first_unseen_by(holder);
    if (!holder.ended() || !holder.given_up() || unseen > shard.epoch) continue;
    const bool saw_no_record = unseen == 1;
    include(saw_no_record ? std::max(unseen, member.since) : shard.epoch);
    const Absence* absence = heap.absence_of(holder);
    if (absence != nullptr && absence->stalled_since.contains(index))
      include(absence->stalled_since.at(index));
  }
  return since;
}

void Catalog::send_record(Heap& heap, const Server& server) {
  if (!heap.published || frozen_.contains(heap.id()) ||
      heap.published->epoch < heap.servers_resume_at) {
    return;
  }
  // A server that has missed both histories could no longer follow the one that has the data.
  // Only one that the record names can have data under it.
  const auto holds_it = [&](const protocol::ServerAddress& named) {
    const Server* holder = roster_.find(named.server);
    const protocol::HeapReport* report = holder != nullptr ? holder->report_on(heap.id()) : nullptr;
    return report != nullptr && report->record == heap.published->id;
  };
  if (disputed_.contains(heap.id()) && std::ranges::none_of(heap.published->servers, holds_it))
    return;
  heap.absences.erase(server.id());
  actions_.send(server.link, protocol::RecordUpdate{*heap.published});
}

Heap& Catalog::create(std::string tenant, std::string name, std::uint32_t shard_count) {
  HeapRecord record;
  record.heap = random_() | 1;
  record.tenant = std::move(tenant);
  record.name = std::move(name);
  record.shards.resize(shard_count);
  Heap& heap = install(std::move(record), {});
  edit(heap);
  return heap;
}

HeapRecord& Catalog::edit(Heap& heap) {
  // Every new record is made here. A missing server may hold another of the same epoch.
  FARHEAP_CHECK(!frozen_.contains(heap.id()));
  HeapRecord& record = heap.record;
  if (!std::exchange(heap.draft, true)) {
    heap.closed_before_draft = record.owner_token == 0;
    if (record.epoch > 0) record.ancestors.insert(record.ancestors.begin(), record.id);
    record.ancestors.resize(std::min(record.ancestors.size(), protocol::kMaxAncestors));
    ++record.epoch;
    record.id = random_();
    enqueue(heap);
  }
  return record;
}

void Catalog::follow_lost_record(Heap& heap, Epoch epoch, protocol::RecordId id) {
  FARHEAP_CHECK(!heap.draft && epoch > heap.record.epoch);
  const Epoch lost = epoch - heap.record.epoch;
  FARHEAP_CHECK(lost < protocol::kMaxAncestors);
  HeapRecord& record = edit(heap);
  record.ancestors.insert(record.ancestors.begin(), lost, protocol::RecordId{0});
  record.ancestors.front() = id;
  record.ancestors.resize(std::min(record.ancestors.size(), protocol::kMaxAncestors));
  record.epoch = epoch + 1;
  heap.owner_seen_through = epoch;
}

HeapRecord& Catalog::retract(Heap& heap) {
  HeapRecord& record = edit(heap);
  retracted_through_ = queued_;
  return record;
}

void Catalog::rename(Heap& heap, std::string name) {
  unname(heap);
  edit(heap).name = std::move(name);
  names_.emplace(std::pair(heap.record.tenant, heap.record.name), heap.id());
}

void Catalog::set_shard(Heap& heap, ShardIndex index, Shard shard, std::string_view reason,
                        Authority authority) {
  if (shard == heap.record.shards[index]) return;
  const std::string breach = find_breach(roster_, heap, index, shard, authority);
  if (!breach.empty()) {
    actions_.events.push_back(fmt::format("{}: shard {} of heap {} stays as it is, though {}: {}",
                                          kRefusedChange, index, hex_id(heap.id()), reason,
                                          breach));
    return;
  }
  HeapRecord& record = edit(heap);
  Shard& current = record.shards[index];
  // A new owner that has read the members' tails must learn if an ousted copy adds to them.
  if (!same_members(shard, current) || shard.pulls_from_ousted() != current.pulls_from_ousted()) {
    shard.epoch = record.epoch;
  }
  if (shard.ousted.empty()) heap.maybe_unmended.erase(index);
  follow_merges(heap, index, shard);
  count_copies(heap.id(), shard, 1);
  count_copies(heap.id(), current, -1);
  current = std::move(shard);
}

void Catalog::end_epoch(Heap& heap, ShardIndex index) {
  HeapRecord& record = edit(heap);
  record.shards[index].epoch = record.epoch;
}

void Catalog::remove(Heap& heap) {
  uninstall(heap);
  HeapRecord& record = edit(heap);
  record.removed = true;
  record.owner_token = 0;
  record.servers = absent_holders(record);
  record.shards.clear();
  record.ancestors.clear();
  if (const auto version = protocol::PublishedName::in(record.name)) {
    const auto next = names_.upper_bound({record.tenant, record.name});
    const bool has_successor =
        next != names_.end() && next->first.first == record.tenant &&
        next->first.second.starts_with(protocol::PublishedName::prefix_of(version->name));
    if (!has_successor) note_withdrawn_version(version->version);
  }
  removals_.push_back(heap.id());
  remember_removed(heap.record);
}

Heap& Catalog::adopt(HeapRecord record, Instant now) {
  if (Heap* old = find(record.heap)) {
    FARHEAP_CHECK(!frozen_.contains(record.heap) ||
                  protocol::lineage_of(record, old->record) == protocol::Lineage::kDescendant);
    uninstall(*old);
  }
  Heap& heap = install(std::move(record), now);
  heap.draft = false;
  enqueue(heap);
  return heap;
}

void Catalog::discard(Heap& heap) {
  FARHEAP_CHECK(!heap.queued);
  const HeapId id = heap.id();
  uninstall(heap);
  digest_ ^= heap.in_digest;
  sealed_.erase(id);
  std::erase_if(loaded_, [&](const HeapRecord& record) { return record.heap == id; });
  heaps_.erase(id);
  enqueue(kHeapKey + hex_id(id), "");
}

Heap& Catalog::install(HeapRecord record, Instant now) {
  Heap& heap = heaps_[record.heap];
  const bool was_removed = heap.record.removed;
  heap.record = std::move(record);
  heap.seen_through = heap.owner_seen_through = heap.record.epoch;
  heap.owner_resumes_at = heap.servers_resume_at = 0;
  heap.absences.clear();
  heap.merges.clear();
  for (ShardIndex index = 0; index < heap.record.shards.size(); ++index) {
    if (may_be_mended(heap.record.shards[index])) heap.maybe_unmended.insert(index);
  }
  if (!heap.record.removed) {
    for (const auto& named : heap.record.servers) roster_.mention(named, now);
    for (const Shard& shard : heap.record.shards) count_copies(heap.id(), shard, 1);
    names_.emplace(std::pair(heap.record.tenant, heap.record.name), heap.id());
  } else if (!was_removed) {
    remember_removed(heap.record);
  }
  return heap;
}

void Catalog::uninstall(Heap& heap) {
  for (const Shard& shard : heap.record.shards) count_copies(heap.id(), shard, -1);
  unname(heap);
}

void Catalog::unname(const Heap& heap) {
  const auto [first, last] = names_.equal_range({heap.record.tenant, heap.record.name});
  const auto at = std::find_if(first, last, [&](const auto& at) { return at.second == heap.id(); });
  if (at != last) names_.erase(at);
}

std::vector<protocol::ServerAddress> Catalog::absent_holders(const HeapRecord& record) const {
  std::vector<protocol::ServerAddress> holders;
  for (const auto& [id, server] : roster_.servers()) {
    if (!server.audible && !server.dead() &&
        (record.address_of(id) != nullptr || server.report_on(record.heap) != nullptr)) {
      holders.push_back({id, server.about.address});
    }
  }
  return holders;
}

std::uint64_t Catalog::last_removed_version(const std::string& tenant,
                                            const std::string& name) const {
  const auto found = last_removed_versions_.find({tenant, name});
  return found != last_removed_versions_.end() ? found->second : 0;
}

void Catalog::note_withdrawn_version(std::uint64_t version) {
  highest_withdrawn_version_ = std::max(highest_withdrawn_version_, version);
}

void Catalog::remember_removed(const HeapRecord& record) {
  if (const auto version = protocol::PublishedName::in(record.name)) {
    std::uint64_t& last = last_removed_versions_[{record.tenant, version->name}];
    last = std::max(last, version->version);
  }
  std::deque<HeapId>& kept = record.servers.empty() ? removed_ : removed_in_absence_;
  kept.push_back(record.heap);
  if (kept.size() <= kRemovedHeapsKept) return;
  const Heap* oldest = find(kept.front());
  if (oldest != nullptr && oldest->queued) return;
  kept.pop_front();
  if (oldest == nullptr || !oldest->record.removed) return;
  // That record is all that keeps its number from being used again.
  const auto version = protocol::PublishedName::in(oldest->record.name);
  if (version && version->version == last_removed_version(oldest->record.tenant, version->name))
    return;
  const HeapId id = oldest->id();
  heaps_.erase(id);
  enqueue(kHeapKey + hex_id(id), "");
}

void Catalog::count_copies(HeapId heap, const Shard& shard, int step) {
  if (shard.members.empty()) return;
  roster_.at(shard.members.front().server).assigned.preferred += static_cast<std::uint64_t>(step);
  for_each_holder(shard, [&](ServerId id) {
    Assignment& assigned = roster_.at(id).assigned;
    FARHEAP_CHECK(step > 0 || assigned.copies > 0);
    assigned.copies += static_cast<std::uint64_t>(step);
    std::uint32_t& of_heap = assigned.copies_by_heap[heap];
    of_heap += static_cast<std::uint32_t>(step);
    if (of_heap == 0) assigned.copies_by_heap.erase(heap);
  });
}

void Catalog::set_quota(const std::string& tenant, std::optional<std::uint64_t> bytes) {
  if (bytes) {
    quotas_[tenant] = *bytes;
  } else {
    quotas_.erase(tenant);
  }
  enqueue(kQuotaKey + tenant, bytes ? std::to_string(*bytes) : "");
}

void Catalog::set_draining(Server& server, bool draining) {
  if (server.assigned.draining != draining) store_draining(server, draining);
}

void Catalog::store_draining(Server& server, bool draining) {
  server.assigned.draining = draining;
  std::erase(drains_, server.id());
  if (draining) drains_.push_back(server.id());
  enqueue(kDrainKey + hex_id(server.id()), draining ? server.about.address : "");
}

void Catalog::restore(const Settings& settings) {
  for (const auto& [tenant, bytes] : std::map(quotas_)) {
    if (!settings.quotas.contains(tenant)) set_quota(tenant, std::nullopt);
  }
  for (const auto& [tenant, bytes] : settings.quotas) set_quota(tenant, bytes);
  for (const ServerId id : std::exchange(drains_, settings.drains)) {
    if (std::ranges::count(drains_, id) == 0) enqueue(kDrainKey + hex_id(id), "");
  }
  for (const ServerId id : drains_) {
    const Server* server = roster_.find(id);
    enqueue(kDrainKey + hex_id(id), server != nullptr ? server->about.address : "not heard");
  }
  for (auto& [id, server] : roster_.servers()) restore_draining(server);
}

void Catalog::restore_draining(Server& server) const {
  server.assigned.draining = std::ranges::count(drains_, server.id()) > 0;
}

void Catalog::enqueue(Heap& heap) {
  if (std::exchange(heap.queued, true)) return;
  queue_.emplace_back(heap.id());
  ++queued_;
}

void Catalog::enqueue(std::string key, std::string value) {
  queue_.emplace_back(StoreEntry{std::move(key), std::move(value)});
  ++queued_;
}

void Catalog::when_stored(std::function<void()> done) {
  if (all_published()) {
    done();
  } else {
    waiters_.emplace_back(queued_, std::move(done));
  }
}

void Catalog::when_still_leading(std::function<void()> done) {
  enqueue(kHeapKey + hex_id(0), "");  // Erases a key that never exists.
  when_stored(std::move(done));
}

std::vector<StoreEntry> Catalog::take_batch() {
  std::vector<StoreEntry> batch;
  std::size_t bytes = 0;
  for (; !queue_.empty() && batch.size() < kBatchEntries && bytes < kBatchBytes; ++taken_) {
    const HeapId* heap = std::get_if<HeapId>(&queue_.front());
    StoreEntry entry = heap != nullptr ? seal(heaps_.at(*heap)) : std::get<1>(queue_.front());
    queue_.pop_front();
    // etcd refuses a transaction that names a key twice.
    std::erase_if(batch, [&](const StoreEntry& earlier) { return earlier.key == entry.key; });
    bytes += entry.value.size();
    batch.push_back(std::move(entry));
  }
  return batch;
}

StoreEntry Catalog::seal(Heap& heap) {
  HeapRecord& record = heap.record;
  if (heap.draft) {
    std::set<ServerId> named;
    for (ShardIndex index = 0; index < record.shards.size(); ++index) {
      Shard& shard = record.shards[index];
      const auto may_be_read = [&](const Member& member) {
        const Server& server = roster_.at(member.server);
        return member.complete() && !server.dead() && !lacks_copy(server, heap, index);
      };
      if (bridge_idle_epochs(shard, heap.ownerless_since(), record.epoch)) {
        heap.owner_resumes_at = record.epoch;
      }
      if (record.owner_token != 0 && !shard.ousted.empty() &&
          std::ranges::any_of(shard.members, may_be_read)) {
        detach_released_copies(shard);
      }
      // A disk is old if it lacks a write of a shard epoch that began within its span.
      const auto outlasts_epoch = [&](const protocol::OustedCopy& copy) {
        return protocol::has_disk(copy.server) && copy.until > shard.epoch;
      };
      if (record.owner_token != 0 && std::ranges::any_of(shard.ousted, outlasts_epoch))
        shard.epoch = record.epoch;
      for_each_holder(shard, [&](ServerId id) { named.insert(id); });
    }
    std::erase_if(heap.absences, [&](const auto& entry) { return !named.contains(entry.first); });
    std::vector<protocol::ServerAddress> addresses;
    for (const ServerId id : named) {
      // The roster may know a silent server from before it moved.
      const Server& server = roster_.at(id);
      const std::string* kept =
          server.audible || server.restarting ? nullptr : record.address_of(id);
      addresses.push_back({id, kept != nullptr ? *kept : server.about.address});
    }
    if (!record.removed) record.servers = std::move(addresses);
    record.id &= ~protocol::kCountsAsSent;
    if (owner_is_in_sight(heap)) record.id |= protocol::kCountsAsSent;
  }
  // No leader could start on a store that held a malformed record.
  FARHEAP_CHECK(well_formed(record));
  heap.queued = heap.draft = false;
  if (may_be_handed_over(record)) heap.owner_seen_through = record.epoch;
  update_digest(heap);
  sealed_[record.heap] = record;
  return {kHeapKey + hex_id(record.heap), protocol::encode(record)};
}

bool Catalog::owner_is_in_sight(const Heap& heap) const {
  const auto sees_owner = [&](const protocol::ServerAddress& named) {
    const Server* server = roster_.find(named.server);
    const auto* report =
        server != nullptr && server->audible ? server->report_on(heap.id()) : nullptr;
    return report != nullptr && report->owner_connected;
  };
  return heap.record.owner_token != 0 &&
         (heap.owner_link != 0 || std::ranges::any_of(heap.record.servers, sees_owner));
}

void Catalog::update_digest(Heap& heap) {
  const protocol::RecordId id = heap.record.removed ? 0 : heap.record.id;
  digest_ ^= id ^ std::exchange(heap.in_digest, id);
}

void Catalog::publish_stored() {
  for (HeapRecord& record : std::exchange(loaded_, {})) {
    if (Heap* heap = find(record.heap)) heap->published = std::move(record);
  }
  if (taken_ < retracted_through_) return;
  for (auto& [id, record] : std::exchange(sealed_, {})) publish(std::move(record));
  stored_ = taken_;
  while (!waiters_.empty() && waiters_.front().first <= stored_) {
    const std::function<void()> done = std::move(waiters_.front().second);
    waiters_.pop_front();
    done();
  }
}

void Catalog::publish(HeapRecord record) {
  Heap* heap = find(record.heap);
  if (heap == nullptr) return;
  std::set<ServerId> concerned;
  for (const auto& named : record.servers) concerned.insert(named.server);
  if (heap->published) {
    for (const auto& named : heap->published->servers) concerned.insert(named.server);
  }
  const HeapRecord& published = heap->published.emplace(std::move(record));
  for (const ServerId id : concerned) {
    const Server* server = roster_.find(id);
    if (server == nullptr) continue;
    // One that is down catches up when it is back.
    server->up() ? send_record(*heap, *server) : note_absence(*heap, *server, published);
  }
  if (heap->owner_link != 0 && published.epoch >= heap->owner_resumes_at) {
    actions_.send(heap->owner_link, protocol::RecordUpdate{published});
    heap->owner_seen_through = std::max(heap->owner_seen_through, published.epoch);
  }
  heap->seen_through = std::max(heap->seen_through, published.epoch);
}

}  // namespace farheap::coordinator
