// One core's share of a server: its own listener, connections and datagram socket, and the thread
// that runs every request on them to completion. An idle worker answers the datagrams of a
// neighbour that is held up.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "base/cpus.hpp"
#include "server/net/link_memory.hpp"
#include "server/net/pacer.hpp"
#include "server/net/prefault_thread.hpp"
#include "server/net/read_port.hpp"
#include "server/replica/replica.hpp"
#include "server/store/prefaulter.hpp"
#include "server/store/trimmer.hpp"
#include "transport/listener.hpp"

namespace farheap::server {

class ControlLink;
class FileDisk;
class Worker;

/// What all workers of a server have in common. It is complete before any of them starts.
struct WorkerGroup {
  Holdings& holdings;
  const agents::Registry& agents;
  transport::Keyring keyring;
  transport::FaultInjector& faults;
  Trimmer trimmer;  // The first worker's.
  bool times_reads = false;
  ControlLink* control = nullptr;
  const FileDisk* disk = nullptr;
  PrefaultThread* prefault_thread = nullptr;
  std::vector<std::unique_ptr<Worker>> workers;
};

class Worker final : private Outputs {
 public:
  /// Every worker listens at the same address. A `read_port` of zero is any free one.
  Worker(WorkerGroup& group, std::size_t index, const transport::Endpoint& address,
         std::uint16_t read_port);
  ~Worker() override;

  const transport::Endpoint& endpoint() const { return listener_.endpoint(); }
  void start(const Cpus& cpus);
  /// Every worker stops before any is destroyed.
  void stop();
  /// From any thread.
  void deliver(protocol::ControlMessage message);
  void wake() { loop_.wake(); }
  /// From any thread.
  bool has_readers() const { return pacer_.has_readers(Clock::now()); }
  /// Whether it sleeps, and expects no reads. From any thread.
  bool can_lend_cpu() const { return asleep_ && !has_readers(); }

 private:
  struct Link {
    std::unique_ptr<transport::Connection> connection;
    std::vector<transport::ChannelId> channels;  // By worker.
    Worker* first_choice = nullptr;
  };

  using PortChange = std::function<void(ReadPort&)>;

  void run();
  void sleep();
  void wake_up();
  bool look_for_reads();
  void help_neighbours();
  void give_way();
  void between_steps();
  bool take_turn();
  bool trim();
  void change_port(PortChange change);
  void apply_port_changes();
  void accept(std::unique_ptr<transport::Connection> connection);
  void add_link(ConnectionId id, std::unique_ptr<transport::Connection> connection);
  void end_link(ConnectionId id);
  transport::Connection::Handlers handlers_for(ConnectionId id);
  transport::ListenerOptions listener_options();

  void send(ConnectionId connection, std::string frame) override;
  void send_objects(ConnectionId connection, ReplyFrame frame) override;
  ConnectionId dial(protocol::ServerId server, const std::string& address) override;
  void close(ConnectionId connection) override;
  void tell_coordinators(const protocol::ControlMessage& message) override;
  void report_soon() override;
  std::vector<protocol::ChannelOffer> open_channels(ConnectionId connection,
                                                    const Owner& owner) override;
  void mark_irreplaceable(ConnectionId connection) override;
  bool congested(ConnectionId connection) override;
  std::uint64_t received_bytes(ConnectionId connection) override;
  void serve_reads() override;
  void note_copied(std::string_view part) override;
  bool has_spare_time() override;
  RepairTime repair_time() override { return pacer_.repair_time(); }
  bool is_busy_with_reads() override { return pacer_.is_busy_with_reads(); }
  void wake_workers() override;

  WorkerGroup& group_;
  const std::size_t index_;
  const bool trims_;
  Lane& lane_;
  WorkerCounts& counts_;
  transport::EventLoop loop_;
  transport::Listener listener_;
  ReadPort port_;
  const std::uint16_t read_port_;
  transport::Watcher port_watcher_;
  Replica replica_;
  Pacer pacer_;
  Prefaulter prefaulter_;
  absl::flat_hash_map<ConnectionId, Link> links_;
  LinkMemory link_memory_;
  ConnectionId reading_ = 0;  // The connection whose frame is being served.
  std::vector<Worker*> neighbours_;
  ConnectionId last_connection_ = 0;
  std::atomic<bool> asleep_{false};

  // Apart from the loop's own queue, so that a new channel is known before its first datagram.
  alignas(kCacheLineBytes) std::mutex port_changes_mutex_;
  std::vector<PortChange> port_changes_;
  std::atomic<bool> has_port_changes_{false};
  std::atomic<std::size_t> first_choices_{0};
  std::atomic<bool> stopping_{false};
  std::thread thread_;
};

}  // namespace farheap::server
