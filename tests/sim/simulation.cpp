#include "sim/simulation.hpp"

#include <algorithm>
#include <numeric>

#include "coordinator/state/spans.hpp"
#include "protocol/released_copy.hpp"
#include "sim/nodes/names.hpp"

namespace farheap::sim {
namespace {

std::string describe(const protocol::HeapRecord& record) {
  const auto name = [&](protocol::ServerId server) {
    const std::string* address = record.address_of(server);
    return address == nullptr ? "none" : fmt::format("{}/{:x}", *address, server >> 52);
  };
  std::string text = fmt::format("record {}, owner {}", record.epoch, record.owner_epoch);
  for (const protocol::Shard& shard : record.shards) {
    text += fmt::format("\n    at {}{}:", shard.epoch, shard.lost ? " LOST" : "");
    for (const protocol::Member& member : shard.members) {
      text += " " + name(member.server);
      if (!member.complete())
        text += fmt::format("(since {}, from {})", member.since, name(member.source));
    }
    for (const protocol::OustedCopy& copy : shard.ousted) {
      text += fmt::format(" [{} {}..{} {}]", name(copy.server), copy.since, copy.until,
                          name_of(copy.phase));
    }
  }
  return text;
}

std::size_t count_catch_ups(const protocol::HeapRecord& record) {
  std::size_t count = 0;
  for (const protocol::Shard& shard : record.shards) {
    count += std::ranges::count_if(shard.members, [&](const protocol::Member& member) {
      return member.since == record.epoch && earliest_held(shard, member.server) == 0;
    });
  }
  return count;
}

}  // namespace

void Simulation::start(const Shape& shape) {
  shape_ = shape;
  model.doubt(std::bind_front(&CopyWatch::is_beyond_telling, &copies));
  for (std::size_t index = 0; index < shape.coordinators; ++index) {
    coordinator_addresses_.push_back(coordinator_address(index));
    coordinators.emplace_back();
    start_coordinator(index);
  }
  for (std::size_t index = 0; index < shape.servers; ++index) add_server(shape.capacity_bytes);
  watch_copies();
  world.after_each_event([this] {
    follow_loans();
    const std::uint64_t used = balance().used_bytes;
    // The heap may have only one copy.
    if (std::exchange(last_used_bytes_, used) != used && 2 * used > limit_bytes()) check_limit();
  });
}

void Simulation::watch_copies() {
  note_mended_disks();
  note_mended_keys();
  note_weakened_shards();
  check_limit();
  world.after(100ms, [this] { watch_copies(); });
}

// A crash ends a loan, but its journal stays until the next owner has finished the groups.
void Simulation::follow_loans() {
  const auto lends = [](const auto& server) { return server && server->has_loan_out(); };
  const auto has_journal = [&](const auto& server) {
    for (protocol::ShardIndex shard = 0; server && shard < record_.shards.size(); ++shard) {
      if (server->journal_bytes(record_.heap, shard) != 0) return true;
    }
    return false;
  };
  journal_is_on_loan_ = std::ranges::any_of(servers, lends) ||
                        (journal_is_on_loan_ && std::ranges::any_of(servers, has_journal));
}

void Simulation::check_limit() {
  if (!world.violations().empty()) return;
  // The margin is for the few writes that have no credit: journal/paid-writes.md.
  if (heap_bytes() > limit_bytes() + (shape_.capacity_bytes / 64)) {
    world.violate(fmt::format("the heap takes {} bytes, and the pool's limit is {}", heap_bytes(),
                              limit_bytes()));
  }
}

std::uint64_t Simulation::heap_bytes() const {
  std::uint64_t total = 0;
  for (protocol::ShardIndex index = 0; index < record_.shards.size(); ++index) {
    // The smallest complete copy, since one that lags may hold what has been erased.
    std::optional<std::uint64_t> bytes;
    for (const protocol::Member& member : record_.shards[index].members) {
      ServerNode* server = find_server(member.server);
      if (server == nullptr || !member.complete() || !keeps_data(member.server)) continue;
      const std::uint64_t lent =
          journal_is_on_loan_ ? server->journal_bytes(record_.heap, index) : 0;
      bytes = std::min(bytes.value_or(UINT64_MAX), server->shard_bytes(record_.heap, index) - lent);
    }
    total += 2 * bytes.value_or(0);
  }
  return total;
}

std::uint64_t Simulation::limit_bytes() const {
  if (capacities_.empty()) return 0;
  const std::uint64_t largest = std::ranges::max(capacities_);
  const std::uint64_t headroom = capacities_.size() >= 3 ? largest + (largest / 8) : largest / 8;
  return std::reduce(capacities_.begin(), capacities_.end()) - headroom;
}

std::size_t Simulation::add_server(std::uint64_t capacity_bytes) {
  servers.emplace_back();
  capacities_.push_back(capacity_bytes);
  if (servers.size() <= shape_.disks) give_disk(servers.size() - 1);
  start_server(servers.size() - 1);
  return servers.size() - 1;
}

void Simulation::start_server(std::size_t index) {
  // Its disk is full or has failed. systemd would try again too.
  if (!try_to_start_server(index)) world.after(1s, [this, index] { start_server(index); });
}

bool Simulation::try_to_start_server(std::size_t index) {
  servers[index] = nullptr;
  try {
    servers[index] = std::make_unique<ServerNode>(
        network, server_address(index), capacities_[index], shape_.page_bytes,
        coordinator_addresses_, disk(index),
        shape_.racks == 0 ? "" : fmt::format("rack{}", index % shape_.racks), shape_.scrub_pace,
        shape_.flash_bytes, shape_.workers);
  } catch (const Error& error) {
    world.trace("{} does not start: {}", server_address(index), error.what());
    return false;
  }
  servers_started_.push_back(servers[index]->id());
  if (disk(index) == nullptr) return true;
  excuse_ruined_keys();
  check_sync_count(index);
  return true;
}

void Simulation::stop_server(std::size_t index, std::function<void()> then) {
  servers[index]->ask_to_stop([this, index, id = servers[index]->id(), then = std::move(then)] {
    if (find_server(id) == nullptr) return;
    world.trace("{} leaves", server_address(index));
    const auto takes_copy = [&](const protocol::Shard& shard) {
      return !shard.lost && shard.holds(id);
    };
    if (!protocol::has_disk(id) && std::ranges::any_of(latest_record().shards, takes_copy))
      world.violate(server_address(index) + " has no disk, and stopped with a copy");
    servers[index] = nullptr;
    then();
  });
}

void Simulation::start_coordinator(std::size_t index) {
  coordinators[index] = nullptr;
  const coordinator::Policy policy{.shard_count = shape_.shards,
                                   .restart_wait = shape_.restart_wait,
                                   .rebalance = shape_.rebalance};
  coordinators[index] = std::make_unique<CoordinatorNode>(
      network, coordinator_addresses_[index], policy,
      [this](const coordinator::StoreRequest& request) { return apply(request); }, notes_[index]);
  coordinators[index]->on_init = [this, index] { return allows_init(index); };
  coordinators[index]->on_doubt = [this, index](coordinator::Doubt doubt) {
    answer_doubt(index, doubt);
  };
}

void Simulation::check_nobody_is_deposed(const protocol::HeapRecord& opened) {
  for (const auto& owner : owners) {
    if (owner->is_open() && owner->record().heap == opened.heap &&
        owner->record().owner_epoch + 1 == opened.owner_epoch) {
      world.violate("a plain open has replaced " + owner->address() + ", which lives");
    }
  }
}

Owner& Simulation::start_owner(OpenOptions options) {
  if (options.is_beside_last_owner) {
    options.has_ended = [this](std::uint64_t token) {
      return std::ranges::none_of(
          owners, [&](const auto& owner) { return owner->token() == token && !owner->ended(); });
    };
  }
  options.servers_take_lifelines = shape_.servers_take_lifelines;
  if (has_one_heap) options.create = record_.heap == 0;
  if (options.servers_take_lifelines && !options.only_reads && !options.take_over &&
      !options.replace_silent_owner_after)
    options.on_open = [this](const auto& record) { check_nobody_is_deposed(record); };
  return *owners.emplace_back(
      start_owner_of(fmt::format("client{}", ++owners_started_), options, model));
}

std::unique_ptr<Owner> Simulation::start_owner_of(std::string address, const OpenOptions& options,
                                                  Model& its_model) {
  return std::make_unique<Owner>(network, std::move(address), coordinator_addresses_, options,
                                 its_model,
                                 [this](protocol::ServerId id) { return find_server(id); });
}

std::unique_ptr<Reader> Simulation::start_reader(protocol::FindHeap heap) {
  return std::make_unique<Reader>(
      network, fmt::format("client-reader{}", ++readers_started_),
      client::SnapshotOptions{coordinator_addresses_, std::move(heap), 20s}, model);
}

void Simulation::crash(const Owner& owner) {
  world.trace("{} exits", owner.address());
  std::erase_if(owners, [&](const auto& other) { return other.get() == &owner; });
}

void Simulation::drain(std::size_t server, bool draining) {
  call("server.drain",
       fmt::format(R"({{"server": "{}", "cancel": {}}})", server_address(server), !draining));
}

void Simulation::forget(protocol::ServerId server) {
  forgotten_.insert(server);
  excuse_ruined_keys();
  call("server.forget", fmt::format(R"({{"server": "{:016x}"}})", server));
}

void Simulation::call(const std::string& command, const std::string& arguments) {
  if (command == "heap.release") released_owner_ = record_.owner_epoch;
  for (const auto& coordinator : coordinators) {
    if (coordinator) coordinator->call(command, arguments);
  }
}

coordinator::StoreReply Simulation::apply(const coordinator::StoreRequest& request) {
  coordinator::StoreReply reply = etcd.apply(request);
  for (const coordinator::StoreEntry& entry : request.writes) {
    world.witness(entry.value);
    auto stored = protocol::decode<protocol::HeapRecord>(entry.value);
    if (!reply.applied || !stored) continue;
    if (stored->name.starts_with(kNeighbourPrefix)) neighbours_.insert(stored->heap);
    const bool is_neighbours = neighbours_.contains(stored->heap);
    if (world.tracing())
      world.trace("{}{}", is_neighbours ? stored->name + ": " : "", describe(*stored));
    if (is_neighbours || stored->epoch < record_.epoch) continue;
    check_nobody_is_released(*stored);
    copies.check(without_erased_copies(record_), *stored);
    check_spans_of_disks(*stored);
    catch_ups += count_catch_ups(*stored);
    note_weakened_shards();
    record_ = std::move(*stored);
    excuse_keys_of_ended_owners();
  }
  return reply;
}

std::size_t Simulation::index_of(protocol::ServerId id) const {
  const auto found = std::ranges::find_if(
      servers, [&](const auto& server) { return server && server->id() == id; });
  return static_cast<std::size_t>(found - servers.begin());
}

ServerNode* Simulation::find_server(protocol::ServerId id) const {
  const std::size_t index = index_of(id);
  return index < servers.size() ? servers[index].get() : nullptr;
}

protocol::HeapRecord Simulation::without_erased_copies(protocol::HeapRecord record) const {
  for (protocol::ShardIndex index = 0; index < record.shards.size(); ++index) {
    std::erase_if(record.shards[index].ousted, [&](const protocol::OustedCopy& copy) {
      ServerNode* holder = find_server(copy.server);
      return may_be_erased(copy) && holder != nullptr && !holder->holds(record.heap, index);
    });
  }
  return record;
}

bool Simulation::is_covered_without(protocol::Shard shard,
                                    const protocol::ServerTest& is_left_out) const {
  // The order to erase a released copy may be on its way, and needs no more than two answers.
  std::erase_if(shard.ousted, protocol::may_be_erased);
  // So may the permission to leave of a server with a disk.
  return coordinator::covered(shard, [&](protocol::ServerId id) {
    const ServerNode* server = find_server(id);
    const bool may_leave = server != nullptr && server->stopping() && protocol::has_disk(id);
    return keeps_data(id) && !may_leave && !is_left_out(id);
  });
}

ShardSet Simulation::shards_that_need(protocol::ServerId server) const {
  ShardSet shards;
  for (protocol::ShardIndex index = 0; index < record_.shards.size(); ++index) {
    if (!is_covered_without(record_.shards[index],
                            [&](protocol::ServerId id) { return id == server; }))
      shards.insert(index);
  }
  return shards;
}

void Simulation::kill(std::size_t server) {
  note_mended_keys();
  if (servers[server] && disk(server) != nullptr)
    drives_.at(server).last_roll = servers[server]->roll().number;
  servers[server] = nullptr;
  excuse_ruined_keys();
}

bool Simulation::has_lost_a_server() const {
  return !std::ranges::all_of(servers_started_, std::bind_front(&Simulation::keeps_data, this));
}

protocol::ShardIndex Simulation::shard_of(Key key) const {
  return protocol::shard_of(hash_of(record_.heap, key), shape_.shards);
}

protocol::Balance Simulation::balance() const {
  protocol::Balance sum;
  for (const auto& server : servers) {
    if (!server) continue;
    sum.credit_bytes += server->balance().credit_bytes;
    sum.used_bytes += server->balance().used_bytes;
  }
  return sum;
}

bool Simulation::is_healthy(const protocol::Shard& shard) const {
  return shard.settled() && shard.members.size() == 2 &&
         std::ranges::all_of(shard.members, [&](const protocol::Member& member) {
           return find_server(member.server) != nullptr;
         });
}

bool Simulation::healthy() const {
  return std::ranges::all_of(record_.shards, std::bind_front(&Simulation::is_healthy, this));
}

}  // namespace farheap::sim
