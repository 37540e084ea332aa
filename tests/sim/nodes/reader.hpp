// A process that takes a snapshot and reads all of it, as a clone or an export does. It shows the
// model what it finds.
#pragma once

#include <set>

#include "client/snapshot/snapshot_core.hpp"
#include "sim/model.hpp"
#include "sim/nodes/session_node.hpp"

namespace farheap::sim {

class Reader final : public Process, private client::SessionIo {
 public:
  Reader(Network& network, std::string address, client::SnapshotOptions options, Model& model);

  Outcome taken() const { return taken_; }
  /// Starts once the snapshot is taken, and rests for up to so long before each page.
  void read_all(Duration longest_rest = {});
  /// From now on it has each container counted once it has read it, as `farheap heap roots` does.
  void count_too() { counts_ = true; }
  /// How many of those counts could be compared with what it had read.
  std::size_t counts_compared() const { return counts_compared_; }
  Outcome outcome() const { return outcome_; }
  const std::string& message() const { return message_; }
  const std::map<Key, std::string>& found() const { return found_; }
  /// On every link.
  void receive_part_of_a_frame() { ++parts_; }

  void on_frame(Socket socket, std::string_view frame) override;
  void on_close(Socket socket) override;

 private:
  void dial(client::LinkId link, const std::string& address) override;
  void send(client::LinkId link, std::span<const transport::SharedBytes> parts) override;
  std::uint64_t received_bytes(client::LinkId /*link*/) const override { return parts_; }
  void hang_up(client::LinkId link) override;
  void publish(const client::RouteTable& /*routes*/) override {}
  void release() override;

  /// Each use is followed by an `advance`.
  client::SnapshotCore& core();
  void read_page(const client::ScanRequest& request);
  std::vector<Key> unread_keys(const client::ScanRequest& request) const;
  void on_page(client::ScanRequest request, const client::ScanPage& page);
  void count_page(client::ScanRequest request, protocol::Tally so_far);
  void begin_next_container(client::ScanRequest request);
  void finish(const std::exception_ptr& error);

  Model& model_;
  const Instant began_at_;
  Instant taken_at_;
  client::SnapshotCore core_;
  std::map<client::LinkId, Socket> sockets_;
  std::map<Socket, client::LinkId> links_;
  std::uint64_t parts_ = 0;
  bool advance_due_ = false;
  Instant wake_at_ = Instant::max();

  Outcome taken_ = Outcome::kPending;
  Outcome outcome_ = Outcome::kPending;
  std::string message_;
  std::optional<Duration> longest_rest_;
  std::size_t shards_read_ = 0;
  std::map<Key, std::string> found_;

  /// Of the container that is being read in one shard.
  struct Stretch {
    protocol::Tally read;
    std::set<Socket> answered_by;
  };
  std::map<protocol::ShardIndex, Stretch> stretches_;
  Socket last_heard_{};
  bool counts_ = false;
  std::size_t counts_compared_ = 0;
};

}  // namespace farheap::sim
