#include "coordinator/model_pool.hpp"

#include <algorithm>

#include "coordinator/state/spans.hpp"

namespace farheap::coordinator {

using namespace protocol;
using State = ModelServer::State;

void ModelPool::start(std::size_t server_count, std::size_t coordinators) {
  for (std::size_t i = 0; i < server_count; ++i) add_server();
  nodes.resize(coordinators);
  for (std::size_t i = 0; i < coordinators; ++i) restart_coordinator(i);
  run_for(600ms);
}

ServerId ModelPool::add_server(const std::string& domain, std::uint64_t capacity_bytes) {
  const ServerId id = servers.size() + 1;
  servers.emplace_back().about = {id, "server-" + std::to_string(id), domain, capacity_bytes, 1};
  return id;
}

void ModelPool::kill(ServerId id) {
  server(id).state = State::kDead;
  for (Node& node : nodes) node.machine->link_closed(id, now);
}

ServerId ModelPool::restart(ServerId id) {
  kill(id);
  const ServerId successor = add_server();
  server(successor).about.address = server(id).about.address;
  return successor;
}

void ModelPool::restart_coordinator(std::size_t index) {
  Node& node = nodes.at(index) = {.index = index};
  node.machine = std::make_unique<Coordinator>(policy, "c" + std::to_string(index), ++seed_, now,
                                               homes[index]);
  if (noted_servers.contains(index)) node.machine->recall_pool(noted_pools[index]);
  if (noted_servers.contains(index))
    node.machine->recall_servers(noted_servers[index], noted_numbers[index]);
}

void ModelPool::run_for(Duration duration, const std::function<void()>& each_tick) {
  for (const Instant end = now + duration; now < end; ++ticks_) {
    now += kTickInterval;
    for (Node& node : nodes) {
      if (node.paused) continue;
      node.machine->tick(now);
      hear_servers(node);
      settle(node);
    }
    if (each_tick) each_tick();
  }
}

void ModelPool::hear_servers(Node& node) {
  for (const ModelServer& model : servers) {
    const ServerId id = model.about.server;
    if (model.state != State::kRunning || node.cut_off.contains(id)) continue;
    const bool joining = !node.told.contains(id);
    if (joining) {
      node.machine->link_opened(id, "");
      node.machine->receive(id, model.about, now);
      if (const auto& roll = model.rolls.held()) node.machine->receive(id, *roll, now);
    }
    if (joining || (ticks_ + id) % 5 == 0) {
      node.machine->receive(id, model.heartbeat(sizes, node.told[id]), now);
    }
  }
}

void ModelPool::settle(Node& node) {
  for (bool busy = true; busy;) {
    Actions actions = node.machine->take_actions();
    std::ranges::move(actions.sends, std::back_inserter(node.undelivered));
    std::ranges::move(actions.events, std::back_inserter(logged));
    if (actions.store) node.request = std::move(actions.store);
    if (actions.servers_to_note) noted_servers[node.index] = std::move(*actions.servers_to_note);
    if (actions.roll_number_to_note) noted_numbers[node.index] = *actions.roll_number_to_note;
    if (actions.pool_to_note) noted_pools[node.index] = *actions.pool_to_note;
    if (actions.awaits_init && std::exchange(is_first_start, false)) node.machine->init_pool();
    busy = !actions.joins.empty();
    if (has_hasty_operator && actions.doubt == Doubt::kBehind) {
      node.machine->link_opened(kHastyOperator, "");
      node.machine->receive(kHastyOperator, OperatorCall{"pool.recover", "{}"}, now);
      busy = true;
    }
    for (const auto& [link, joined] : actions.joins)
      node.machine->server_dialled(joined, true, now);
    for (const ServerAddress& probed : actions.probes) {
      const auto listens = [&](const ModelServer& model) {
        return model.about.address == probed.address && model.state != State::kDead;
      };
      if (std::ranges::any_of(servers, listens)) continue;
      node.told.contains(probed.server) ? node.machine->server_ended(probed.server, now)
                                        : node.machine->probe_refused(probed.server, now);
      busy = true;
    }
    busy = deliver(node) || busy;
    busy = serve_store(node) || busy;
  }
}

bool ModelPool::deliver(Node& node) {
  bool answered = false;
  for (Outgoing& outgoing : std::exchange(node.undelivered, {})) {
    if (outgoing.link >= kClient) {
      inboxes[outgoing.link].push_back(std::move(outgoing.message));
    } else if (server(outgoing.link).state != State::kRunning ||
               node.cut_off.contains(outgoing.link)) {
      node.undelivered.push_back(std::move(outgoing));
    } else if (const auto* refusal = std::get_if<RefuseServer>(&outgoing.message)) {
      refusals[outgoing.link] = *refusal;
      node.machine->link_closed(outgoing.link, now);
      node.told.erase(outgoing.link);
    } else {
      ++messages_to_servers;
      if (auto answer = server(outgoing.link).obey(outgoing.message)) {
        node.machine->receive(outgoing.link, std::move(*answer), now);
        answered = true;
      }
    }
  }
  return answered;
}

bool ModelPool::serve_store(Node& node) {
  if (!node.request) return false;
  const StoreRequest request = *std::exchange(node.request, std::nullopt);
  std::optional<StoreReply> reply;
  const auto other = other_stores.find(node.index);
  if (node.reaches_store && transactions_with_writes < stalls_after_transactions)
    reply = (other != other_stores.end() ? other->second : store).apply(request);
  if (reply && reply->applied && !request.writes.empty()) ++transactions_with_writes;
  EXPECT_LT(request.writes.size(), 127U);
  for (const StoreEntry& entry : request.writes) {
    const auto written = decode<HeapRecord>(entry.value);
    for (const Shard& shard : written ? written->shards : std::vector<Shard>{}) {
      EXPECT_GE(shard.members.size(), 2U);
      EXPECT_TRUE(shard.lost || covered(shard, [](ServerId) { return true; }));
    }
  }
  if (reply && reply->entries.size() > most_entries_in_a_reply) reply.reset();
  node.machine->store_answered(lose_store_replies ? std::nullopt : reply, now);
  return true;
}

ModelPool::Node& ModelPool::leader() {
  const auto found = std::ranges::find_if(
      nodes, [&](const Node& node) { return !node.paused && node.machine->status(now).leading; });
  return found != nodes.end() ? *found : nodes.front();
}

void ModelPool::send(const ControlMessage& request, LinkId link) {
  Coordinator& machine = *(nodes.size() == 1 ? nodes.front() : leader()).machine;
  machine.link_opened(link,
                      link == kOperator   ? ""
                      : link == kStranger ? "stranger"
                                          : "default",
                      link == kReadOnly);
  ControlMessage labelled = request;
  auto* open = std::get_if<OpenHeap>(&labelled);
  if (open != nullptr && open->label.empty()) {
    open->label = "program";
    open->is_keeper = true;
  }
  machine.receive(link, std::move(labelled), now);
}

HeapReply ModelPool::ask(const ControlMessage& request, LinkId link) {
  inboxes[link].clear();
  send(request, link);
  settle(leader());
  for (const ControlMessage& message : inboxes[link]) {
    if (const auto* reply = std::get_if<HeapReply>(&message)) return *reply;
  }
  return {.verdict = Verdict::kRetry, .message = "no answer"};
}

HeapReply ModelPool::insist(const ControlMessage& request, LinkId link) {
  HeapReply reply = ask(request, link);
  for (const Instant end = now + 10s; reply.verdict == Verdict::kRetry && now < end;) {
    run_for(kTickInterval);
    reply = ask(request, link);
  }
  return reply;
}

HeapId ModelPool::open(const std::string& name, std::uint64_t bytes_in_each_shard) {
  const HeapId heap = insist(OpenHeap{.name = name, .token = ++seed_}).record.value().heap;
  if (bytes_in_each_shard > 0) sizes[heap] = bytes_in_each_shard;
  return heap;
}

OperatorReply ModelPool::insist_on(const std::string& command, const nlohmann::json& arguments) {
  for (const Instant end = now + 10s;; run_for(kTickInterval)) {
    ask(OperatorCall{command, arguments.dump()}, kOperator);
    while (inboxes[kOperator].empty() && now < end) run_for(kTickInterval);
    OperatorReply reply = std::get<OperatorReply>(inboxes[kOperator].at(0));
    if (reply.verdict != Verdict::kRetry || now >= end) return reply;
  }
}

OperatorReply ModelPool::recover(bool force) {
  run_for(kTickInterval);
  insist_on("pool.survey", nlohmann::json::object());
  EXPECT_NE(status().standstill, "") << "the pool has not waited for an operator";
  return insist_on("pool.recover", {{"force", force}});
}

OperatorReply ModelPool::call(const std::string& command, const nlohmann::json& arguments) {
  ask(OperatorCall{command, arguments.dump()}, kOperator);
  return std::get<OperatorReply>(inboxes[kOperator].at(0));
}

HeapRecord ModelPool::record(HeapId heap) const {
  return decode<HeapRecord>(store.entries.at("heap1/" + hex_id(heap))).value();
}

std::set<ServerId> ModelPool::members(HeapId heap, std::optional<std::size_t> position) const {
  std::set<ServerId> ids;
  for (const Shard& shard : record(heap).shards) {
    for (std::size_t i = 0; i < shard.members.size(); ++i) {
      if (position.value_or(i) == i) ids.insert(shard.members[i].server);
    }
  }
  return ids;
}

bool ModelPool::settled(HeapId heap) const {
  return std::ranges::all_of(record(heap).shards, [](const Shard& shard) {
    return shard.settled() && shard.members.size() == 2;
  });
}

double ModelPool::imbalance() {
  double used = 0;
  double capacity = 0;
  double fullest = 0;
  for (const ModelServer& model : servers) {
    if (model.state != State::kRunning) continue;
    const auto bytes = static_cast<double>(model.used_bytes(sizes));
    used += bytes;
    capacity += static_cast<double>(model.about.capacity_bytes);
    fullest = std::max(fullest, bytes / static_cast<double>(model.about.capacity_bytes));
  }
  return fullest / (used / capacity);
}

}  // namespace farheap::coordinator
