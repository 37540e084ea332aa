#include "coordinator/operator/operator_desk.hpp"

#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "coordinator/heaps/imports.hpp"
#include "coordinator/heaps/ownership.hpp"
#include "coordinator/operator/json_names.hpp"
#include "coordinator/operator/operator_json.hpp"
#include "coordinator/operator/recovery_calls.hpp"
#include "coordinator/operator/refusal.hpp"
#include "coordinator/placement/space.hpp"
#include "coordinator/recovery/forgotten_servers.hpp"
#include "coordinator/recovery/recovery.hpp"
#include "coordinator/repair/departure.hpp"
#include "coordinator/repair/restarts.hpp"
#include "coordinator/state/spans.hpp"
#include "farheap/errors.hpp"
#include "protocol/owner_label.hpp"

namespace farheap::coordinator {
namespace {

using protocol::OperatorReply;
using protocol::Verdict;

/// How often the caller of a long comparison hears that it goes on.
constexpr Duration kStillWalkingInterval = std::chrono::milliseconds(250);

}  // namespace

/// One call, from its arguments to its answer.
class OperatorDesk::Call {
 public:
  Call(OperatorDesk& desk, LinkId link, const std::string& arguments)
      : desk_(desk), pool_(desk.pool_), link_(link), arguments_(Json::parse(arguments)) {}

  void run(const std::string& command, const std::string& leader) {
    if (command == "ping") {
      answer(Json::object());
    } else if (command == "status") {
      Json status = status_json(survey_pool(pool_), leader);
      status["busiest_heaps"] = busiest_heaps_json(desk_.traffic_.busiest_heaps());
      status["tenants"] = tenants_json(desk_.tenants());
      status["refused"] = pool_.refused.lines();
      answer(status);
    } else if (command == "pool.init") {
      init_pool();
    } else if (command == "pool.survey") {
      survey();
    } else if (command == "pool.recover") {
      order_recovery(pool_, arguments_.value("force", false));
      answer_as_leader(survey_recovery(pool_));
    } else if (command == "heap.adopt") {
      adopt();
    } else if (command == "heap.list") {
      list_heaps();
    } else if (command == "heap.show") {
      show_heap();
    } else if (command == "heap.remove") {
      remove_heap();
    } else if (command == "heap.release") {
      release_heap();
    } else if (command == "heap.accept_loss") {
      accept_loss();
    } else if (command == "heap.start_import") {
      start_import();
    } else if (command == "heap.finish_import") {
      finish_import();
    } else if (command == "heap.digest") {
      request_digests();
    } else if (command == "server.show") {
      show_server();
    } else if (command == "server.drain") {
      drain_server();
    } else if (command == "server.stop") {
      stop_server();
    } else if (command == "server.forget") {
      forget_server();
    } else if (command == "tenant.list") {
      wait_for_settings();
      answer_as_leader(tenants_json(desk_.tenants()));
    } else if (command == "tenant.quota") {
      set_quota();
    } else {
      throw Refusal(Verdict::kInvalid, fmt::format("this coordinator has no call '{}'", command));
    }
  }

 private:
  void answer(const Json& body) { pool_.actions.send(link_, OperatorReply{.body = to_text(body)}); }

  void answer_as_leader(const Json& body) { desk_.reply_as_leader(link_, {.body = to_text(body)}); }

  void answer_when_stored(const Json& body) {
    pool_.catalog.when_stored([&actions = pool_.actions, link = link_, text = to_text(body)] {
      actions.send(link, OperatorReply{.body = text});
    });
  }

  /// Has the caller ask again, if there is a reason.
  static void wait_for(const std::string& reason) {
    if (!reason.empty()) throw Refusal(Verdict::kRetry, reason);
  }

  /// Until then, a heap that the catalog lacks may exist, and a name may be another heap's.
  void wait_for_every_name() {
    wait_for(pool_.standstill);
    wait_for_every_heap();
  }

  /// The same for a call that changes nothing, and so needs no witnesses.
  void wait_for_every_heap() {
    wait_for_settings();
    wait_for(reason_to_doubt_names(pool_));
  }

  /// Finds removed heaps too.
  Heap* heap_with_id(const std::string& text) {
    HeapId id = 0;
    return absl::SimpleHexAtoi(text, &id) ? pool_.catalog.find(id) : nullptr;
  }

