#include "coordinator/operator/operator_json.hpp"

#include <cmath>
#include <set>

#include "coordinator/operator/json_names.hpp"

#include "protocol/owner_label.hpp"
#include "protocol/released_copy.hpp"
#include "protocol/sealed_heap.hpp"

namespace farheap::coordinator {
namespace {

Json flash_json(const std::optional<protocol::FlashReport>& flash) {
  if (!flash) return nullptr;
  return {{"memory_bytes", flash->memory_bytes},
          {"memory_used_bytes", flash->memory_used_bytes},
          {"spilled_bytes", flash->spilled_bytes},
          {"preferred_objects", flash->preferred_objects},
          {"reads", flash->reads},
          {"written_bytes", flash->written_bytes},
          {"has_failed", flash->has_failed}};
}

Json server_json(const ServerStatus& server) {
  return {{"id", server.id},
          {"address", server.address},
          {"failure_domain", server.failure_domain},
          {"state", server.state},
          {"disk", server.has_disk},
          {"flash", flash_json(server.flash)},
          {"draining", server.draining},
          {"reached", server.reached},
          {"avoided", server.avoided},
          {"awaited", server.awaited},
          {"linked_ms", server.linked_for / std::chrono::milliseconds(1)},
          {"workers", server.workers},
          {"capacity_bytes", server.capacity_bytes},
          {"used_bytes", server.used_bytes},
          {"credit_bytes", server.credit_bytes},
          {"shards", server.shards},
          {"heaps", server.heaps},
          {"no_datagram_heaps", server.no_datagram_heaps},
          {"small_datagram_heaps", server.small_datagram_heaps},
          {"repaired_bytes", server.repaired_bytes},
          {"busy_percent", server.busy_percent},
          {"reads_per_s", std::llround(server.reads_per_s)},
          {"writes_per_s", std::llround(server.writes_per_s)}};
}

Json traffic_json(const protocol::Traffic& traffic) {
  return {{"reads_per_s", traffic.reads},
          {"writes_per_s", traffic.writes},
          {"pages_per_s", traffic.pages}};
}

Json seconds_left(const PoolStatus& status) {
  if (status.transfer_bytes_left == 0 || status.transfer_bytes_per_s < 1) return nullptr;
  return std::ceil(static_cast<double>(status.transfer_bytes_left) / status.transfer_bytes_per_s);
}

}  // namespace

Json status_json(const PoolStatus& status, const std::string& leader) {
  Json servers = Json::array();
  for (const ServerStatus& server : status.servers) servers.push_back(server_json(server));
  Json sealed = Json::array();
  for (const auto& [tenant, name] : status.sealed_heaps)
    set_name(sealed.emplace_back(Json{{"tenant", tenant}}), "name", name);
  return {{"healthy", status.healthy()},
          {"leader", leader},
          {"standstill", status.standstill.empty() ? Json() : Json(status.standstill)},
          {"awaits_init", status.awaits_init},
          {"awaits_recovery", status.awaits_recovery},
          {"disputed_heaps", status.disputed_heaps},
          {"frozen_heaps", status.frozen_heaps},
          {"frozen_for_owners", status.frozen_for_owners},
          {"sealed_heaps", std::move(sealed)},
          {"heaps", status.heaps},
          {"heaps_on_disk", status.heaps_on_disk},
          {"servers_up", status.servers_up},
          {"capacity_bytes", status.capacity_bytes},
          {"headroom_bytes", status.headroom_bytes},
          {"domain_at_risk", !status.can_lose_a_domain},
          {"used_bytes", status.used_bytes},
          {"credit_bytes", status.credit_bytes},
          {"degraded_shards", status.shards.degraded},
          {"offline_shards", status.shards.offline},
          {"unchecked_shards", status.shards.unchecked},
          {"moving_shards", status.shards.moving},
          {"lost_shards", status.shards.lost},
          {"shards_in_one_domain", status.shards.in_one_domain},
          {"transfer_bytes_left", status.transfer_bytes_left},
          {"transfer_seconds_left", seconds_left(status)},
          {"changes_stored", status.changes_stored},
          {"servers", std::move(servers)}};
}

Json tenants_json(const std::vector<TenantStatus>& tenants) {
  Json list = Json::array();
  for (const TenantStatus& tenant : tenants) {
    list.push_back({{"name", tenant.name},
                    {"heaps", tenant.heaps},
                    {"committed_bytes", tenant.committed_bytes},
                    {"quota_bytes", tenant.quota_bytes ? Json(*tenant.quota_bytes) : Json()}});
    list.back().update(traffic_json(tenant.traffic));
  }
  return list;
}

Json busiest_heaps_json(const std::vector<HeapTraffic>& heaps) {
  Json list = Json::array();
  for (const auto& [tenant, name, id, traffic] : heaps) {
    set_name(list.emplace_back(Json{{"id", id}, {"tenant", tenant}}), "name", name);
    list.back().update(traffic_json(traffic));
  }
  return list;
}

Json heap_json(Pool& pool, const Heap& heap) {
  const HeapRecord& record = heap.record;
  const ShardCounts counts = count_shards(pool, heap);
  std::set<ServerId> read_from;
  for (const protocol::Shard& shard : record.shards) read_from.insert(shard.members.front().server);
  Json json{{"id", hex_id(record.heap)},
            {"tenant", record.tenant},
            {"name", record.name},
            {"owner", record.owner_token != 0 ? Json(protocol::owner_name(record)) : Json()},
            {"owner_connected", heap.owner_link != 0},
            {"owner_epoch", record.owner_epoch},
            {"dispute", pool.disputed.contains(heap.id()) ? Json("two histories") : Json()},
            {"frozen", pool.frozen.contains(heap.id())},
            {"epoch", record.epoch},
            {"used_bytes", pool.heap_bytes(heap)},
            {"on_disk", is_on_disk(heap)},
            {"sealed", protocol::is_sealed(record)},
            {"server_count", record.servers.size()},
            {"read_width", read_from.size()},
            {"shard_count", record.shards.size()},
            {"degraded_shards", counts.degraded},
            {"offline_shards", counts.offline},
            {"unchecked_shards", counts.unchecked},
            {"moving_shards", counts.moving},
            {"lost_shards", counts.lost}};
  set_name(json, "name", protocol::shown_name(record));
  if (const auto published = protocol::PublishedName::in(record.name)) {
    json["version"] = published->version;
    json["read_width"] = protocol::published_width(record);
    json["reader_count"] = pool.readers.of(heap.id()).size();
  }
  return json;
}

Json shards_json(Pool& pool, const Heap& heap) {
  Json shards = Json::array();
  for (const protocol::Shard& shard : heap.record.shards) {
    const auto index = static_cast<ShardIndex>(shards.size());
    Json copies = Json::array();
    const auto add = [&](ServerId id, const char* state) {
      const Server& server = pool.roster.at(id);
      if (doubts_copy(server, heap, index))
        state = lacks_copy(server, heap, index) ? "missing" : "unchecked";
      copies.push_back({{"server", hex_id(id)},
                        {"address", server.about.address},
                        {"state", state},
                        {"used_bytes", server.bytes_in(heap.id(), index)}});
    };
    for (const auto& member : shard.members) {
      add(member.server, member.complete() ? "complete" : "filling");
    }
    for (const auto& copy : shard.ousted) {
      // The pool no longer counts on a released copy, which may have been erased already.
      if (!is_released(copy)) add(copy.server, "ousted");
    }
    shards.push_back({{"epoch", shard.epoch}, {"lost", shard.lost}, {"copies", std::move(copies)}});
  }
  return shards;
}

Json digest_json(const std::string& address, const protocol::Digest& digest) {
  return {{"address", address},
          {"steady", digest.steady},
          {"owner_epoch", digest.owner_epoch},
          {"write_number", digest.write_number},
          {"objects", digest.objects},
          {"sum", hex_id(digest.sum)},
          {"corrupt", digest.corrupt}};
}

std::string to_text(const Json& json) {
  return json.dump(-1, ' ', false, Json::error_handler_t::replace);
}

}  // namespace farheap::coordinator
