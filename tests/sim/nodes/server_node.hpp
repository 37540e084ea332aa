// A memory server in the simulation: the production replicas and store. Its workers take turns.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "server/disk/sync_gate.hpp"
#include "server/flash/faulty_flash.hpp"
#include "server/replica/datagram_reads.hpp"
#include "server/replica/replica.hpp"
#include "server/replica/reporter.hpp"
#include "server/replica/stop_request.hpp"
#include "sim/model.hpp"
#include "sim/world/network.hpp"
#include "sim/world/simulated_disk.hpp"
#include "support/memory_flash.hpp"

namespace farheap::sim {

class ServerNode final : public Process {
 public:
  ServerNode(Network& network, std::string address, std::uint64_t capacity_bytes,
             std::size_t page_bytes, const std::vector<std::string>& coordinators,
             SimulatedDisk* disk = nullptr, const std::string& rack = {},
             const server::ScrubPace& scrub_pace = {}, std::uint64_t flash_bytes = 0,
             std::size_t workers = 1);

  protocol::ServerId id() const { return holdings_.self(); }
  /// As SIGTERM does. `on_leave` is called, from outside this object, when the process may end.
  void ask_to_stop(std::function<void()> on_leave);
  bool stopping() const { return stop_.has_value(); }
  /// Why it has not stopped yet.
  std::string waiting_for() const { return stop_ ? stop_->waiting_for() : ""; }
  /// It gives no reply unless the channel is open.
  void answer_datagram(std::uint64_t channel, const std::string& request,
                       const std::function<void(std::string)>& reply);

  // These look behind the protocol's back.
  std::optional<protocol::HeapRecord> record(protocol::HeapId heap);
  /// The token of the owner whose lifeline it has seen close, or zero.
  std::uint64_t ended_owner(protocol::HeapId heap);
  protocol::Roll roll() const { return rolls_.held().value_or(protocol::Roll{}); }
  Value stored(protocol::HeapId heap, Key key);
  protocol::Version version(protocol::HeapId heap, Key key);
  /// Changes a byte of the stored value. False if there is none.
  bool corrupt(protocol::HeapId heap, Key key);
  bool has_corrupt(protocol::HeapId heap, Key key);
  bool has_tombstone(protocol::HeapId heap, Key key);
  /// Puts off scans, agent calls and other long requests.
  void keep_busy(Duration duration) { busy_until_ = world().now() + duration; }
  bool holds(protocol::HeapId heap, protocol::ShardIndex shard);
  protocol::Extent extent(protocol::HeapId heap, protocol::ShardIndex shard);
  std::uint64_t shard_bytes(protocol::HeapId heap, protocol::ShardIndex shard);
  /// The part of that which is the journal of groups.
  std::uint64_t journal_bytes(protocol::HeapId heap, protocol::ShardIndex shard);
  bool has_loan_out() { return holdings_.ledger().has_loan_out(); }
  protocol::Balance balance() { return holdings_.ledger().server_balance(); }
  std::uint64_t repaired_bytes() const {
    return holdings_.total(&server::WorkerCounts::repaired_bytes);
  }
  std::uint64_t total(server::WorkerCounts::Count server::WorkerCounts::* count) const {
    return holdings_.total(count);
  }
  /// Whether any copy from its disk has yet to pass, or to be replaced.
  bool has_doubts() const { return holdings_.doubts() != protocol::CopyReports{}; }
  bool doubts(protocol::ShardIndex shard) const;
  bool is_synced() const { return gate_.is_open(); }
  std::uint64_t sync_count() const { return archive_->log().sync_count(); }
  void fail_a_sync();
  /// Its tails no longer say which writes it has in view, as in release 0.5.0.
  void give_tails_as_of_old() { gives_old_tails_ = true; }
  /// From now on `alter` may change each reply to an owner, reader or server. False drops it.
  using AlterReply = std::function<bool(protocol::DataReply&)>;
  void alter_replies(AlterReply alter) { alter_reply_ = std::move(alter); }
  std::uint64_t discarded_bytes() { return holdings_.store().discarded_bytes(); }
  std::optional<protocol::FlashReport> flash_report() { return holdings_.flash_report(); }
  /// The blocks that are neither free nor open.
  std::uint64_t flash_bytes_in_use();
  std::int64_t lent_bytes() { return holdings_.store().lent_bytes(); }

  void on_accept(Socket socket, const std::string& peer_address) override;
  void on_frame(Socket socket, std::string_view frame) override;
  void on_close(Socket socket) override;
  void on_reset(Socket socket) override;

 private:
  class Worker final : private server::Outputs {
   public:
    Worker(ServerNode& node, std::size_t index, std::size_t page_bytes,
           const server::ScrubPace& scrub_pace);

    void work_soon();

    server::Replica replica;

   private:
    void send(server::ConnectionId connection, std::string frame) override {
      node_.send(connection, std::move(frame));
    }
    server::ConnectionId dial(protocol::ServerId server, const std::string& address) override;
    void close(server::ConnectionId connection) override;
    void tell_coordinators(const protocol::ControlMessage& message) override {
      node_.tell_coordinators(message);
    }
    void report_soon() override { node_.report_soon(); }
    std::vector<protocol::ChannelOffer> open_channels(server::ConnectionId connection,
                                                      const server::Owner& owner) override;

    ServerNode& node_;
    bool work_due_ = false;
    bool tick_due_ = false;
  };

  void send(server::ConnectionId connection, std::string frame);
  void tell_coordinators(const protocol::ControlMessage& message);
  void report_soon();
  /// The first takes the control messages.
  server::Replica& replica_of(Socket socket);
  void join(const std::string& coordinator);
  void send_control(Socket link, std::string frame);
  void beat();
  void leave_if_allowed();
  void work_soon();
  server::FlashOptions open_flash(std::uint64_t bytes, std::uint64_t memory_bytes);
  const server::Object* find(protocol::HeapId heap, Key key);

  SimulatedDisk* disk_;
  std::string rack_;
  std::unique_ptr<server::Archive> archive_;
  std::unique_ptr<server::MemoryFlash> flash_;
  std::unique_ptr<server::FaultyFlash> faulty_flash_;
  server::Holdings holdings_;
  server::SyncGate gate_;
  std::vector<std::unique_ptr<Worker>> workers_;
  std::map<Socket, Worker*> workers_of_sockets_;
  server::Reporter reporter_;
  server::DatagramReads reads_;
  std::map<Socket, std::string> coordinator_links_;
  std::map<Socket, server::Owner> channels_;  // A channel has its connection's number.
  Instant busy_until_;
  protocol::RollKeeper rolls_;
  std::map<Socket, std::uint64_t> terms_;
  std::optional<server::StopRequest> stop_;
  std::function<void()> on_leave_;
  bool report_due_ = false;
  bool gives_old_tails_ = false;
  AlterReply alter_reply_;
  std::set<Socket> dialled_;
};

}  // namespace farheap::sim
