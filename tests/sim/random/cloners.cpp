#include "sim/random/cloners.hpp"

#include <absl/strings/match.h>

#include <algorithm>

#include "sim/nodes/names.hpp"

namespace farheap::sim {
namespace {

/// Whether a value is corrupt on every member, and no owner is left who could send it again. The
/// model judges that loss when the next owner reads the key.
bool has_orphaned_corruption(Simulation& simulation) {
  const protocol::HeapRecord& record = simulation.record();
  const auto is_ruined = [&](Key key) {
    return std::ranges::all_of(record.shards.at(simulation.shard_of(key)).members,
                               [&](const protocol::Member& member) {
                                 ServerNode* server = simulation.find_server(member.server);
                                 return server != nullptr && server->has_corrupt(record.heap, key);
                               });
  };
  return std::ranges::none_of(simulation.owners, [](const auto& one) { return one->is_open(); }) &&
         std::ranges::any_of(simulation.model.keys(), is_ruined);
}

}  // namespace

Cloners::Cloners(Simulation& simulation, Workload& workload)
    : simulation_(simulation), world_(simulation.world), workload_(workload) {
  world_.after(1s, [this] { step(); });
}

void Cloners::step() {
  if (stopped_) return;
  world_.after(world_.up_to(1500ms), [this] { step(); });
  count_ended();
  if (!readers_.empty() && world_.one_in(12)) readers_.erase(readers_.begin());
  if (readers_.size() == 3) return;
  Reader& reader = *readers_.emplace_back(simulation_.start_reader());
  if (readers_.size() == 2) reader.count_too();
  reader.read_all(world_.pick<Duration>({0ms, 20ms, 300ms}));
  if (world_.one_in(3))
    reader.after(world_.up_to(world_.pick<Duration>({1ms, 20ms, 200ms})), [&] { disturb(reader); });
  write_in_turn(world_.now() + 100ms, nullptr);
}

void Cloners::write_in_turn(Instant until, const Ticket& last) {
  Owner* owner = workload_.current();
  if (owner == nullptr || owner->paused() || world_.now() > until || readers_.empty() ||
      readers_.back()->taken() != Outcome::kPending) {
    return;
  }
  const bool waits = last && last->outcome == Outcome::kPending;
  const Ticket next = waits ? last : owner->write({{workload_.random_key(), 50}});
  world_.after(50us, [=, this] { write_in_turn(until, next); });
}

void Cloners::disturb(Reader& reader) {
  const Duration length = world_.up_to(world_.pick<Duration>({80ms, 3s}));
  if (world_.one_in(3)) return world_.after(length, reader.pause());
  std::string from = reader.address();
  std::string to = server_address(world_.below(simulation_.servers.size()));
  if (world_.one_in(3)) std::swap(from, to);
  simulation_.network.block(from, to);
  world_.after(length, [=, &network = simulation_.network] { network.unblock(from, to); });
}

void Cloners::count_ended() {
  std::erase_if(readers_, [this](const auto& reader) {
    if (reader->outcome() == Outcome::kPending) return false;
    if (reader->outcome() == Outcome::kOther)
      world_.violate("a snapshot failed unexpectedly: " + reader->message());
    ++(reader->outcome() == Outcome::kOk ? checked_ : failed_);
    return true;
  });
}

void Cloners::audit() {
  const auto has_ended = [](const auto& reader) { return reader->outcome() != Outcome::kPending; };
  if (!world_.run_until([&] { return std::ranges::all_of(readers_, has_ended); }, 120s))
    world_.violate("a snapshot's reader never ended");
  count_ended();
  if (simulation_.healthy() && std::ranges::none_of(simulation_.model.keys(), [this](Key key) {
        return simulation_.model.excused(key);
      })) {
    const auto& last = readers_.emplace_back(simulation_.start_reader());
    last->read_all();
    world_.run_until([&] { return has_ended(last); }, 60s);
    // Faults may have kept every owner from making the heap.
    const Outcome expected = simulation_.record().heap != 0 ? Outcome::kOk : Outcome::kNotFound;
    const bool awaits_owner = last->outcome() == Outcome::kUnavailable &&
                              absl::StrContains(last->message(), "in flight is corrupt") &&
                              has_orphaned_corruption(simulation_);
    if (last->outcome() != expected && !awaits_owner)
      world_.violate("a snapshot of a healthy pool failed: " + last->message());
    count_ended();
  }
  const auto is_clear = [](const auto& server) { return !server || server->lent_bytes() == 0; };
  if (!world_.run_until([&] { return std::ranges::all_of(simulation_.servers, is_clear); }, 5s))
    world_.violate("a server still keeps a snapshot");
}

}  // namespace farheap::sim
