#include "coordinator/capacity/allowances.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <set>
#include <utility>

#include "base/units.hpp"
#include "coordinator/heaps/imports.hpp"
#include "coordinator/placement/packing.hpp"
#include "protocol/unfinished_name.hpp"

namespace farheap::coordinator {
namespace {

using namespace std::chrono_literals;
using protocol::Verdict;

constexpr Duration kInterval = 250ms;
/// Long enough for credit and frees that are on their way to show in the servers' reports.
constexpr Duration kFullAfter = 300ms;
/// Owners that are paused, or whose credit is spent on unsaved writes, give nothing back.
constexpr Duration kRecallPatience = 3s;
constexpr Duration kRecallTriedFor = 30s;
/// A server that still reports a released copy after this is having to keep it.
constexpr Duration kDroppedWithin = 2s;
constexpr Duration kShortageLoggedAfter = 5s;

bool worth_recalling(std::uint64_t credit_bytes, std::uint64_t budget_bytes) {
  return credit_bytes > budget_bytes / 32;
}

/// The end of a quota is kept for imports, which have a few more records than their originals.
std::uint64_t kept_for_imports(std::uint64_t quota) {
  return std::min<std::uint64_t>(quota / 128, kMiB);
}

/// A new leader knows of such a server from records alone, and so not of its capacity.
bool is_unheard(const std::pair<const ServerId, Server>& entry) {
  return entry.second.up() && entry.second.about.capacity_bytes == 0;
}

std::uint64_t room_on(const Server& server) {
  return excess(server.about.capacity_bytes,
                server.committed_bytes() + server.assigned.incoming_bytes);
}

/// A server with flash counts what cannot spill at the ratio of its capacity to its memory. Where
/// that decides, the bytes that it reports are not those of any object.
std::optional<std::string> describe_short_memory(const Server& server) {
  if (!server.may_spill() || overhead_of(server) <= server.about.capacity_bytes / 16)
    return std::nullopt;
  const protocol::FlashReport flash = server.latest.flash.value_or(protocol::FlashReport{});
  return fmt::format(
      "the pool is short of `memory`, which keys and values over 1 MiB never leave "
      "for flash: server {} has used {} of its {} bytes; free some objects, raise `memory`, or add "
      "a server",
      server.about.address, flash.memory_used_bytes, flash.memory_bytes);
}

std::string describe_full_pool(Roster& roster, const Space& space) {
  for (const Server* server : counted_servers(roster)) {
    if (auto description = describe_short_memory(*server)) return *std::move(description);
  }
  return fmt::format(
      "the pool has used {} of the {} bytes that it does not keep for repair; free some objects, "
      "or add a server",
      space.used_bytes + space.credit_bytes, space.limit_bytes());
}

std::string describe_full_server(const Server& server) {
  return describe_short_memory(server).value_or(
      fmt::format("server {} is full, and none of its shards fits elsewhere; free some objects, or "
                  "add a server",
                  server.about.address));
}

/// Of the servers that may yet send a newer one.
Instant oldest_report(const Pool& pool) {
  Instant oldest = pool.now;
  for (const auto& [id, server] : pool.roster.servers()) {
    if (server.up() && pool.now - server.heard_at < pool.policy.server_timeout)
      oldest = std::min(oldest, server.heard_at);
  }
  return oldest;
}

}  // namespace

void Allowances::note_report(const Server& server, HeapId heap) {
  Account& account = accounts_[server.id()];
  if (const auto earlier = account.heaps.find(heap); earlier != account.heaps.end()) {
    const auto& [tenant, usage] = earlier->second;
    account.tenants[tenant].committed_bytes -= usage.committed_bytes;
    account.tenants[tenant].credit_bytes -= usage.credit_bytes;
    account.heaps.erase(earlier);
  }
  const protocol::HeapReport* report = server.report_on(heap);
  const Heap* known = pool_.catalog.find(heap);
  if (report == nullptr || known == nullptr) return;
  const Usage usage{report->used_bytes() + report->credit_bytes, report->credit_bytes};
  account.heaps[heap] = {known->record.tenant, usage};
  account.tenants[known->record.tenant].committed_bytes += usage.committed_bytes;
  account.tenants[known->record.tenant].credit_bytes += usage.credit_bytes;
}

void Allowances::note_usage(const Server& server) {
  const std::uint64_t left = excess(pool_ration_.limit(server.id()), server.committed_bytes());
  if (left < accounts_[server.id()].left_bytes / 2) hurry();
}

void Allowances::note_join(const Server& server) {
  accounts_.erase(server.id());
  for (const auto& [heap, report] : server.heaps) note_report(server, heap);
  joined_ = true;
}

void Allowances::note_owners_end(const Heap& heap, Epoch owner_epoch) {
  ended_owners_[heap.id()] = owner_epoch;
  for (const auto& named : heap.record.servers) {
    const Server* server = pool_.roster.find(named.server);
    if (server != nullptr && server->audible && accounts_[named.server].sent)
      send_allowance(*server);
  }
}

void Allowances::run() {
  if (!std::exchange(joined_, false)) return;
  hurry();
  tick();
}

// Those bytes now lie on another server, so the leaver must not sell the room that they leave.
void Allowances::follow_drops() {
  for (const auto& [id, by_heap] : std::exchange(pool_.dropping, {})) {
    std::uint64_t bytes = 0;
    for (const auto& [heap_id, heaps_bytes] : by_heap) {
      bytes += heaps_bytes;
      const Heap* heap = pool_.catalog.find(heap_id);
      if (heap == nullptr) continue;
      for (const Scope& scope : scopes_of(*heap)) {
        if (const auto cap = caps_.find(scope); cap != caps_.end())
          cap->second.ration.lower(id, heaps_bytes);
      }
    }
    Server& leaver = pool_.roster.at(id);
    leaver.assigned.outgoing_bytes = excess(leaver.assigned.outgoing_bytes, bytes);
    leaver.assigned.ousted_bytes = excess(leaver.assigned.ousted_bytes, bytes);
    pool_ration_.lower(id, bytes);
    if (leaver.up()) accounts_[id].dropping_until = pool_.now + kDroppedWithin;
    if (leaver.audible) send_allowance(leaver);
    undropped_bytes_ += bytes;
    pool_.catalog.when_stored([this, dropped = bytes] { undropped_bytes_ -= dropped; });
  }
}

void Allowances::tick() {
  recall_.tick();
  // Without every record, repairs would go uncounted. Servers keep their last allowances.
  if (pool_.now < due_at_ || !pool_.catalog_checked) return;
  due_at_ = pool_.now + kInterval;
  std::erase_if(accounts_, [&](const auto& entry) {
    const Server* server = pool_.roster.find(entry.first);
    return server == nullptr || !server->up();
  });
  std::erase_if(ended_owners_, [&](const auto& entry) {
    const Heap* heap = pool_.catalog.find(entry.first);
    return heap == nullptr || heap->owner_link != 0 || pool_.heap_credit(*heap) == 0;
  });
  divide_pool();
  divide_caps();
  note_sizes();
  for (const auto& [id, server] : pool_.roster.servers()) {
    if (server.audible) send_allowance(server);
  }
}

bool Allowances::is_about_to_count_drops() const {
  return pool_.now >= due_at_ && std::ranges::any_of(accounts_, [&](const auto& entry) {
           const Server* server = pool_.roster.find(entry.first);
           const std::optional<std::uint64_t>& counted = entry.second.counted_drops;
           return server != nullptr && counted && counted != server->latest.drop_count;
         });
}

void Allowances::divide_pool() {
  revise_pair_limit(pool_);
  revise_domain_limit(pool_, leavers_);
  space_ = measure_space(pool_);
  counted_as_of_ = oldest_report(pool_);
  std::vector<Ration::Demand> demands;
  for (const Server* server : counted_servers(pool_.roster)) {
    demands.push_back({server->id(), server->committed_bytes(), room_on(*server)});
    accounts_[server->id()].counted_drops = server->latest.drop_count;
  }
  const PendingBytes pending = measure_pending(pool_);
  moving_ = pending.outgoing > 0;
  // Credit that is out now will cost twice as much if its shard's other member falls out of reach.
  const std::uint64_t unsold = std::min(space_.credit_bytes, space_.limit_bytes() / 128);
  pool_ration_.divide(excess(space_.limit_bytes() + pending.outgoing, pending.incoming + unsold),
                      demands, pool_.now);
  most_spare_bytes_ = excess(space_.limit_bytes() + pending.outgoing + pending.guessed,
                             pending.incoming + unsold + space_.used_bytes + space_.credit_bytes);
}

void Allowances::revise_caps() {
  // Each round sells half of what is left, and a fast writer brings the next one forward.
  const std::uint64_t committed = space_.used_bytes + space_.credit_bytes;
  if (pool_.now >= packing_due_at_ || committed > packed_bytes_ + (space_.limit_bytes() / 64)) {
    packing_limits_ = packing_limits(pool_);
    packed_bytes_ = committed;
    packing_due_at_ = pool_.now + (kInterval / 2);
  }
  std::map<Scope, Cap> earlier = std::exchange(caps_, {});
  const auto keep = [&](const Scope& scope, std::uint64_t bytes) {
    caps_.insert(earlier.extract(scope));
    caps_[scope].bytes = bytes;
  };
  for (const auto& [tenant, quota] : pool_.catalog.quotas())
    keep(tenant, is_importing(pool_, tenant) ? quota : quota - kept_for_imports(quota));
  for (const auto& [heap, bytes] : packing_limits_) {
    if (bytes < space_.limit_bytes()) keep(heap, bytes);
  }
}

void Allowances::divide_caps() {
  revise_caps();
  std::map<Scope, PendingBytes> pending;
  std::map<Scope, std::map<ServerId, std::uint64_t>> releases;
  std::set<std::string> partly_unheard;
  for (const HeapId id : pool_.unsettled) {
    const Heap* heap = pool_.catalog.find(id);
    if (heap == nullptr) continue;
    for (const Scope& scope : scopes_of(*heap)) {
      if (!caps_.contains(scope)) continue;
      add_pending(pool_, *heap, pending[scope]);
      add_released(pool_, *heap, releases[scope]);
    }
    if (is_of_unknown_size(pool_, *heap)) partly_unheard.insert(heap->record.tenant);
  }
  for (const std::string& tenant : partly_unheard) {
    pending[tenant].incoming += pool_.sizes.most_growth(tenant);
    pending[tenant].guessed += pool_.sizes.most_growth(tenant);
  }
  for (auto& [scope, cap] : caps_) {
    std::vector<Ration::Demand> demands;
    std::uint64_t committed = 0;
    std::uint64_t dropped = 0;
    for (const auto& [id, account] : accounts_) {
      const Usage* usage = account.find(scope);
      if (usage == nullptr) continue;
      // A limit that covered a copy which has gone since the last report would sell its room.
      const std::uint64_t released = pool_.now < account.dropping_until ? releases[scope][id] : 0;
      const std::uint64_t kept = excess(usage->committed_bytes, released);
      committed += usage->committed_bytes;
      dropped += usage->committed_bytes - kept;
      demands.push_back({id, kept, cap.bytes});
    }
    const PendingBytes& change = pending[scope];
    const std::uint64_t most = cap.bytes + std::min(change.outgoing, UINT64_MAX - cap.bytes);
    cap.ration.divide(excess(most, change.incoming + dropped), demands, pool_.now);
    cap.most_spare_bytes = excess(most, change.incoming - change.guessed + committed);
  }
}

void Allowances::note_sizes() {
  if (pool_.now < sizes_due_at_) return;
  sizes_due_at_ = pool_.now + (kInterval / 2);
  std::map<std::string, SizeNotes::Sizes> tenants;
  const auto& names = pool_.catalog.names();
  for (const auto& [tenant, quota] : pool_.catalog.quotas()) {
    SizeNotes::Sizes& sizes = tenants[tenant] = {.quota_bytes = quota};
    sizes.unsold_bytes = caps_.at(tenant).ration.unsold_bytes();
    for (auto named = names.lower_bound({tenant, ""});
         named != names.end() && named->first.first == tenant; ++named) {
      const Heap& heap = *pool_.catalog.find(named->second);
      std::optional<std::uint64_t>& bytes = sizes.heap_bytes[heap.id()];
      if (is_of_unknown_size(pool_, heap)) continue;
      PendingBytes pending;
      if (pool_.unsettled.contains(heap.id())) add_pending(pool_, heap, pending);
      bytes = pool_.heap_bytes(heap) + pool_.heap_credit(heap) + pending.incoming;
    }
  }
  pool_.sizes.revise(tenants, pool_.now);
}

void Allowances::send_allowance(const Server& server) {
  protocol::Allowance allowance{pool_ration_.limit(server.id())};
  for (const auto& [scope, cap] : caps_) {
    const std::uint64_t limit = cap.ration.limit(server.id());
    if (const auto* tenant = std::get_if<std::string>(&scope)) {
      allowance.tenants.push_back({*tenant, limit});
    } else if (accounts_[server.id()].find(scope) != nullptr) {
      allowance.heap_limit_bytes[std::get<HeapId>(scope)] = limit;
    }
  }
  for (const auto& [heap, epoch] : ended_owners_) {
    if (server.assigned.copies_by_heap.contains(heap)) allowance.ended_owners[heap] = epoch;
  }
  allowance.counted_drops = accounts_[server.id()].counted_drops;
  accounts_[server.id()].left_bytes = excess(allowance.limit_bytes, server.committed_bytes());
  std::optional<protocol::Allowance>& sent = accounts_[server.id()].sent;
  if (sent == allowance) return;
  sent = allowance;
  pool_.actions.send(server.link, std::move(allowance));
}

protocol::HeapReply Allowances::refused(Heap& heap, Server& server, std::uint64_t bytes) {
  auto [reason, recalling, uncounted] = obstacle(heap, server, bytes);
  if (reason.empty()) {
    note_shortage(heap, server, bytes, uncounted ? "some shards' sizes are unknown" : "");
    // Room for a small allocation says nothing of a larger one, which it may be queued behind.
    if (bytes >= heap.refused_bytes) heap.refusals = {};
    if (uncounted) return protocol::HeapReply::room_uncounted();
    return {.verdict = Verdict::kRetry, .message = "the pool is making room"};
  }
  heap.refused_bytes =
      heap.refusals.active(pool_.now) ? std::min(heap.refused_bytes, bytes) : bytes;
  // Others' credit is waited for once. What they hold after that, they are using.
  if (heap.found_full.within(kRecallTriedFor, pool_.now)) recalling = false;
  const Duration refused_for = heap.refusals.extend(pool_.now);
  // A report from before the first refusal may count what has been freed since.
  const Instant first_refusal = pool_.now - refused_for;
  const bool is_fresh = counted_as_of_ >= first_refusal;
  if (!is_fresh && oldest_report(pool_) >= first_refusal) hurry();
  const bool certain = is_fresh && refused_for >= (recalling ? kRecallPatience : kFullAfter) &&
                       !removal_.within(2 * kFullAfter, pool_.now);
  if (certain) {
    heap.found_full.extend(pool_.now);
  } else {
    note_shortage(heap, server, bytes, reason);
  }
  // An owner that is told to try again will, however slow the pool has become.
  heap.refusals.expect_next_within(certain ? 1s : 10s);
  return {.verdict = certain ? Verdict::kPoolFull : Verdict::kRetry, .message = std::move(reason)};
}

void Allowances::note_shortage(const Heap& heap, const Server& server, std::uint64_t bytes,
                               std::string_view reason) {
  Streak& shortage = accounts_[server.id()].shortage;
  const bool is_logged = shortage.length(pool_.now) >= kShortageLoggedAfter;
  if (shortage.extend(pool_.now) < kShortageLoggedAfter || is_logged) return;
  const auto cap = caps_.find(heap.id());
  pool_.actions.events.push_back(fmt::format(
      "allocations keep waiting for room on server {}: heap '{}' wants {}, the server has {} free "
      "and may grant {}, {} is moving off it, and the pool has {} spare{}{}{}",
      server.about.address, heap.record.name, format_bytes(bytes), format_bytes(room_on(server)),
      format_bytes(excess(pool_ration_.limit(server.id()), server.committed_bytes())),
      format_bytes(server.assigned.outgoing_bytes), format_bytes(pool_ration_.spare_bytes()),
      cap == caps_.end()
          ? ""
          : ", of which that heap may take " + format_bytes(cap->second.ration.spare_bytes()),
      reason.empty() ? "" : "; ", reason));
}

Allowances::Obstacle Allowances::obstacle(const Heap& heap, Server& server, std::uint64_t bytes) {
  if (!pool_.catalog_checked) return {.uncounted = true};
  // With flash, a server grants only what its memory could hold, and more once that is saved.
  if (const auto& flash = server.latest.flash;
      flash && worth_recalling(server.latest.credit_bytes, flash->memory_bytes) &&
      server.may_spill()) {
    recall_.from_server(server.id());
  }
  // It is refusing writes that were paid for elsewhere, which must be saved however full the pool.
  if (server.latest.used_bytes > server.about.capacity_bytes) balancer_.relieve(server);
  // The other copy's credit may have been granted already, and is then no longer spare.
  const auto has_granted = [&](const protocol::ServerAddress& named) {
    const Server* other = pool_.roster.find(named.server);
    const protocol::HeapReport* report = other != nullptr ? other->report_on(heap.id()) : nullptr;
    return named.server != server.id() && report != nullptr && report->credit_bytes >= bytes;
  };
  const std::uint64_t copies = std::ranges::any_of(heap.record.servers, has_granted) ? 1 : 2;
  // Under 1% of the budget counts as none, since each small grant would take a round trip.
  const auto exhausted = [&](std::uint64_t spare_bytes, std::uint64_t budget) {
    return spare_bytes / copies < bytes || spare_bytes / 2 < budget / 256;
  };
  const std::uint64_t own_credit = pool_.heap_credit(heap);
  const auto obstacle_in = [&](const Scope& scope) -> std::optional<Obstacle> {
    const auto found = caps_.find(scope);
    if (found == caps_.end()) return std::nullopt;
    Cap& cap = found->second;
    // An import is worth nothing until it is whole, so it waits for far smaller remainders.
    const bool is_import = protocol::is_unfinished_name(heap.record.name);
    const std::uint64_t scale = is_import ? 8 * kept_for_imports(cap.bytes) : cap.bytes;
    const std::uint64_t credit = usage_of(scope).credit_bytes;
    if (!exhausted(cap.ration.spare_bytes(), scale)) {
      cap.ration.want(server.id(), bytes, pool_.now);
      return std::nullopt;
    }
    if (worth_recalling(credit, scale)) recall_.from_tenant(heap.record.tenant);
    if (!exhausted(cap.most_spare_bytes, scale)) return Obstacle{.uncounted = true};
    return Obstacle{describe_full(scope),
                    worth_recalling(excess(credit, is_import ? 0 : own_credit), scale)};
  };
  const std::string& tenant = heap.record.tenant;
  if (pool_.catalog.quotas().contains(tenant) != caps_.contains(tenant)) divide_caps();
  if (auto quota = obstacle_in(tenant)) return *std::move(quota);
  const std::uint64_t budget = space_.limit_bytes();
  if (exhausted(pool_ration_.spare_bytes(), budget)) {
    if (std::ranges::any_of(pool_.roster.servers(), is_unheard)) return {.uncounted = true};
    if (undropped_bytes_ / 2 > std::max(bytes, budget / 256)) return {};
    if (worth_recalling(space_.credit_bytes, budget)) recall_.from_every_heap();
    if (!exhausted(most_spare_bytes_, budget)) return {.uncounted = true};
    return {describe_full_pool(pool_.roster, space_),
            worth_recalling(excess(space_.credit_bytes, moving_ ? 0 : own_credit), budget)};
  }
  if (auto packing = obstacle_in(heap.id())) {
    if (std::ranges::any_of(pool_.roster.servers(), is_unheard)) return {.uncounted = true};
    return *std::move(packing);
  }
  if (room_on(server) < bytes) {
    const protocol::HeapReport* own = server.report_on(heap.id());
    const bool recalling =
        worth_recalling(excess(server.latest.credit_bytes, own != nullptr ? own->credit_bytes : 0),
                        server.about.capacity_bytes);
    if (recalling) recall_.from_server(server.id());
    if (!balancer_.relieve(server) && !balancer_.may_relieve_soon(server)) {
      return {describe_full_server(server), recalling};
    }
  }
  pool_ration_.want(server.id(), bytes, pool_.now);
  hurry();
  return {};
}

std::string Allowances::describe_full(const Scope& scope) const {
  const std::uint64_t used = usage_of(scope).committed_bytes;
  if (const auto* tenant = std::get_if<std::string>(&scope)) {
    return fmt::format(
        "tenant '{}' has used {} of its quota of {} bytes, counting both copies; free some "
        "objects, or raise the quota",
        *tenant, used, pool_.catalog.quotas().at(*tenant));
  }
  return fmt::format(
      "the heap has used {} of the {} bytes at which a repair still finds room for its shards; "
      "free "
      "some objects, add a server, or use a heap with more shards",
      used, caps_.at(scope).bytes);
}

const Allowances::Usage* Allowances::Account::find(const Scope& scope) const {
  if (const auto* tenant = std::get_if<std::string>(&scope)) {
    const auto found = tenants.find(*tenant);
    return found != tenants.end() ? &found->second : nullptr;
  }
  const auto found = heaps.find(std::get<HeapId>(scope));
  return found != heaps.end() ? &found->second.second : nullptr;
}

Allowances::Usage Allowances::usage_of(const Scope& scope) const {
  Usage sum;
  for (const auto& [id, account] : accounts_) {
    const Usage* usage = account.find(scope);
    if (usage == nullptr) continue;
    sum.committed_bytes += usage->committed_bytes;
    sum.credit_bytes += usage->credit_bytes;
  }
  return sum;
}

}  // namespace farheap::coordinator
