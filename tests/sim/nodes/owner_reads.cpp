// An owner's reads, by every path. Each answer goes to the model.
#include "agents/slice_agent.hpp"
#include "protocol/checksum.hpp"
#include "protocol/datagram_read.hpp"
#include "sim/nodes/names.hpp"
#include "sim/nodes/owner.hpp"

namespace farheap::sim {
namespace {

constexpr Duration kDatagramPatience = 30ms;

}  // namespace

Ticket Owner::read_by_stream(Key key) {
  Ticket ticket = begin();
  fetch(ticket, key, model_.oldest_allowed(epoch(), key));
  return ticket;
}

void Owner::fetch(const Ticket& ticket, Key key, Model::Moment oldest) {
  const Instant began = world().now();
  core().read(container_of(key), bytes_of(key),
              [=, this](const std::exception_ptr& error, std::optional<std::string_view> value) {
                const Outcome outcome = outcome_of(error);
                if (outcome == Outcome::kDataLost)
                  model_.reported_lost(record(), shard_of(key), {key}, began);
                if (error) {
                  finish(ticket, outcome);
                } else {
                  finish_read(ticket, key, oldest, Value(value));
                }
              });
}

void Owner::finish_read(const Ticket& ticket, Key key, Model::Moment oldest, Value value) {
  model_.observed(epoch(), key, oldest, value);
  ticket->value = std::move(value);
  finish(ticket, Outcome::kOk);
}

Ticket Owner::read(Key key) {
  const std::size_t copies = routes().shards[shard_of(key)].count;
  return copies == 0 ? read_by_stream(key) : read_copy(key, world().below(copies));
}

void Owner::read_each_copy(Key key) {
  for (std::size_t copy = 0; copy < routes().shards[shard_of(key)].count; ++copy) {
    read_copy(key, copy);
  }
}

Ticket Owner::read_copy(Key key, std::size_t copy) {
  const client::RouteTable::Server& server =
      routes().servers[routes().shards[shard_of(key)].servers.at(copy)];
  Ticket ticket = begin();
  const Model::Moment oldest = model_.oldest_allowed(epoch(), key);

  // Whichever comes first, a reply or the timeout, decides what happens next.
  const auto decided = std::make_shared<bool>(false);
  after(kDatagramPatience, [=, this, id = server.id] {
    if (std::exchange(*decided, true)) return;
    core().report_silent(id);
    fetch(ticket, key, oldest);
  });
  ServerNode* node = find_server_(server.id);
  if (node == nullptr) return ticket;

  const auto reply = std::make_shared<std::string>();
  const auto receive = guarded([=, this, id = server.id] {
    if (!std::exchange(*decided, true)) on_datagram(ticket, key, oldest, id, *reply);
  });
  std::array<char, protocol::kMaxReadRequestBytes> buffer{};
  protocol::ReadRequestBuilder builder(buffer);
  std::ignore = builder.add(container_of(key), bytes_of(key));
  const auto serve = [=, &net = network(), home = address(), channel = server.channels.front().id,
                      request = std::string(builder.finish(1))] {
    node->answer_datagram(channel, request, [=, &net](std::string answer) {
      *reply = std::move(answer);
      net.send_datagram(node->address(), home, receive);
    });
  };
  network().send_datagram(address(), node->address(), node->guarded(serve));
  return ticket;
}

void Owner::on_datagram(const Ticket& ticket, Key key, Model::Moment oldest,
                        protocol::ServerId server, std::string_view reply) {
  protocol::ReadReplyParser parser(reply);
  protocol::ReadItem item;
  if (!parser.valid() || !parser.next(item)) world().violate("a malformed datagram reply");
  const bool found = item.status == protocol::ReadStatus::kFound;
  if (item.status == protocol::ReadStatus::kAbsent) {
    finish_read(ticket, key, oldest, std::nullopt);
  } else if (found &&
             item.checksum == protocol::object_checksum(hash_of(record().heap, key), item.value)) {
    finish_read(ticket, key, oldest, std::string(item.value));
  } else {
    if (found) core().report_corrupt(server, container_of(key), bytes_of(key));
    fetch(ticket, key, oldest);
  }
}

std::vector<Key> Owner::keys_around(Key key) const {
  std::vector<Key> keys = model_.keys();
  std::erase_if(keys, [&](Key other) {
    return container_of(other) != container_of(key) || shard_of(other) != shard_of(key);
  });
  return keys;
}

std::shared_ptr<Owner::Sweep> Owner::start_sweep(Key key) {
  auto sweep = std::make_shared<Sweep>(Sweep{key, world().now()});
  for (const Key other : keys_around(key))
    sweep->oldest[other] = model_.oldest_allowed(epoch(), other);
  return sweep;
}

Ticket Owner::scan_around(Key key) {
  Ticket ticket = begin();
  scan_page(ticket, start_sweep(key), 0);
  return ticket;
}

void Owner::scan_page(const Ticket& ticket, const std::shared_ptr<Sweep>& sweep,
                      std::uint64_t from) {
  core().scan({container_of(sweep->key), shard_of(sweep->key), from},
              [=, this](const std::exception_ptr& error, const client::ScanPage& page) {
                for (const auto& [key, value] : page.objects) note_found(*sweep, key, value);
                if (page.next_hash) {
                  after(0us, [=, this, next = *page.next_hash] { scan_page(ticket, sweep, next); });
                } else {
                  finish_sweep(ticket, *sweep, outcome_of(error));
                }
              });
}

Ticket Owner::call_agent_around(Key key) {
  Ticket ticket = begin();
  agent_page(ticket, start_sweep(key), 0);
  return ticket;
}

void Owner::agent_page(const Ticket& ticket, const std::shared_ptr<Sweep>& sweep,
                       std::uint64_t from) {
  client::AgentRequest request{
      .container = container_of(sweep->key),
      .shard = shard_of(sweep->key),
      .agent = std::string(agents::kSliceAgent),
      .arguments = protocol::encode(agents::SliceArguments{0, protocol::kMaxValueBytes}),
      .from_hash = from};
  const auto on_page = [=, this](const std::exception_ptr& error, const client::AgentPage& page) {
    const auto slices = protocol::decode<agents::SliceResult>(page.result);
    for (const auto& [key, value] : slices.value_or(agents::SliceResult{})) {
      note_found(*sweep, key, value);
    }
    if (page.next_hash) {
      after(0us, [=, this, next = *page.next_hash] { agent_page(ticket, sweep, next); });
    } else {
      finish_sweep(ticket, *sweep, outcome_of(error));
    }
  };
  core().call_agent(std::move(request), on_page);
}

void Owner::note_found(Sweep& sweep, std::string_view key, std::string_view value) {
  if (!sweep.found.emplace(std::stoul(std::string(key)), value).second) {
    world().violate(fmt::format("{} was given key {} twice", address(), key));
  }
}

void Owner::finish_sweep(const Ticket& ticket, const Sweep& sweep, Outcome outcome) {
  if (outcome == Outcome::kDataLost) {
    std::vector<Key> unread = keys_around(sweep.key);
    std::erase_if(unread, [&](Key key) { return sweep.found.contains(key); });
    model_.reported_lost(record(), shard_of(sweep.key), unread, sweep.began);
  }
  for (const auto& [key, oldest] : sweep.oldest) {
    const auto found = sweep.found.find(key);
    if (found != sweep.found.end()) {
      model_.observed(epoch(), key, oldest, found->second);
    } else if (outcome == Outcome::kOk) {
      model_.observed(epoch(), key, oldest, std::nullopt);
    }
  }
  ticket->count = sweep.found.size();
  finish(ticket, outcome);
}

}  // namespace farheap::sim
