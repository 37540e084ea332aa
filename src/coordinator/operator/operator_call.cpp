#include "coordinator/operator/operator_call.hpp"

#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include "coordinator/heaps/versions.hpp"
#include "coordinator/operator/json_names.hpp"
#include "coordinator/operator/recovery_calls.hpp"
#include "coordinator/operator/refusal.hpp"
#include "coordinator/recovery/recovery.hpp"

namespace farheap::coordinator {

using protocol::OperatorReply;
using protocol::Verdict;

void OperatorDesk::Call::run(const std::string& command, const std::string& leader) {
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
  } else if (command == "heap.versions") {
    list_versions();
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

void OperatorDesk::Call::answer(const Json& body) {
  pool_.actions.send(link_, OperatorReply{.body = to_text(body)});
}

void OperatorDesk::Call::answer_as_leader(const Json& body) {
  desk_.reply_as_leader(link_, {.body = to_text(body)});
}

void OperatorDesk::Call::answer_when_stored(const Json& body) {
  pool_.catalog.when_stored([&actions = pool_.actions, link = link_, text = to_text(body)] {
    actions.send(link, OperatorReply{.body = text});
  });
}

void OperatorDesk::Call::wait_for(const std::string& reason) {
  if (!reason.empty()) throw Refusal(Verdict::kRetry, reason);
}

void OperatorDesk::Call::wait_for_every_name() {
  wait_for(pool_.standstill);
  wait_for_every_heap();
}

void OperatorDesk::Call::wait_for_every_heap() {
  wait_for_settings();
  wait_for(reason_to_doubt_names(pool_));
}

Heap* OperatorDesk::Call::heap_with_id(const std::string& text) {
  HeapId id = 0;
  return absl::SimpleHexAtoi(text, &id) ? pool_.catalog.find(id) : nullptr;
}

Heap& OperatorDesk::Call::find_heap() {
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
  const std::vector<Heap*> heaps = heaps_shown_as(pool_, tenant, name);
  if (heaps.size() == 1) return *heaps.front();
  if (heaps.size() > 1) {
    throw Refusal(Verdict::kInvalid, fmt::format("several heaps are named '{}'; give an ID", name));
  }
  Heap* heap = heap_with_id(name);
  if (heap != nullptr && !heap->record.removed) return *heap;
  wait_for_every_heap();
  throw Refusal(Verdict::kNotFound, fmt::format("tenant '{}' has no heap '{}'", tenant, name));
}

Server& OperatorDesk::Call::find_server() {
  const std::string name = arguments_.at("server");
  for (auto& [id, server] : pool_.roster.servers()) {
    if (hex_id(id) == name || (server.about.address == name && !server.superseded)) return server;
  }
  throw Refusal(Verdict::kNotFound, fmt::format("the pool has no server '{}'", name));
}

void OperatorDesk::Call::init_pool() {
  if (pool_.recovery.doubt != Doubt::kNone)
    throw Refusal(Verdict::kInvalid, "this pool is not new: " + pool_.standstill);
  pool_.init();
  wait_for(pool_.standstill);
  // Only witnesses make it last, and a server with a disk becomes one after its briefing.
  if (!pool_.has_witnesses && pool_.roster.audible_count() > 0)
    wait_for("the pool's first servers are joining");
  answer_as_leader({{"heaps", pool_.catalog.names().size()}});
}

void OperatorDesk::Call::survey() {
  if (!pool_.has_heard_every_server()) wait_for("the servers have yet to report");
  answer_as_leader(survey_recovery(pool_));
}

void OperatorDesk::Call::wait_for_settings() {
  if (!pool_.catalog_checked) wait_for(pool_.standstill);
}

void OperatorDesk::Call::set_quota() {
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

}  // namespace farheap::coordinator
