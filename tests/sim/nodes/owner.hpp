// A program that owns a heap, or reads a published one. It stands in for the runtime, and shows the
// model all that it does.
#pragma once

#include <functional>
#include <memory>
#include <set>
#include <vector>

#include "sim/model.hpp"
#include "sim/nodes/server_node.hpp"
#include "sim/nodes/session_node.hpp"

namespace farheap::sim {

struct Call {
  Outcome outcome = Outcome::kPending;
  bool paid = false;        // Of a write.
  Value value;              // Of a read.
  std::uint64_t count = 0;  // Of a count, or the objects that a scan listed.
};
using Ticket = std::shared_ptr<Call>;

struct Change {
  Key key = 0;
  std::optional<std::size_t> value_bytes;  // Empty to erase.
  /// False for an overwrite that is known to need no more room.
  bool charged = true;
};

class Owner final : public SessionNode {
 public:
  using FindServer = std::function<ServerNode*(protocol::ServerId)>;

  Owner(Network& network, std::string address, std::vector<std::string> coordinators,
        const OpenOptions& options, Model& model, FindServer find_server);

  /// Pays for the changes, then writes them as one batch. Ends when that is saved. The runtime
  /// keeps what it has paid for until it evicts it, as this does for `dirty_for`.
  Ticket write(std::vector<Change> changes, Duration dirty_for = {});
  /// Erases every key of the container. Until that is saved, writes to it are left out.
  Ticket drop(protocol::ContainerId container);
  /// Asks either copy by datagram, and falls back on a stream.
  Ticket read(Key key);
  /// Only the model hears the answers.
  void read_each_copy(Key key);
  Ticket read_by_stream(Key key);
  /// Reads every key in this one's shard and container, by a scan or through an agent.
  Ticket scan_around(Key key);
  Ticket call_agent_around(Key key);
  Ticket count(protocol::ContainerId container);
  /// Only pays, as a write does that others wait for.
  Ticket pay_in_a_hurry(Key key, std::uint64_t bytes);
  /// Gets room for a journal as the runtime does, and gives it back.
  Ticket cover_journal(std::uint64_t bytes);
  void end_journal();
  Ticket close(bool destroy);
  /// The count is the version. A refusal is `kOther`.
  Ticket publish_as(const std::string& name, std::uint32_t read_width = 0);

  protocol::ShardIndex shard_of(Key key) const;
  std::uint64_t credit_waits() const { return credit_waits_; }
  std::size_t pending_calls() const { return pending_calls_; }
  std::uint64_t runs_to_lost_shards() { return core().runs_to_lost_shards(); }
  std::uint64_t upload_progress() { return core().upload_progress(); }

 private:
  struct Purchase {
    std::vector<Change> changes;
    Duration dirty_for;
    std::vector<Value> values;
    std::vector<std::uint64_t> charges;  // Of the changes that are paid for.
  };

  /// Reads of several keys that began at one moment.
  struct Sweep {
    Key key = 0;
    Instant began;
    std::map<Key, Model::Moment> oldest;
    std::map<Key, std::string> found;
  };

  Ticket begin();
  void finish(const Ticket& ticket, Outcome outcome);
  std::uint64_t epoch() const { return record().owner_epoch; }

  void pay(const Ticket& ticket, const std::shared_ptr<Purchase>& purchase);
  void submit(const Ticket& ticket, const Purchase& purchase);

  Ticket read_copy(Key key, std::size_t copy);
  void fetch(const Ticket& ticket, Key key, Model::Moment oldest);
  void on_datagram(const Ticket& ticket, Key key, Model::Moment oldest, protocol::ServerId server,
                   std::string_view reply);
  void finish_read(const Ticket& ticket, Key key, Model::Moment oldest, Value value);

  std::vector<Key> keys_around(Key key) const;
  std::shared_ptr<Sweep> start_sweep(Key key);
  void scan_page(const Ticket& ticket, const std::shared_ptr<Sweep>& sweep, std::uint64_t from);
  void agent_page(const Ticket& ticket, const std::shared_ptr<Sweep>& sweep, std::uint64_t from);
  void note_found(Sweep& sweep, std::string_view key, std::string_view value);
  void finish_sweep(const Ticket& ticket, const Sweep& sweep, Outcome outcome);

  Model& model_;
  FindServer find_server_;
  std::multiset<protocol::ContainerId> dropping_;
  std::size_t pending_calls_ = 0;
  std::uint64_t credit_waits_ = 0;
};

}  // namespace farheap::sim
