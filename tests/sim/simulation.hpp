// A whole simulated deployment: etcd, coordinators, servers, and the successive owners of one heap.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "sim/copy_watch.hpp"
#include "sim/model.hpp"
#include "sim/nodes/coordinator_node.hpp"
#include "sim/nodes/owner.hpp"
#include "sim/nodes/reader.hpp"
#include "sim/nodes/server_node.hpp"
#include "support/memory_store.hpp"

namespace farheap::sim {

struct Shape {
  std::size_t servers = 3;
  std::size_t coordinators = 1;
  std::uint32_t shards = 4;
  std::uint64_t capacity_bytes = std::uint64_t{64} << 20;
  /// Small, so that a repair of a few objects takes several steps.
  std::size_t page_bytes = 512;
  bool rebalance = false;
  std::size_t workers = 1;  // Of each server.
  std::size_t disks = 0;    // The first so many servers have one.
  std::size_t racks = 0;    // Servers are dealt among so many. With none, each has its own.
  Duration restart_wait = coordinator::Policy{}.restart_wait;
  server::ScrubPace scrub_pace;
  std::uint64_t flash_bytes = 0;  // If not zero, every value spills to faulty flash of this size.
  bool servers_take_lifelines = true;
};

class Simulation {
  struct Drive {
    explicit Drive(std::uint64_t seed) : disk(seed) {}

    SimulatedDisk disk;
    protocol::ServerId id = 0;
    bool is_spoiled = false;
    bool has_twin = false;        // A copy of it has served, and may have gone further.
    std::uint64_t last_roll = 0;  // When its server last ended.
  };
  std::map<std::size_t, Drive> drives_;  // They outlive the servers.
  std::map<std::size_t, CoordinatorNode::Note> notes_;

 public:
  explicit Simulation(std::uint64_t seed) : world(seed) {}
  void start(const Shape& shape);

  /// Nodes keep their index and address. Each is null while dead, and a server with no disk comes
  /// back empty.
  void start_server(std::size_t index);
  /// Just once. False if it refuses its disk.
  bool try_to_start_server(std::size_t index);
  /// Asks a server to stop, and runs `then` once it has left of its own accord.
  void stop_server(std::size_t index, std::function<void()> then = [] {});
  std::size_t add_server(std::uint64_t capacity_bytes);
  /// For its next start.
  void set_capacity(std::size_t server, std::uint64_t bytes) { capacities_[server] = bytes; }
  void start_coordinator(std::size_t index);
  Owner& start_owner(OpenOptions options = {});
  /// For a neighbour's heap, which nothing else here watches.
  std::unique_ptr<Owner> start_owner_of(std::string address, const OpenOptions& options,
                                        Model& its_model);
  std::unique_ptr<Reader> start_reader(protocol::FindHeap heap = {.name = "heap"});
  void crash(const Owner& owner);
  void drain(std::size_t server, bool draining);
  /// Both excuse the loss of a corrupted key only if they leave it no sound copy, and only until it
  /// is overwritten. False if the server has no value to corrupt.
  bool corrupt(std::size_t server, Key key);
  void kill(std::size_t server);
  void forget(protocol::ServerId server);
  /// An operator's call, to every coordinator.
  void call(const std::string& command, const std::string& arguments);
  /// Ends the server, and gives it an empty disk in place of any other.
  void give_disk(std::size_t server);
  /// Null if it has none.
  SimulatedDisk* disk(std::size_t server);
  void cut_power(std::size_t server);
  /// Cuts its power first. Its copies then count for nothing until it has found or mended them all.
  void spoil_disk(std::size_t server, const std::function<void(SimulatedDisk&)>& spoil);
  bool has_spoiled_disk() const;
  /// As etcd has it.
  std::uint64_t stored_sync_count(protocol::ServerId server) const;
  void accept_loss();
  /// Forgets the servers that cannot return. If the pool is waiting for that or for `accept_loss`,
  /// it does both until copies pass, and returns true. Only a shard that has lost a copy may wait
  /// so.
  bool give_up_lost_disks();
  /// By turns from a snapshot, from a copy of its files, and from an image of its running machine.
  void restore_etcd(const testing::MemoryStore& backup);
  /// Whether the checker could still tell the newest record, for which it must read every disk.
  bool can_restore() const;
  void restart_etcd();
  /// For a coordinator's next start.
  void empty_state_dir(std::size_t coordinator);
  /// If the leader is waiting for an operator after a restore, gives up every server that has died,
  /// and the newer records that it then fears they had. Returns whether it was.
  bool forget_the_dead();
  /// It is a violation for a heap to be disputed unless etcd has been restored.
  void adopt_disputed_heap();
  /// It is a violation for a heap to wait for an owner that runs, or whose end a server has seen,
  /// and for it to go on waiting once it is released.
  void release_heap_of_ended_owner();
  /// Seals the heap if it stays frozen. That is a violation unless some server can never return.
  void give_up_frozen_heap();

