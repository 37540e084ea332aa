#include "coordinator/allowances.hpp"

#include <fmt/core.h>

#include <algorithm>

namespace farheap::coordinator {
namespace {

using namespace std::chrono_literals;
using protocol::Verdict;

constexpr Duration kInterval = 250ms;
/// Long enough for every server's report to be newer than the first refusal.
constexpr Duration kFullAfter = 300ms;

bool counts(const Server& server) { return server.up() && server.about.capacity_bytes > 0; }

std::uint64_t room_on(const Server& server) {
  return excess(server.about.capacity_bytes,
                server.committed_bytes() + server.assigned.incoming_bytes);
}

}  // namespace

Space measure_space(Roster& roster) {
  Space space;
  std::size_t staying = 0;
  for (const auto& [id, server] : roster.servers()) {
    if (!counts(server)) continue;
    space.used_bytes += server.latest.used_bytes;
    space.credit_bytes += server.latest.credit_bytes;
    if (server.assigned.draining) continue;
    ++staying;
    space.capacity_bytes += server.about.capacity_bytes;
    // The others can absorb any one server when all the data fits without the largest. Shards move
    // whole, and never next to their other copy, so an exact fit would leave the last ones
    // stranded.
    const std::uint64_t capacity = server.about.capacity_bytes;
    space.headroom_bytes = std::max(space.headroom_bytes, capacity + capacity / 8);
  }
  // With two servers there is nowhere to repair to.
  if (staying < 3) space.headroom_bytes = 0;
  return space;
}

void Allowances::note_report(const Server& server, HeapId heap) {
  Account& account = accounts_[server.id()];
  if (const auto earlier = account.heaps.find(heap); earlier != account.heaps.end()) {
    const auto& [tenant, bytes] = earlier->second;
    account.tenants[tenant] -= bytes;
    account.heaps.erase(earlier);
  }
  const protocol::HeapReport* report = server.report_on(heap);
  const Heap* known = pool_.catalog.find(heap);
  if (report == nullptr || known == nullptr) return;
  std::uint64_t bytes = report->credit_bytes;
  for (const protocol::ShardUsage& usage : report->shards) bytes += usage.bytes;
  account.heaps[heap] = {known->record.tenant, bytes};
  account.tenants[known->record.tenant] += bytes;
}

void Allowances::note_usage(const Server& server) {
  const std::uint64_t left = excess(pool_ration_.limit(server.id()), server.committed_bytes());
  if (left < accounts_[server.id()].left_bytes / 2) hurry();
}

void Allowances::note_join(const Server& server) {
  accounts_.erase(server.id());
  for (const auto& [heap, report] : server.heaps) note_report(server, heap);
  hurry();
}

void Allowances::tick() {
  if (pool_.now < due_at_) return;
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
  const Space space = measure_space(pool_.roster);
  std::uint64_t incoming = 0;
  std::uint64_t outgoing = 0;
  std::vector<Ration::Demand> demands;
  for (const auto& [id, server] : pool_.roster.servers()) {
    if (!counts(server)) continue;
    incoming += server.assigned.incoming_bytes;
    outgoing += server.assigned.outgoing_bytes;
    demands.push_back({id, server.committed_bytes(), room_on(server)});
  }
  const std::uint64_t budget = space.capacity_bytes - space.headroom_bytes;
  pool_ration_.divide(excess(budget + outgoing, incoming), demands, pool_.now);
}

void Allowances::divide_quotas() {
  const auto& quotas = pool_.catalog.quotas();
  std::erase_if(tenant_rations_, [&](const auto& entry) { return !quotas.contains(entry.first); });
  for (const auto& [tenant, quota] : quotas) {
    std::vector<Ration::Demand> demands;
    for (const auto& [id, account] : accounts_) {
      const auto found = account.tenants.find(tenant);
      if (found != account.tenants.end()) demands.push_back({id, found->second, quota});
    }
    tenant_rations_[tenant].divide(quota, demands, pool_.now);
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
  std::string reason = obstacle(heap, server, bytes);
  if (reason.empty()) {
    heap.refusals = {};
    return {.verdict = Verdict::kRetry, .message = "the pool is making room"};
  }
  const bool certain =
      heap.refusals.extend(pool_.now) >= kFullAfter && !removal_.within(2 * kFullAfter, pool_.now);
  return {.verdict = certain ? Verdict::kPoolFull : Verdict::kRetry, .message = std::move(reason)};
}

std::string Allowances::obstacle(const Heap& heap, Server& server, std::uint64_t bytes) {
  // The last crumbs are not worth a round trip each.
  const auto exhausted = [&](const Ration& ration, std::uint64_t budget) {
    return ration.spare_bytes() / 2 < std::max(bytes, budget / 256);
  };
  const std::string& tenant = heap.record.tenant;
  const auto quota = pool_.catalog.quotas().find(tenant);
  if (quota != pool_.catalog.quotas().end()) {
    if (!tenant_rations_.contains(tenant)) divide_quotas();
    Ration& ration = tenant_rations_[tenant];
    if (exhausted(ration, quota->second)) {
      return fmt::format(
          "tenant '{}' has used {} of its quota of {} bytes, counting both copies; free some "
          "objects, or raise the quota",
          tenant, committed_bytes(tenant), quota->second);
    }
    ration.want(server.id(), bytes, pool_.now);
  }
  const Space space = measure_space(pool_.roster);
  const std::uint64_t budget = space.capacity_bytes - space.headroom_bytes;
  if (exhausted(pool_ration_, budget)) {
    return fmt::format(
        "the pool has used {} of the {} bytes that it does not keep for repair; free some objects, "
        "or add a server",
        space.used_bytes + space.credit_bytes, budget);
  }
  if (room_on(server) < bytes && !balancer_.relieve(server)) {
    return fmt::format(
        "server {} is full, and none of its shards fits elsewhere; free some objects, or add a "
        "server",
        server.about.address);
  }
  pool_ration_.want(server.id(), bytes, pool_.now);
  hurry();
  return "";
}

std::uint64_t Allowances::committed_bytes(const std::string& tenant) const {
  std::uint64_t bytes = 0;
  for (const auto& [id, account] : accounts_) {
    const auto found = account.tenants.find(tenant);
    if (found != account.tenants.end()) bytes += found->second;
  }
  return bytes;
}

}  // namespace farheap::coordinator
