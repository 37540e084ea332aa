// An operator's calls about servers.
#include <algorithm>

#include "coordinator/operator/operator_call.hpp"
#include "coordinator/operator/refusal.hpp"
#include "coordinator/placement/space.hpp"
#include "coordinator/recovery/forgotten_servers.hpp"
#include "coordinator/recovery/recovery.hpp"
#include "coordinator/repair/departure.hpp"

namespace farheap::coordinator {

using protocol::Verdict;

namespace {

/// Whether it is away, and has only released copies. Those stay on record until it erases them.
bool awaits_return(Pool& pool, const Server& server) {
  const auto is_needed_in = [&](const protocol::Shard& shard) {
    return shard.holds(server.id()) &&
           shard.phase_of(server.id()) != protocol::CopyPhase::kReleased;
  };
  return !server.up() && !server.given_up() && server.assigned.copies > 0 &&
         std::ranges::none_of(server.assigned.copies_by_heap, [&](const auto& entry) {
           return std::ranges::any_of(pool.catalog.find(entry.first)->record.shards, is_needed_in);
         });
}

}  // namespace

Json OperatorDesk::Call::describe(const Server& server) const {
  return {{"id", hex_id(server.id())},
          {"shards", server.assigned.copies},
          {"draining", server.assigned.draining},
          {"lacks_room", drain_lacks_room(pool_, server)},
          {"awaits_return", awaits_return(pool_, server)},
          {"replaced", server.superseded}};
}

void OperatorDesk::Call::show_server() {
  const Server& server = find_server();
  if (!arguments_.value("confirmed", false)) return answer(describe(server));
  wait_for_every_name();
  if (server.assigned.draining) wait_for(dispute_over_copies(pool_, server));
  answer_when_stored(describe(server));
}

void OperatorDesk::Call::drain_server() {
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
  if (draining && !server.assigned.draining && server.assigned.copies > 0 && pool_.spans_domains &&
      measure_space(pool_.roster, &server).staying_domains < 2) {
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

void OperatorDesk::Call::stop_server() {
  Server& server = find_server();
  // One that has its permission asks no more, and it cannot get any on an earlier link.
  if (link_ == server.link && link_ != server.assigned.told_on) server.assigned.told_on = 0;
  wait_for(advance_departure(pool_, desk_.repairer_, desk_.twin_checks_, server));
  pool_.catalog.when_stored(
      [&desk = desk_, link = link_, id = server.id()] { desk.answer_stop(link, id); });
}

void OperatorDesk::Call::forget_server() {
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

}  // namespace farheap::coordinator