  /// The heap with that "id". Without one, "heap" is a name within "tenant", or an ID.
  Heap& find_heap() {
    if (const HeapId orphan = find_orphan(pool_, arguments_); orphan != 0) {
      wait_for_settings();
      throw Refusal(Verdict::kInvalid, DisputedHeaps::reason_for_orphan(orphan));
    }
    if (arguments_.contains("id")) {
      const std::string id = arguments_["id"];
      Heap* heap = heap_with_id(id);
      if (heap != nullptr && !heap->record.removed) return *heap;
      wait_for_every_name();
      throw Refusal(Verdict::kNotFound, fmt::format("heap {} has been removed", id));
    }
    const std::string name = get_name(arguments_, "heap");
    const std::string tenant = arguments_.value("tenant", "default");
    const std::vector<Heap*> heaps = pool_.catalog.named(tenant, name);
    if (heaps.size() == 1) return *heaps.front();
    if (heaps.size() > 1) {
      throw Refusal(Verdict::kInvalid,
                    fmt::format("several heaps are named '{}'; give an ID", name));
    }
    Heap* heap = heap_with_id(name);
    if (heap != nullptr && !heap->record.removed) return *heap;
    wait_for_every_heap();
    throw Refusal(Verdict::kNotFound, fmt::format("tenant '{}' has no heap '{}'", tenant, name));
  }

  /// "server" is an ID, or the address of the last server to have joined there.
  Server& find_server() {
    const std::string name = arguments_.at("server");
    for (auto& [id, server] : pool_.roster.servers()) {
      if (hex_id(id) == name || (server.about.address == name && !server.superseded)) return server;
    }
    throw Refusal(Verdict::kNotFound, fmt::format("the pool has no server '{}'", name));
  }

  void init_pool() {
    if (pool_.recovery.doubt != Doubt::kNone)
      throw Refusal(Verdict::kInvalid, "this pool is not new: " + pool_.standstill);
    pool_.init();
    wait_for(pool_.standstill);
    // Only witnesses make it last, and a server with a disk becomes one after its briefing.
    if (!pool_.has_witnesses && pool_.roster.audible_count() > 0)
      wait_for("the pool's first servers are joining");
    answer_as_leader({{"heaps", pool_.catalog.names().size()}});
  }

  void survey() {
    if (!pool_.has_heard_every_server()) wait_for("the servers have yet to report");
    answer_as_leader(survey_recovery(pool_));
  }

