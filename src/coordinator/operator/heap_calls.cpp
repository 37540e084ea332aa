// An operator's calls about heaps.
#include <fmt/core.h>

#include <algorithm>
#include <chrono>
#include <utility>

#include "coordinator/heaps/imports.hpp"
#include "coordinator/heaps/versions.hpp"
#include "coordinator/operator/json_names.hpp"
#include "coordinator/operator/operator_call.hpp"
#include "coordinator/operator/recovery_calls.hpp"
#include "coordinator/operator/refusal.hpp"
#include "coordinator/recovery/freezing.hpp"
#include "coordinator/recovery/recovery.hpp"
#include "coordinator/repair/restarts.hpp"
#include "coordinator/state/spans.hpp"
#include "protocol/owner_label.hpp"

namespace farheap::coordinator {

using protocol::Verdict;

void OperatorDesk::Call::adopt() {
  wait_for_every_name();
  HeapId id = find_orphan(pool_, arguments_);
  if (id == 0) id = find_heap().id();
  // Otherwise the call is being repeated.
  if (pool_.disputed.contains(id)) {
    adopt_heap(pool_, id, arguments_.contains("server") ? &find_server() : nullptr,
               arguments_.contains("name") ? get_name(arguments_, "name") : "");
  }
  answer_when_stored(heap_json(pool_, *pool_.catalog.find(id)));
}

void OperatorDesk::Call::list_heaps() {
  wait_for_every_heap();
  const std::string tenant = arguments_.value("tenant", "");
  Json heaps = Json::array();
  for (const auto& [name, id] : pool_.catalog.names()) {
    if (tenant.empty() || name.first == tenant) {
      heaps.push_back(heap_json(pool_, *pool_.catalog.find(id)));
    }
  }
  for (const auto& [id, versions] : pool_.disputed.heaps()) {
    if (pool_.catalog.find(id) == nullptr &&
        (tenant.empty() || pool_.disputed.newest(id).tenant == tenant)) {
      heaps.push_back(orphan_json(pool_, id));
    }
  }
  answer_as_leader(heaps);
}

void OperatorDesk::Call::show_heap() {
  const bool confirmed = arguments_.value("confirmed", false);
  if (confirmed) wait_for_every_name();
  if (const HeapId orphan = find_orphan(pool_, arguments_); orphan != 0) {
    wait_for_settings();
    Json body = orphan_json(pool_, orphan);
    body["shards"] = Json::array();
    return answer_as_leader(body);
  }
  const Heap& heap = find_heap();
  if (confirmed && !pool_.disputed.contains(heap.id())) wait_for_record(heap);
  Json body = heap_json(pool_, heap);
  body["shards"] = shards_json(pool_, heap);
  answer_as_leader(body);
}

void OperatorDesk::Call::list_versions() {
  wait_for_every_heap();
  const std::string tenant = arguments_.value("tenant", "default");
  const std::string name = get_name(arguments_, "heap");
  Json versions = Json::array();
  for (const Heap* heap : versions_of(pool_, tenant, name)) {
    Json readers = Json::array();
    for (const auto& [token, lease] : pool_.readers.of(heap->id())) {
      readers.push_back({{"process", lease.label},
                         {"silent_s", (pool_.now - lease.renewed_at) / std::chrono::seconds(1)}});
    }
    versions.push_back(heap_json(pool_, *heap));
    versions.back()["readers"] = std::move(readers);
  }
  if (versions.empty()) {
    throw Refusal(Verdict::kNotFound,
                  fmt::format("tenant '{}' has published no heap as '{}'", tenant, name));
  }
  answer_as_leader(versions);
}

void OperatorDesk::Call::require_no_readers(const Heap& heap) const {
  const std::string name = protocol::shown_name(heap.record);
  if (!pool_.readers.of(heap.id()).empty()) {
    throw Refusal(Verdict::kInUse, fmt::format("heap '{}' has readers, which `farheap heap "
                                               "readers` lists; stop them first, or use --force",
                                               name));
  }
  if (!pool_.readers.knows_all(heap.id(), 2 * protocol::RenewLease::kInterval)) {
    throw Refusal(Verdict::kInUse,
                  fmt::format("the leader is new, and has yet to hear who reads heap '{}'; try "
                              "again in {} s, or use --force",
                              name, 2 * protocol::RenewLease::kInterval.count()));
  }
}

OwnerState OperatorDesk::Call::require_no_answer(Heap& heap) {
  const OwnerState owner = contest_owner(pool_, heap);
  if (owner == OwnerState::kNotYetKnown) wait_for(protocol::HeapReply::asking_owner().message);
  if (owner == OwnerState::kAnswering) {
    throw Refusal(Verdict::kInUse,
                  fmt::format("heap '{}' is open in {}; stop that process first", heap.record.name,
                              protocol::owner_name(heap.record)));
  }
  return owner;
}

void OperatorDesk::Call::release_heap() {
  Heap& heap = find_heap();
  wait_for(reason_to_keep_owner(pool_, heap));
  if (heap.record.owner_token != 0 && arguments_.at("owner_epoch") == heap.record.owner_epoch) {
    require_no_answer(heap);
    coordinator::release_heap(pool_, heap);
  }
  answer_when_stored(Json::object());
}

void OperatorDesk::Call::remove_heap() {
  wait_for_every_name();
  const Heap* known = heap_with_id(arguments_.value("id", ""));
  if (known != nullptr && known->record.removed) {  // The call is being repeated.
    answer_when_stored(Json::object());
    return;
  }
  if (const HeapId orphan = find_orphan(pool_, arguments_); orphan != 0)
    return remove_disputed(orphan, orphan_json(pool_, orphan));
  Heap& heap = find_heap();
  if (pool_.disputed.contains(heap.id())) return remove_disputed(heap.id(), heap_json(pool_, heap));
  wait_for_record(heap);
  if (!arguments_.value("force", false) && pool_.frozen.contains(heap.id())) {
    throw Refusal(Verdict::kInUse,
                  "the heap is frozen, so it may be in use on servers that are missing; bring them "
                  "back, or use --force");
  }
  if (!arguments_.value("force", false) && require_no_answer(heap) == OwnerState::kSilent) {
    throw Refusal(Verdict::kInUse,
                  fmt::format("heap '{}' is open in {}, which is silent, and may be paused or "
                              "cut off; stop that process first, or use --force",
                              heap.record.name, protocol::owner_name(heap.record)));
  }
  if (!arguments_.value("force", false) && protocol::is_published(heap.record))
    require_no_readers(heap);
  const Json body = heap_json(pool_, heap);
  pool_.readers.forget(heap.id());
  pool_.frozen.erase(heap.id());
  pool_.catalog.remove(heap);
  desk_.allowances_.note_removal();
  answer_when_stored(body);
}

void OperatorDesk::Call::remove_disputed(HeapId heap, const Json& body) {
  if (!arguments_.value("force", false) && may_be_in_use(pool_, heap)) {
    throw Refusal(Verdict::kInUse,
                  "a process may still have the heap open; stop it first, and use --force");
  }
  remove_disputed_heap(pool_, heap);
  desk_.allowances_.note_removal();
  answer_when_stored(body);
}

void OperatorDesk::Call::wait_for_record(const Heap& heap) {
  const bool is_only_frozen =
      pool_.frozen.contains(heap.id()) && !pool_.disputed.contains(heap.id());
  wait_for(is_only_frozen ? pool_.standstill : reason_to_doubt(pool_, heap));
}

Json OperatorDesk::Call::list_unannounced_shards(const Heap& heap) {
  Json shards = Json::array();
  if (!arguments_.contains("announced")) return shards;
  const auto announced = arguments_.at("announced").get<std::vector<ShardIndex>>();
  for (ShardIndex index = 0; index < heap.record.shards.size(); ++index) {
    if ((pool_.frozen.contains(heap.id()) || awaits_check(pool_, heap, index)) &&
        std::ranges::count(announced, index) == 0)
      shards.push_back(index);
  }
  return shards;
}

void OperatorDesk::Call::waive_checks(Heap& heap) {
  for (const protocol::ServerAddress& named : heap.record.servers) {
    const Server& server = pool_.roster.at(named.server);
    if (server.has_disk() && server.up() && (server.restarting || !server.audible)) {
      wait_for(fmt::format("server {} may be about to answer", named.address));
    }
  }
  std::size_t waived = 0;
  for (ShardIndex index = 0; index < heap.record.shards.size(); ++index) {
    if (!awaits_check(pool_, heap, index)) continue;
    waive_check(pool_, heap, index);
    ++waived;
  }
  if (waived > 0) wait_for(fmt::format("the copies of {} shards have yet to be accepted", waived));
}

void OperatorDesk::Call::review_now(const Heap& heap) { desk_.repairer_.review_now(heap.id()); }

void OperatorDesk::Call::accept_loss() {
  Heap& heap = find_heap();
  wait_for_record(heap);
  if (is_frozen_for_owner(pool_, heap)) wait_for(reason_to_doubt(pool_, heap));
  // Servers that have just come back may make some shards whole.
  review_now(heap);
  if (const Json shards = list_unannounced_shards(heap); !shards.empty())
    return answer({{"may_be_old", shards}});
  if (pool_.frozen.contains(heap.id())) {
    seal_frozen_heap(pool_, heap);
    review_now(heap);
  }
  wait_for(reason_to_doubt(pool_, heap));
  waive_checks(heap);
  abandon_unloaded_copies(pool_, heap);
  if (!heap.abandoned_copies.empty()) review_now(heap);
  for (const protocol::Shard& shard : heap.record.shards) {
    if (shard.lost && std::ranges::any_of(shard.members, &protocol::Member::complete)) {
      wait_for("a lost shard has yet to get two new members; add a server if none is spare");
    }
  }
  for (ShardIndex index = 0; index < heap.record.shards.size(); ++index) {
    protocol::Shard shard = heap.record.shards[index];
    if (!shard.lost || shard.ousted.empty()) continue;
    give_up_old_copies(shard);
    pool_.catalog.set_shard(heap, index, std::move(shard), "its loss is accepted");
    pool_.actions.events.push_back(fmt::format(
        "an operator has given up lost shard {} of heap {} for good", index, hex_id(heap.id())));
  }
  answer_when_stored(heap_json(pool_, heap));
}

void OperatorDesk::Call::require(const protocol::HeapReply& reply) {
  if (reply.verdict != Verdict::kOk) throw Refusal(reply.verdict, reply.message);
}

void OperatorDesk::Call::start_import() {
  require(check_new_name(pool_, arguments_.at("tenant"), get_name(arguments_, "name")));
  answer({{"heap", protocol::unfinished_name(pool_.random())}});
}

void OperatorDesk::Call::finish_import() {
  require(name_unfinished_heap(pool_, find_heap(), get_name(arguments_, "name")));
  answer_when_stored(Json::object());
}

void OperatorDesk::Call::request_digests() {
  const Heap& heap = find_heap();
  const auto shard = arguments_.at("shard").get<ShardIndex>();
  Comparison comparison{want_digest(heap.id(), shard, pool_.now), pool_.now};
  const auto running = desk_.comparisons_.find(link_);
  if (running != desk_.comparisons_.end() && running->second.asked.heap == heap.id() &&
      running->second.asked.shard == shard) {
    return;  // The call is being repeated.
  }
  if (shard >= heap.record.shards.size()) {
    throw Refusal(Verdict::kInvalid, "the heap has no such shard");
  }
  for (const protocol::Member& member : heap.record.shards[shard].members) {
    const Server& server = pool_.roster.at(member.server);
    if (!member.complete() || !server.up() || server.link == 0) continue;
    if (doubts_copy(server, heap, shard)) continue;
    comparison.awaited[member.server] = server.link;
    pool_.actions.send(server.link, comparison.asked);
  }
  desk_.comparisons_[link_] = std::move(comparison);
  desk_.finish_comparisons();
}

}  // namespace farheap::coordinator
