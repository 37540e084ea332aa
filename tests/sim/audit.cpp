#include "sim/audit.hpp"

#include <algorithm>
#include <map>

#include "protocol/published_heap.hpp"
#include "sim/nodes/names.hpp"

namespace farheap::sim {
namespace {

constexpr Duration kPatience = 25s;

class Auditor {
 public:
  Auditor(Simulation& simulation, ShardSet doomed)
      : simulation_(simulation), world_(simulation.world), doomed_(std::move(doomed)) {}

  /// Returns whether it got that far.
  bool check_reads() {
    const auto idle = [](const auto& owner) {
      return owner->pending_calls() == 0 && owner->opened() != Outcome::kPending;
    };
    if (!await("every call ends", [&] { return std::ranges::all_of(simulation_.owners, idle); })) {
      return false;
    }
    await("a whole copy is used on its owner's word", [&] {
      return std::ranges::none_of(simulation_.owners, [&](const auto& owner) {
        return owner->opened() == Outcome::kOk && !owner->ended() &&
               simulation_.copies.awaits_word(owner->record().owner_epoch);
      });
    });
    simulation_.owners.clear();
    const bool is_published = protocol::is_published(simulation_.record());
    owner_ = &simulation_.start_owner(
        {.heap = is_published ? "table" : "heap", .only_reads = is_published});
    if (!await("a new owner attaches", [&] { return owner_->opened() == Outcome::kOk; }))
      return false;
    lost_ = simulation_.copies.shards_in_doubt();
    for (const protocol::ShardIndex shard : doomed_) {
      if (simulation_.record().shards.at(shard).lost) lost_.insert(shard);
    }
    read_everything();
    return true;
  }

  void run() {
    if (!check_reads()) return;
    // A count needs every shard, and what is left of a lost one is kept.
    if (lost_.empty()) check_counts();
    await("every shard has two copies", [&] { return is_healthy(); });
    await("the copies are equal, with no tombstone",
          [&] { return is_healthy() && copies_agree(); });
    if (lost_.empty()) {
      await("no server holds more than its copies",
            [&] { return simulation_.balance().used_bytes == footprint(); });
      await("an idle session sleeps", [&] { return owner_->only_reads() || owner_->asleep(); });
    }
    if (owner_->only_reads()) {
      await("the version is removed", [&] {
        simulation_.call("heap.remove", R"({"heap": "table@1", "force": true})");
        return simulation_.record().removed;
      });
    } else {
      succeed("the heap is destroyed", owner_->close(true));
    }
    await("all space returns", [&] {
      return simulation_.balance().used_bytes + simulation_.balance().credit_bytes == 0;
    });
    await("all flash is free", [&] {
      return std::ranges::none_of(simulation_.servers, [](const auto& server) {
        return server && server->flash_bytes_in_use() != 0;
      });
    });
  }

 private:
  bool await(const std::string& goal, const std::function<bool()>& reached) {
    for (const Instant end = world_.now() + kPatience; !reached(); world_.run_for(20ms)) {
      if (world_.now() < end) continue;
      world_.violate("after the faults, it never happened that " + goal);
      return false;
    }
    return true;
  }

  void succeed(const std::string& goal, const Ticket& ticket) {
    await(goal, [&] { return ticket->outcome == Outcome::kOk; });
  }

  /// From each copy, so that copies that differ give a wrong read. It then erases the keys that
  /// may have no sound copy.
  void read_everything() {
    std::map<Key, Ticket> reads;
    for (const Key key : simulation_.model.keys()) {
      reads[key] = owner_->read(key);
      owner_->read_each_copy(key);
    }
    await("every read ends", [&] { return owner_->pending_calls() == 0; });
    // A reader cannot erase them.
    for (const auto& [key, read] : reads) {
      if (owner_->only_reads() && simulation_.model.excused(key))
        lost_.insert(owner_->shard_of(key));
    }
    std::vector<Change> changes;
    for (const auto& [key, read] : reads) {
      if (read->outcome == Outcome::kUnavailable) world_.violate("a healthy pool was unavailable");
      if (lost_.contains(owner_->shard_of(key))) continue;
      if (simulation_.model.excused(key)) {
        changes.push_back({key});
        values_[key] = std::nullopt;
      } else {
        values_[key] = read->value;
      }
    }
    if (owner_->only_reads()) return;
    // One write to every shard, so that all of them get a watermark.
    for (auto shard = owner_->record().shards.size(); shard-- > 0;) {
      if (lost_.contains(shard)) continue;
      Key key = 1'000'000;
      while (owner_->shard_of(key) != shard) ++key;
      changes.push_back({key});
    }
    if (!changes.empty()) succeed("a write is saved", owner_->write(std::move(changes)));
  }

  void check_counts() {
    for (protocol::ContainerId container = 1; container <= kContainers; ++container) {
      const Ticket count = owner_->count(container);
      succeed("a count is answered", count);
      const auto expected = std::ranges::count_if(values_, [&](const auto& entry) {
        return container_of(entry.first) == container && entry.second;
      });
      if (count->count != static_cast<std::uint64_t>(expected)) world_.violate("a count is wrong");
    }
  }

  bool is_healthy() const {
    const auto& shards = simulation_.record().shards;
    for (protocol::ShardIndex index = 0; index < shards.size(); ++index) {
      if (!lost_.contains(index) && !simulation_.is_healthy(shards[index])) return false;
    }
    return true;
  }

  bool copies_agree() const {
    const protocol::HeapRecord& record = simulation_.record();
    for (const auto& [key, value] : values_) {
      for (const protocol::Member& member : record.shards[owner_->shard_of(key)].members) {
        ServerNode& server = *simulation_.find_server(member.server);
        if (server.stored(record.heap, key) != value || server.has_tombstone(record.heap, key)) {
          world_.trace("{} differs at key {}", server.address(), key);
          // The datagram that would have had it mended may have been lost.
          if (server.has_corrupt(record.heap, key)) owner_->read_each_copy(key);
          return false;
        }
      }
    }
    return true;
  }

  std::uint64_t footprint() const {
    std::uint64_t bytes = 0;
    for (const auto& [key, value] : values_) {
      if (value) bytes += 2 * protocol::footprint(bytes_of(key).size(), value->size());
    }
    return bytes;
  }

  Simulation& simulation_;
  World& world_;
  ShardSet doomed_;
  ShardSet lost_;
  Owner* owner_ = nullptr;
  std::map<Key, Value> values_;
};

}  // namespace

void audit(Simulation& simulation, ShardSet doomed) {
  Auditor(simulation, std::move(doomed)).run();
}

}  // namespace farheap::sim
