#include "coordinator/operator/recovery_calls.hpp"

#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <fmt/core.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "coordinator/heaps/imports.hpp"
#include "coordinator/operator/json_names.hpp"
#include "coordinator/operator/refusal.hpp"
#include "coordinator/recovery/recovery.hpp"

namespace farheap::coordinator {
namespace {

using protocol::Verdict;

constexpr Duration kOrderLastsFor = std::chrono::seconds(2);

Json name_server(const protocol::ServerAddress& named) {
  return {{"id", hex_id(named.server)}, {"address", named.address}};
}

Json name_heap(const HeapRecord& record) {
  Json json{{"id", hex_id(record.heap)}, {"tenant", record.tenant}};
  set_name(json, "name", record.name);
  return json;
}

/// Each later record would have reached one of them.
bool is_held_by_all_its_servers(Pool& pool, const HeapRecord& record) {
  return std::ranges::all_of(record.servers, [&](const protocol::ServerAddress& named) {
    const Server* server = pool.roster.find(named.server);
    return server != nullptr && server->audible && server->report_on(record.heap) != nullptr;
  });
}

bool has_two_histories(Pool& pool, HeapId heap) {
  const HeapRecord& newest = pool.disputed.newest(heap);
  return pool.catalog.find(heap) != nullptr ||
         std::ranges::any_of(pool.disputed.heaps().at(heap), [&](const auto& version) {
           return protocol::lineage_of(version.second, newest) == protocol::Lineage::kFork;
         });
}

/// The last known record of the history that the server follows, or null if it holds no copy.
const HeapRecord* history_on(Pool& pool, const Server& server, HeapId heap) {
  const protocol::HeapReport* report = server.report_on(heap);
  const HeapRecord* last = nullptr;
  const auto consider = [&](const HeapRecord& record) {
    if (report != nullptr && !contradicts(server, record) &&
        (last == nullptr || record.epoch > last->epoch)) {
      last = &record;
    }
  };
  if (const Heap* known = pool.catalog.find(heap)) consider(known->record);
  for (const auto& [id, record] : pool.disputed.heaps().at(heap)) consider(record);
  return last;
}

std::string describe_histories(Pool& pool, HeapId heap) {
  std::vector<std::string> holders;
  for (const auto& [id, server] : pool.roster.servers()) {
    const HeapRecord* record = server.given_up() ? nullptr : history_on(pool, server, heap);
    if (record == nullptr) continue;
    holders.push_back(fmt::format("{} has history {}, which was opened {} times",
                                  server.about.address, hex_id(record->id), record->owner_epoch));
  }
  return absl::StrJoin(holders, "; ");
}

}  // namespace

Json survey_recovery(Pool& pool) {
  const bool waits = !pool.catalog_checked;
  Json survey{{"standstill", waits ? Json(pool.standstill) : Json()},
              {"refused", pool.refused.lines()},
              {"lost_records", pool.recovery.has_lost_records}};
  for (const char* list : {"heard", "missing", "may_be_old", "outdated", "disputed"})
    survey[list] = Json::array();
  for (const auto& [id, server] : pool.roster.servers()) {
    if (server.audible) survey["heard"].push_back(name_server({id, server.about.address}));
  }
  for (const protocol::ServerAddress& named : pool.recovery.missing) {
    if (waits) survey["missing"].push_back(name_server(named));
  }
  for (const auto& [name, id] : pool.catalog.names()) {
    const HeapRecord& record = pool.catalog.find(id)->record;
    if (waits && !is_held_by_all_its_servers(pool, record))
      survey["may_be_old"].push_back(name_heap(record));
    if (pool.outdated.heaps().contains(id)) survey["outdated"].push_back(name_heap(record));
  }
  for (const auto& [id, versions] : pool.disputed.heaps()) {
    const HeapRecord& record = pool.disputed.newest(id);
    if (!waits || has_two_histories(pool, id)) {
      survey["disputed"].push_back(name_heap(record));
    } else if (!is_held_by_all_its_servers(pool, record)) {
      survey["may_be_old"].push_back(name_heap(record));
    }
  }
  return survey;
}

void order_recovery(Pool& pool, bool gives_up_missing) {
  Recovery& recovery = pool.recovery;
  if (pool.awaits_init) {
    throw Refusal(Verdict::kInvalid,
                  "no node that is heard has been in a pool; if this one is new, run `farheap pool "
                  "init`");
  }
  if (pool.catalog_checked) return;
  if (const std::string obstacle = std::exchange(recovery.obstacle, {});
      !obstacle.empty() && !gives_up_missing) {
    recovery.ordered_until = {};
    throw Refusal(Verdict::kInvalid, obstacle);
  }
  recovery.ordered_until = pool.now + kOrderLastsFor;
  recovery.gives_up_missing = gives_up_missing;
  throw Refusal(Verdict::kRetry, pool.standstill);
}

HeapId find_orphan(Pool& pool, const Json& arguments) {
  const auto is_orphan = [&](HeapId id) {
    return pool.disputed.contains(id) && pool.catalog.find(id) == nullptr;
  };
  const bool is_by_id = arguments.contains("id");
  const std::string name =
      is_by_id ? arguments["id"].get<std::string>() : get_name(arguments, "heap");
  if (!is_by_id) {
    const std::string tenant = arguments.value("tenant", "default");
    if (!pool.catalog.named(tenant, name).empty()) return 0;
    std::vector<HeapId> orphans = pool.disputed.named(tenant, name);
    std::erase_if(orphans, std::not_fn(is_orphan));
    if (orphans.size() > 1)
      throw Refusal(Verdict::kInvalid,
                    fmt::format("several heaps are named '{}'; give an ID", name));
    if (!orphans.empty()) return orphans.front();
  }
  HeapId id = 0;
  return absl::SimpleHexAtoi(name, &id) && is_orphan(id) ? id : 0;
}

Json orphan_json(Pool& pool, HeapId heap) {
  const HeapRecord& record = pool.disputed.newest(heap);
  std::uint64_t bytes = 0;
  std::size_t holders = 0;
  for (const auto& [id, server] : pool.roster.servers()) {
    const protocol::HeapReport* report = server.up() ? server.report_on(heap) : nullptr;
    if (report == nullptr) continue;
    bytes += report->used_bytes();
    ++holders;
  }
  // A heap with no shards needs no server to be on the roster.
  Heap shell{.record = record};
  shell.record.shards.clear();
  Json json = heap_json(pool, shell);
  json.update({{"dispute", "orphan"},
               {"used_bytes", bytes},
               {"on_disk", false},
               {"server_count", holders},
               {"shard_count", record.shards.size()}});
  return json;
}

void adopt_heap(Pool& pool, HeapId heap, const Server* from, const std::string& name) {
  if (from == nullptr && has_two_histories(pool, heap)) {
    throw Refusal(Verdict::kInvalid,
                  "the heap has two histories, and all that was saved in one of them will be lost; "
                  "keep a server's with --from: " +
                      describe_histories(pool, heap));
  }
  const HeapRecord* last =
      from != nullptr ? history_on(pool, *from, heap) : &pool.disputed.newest(heap);
  if (last == nullptr) throw Refusal(Verdict::kInvalid, "that server holds no copy of the heap");
  HeapRecord chosen = *last;
  if (!name.empty()) chosen.name = name;
  if (const Heap* known = pool.catalog.find(heap);
      known == nullptr || known->record.name != chosen.name) {
    const protocol::HeapReply reply = check_new_name(pool, chosen.tenant, chosen.name);
    if (reply.verdict != Verdict::kOk) throw Refusal(reply.verdict, reply.message + " with --as");
  }
  // The record would vouch for whatever such a server has, or lacks.
  for (const protocol::ServerAddress& named : chosen.servers) {
    pool.roster.keep_watching(named, pool.now);
    const Server& server = pool.roster.at(named.server);
    const bool is_unfit = !server.audible || contradicts(server, chosen) ||
                          &server == find_empty_member(pool, chosen);
    if (server.given_up() || !is_unfit) continue;
    throw Refusal(
        Verdict::kInvalid,
        fmt::format("the heap's record counts on server {0} at {1}, which {2} give that server up "
                    "with `farheap server forget {0}`",
                    hex_id(named.server), named.address,
                    server.audible ? "has dropped it or holds another history; remove the heap, or "
                                     "stop and"
                                   : "is not heard; bring it back, or"));
  }
  adopt_disputed_heap(pool, std::move(chosen));
}

}  // namespace farheap::coordinator
