#include "coordinator/allowances.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

namespace farheap::coordinator {
namespace {

using namespace std::chrono_literals;
using protocol::Verdict;

constexpr Duration kInterval = 250ms;
/// Long enough for every server's report to be newer than the first refusal.
constexpr Duration kFullAfter = 300ms;
/// Owners that are paused, or whose credit is spent on unsaved writes, give nothing back.
constexpr Duration kRecallPatience = 3s;
constexpr Duration kRecallTriedFor = 30s;
/// A server that still reports a released copy after this is having to keep it.
constexpr Duration kDroppedWithin = 2s;

bool worth_recalling(std::uint64_t credit_bytes, std::uint64_t budget_bytes) {
  return credit_bytes > budget_bytes / 32;
}

/// A new leader knows of such a server from records alone, and so not of its capacity.
bool is_unheard(const std::pair<const ServerId, Server>& entry) {
  return entry.second.up() && entry.second.about.capacity_bytes == 0;
}

std::uint64_t room_on(const Server& server) {
  return excess(server.about.capacity_bytes,
                server.committed_bytes() + server.assigned.incoming_bytes);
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

void Allowances::run() {
  if (!std::exchange(joined_, false)) return;
  hurry();
  tick();
}

// Those bytes now lie on another server, so the leaver must not sell the room that they leave.
void Allowances::follow_drops() {
  for (const auto& [id, by_tenant] : std::exchange(pool_.dropping, {})) {
    std::uint64_t bytes = 0;
    for (const auto& [tenant, tenants_bytes] : by_tenant) {
      bytes += tenants_bytes;
      const auto ration = tenant_rations_.find(tenant);
      if (ration != tenant_rations_.end()) ration->second.lower(id, tenants_bytes);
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
  divide_pool();
  divide_quotas();
  for (const auto& [id, server] : pool_.roster.servers()) {
    if (server.audible) send_allowance(server);
  }
}

void Allowances::divide_pool() {
  revise_domain_limit(pool_);
  space_ = measure_space(pool_);
  std::vector<Ration::Demand> demands;
  for (const Server* server : counted_servers(pool_.roster)) {
    demands.push_back({server->id(), server->committed_bytes(), room_on(*server)});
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

void Allowances::divide_quotas() {
  const auto& quotas = pool_.catalog.quotas();
  std::erase_if(tenant_rations_, [&](const auto& entry) { return !quotas.contains(entry.first); });
  tenants_most_spare_bytes_.clear();
  std::map<std::string_view, PendingBytes> pending;
  std::map<std::string_view, std::map<ServerId, std::uint64_t>> releases;
  for (const HeapId id : pool_.unsettled) {
    const Heap* heap = pool_.catalog.find(id);
    if (heap != nullptr && quotas.contains(heap->record.tenant)) {
      add_pending(pool_, *heap, pending[heap->record.tenant]);
      add_released(pool_, *heap, releases[heap->record.tenant]);
    }
  }
  for (const auto& [tenant, quota] : quotas) {
    std::vector<Ration::Demand> demands;
    std::uint64_t committed = 0;
    std::uint64_t dropped = 0;
    for (const auto& [id, account] : accounts_) {
      const auto found = account.tenants.find(tenant);
      if (found == account.tenants.end()) continue;
      // A limit that covered a copy which has gone since the last report would sell its room.
      const std::uint64_t released = pool_.now < account.dropping_until ? releases[tenant][id] : 0;
      const std::uint64_t kept = excess(found->second.committed_bytes, released);
      committed += found->second.committed_bytes;
      dropped += found->second.committed_bytes - kept;
      demands.push_back({id, kept, quota});
    }
    const std::uint64_t most = quota + std::min(pending[tenant].outgoing, UINT64_MAX - quota);
    tenant_rations_[tenant].divide(excess(most, pending[tenant].incoming + dropped), demands,
                                   pool_.now);
    tenants_most_spare_bytes_[tenant] =
        excess(most, pending[tenant].incoming - pending[tenant].guessed + committed);
  }
}

void Allowances::send_allowance(const Server& server) {
  protocol::Allowance allowance{pool_ration_.limit(server.id())};
  for (const auto& [tenant, ration] : tenant_rations_) {
    allowance.tenants.push_back({tenant, ration.limit(server.id())});
  }
  accounts_[server.id()].left_bytes = excess(allowance.limit_bytes, server.committed_bytes());
  std::optional<protocol::Allowance>& sent = accounts_[server.id()].sent;
  if (sent == allowance) return;
  sent = allowance;
  pool_.actions.send(server.link, std::move(allowance));
}

protocol::HeapReply Allowances::refused(Heap& heap, Server& server, std::uint64_t bytes) {
  auto [reason, recalling, uncounted] = obstacle(heap, server, bytes);
  if (reason.empty()) {
    // Room for a small allocation says nothing of a larger one, which it may be queued behind.
    if (bytes >= heap.refused_bytes) heap.refusals = {};
    return {.verdict = Verdict::kRetry,
            .message = uncounted ? protocol::ReportFull::kUncounted : "the pool is making room"};
  }
  heap.refused_bytes =
      heap.refusals.active(pool_.now) ? std::min(heap.refused_bytes, bytes) : bytes;
  // Others' credit is waited for once. What they hold after that, they are using.
  if (heap.found_full.within(kRecallTriedFor, pool_.now)) recalling = false;
  const bool certain =
      heap.refusals.extend(pool_.now) >= (recalling ? kRecallPatience : kFullAfter) &&
      !removal_.within(2 * kFullAfter, pool_.now);
  if (certain) heap.found_full.extend(pool_.now);
  // An owner that is told to try again will, however slow the pool has become.
  heap.refusals.expect_next_within(certain ? 1s : 10s);
  return {.verdict = certain ? Verdict::kPoolFull : Verdict::kRetry, .message = std::move(reason)};
}

Allowances::Obstacle Allowances::obstacle(const Heap& heap, Server& server, std::uint64_t bytes) {
  if (!pool_.catalog_checked) return {.uncounted = true};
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
  const std::string& tenant = heap.record.tenant;
  const auto quota = pool_.catalog.quotas().find(tenant);
  if (quota != pool_.catalog.quotas().end()) {
    if (!tenant_rations_.contains(tenant)) divide_quotas();
    Ration& ration = tenant_rations_[tenant];
    if (exhausted(ration.spare_bytes(), quota->second)) {
      const Usage usage = usage_of(tenant);
      if (worth_recalling(usage.credit_bytes, quota->second)) recall_.from_tenant(tenant);
      if (!exhausted(tenants_most_spare_bytes_[tenant], quota->second)) return {.uncounted = true};
      return {fmt::format("tenant '{}' has used {} of its quota of {} bytes, counting both copies; "
                          "free some objects, or raise the quota",
                          tenant, usage.committed_bytes, quota->second),
              worth_recalling(excess(usage.credit_bytes, own_credit), quota->second)};
    }
    ration.want(server.id(), bytes, pool_.now);
  }
  const std::uint64_t budget = space_.limit_bytes();
  if (exhausted(pool_ration_.spare_bytes(), budget)) {
    if (std::ranges::any_of(pool_.roster.servers(), is_unheard)) return {.uncounted = true};
    if (undropped_bytes_ / 2 > std::max(bytes, budget / 256)) return {};
    if (worth_recalling(space_.credit_bytes, budget)) recall_.from_every_heap();
    if (!exhausted(most_spare_bytes_, budget)) return {.uncounted = true};
    return {fmt::format("the pool has used {} of the {} bytes that it does not keep for repair; "
                        "free some objects, or add a server",
                        space_.used_bytes + space_.credit_bytes, budget),
            worth_recalling(excess(space_.credit_bytes, moving_ ? 0 : own_credit), budget)};
  }
  if (room_on(server) < bytes) {
    const protocol::HeapReport* own = server.report_on(heap.id());
    const bool recalling =
        worth_recalling(excess(server.latest.credit_bytes, own != nullptr ? own->credit_bytes : 0),
                        server.about.capacity_bytes);
    if (recalling) recall_.from_server(server.id());
    if (!balancer_.relieve(server) && !balancer_.may_relieve_soon(server)) {
      return {fmt::format("server {} is full, and none of its shards fits elsewhere; free some "
                          "objects, or add a server",
                          server.about.address),
              recalling};
    }
  }
  pool_ration_.want(server.id(), bytes, pool_.now);
  hurry();
  return {};
}

Allowances::Usage Allowances::usage_of(const std::string& tenant) const {
  Usage sum;
  for (const auto& [id, account] : accounts_) {
    const auto found = account.tenants.find(tenant);
    if (found == account.tenants.end()) continue;
    sum.committed_bytes += found->second.committed_bytes;
    sum.credit_bytes += found->second.credit_bytes;
  }
  return sum;
}

}  // namespace farheap::coordinator
