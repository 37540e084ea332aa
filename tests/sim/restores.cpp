// The part of Simulation that takes etcd back, and plays the operator whom a leader then asks.
#include <algorithm>

#include "coordinator/state/witnesses.hpp"
#include "protocol/owner_label.hpp"
#include "sim/simulation.hpp"

namespace farheap::sim {

using coordinator::ServerList;
using coordinator::Stamp;
using protocol::HeapRecord;

void Simulation::restore_etcd(const testing::MemoryStore& backup) {
  etcd = backup;
  if (backup.raft.index % 3 == 0) etcd.restart_log();
  if (backup.raft.index % 3 == 1) etcd.restart();
  restored_ = true;
  const protocol::HeapId heap = std::exchange(record_, {}).heap;
  const auto consider = [&](const std::optional<HeapRecord>& record) {
    if (record && record->epoch > record_.epoch) record_ = *record;
  };
  for (const auto& server : servers) {
    if (server) consider(server->record(heap));
  }
  for (const auto& [key, value] : etcd.entries) consider(protocol::decode<HeapRecord>(value));
  has_lost_the_heap_ = record_.heap == 0 && !model.keys().empty();
}

HeapRecord Simulation::latest_record() const {
  HeapRecord latest = record_;
  for (const auto& server : servers) {
    const auto held = server && restored_ ? server->record(record_.heap) : std::nullopt;
    if (held && protocol::lineage_of(*held, latest) == protocol::Lineage::kDescendant)
      latest = *held;
  }
  return latest;
}

std::uint64_t Simulation::newest_roll() const {
  std::uint64_t number = 0;
  for (const auto& server : servers) number = std::max(number, server ? server->roll().number : 0);
  for (const auto& [index, drive] : drives_) number = std::max(number, drive.last_roll);
  return number;
}

bool Simulation::etcd_is_behind() const {
  const std::string newest = protocol::encode(record_);
  return Stamp::in(etcd.claim).number < newest_roll() ||
         (record_.heap != 0 &&
          std::ranges::none_of(
              etcd.entries, [&](const auto& entry) { return entry.second == newest; }));
}

bool Simulation::can_restore() const {
  const auto is_off = [this](const auto& entry) { return !servers[entry.first]; };
  return !has_spoiled_disk() && std::ranges::none_of(drives_, is_off);
}

void Simulation::restart_etcd() {
  etcd.restart();
  for (const auto& [index, note] : notes_) has_restarted_etcd_unnoted_ |= !note.servers;
}

void Simulation::empty_state_dir(std::size_t coordinator) {
  notes_[coordinator] = {};
  has_restarted_etcd_unnoted_ |= etcd.raft.term != testing::MemoryStore().raft.term;
}

bool Simulation::hears_every_server_left(std::size_t coordinator) const {
  const std::vector<coordinator::ServerStatus> heard = coordinators[coordinator]->status().servers;
  for (std::size_t index = 0; index < servers.size(); ++index) {
    if (!servers[index] && !drives_.contains(index)) continue;
    const auto is_it = [&](const coordinator::ServerStatus& one) {
      return servers[index] && one.id == coordinator::hex_id(servers[index]->id()) &&
             (one.state == "up" || one.state == "starting");
    };
    if (std::ranges::none_of(heard, is_it)) return false;
  }
  return true;
}

bool Simulation::allows_init(std::size_t coordinator) {
  if (record_.heap != 0 && !restored_ && !has_lost_a_server() && forgotten_.empty())
    world.violate("the pool needed `pool init`, though etcd and every server had kept their data");
  if (has_lost_the_heap_) return false;
  if (restored_ && !hears_every_server_left(coordinator)) return false;
  ++inits;
  return true;
}

bool Simulation::has_cause_for(coordinator::Doubt doubt) const {
  if (restored_) return true;
  if (doubt == coordinator::Doubt::kNoNote) return has_restarted_etcd_unnoted_;
  const auto is_half_gone = [&](const ServerList& group) {
    const auto is_gone = [&](const protocol::ServerAddress& named) {
      return !keeps_data(named.server) || forgotten_.contains(named.server);
    };
    return !group.empty() && 2 * std::ranges::count_if(group, is_gone) >= std::ssize(group);
  };
  const auto witnesses = coordinator::Witnesses::of(Stamp::in(etcd.claim).roll());
  return doubt == coordinator::Doubt::kWitnessesGone &&
         (is_half_gone(witnesses.present) || is_half_gone(witnesses.former));
}

void Simulation::answer_doubt(std::size_t coordinator, coordinator::Doubt doubt) {
  // One that has been deposed is judging an older roll.
  if (!etcd.claim.starts_with(coordinator_addresses_[coordinator] + ' ')) return;
  if (!has_cause_for(doubt) && world.violations().empty())
    world.violate(fmt::format("the pool waited without cause: {}", describe_doubt(doubt)));
  has_doubted = true;
  if (has_hasty_operator || (!has_lost_the_heap_ && hears_every_server_left(coordinator)))
    coordinators[coordinator]->call("pool.recover", "{}");
}

void Simulation::adopt_disputed_heap() {
  const auto disputes = [](const auto& one) { return one && one->status().disputed_heaps > 0; };
  for (int round = 0; round < 20 && std::ranges::any_of(coordinators, disputes); ++round) {
    if (!restored_) return world.violate("a heap is disputed, though etcd never went back");
    for (const auto& server : servers) {
      const auto held = server ? server->record(record_.heap) : std::nullopt;
      if (!held || held->epoch < record_.epoch) continue;
      call("heap.adopt",
           fmt::format(R"({{"id": "{:016x}", "server": "{}"}})", record_.heap, server->address()));
    }
    world.run_for(500ms);
  }
  release_heap_of_ended_owner();
}

bool Simulation::is_frozen_for_owner() const {
  return std::ranges::any_of(
      coordinators, [](const auto& one) { return one && one->status().frozen_for_owners > 0; });
}

void Simulation::check_nobody_is_released(const HeapRecord& stored) {
  if (protocol::owner_name(stored) != "released" || stored.owner_epoch != record_.owner_epoch + 1 ||
      released_owner_ == record_.owner_epoch || !protocol::has_lifeline(record_)) {
    return;
  }
  for (const auto& owner : owners) {
    if (owner->is_open() && owner->token() == record_.owner_token &&
        protocol::lists_ancestor(stored, owner->record())) {
      world.violate("the pool has fenced " + owner->address() + ", though nobody asked it to");
    }
  }
}

void Simulation::release_heap_of_ended_owner() {
  const auto runs = [this](const auto& owner) {
    return owner->token() == record_.owner_token && !owner->ended();
  };
  const auto saw_end = [this](const auto& server) {
    return server && server->ended_owner(record_.heap) == record_.owner_token;
  };
  const auto has_ended_unseen = [&] {
    return protocol::has_lifeline(record_) && std::ranges::none_of(owners, runs) &&
           std::ranges::none_of(servers, saw_end);
  };
  const auto has_thawed = [this] { return !is_frozen_for_owner(); };
  if (has_thawed()) return;
  if (!restored_ && !has_doubted) world.violate("the heap froze, though etcd was never in doubt");
  if (!world.run_until([&] { return has_thawed() || has_ended_unseen(); }, 10s))
    return world.violate("the heap stayed frozen for an owner that was not silent");
  for (int round = 0; round < 20 && !has_thawed(); ++round) {
    call("heap.release", fmt::format(R"({{"id": "{:016x}", "owner_epoch": {}}})", record_.heap,
                                     record_.owner_epoch));
    world.run_for(500ms);
  }
  if (!has_thawed()) world.violate("the heap stayed frozen, though its owner was released");
}

bool Simulation::is_frozen() const {
  return std::ranges::any_of(coordinators,
                             [](const auto& one) { return one && one->status().frozen_heaps > 0; });
}

void Simulation::give_up_frozen_heap() {
  release_heap_of_ended_owner();
  const auto has_thawed = [this] { return !is_frozen(); };
  if (!has_sealed_a_frozen_heap && (has_thawed() || world.run_until(has_thawed, 10s))) return;
  if (!has_lost_a_server()) world.violate("the heap stayed frozen, though every server was back");
  if (!restored_ && !has_doubted) world.violate("the heap froze, though etcd was never in doubt");
  for (int round = 0; round < 20 && is_frozen(); ++round) {
    accept_loss();
    world.run_for(500ms);
  }
  world.run_for(1s);
}

bool Simulation::forget_the_dead() {
  const auto stuck = [&] {
    return (restored_ || has_doubted) &&
           std::ranges::any_of(coordinators, [](const auto& one) { return one->stands_still(); });
  };
  const bool was_stuck = !world.run_until([&] { return !stuck(); }, 5s);
  if (was_stuck) {
    call("pool.recover", R"({"force": true})");
    world.run_until(std::not_fn(stuck), 2s);
  }
  const auto is_held_back = [](const auto& one) {
    return one->status().shards.unchecked + one->status().disputed_heaps > 0;
  };
  if (!was_stuck && !(restored_ && std::ranges::any_of(coordinators, is_held_back))) {
    adopt_disputed_heap();
    return false;
  }
  std::size_t dead = 0;
  for (const protocol::ServerId id : servers_started_) {
    if (find_server(id) != nullptr) continue;
    forget(id);
    ++dead;
  }
  // Two of them may have saved more without the survivors. The audit then excuses nothing.
  world.run_for(1s);
  adopt_disputed_heap();
  if (dead >= 2 && std::ranges::any_of(coordinators, is_held_back)) accept_loss();
  return true;
}

}  // namespace farheap::sim