  void adopt() {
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

  void list_heaps() {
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

  void show_heap() {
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

  /// Returns `kAbsent` or `kSilent`.
  OwnerState require_no_answer(Heap& heap) {
    const OwnerState owner = contest_owner(pool_, heap);
    if (owner == OwnerState::kNotYetKnown) wait_for(protocol::HeapReply::asking_owner().message);
    if (owner == OwnerState::kAnswering) {
      throw Refusal(Verdict::kInUse,
                    fmt::format("heap '{}' is open in {}; stop that process first",
                                heap.record.name, protocol::owner_name(heap.record)));
    }
    return owner;
  }

  /// It names the owner, so that a repeat of the call releases no later one.
  void release_heap() {
    Heap& heap = find_heap();
    wait_for(reason_to_doubt(pool_, heap));
    if (heap.record.owner_token != 0 && arguments_.at("owner_epoch") == heap.record.owner_epoch) {
      require_no_answer(heap);
      coordinator::release_heap(pool_, heap);
    }
    answer_when_stored(Json::object());
  }

  void remove_heap() {
    wait_for_every_name();
    const Heap* known = heap_with_id(arguments_.value("id", ""));
    if (known != nullptr && known->record.removed) {  // The call is being repeated.
      answer_when_stored(Json::object());
      return;
    }
    if (const HeapId orphan = find_orphan(pool_, arguments_); orphan != 0)
      return remove_disputed(orphan, orphan_json(pool_, orphan));
    Heap& heap = find_heap();
    if (pool_.disputed.contains(heap.id()))
      return remove_disputed(heap.id(), heap_json(pool_, heap));
    wait_for_record(heap);
    if (!arguments_.value("force", false) && require_no_answer(heap) == OwnerState::kSilent) {
      throw Refusal(Verdict::kInUse,
                    fmt::format("heap '{}' is open in {}, which is silent, and may be paused or "
                                "cut off; stop that process first, or use --force",
                                heap.record.name, protocol::owner_name(heap.record)));
    }
    const Json body = heap_json(pool_, heap);
    resume_outdated_heap(pool_, heap.id());
    pool_.catalog.remove(heap);
    desk_.allowances_.note_removal();
    answer_when_stored(body);
  }

  void remove_disputed(HeapId heap, const Json& body) {
    const auto serves_owner = [&](const auto& entry) {
      const protocol::HeapReport* report = entry.second.report_on(heap);
      return entry.second.audible && report != nullptr && report->owner_connected;
    };
    if (!arguments_.value("force", false) &&
        std::ranges::any_of(pool_.roster.servers(), serves_owner)) {
      throw Refusal(Verdict::kInUse, "a process has the heap open; stop it first, or use --force");
    }
    remove_disputed_heap(pool_, heap);
    desk_.allowances_.note_removal();
    answer_when_stored(body);
  }

  bool is_outdated(const Heap& heap) const { return pool_.outdated.heaps().contains(heap.id()); }

  /// An outdated heap's record stays in doubt until an operator acts.
  void wait_for_record(const Heap& heap) {
    const bool is_only_outdated = is_outdated(heap) && !pool_.disputed.contains(heap.id());
    wait_for(is_only_outdated ? pool_.standstill : reason_to_doubt(pool_, heap));
  }

  /// The shards whose copies would pass on trust, less those that the caller has been told of.
  Json list_unannounced_shards(const Heap& heap) {
    Json shards = Json::array();
    if (!arguments_.contains("announced")) return shards;
    const auto announced = arguments_.at("announced").get<std::vector<ShardIndex>>();
    for (ShardIndex index = 0; index < heap.record.shards.size(); ++index) {
      if ((is_outdated(heap) || awaits_check(pool_, heap, index)) &&
          std::ranges::count(announced, index) == 0)
        shards.push_back(index);
    }
    return shards;
  }

  void waive_checks(Heap& heap) {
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
    if (waived > 0)
      wait_for(fmt::format("the copies of {} shards have yet to be accepted", waived));
  }

  void review_now(const Heap& heap) { desk_.repairer_.review_now(heap.id()); }

  void accept_loss() {
    Heap& heap = find_heap();
    wait_for_record(heap);
    // Servers that have just come back may make some shards whole.
    review_now(heap);
    if (const Json shards = list_unannounced_shards(heap); !shards.empty())
      return answer({{"may_be_old", shards}});
    resume_outdated_heap(pool_, heap.id());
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

  static void require(const protocol::HeapReply& reply) {
    if (reply.verdict != Verdict::kOk) throw Refusal(reply.verdict, reply.message);
  }

  void start_import() {
    require(check_new_name(pool_, arguments_.at("tenant"), get_name(arguments_, "name")));
    answer({{"heap", protocol::unfinished_name(pool_.random())}});
  }

  void finish_import() {
    require(name_unfinished_heap(pool_, find_heap(), get_name(arguments_, "name")));
    answer_when_stored(Json::object());
  }

  void request_digests() {
    const Heap& heap = find_heap();
    Comparison comparison{heap.id(), arguments_.at("shard").get<ShardIndex>(), pool_.now};
    const auto running = desk_.comparisons_.find(link_);
    if (running != desk_.comparisons_.end() && running->second.heap == comparison.heap &&
        running->second.shard == comparison.shard) {
      return;  // The call is being repeated.
    }
    if (comparison.shard >= heap.record.shards.size()) {
      throw Refusal(Verdict::kInvalid, "the heap has no such shard");
    }
    for (const protocol::Member& member : heap.record.shards[comparison.shard].members) {
      const Server& server = pool_.roster.at(member.server);
      if (!member.complete() || !server.up() || server.link == 0) continue;
      if (doubts_copy(server, heap, comparison.shard)) continue;
      comparison.awaited[member.server] = server.link;
      pool_.actions.send(server.link, protocol::WantDigest{heap.id(), comparison.shard});
    }
    desk_.comparisons_[link_] = std::move(comparison);
    desk_.finish_comparisons();
  }

  Json describe(const Server& server) const {
    return {{"id", hex_id(server.id())},
            {"shards", server.assigned.copies},
            {"draining", server.assigned.draining},
            {"lacks_room", drain_lacks_room(pool_, server)},
            {"replaced", server.superseded}};
  }

  void show_server() {
    const Server& server = find_server();
    if (!arguments_.value("confirmed", false)) return answer(describe(server));
    wait_for_every_name();
    if (server.assigned.draining) wait_for(dispute_over_copies(pool_, server));
    answer_when_stored(describe(server));
  }

  /// Until etcd has been checked, the servers' copy may yet replace its quotas and drains.
  void wait_for_settings() {
    if (!pool_.catalog_checked) wait_for(pool_.standstill);
  }

  void drain_server() {
    Server& server = find_server();
    const bool draining = !arguments_.value("cancel", false);
    wait_for_settings();
    if (draining) {
      wait_for_every_name();
      wait_for(dispute_over_copies(pool_, server));
    }
    if (draining && !server.assigned.draining && !pool_can_spare(pool_, server)) {
      throw Refusal(Verdict::kPoolFull,
                    "the other servers cannot hold two copies of everything; add a server first");
    }
    if (draining && !server.assigned.draining && server.assigned.copies > 0 &&
        pool_.spans_domains && measure_space(pool_.roster, &server).staying_domains < 2) {
      throw Refusal(Verdict::kPoolFull,
                    "the other servers are all in one failure domain; add a server in another "
                    "first, or stop this one to accept that");
    }
    // The command of 0.5.0 has no such flag.
    if (draining && !server.assigned.draining && server.up() && !arguments_.value("force", true) &&
        !pool_can_easily_spare(pool_, server)) {
      throw Refusal(Verdict::kPoolFull,
                    "the pool would be past its limit without this server, and allocations would "
                    "throw PoolFull; add a server first, or give --force");
    }
    if (!draining && server.stop_asked_at) {
      throw Refusal(Verdict::kInUse, "the server has been asked to stop, which cannot be undone");
    }
    if (!server.stop_asked_at) server.assigned.transferring_at = pool_.now;
    pool_.catalog.set_draining(server, draining);
    desk_.repairer_.review_heaps_on(server);
    answer_when_stored(describe(server));
  }

  void stop_server() {
    Server& server = find_server();
    // One that has its permission asks no more, and it cannot get any on an earlier link.
    if (link_ == server.link && link_ != server.assigned.told_on) server.assigned.told_on = 0;
    wait_for(advance_departure(pool_, desk_.repairer_, desk_.twin_checks_, server));
    pool_.catalog.when_stored(
        [&desk = desk_, link = link_, id = server.id()] { desk.answer_stop(link, id); });
  }

  void forget_server() {
    Server& server = find_server();
    if (server.audible) {
      throw Refusal(Verdict::kInUse, "the server is running; drain it instead");
    }
    forget(pool_.roster, server);
    const Forget asked{link_, server.id()};
    desk_.unanswered_forgets_.insert(asked);
    if (!pool_.standstill.empty()) return desk_.answer_forget(asked, /*is_stored=*/false);
    pool_.catalog.when_still_leading(
        [&desk = desk_, asked] { desk.answer_forget(asked, /*is_stored=*/true); });
  }

  void set_quota() {
    const std::string tenant = arguments_.at("tenant");
    const Json& bytes = arguments_.at("bytes");
    if (!valid_name(tenant) || !(bytes.is_null() || bytes.is_number_unsigned())) {
      throw Refusal(Verdict::kInvalid, "a quota needs a tenant's name and a number of bytes");
    }
    wait_for_settings();
    pool_.catalog.set_quota(
        tenant, bytes.is_null() ? std::nullopt : std::optional(bytes.get<std::uint64_t>()));
    desk_.allowances_.hurry();
    desk_.allowances_.tick();
    answer_when_stored(Json::object());
  }

  OperatorDesk& desk_;
  Pool& pool_;
  LinkId link_;
  Json arguments_;
};

void OperatorDesk::serve(LinkId link, const protocol::OperatorCall& call,
                         const std::string& leader) {
  try {
    Call(*this, link, call.arguments).run(call.command, leader);
  } catch (const Refusal& refusal) {
    if (call.command.starts_with("heap.") && refusal.reply().verdict == Verdict::kNotFound)
      return reply_as_leader(link, refusal.reply());
    pool_.actions.send(link, refusal.reply());
  } catch (const Json::exception& error) {
    pool_.actions.send(link, OperatorReply{Verdict::kInvalid, error.what()});
  }
}

void OperatorDesk::reply_as_leader(LinkId link, OperatorReply reply) {
  // The transaction that is under way may be older than the call, so it takes the next too.
  held_replies_[++last_held_] = {{link, std::move(reply)}, commits_ + 2};
  // A write is quicker than renewals of the claim, unless a standstill holds it up.
  if (pool_.standstill.empty())
    pool_.catalog.when_still_leading([this, number = last_held_] { send_held_reply(number); });
}

void OperatorDesk::note_commit() {
  ++commits_;
  while (!held_replies_.empty() && held_replies_.begin()->second.due_at_commit <= commits_)
    send_held_reply(held_replies_.begin()->first);
}

void OperatorDesk::send_held_reply(std::uint64_t number) {
  if (auto held = held_replies_.extract(number))
    pool_.actions.sends.push_back(std::move(held.mapped().reply));
}

void OperatorDesk::digest_arrived(const Server& server, const protocol::Digest& digest) {
  twin_checks_.digest_arrived(server, digest);
  for (auto& [link, comparison] : comparisons_) {
    if (comparison.heap == digest.heap && comparison.shard == digest.shard &&
        comparison.awaited.erase(server.id()) > 0) {
      comparison.digests[server.about.address] = digest;
    }
  }
  finish_comparisons();
}

void OperatorDesk::answer_forget(Forget asked, bool is_stored) {
  if (unanswered_forgets_.erase(asked) == 0) return;
  const auto [link, server] = asked;
  const Json body{{"id", hex_id(server)}, {"stored", is_stored}};
  pool_.actions.send(link, OperatorReply{.body = to_text(body)});
}

// The store may have taken any time, so the pool is judged again.
void OperatorDesk::answer_stop(LinkId link, ServerId id) {
  Server* server = pool_.roster.find(id);
  if (server == nullptr) return;
  const std::string reason = advance_departure(pool_, repairer_, twin_checks_, *server);
  if (reason.empty()) server->assigned.told_on = link;
  pool_.actions.send(link, reason.empty() ? OperatorReply{.body = to_text(Json::object())}
                                          : OperatorReply{Verdict::kRetry, reason});
}

void OperatorDesk::tick() {
  // A standstill may take several forgets to end, and none is stored until it has.
  while (!pool_.standstill.empty() && !unanswered_forgets_.empty()) {
    answer_forget(*unanswered_forgets_.begin(), /*is_stored=*/false);
  }
  twin_checks_.tick();
  for (auto& [link, comparison] : comparisons_) {
    std::erase_if(comparison.awaited, [&](const auto& asked) {
      const Server* holder = pool_.roster.find(asked.first);
      return holder == nullptr || !holder->up() || holder->link != asked.second;
    });
  }
  finish_comparisons();
  for (auto& [link, comparison] : comparisons_) {
    if (pool_.now - comparison.caller_told_at < kStillWalkingInterval) continue;
    comparison.caller_told_at = pool_.now;
    pool_.actions.send(link, OperatorReply{Verdict::kRetry, "servers are still reading a shard"});
  }
}

void OperatorDesk::finish_comparisons() {
  std::erase_if(comparisons_, [&](const auto& entry) {
    const auto& [link, comparison] = entry;
    if (!comparison.awaited.empty()) return false;
    Json copies = Json::array();
    for (const auto& [address, digest] : comparison.digests) {
      copies.push_back(digest_json(address, digest));
    }
    pool_.actions.send(link, OperatorReply{.body = to_text(copies)});
    return true;
  });
}

std::vector<TenantStatus> OperatorDesk::tenants() const {
  std::map<std::string, TenantStatus> by_name;
  for (const auto& [name, id] : pool_.catalog.names()) ++by_name[name.first].heaps;
  for (const auto& [name, bytes] : pool_.catalog.quotas()) by_name[name].quota_bytes = bytes;
  for (const auto& [name, traffic] : traffic_.by_tenant()) by_name[name].traffic = traffic;
  std::vector<TenantStatus> tenants;
  for (auto& [name, tenant] : by_name) {
    tenant.name = name;
    tenant.committed_bytes = allowances_.committed_bytes(name);
    tenants.push_back(std::move(tenant));
  }
  return tenants;
}

}  // namespace farheap::coordinator
