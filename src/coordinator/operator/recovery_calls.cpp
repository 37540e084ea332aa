#include "coordinator/operator/recovery_calls.hpp"

#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <fmt/core.h>

#include <algorithm>
#include <functional>
#include <utility>
#include <vector>

#include "coordinator/heaps/imports.hpp"
#include "coordinator/heaps/ownership.hpp"
#include "coordinator/heaps/versions.hpp"
#include "coordinator/operator/json_names.hpp"
#include "coordinator/operator/refusal.hpp"
#include "coordinator/recovery/recovery.hpp"
#include "coordinator/state/spans.hpp"

namespace farheap::coordinator {
namespace {

using protocol::Verdict;

constexpr Duration kOrderLastsFor = std::chrono::seconds(2);

Json name_server(const protocol::ServerAddress& named) {
  return {{"id", hex_id(named.server)}, {"address", named.address}};
}

Json name_heap(const HeapRecord& record) {
  Json json{{"id", hex_id(record.heap)}, {"tenant", record.tenant}};
  set_name(json, "name", protocol::shown_name(record));
  return json;
}

/// Each later record would have reached one of them.
bool is_held_by_all_its_servers(Pool& pool, const HeapRecord& record) {
  return std::ranges::all_of(record.servers, [&](const protocol::ServerAddress& named) {
    const Server* server = pool.roster.find(named.server);
    return server != nullptr && server->audible && server->report_on(record.heap) != nullptr;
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
    if (pool.frozen.contains(id)) survey["outdated"].push_back(name_heap(record));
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
    if (!heaps_shown_as(pool, tenant, name).empty()) return 0;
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

bool may_be_in_use(Pool& pool, HeapId heap) {
  const auto any_report = [&](const auto& test) {
    return std::ranges::any_of(pool.roster.servers(), [&](const auto& entry) {
      const protocol::HeapReport* report = entry.second.report_on(heap);
      return entry.second.audible && report != nullptr && test(*report);
    });
  };
  const auto has_user = [&](const HeapRecord& record) {
    const auto has_seen_it_end = [&](const protocol::HeapReport& report) {
      return report.ended_owner == record.owner_token;
    };
    return protocol::is_published(record) ||
           (record.owner_token != 0 && !any_report(has_seen_it_end));
  };
  const Heap* known = pool.catalog.find(heap);
  const HeapRecord& newest = pool.disputed.newest(heap);
  const auto is_last_and_has_user = [&](const auto& version) {
    return protocol::lineage_of(version.second, newest) != protocol::Lineage::kAncestor &&
           has_user(version.second);
  };
  return any_report(std::mem_fn(&protocol::HeapReport::owner_connected)) ||
         (known != nullptr && has_user(known->record)) ||
         std::ranges::any_of(pool.disputed.heaps().at(heap), is_last_and_has_user);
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
  const std::string new_name = name.empty() ? chosen.name : name;
  if (const Heap* known = pool.catalog.find(heap);
      known == nullptr || known->record.name != new_name) {
    // A version's own name is reserved, so no program could have chosen it.
    if (!name.empty() && !valid_name(name))
      throw Refusal(Verdict::kInvalid, check_new_name(pool, chosen.tenant, name).message);
    if (!pool.catalog.named(chosen.tenant, new_name).empty()) {
      throw Refusal(Verdict::kInUse,
                    fmt::format("tenant '{}' has a heap '{}' already; remove it, or choose another "
                                "name with --as",
                                chosen.tenant, name.empty() ? protocol::shown_name(chosen) : name));
    }
  }
  keep_watching(pool, chosen.servers);
  // A copy of another history is emptied, if those of the chosen one can refill it.
  const bool stands_alone = std::ranges::all_of(chosen.shards, [&](const protocol::Shard& shard) {
    return covered(shard, [&](ServerId id) {
      const Server& holder = pool.roster.at(id);
      return holder.audible && !contradicts(holder, chosen);
    });
  });
  // The record would vouch for whatever such a server has, or lacks.
  for (const protocol::ServerAddress& named : chosen.servers) {
    const Server& server = pool.roster.at(named.server);
    const bool is_unfit = !server.audible || (contradicts(server, chosen) && !stands_alone) ||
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
  adopt_disputed_heap(pool, std::move(chosen), new_name);
}

}  // namespace farheap::coordinator