  /// The newest record that has reached etcd, unless that has lost it before any server had it.
  const protocol::HeapRecord& record() const { return record_; }
  bool etcd_is_behind() const;
  /// Null if it is dead.
  ServerNode* find_server(protocol::ServerId id) const;
  std::size_t index_of(protocol::ServerId id) const;
  /// Whether the other running servers hold, between them, every saved write.
  bool can_lose(protocol::ServerId victim) const { return shards_that_need(victim).empty(); }
  ShardSet shards_that_need(protocol::ServerId server) const;
  protocol::ShardIndex shard_of(Key key) const;
  /// Every shard has just two copies, complete and on running servers.
  bool healthy() const;
  bool is_healthy(const protocol::Shard& shard) const;
  /// Summed over the running servers.
  protocol::Balance balance() const;
  /// The footprint of two copies of the heap, however many it has just now. A journal is left
  /// out only if a server has lent room for it.
  std::uint64_t heap_bytes() const;
  /// The capacity of all servers, running or not, less the room to repair the largest. It is a
  /// violation for `heap_bytes()` ever to pass this by more than a 64th of one server.
  std::uint64_t limit_bytes() const;

  World world;
  Network network{world};
  Model model{world};
  CopyWatch copies{world, std::bind_front(&Simulation::keeps_copy, this)};
  testing::MemoryStore etcd;
  /// How often a leader has needed `pool init`.
  std::size_t inits = 0;
  /// Whether one has waited for `pool recover`. It gets that once it hears every server that is
  /// left, and it is a violation to wait without cause.
  bool has_doubted = false;
  /// It then gets that whoever is missing, but never with `--force`.
  bool has_hasty_operator = false;
  /// Whether an operator has accepted a loss while the heap was frozen.
  bool has_sealed_a_frozen_heap = false;
  /// Once the heap has been published, an open of its old name must not make a second one.
  bool has_one_heap = false;
  /// How often a server has become a filling member again with the whole copy that it once had.
  std::size_t catch_ups = 0;
  std::vector<std::unique_ptr<CoordinatorNode>> coordinators;
  std::vector<std::unique_ptr<ServerNode>> servers;
  std::vector<std::unique_ptr<Owner>> owners;

 private:
  void check_nobody_is_deposed(const protocol::HeapRecord& opened);
  /// Of one key, since it was last overwritten.
  struct Corruption {
    Instant last_at;
    /// The version that each server has yet to mend.
    std::map<protocol::ServerId, protocol::Version> struck;
    /// The owner who alone knows whether a corrupt version was saved.
    std::optional<protocol::Epoch> only_witness;
  };

  bool is_frozen() const;
  bool is_frozen_for_owner() const;
  void check_nobody_is_released(const protocol::HeapRecord& stored);
  bool hears_every_server_left(std::size_t coordinator) const;
  bool allows_init(std::size_t coordinator);
  bool has_cause_for(coordinator::Doubt doubt) const;
  void answer_doubt(std::size_t coordinator, coordinator::Doubt doubt);
  void watch_copies();
  void follow_loans();
  void check_limit();
  bool is_covered_without(protocol::Shard shard, const protocol::ServerTest& is_left_out) const;
  void excuse_if_ruined(Key key);
  void excuse_ruined_keys();
  void excuse_keys_of_ended_owners();
  void note_mended_keys();
  /// A corrupt version that an unchecked copy lacks, and that no complete member has sound.
  std::optional<protocol::Version> corrupt_version_beyond_a_restarted_copy(Key key) const;
  /// No server doubts its copy, and no member has lost one.
  bool is_settled(protocol::ShardIndex shard) const;
  void note_weakened_shards();
  void check_causes_of_waits();
  bool has_lost_a_server() const;
  void note_mended_disks();
  /// It is a violation for a sound disk to start below etcd's count.
  void check_sync_count(std::size_t server);
  /// It is a violation for a disk's last span to start earlier on record than the disk knows.
  void check_spans_of_disks(const protocol::HeapRecord& record);
  /// Whether the server runs, or could again with all that it had.
  bool keeps_data(protocol::ServerId id) const;
  /// That, or its copy of this shard has passed since its disk was spoiled.
  bool keeps_copy(protocol::ShardIndex shard, protocol::ServerId id) const;
  std::uint64_t newest_roll() const;
  /// `record()`, or a successor that a leader has published since etcd lost it.
  protocol::HeapRecord latest_record() const;
  coordinator::StoreReply apply(const coordinator::StoreRequest& request);
  protocol::HeapRecord without_erased_copies(protocol::HeapRecord record) const;

  Shape shape_;
  std::vector<std::string> coordinator_addresses_;
  std::vector<std::uint64_t> capacities_;
  std::vector<protocol::ServerId> servers_started_;
  std::set<protocol::HeapId> neighbours_;
  std::map<Key, Corruption> corrupted_;
  /// Those that an operator has tried to forget. The pool need not mend a key from one.
  std::set<protocol::ServerId> forgotten_;
  /// Each has lost a copy since it last had two sound ones.
  ShardSet weakened_;
  bool has_accepted_loss_ = false;
  std::optional<protocol::Epoch> released_owner_;  // The last that an operator has asked for.
  bool restored_ = false;
  /// No node knows of it, so an operator's word would have its name open as a new heap.
  bool has_lost_the_heap_ = false;
  bool has_restarted_etcd_unnoted_ = false;  // While some coordinator had no note.
  bool journal_is_on_loan_ = false;
  std::uint64_t last_used_bytes_ = 0;
  std::size_t owners_started_ = 0;
  std::size_t readers_started_ = 0;
  protocol::HeapRecord record_;
};

}  // namespace farheap::sim
