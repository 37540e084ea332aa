// Replicas joined by in-memory queues, with the test in the roles of coordinator and owner.
#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/units.hpp"
#include "server/flash/faulty_flash.hpp"
#include "server/replica/datagram_reads.hpp"
#include "server/replica/replica.hpp"
#include "server/replica/reporter.hpp"
#include "support/memory_flash.hpp"

namespace farheap::server {

inline constexpr protocol::HeapId kHeap = 77;
inline constexpr protocol::ContainerId kContainer = (std::uint64_t{1} << 40) + 5;
inline constexpr std::uint64_t kCapacityBytes = 8 * kMiB;

/// A put, or with no value an erase.
struct Change {
  std::string key;
  std::optional<std::string> value;
  protocol::ContainerId container = kContainer;
  bool corrupt = false;
};

std::string encode_records(protocol::HeapId heap, const std::vector<Change>& changes);

struct TestFlash {
  std::uint64_t capacity_bytes = kCapacityBytes;
  std::uint64_t memory_bytes = kCapacityBytes;
  std::uint64_t file_bytes = kFlashBytesPerStored * capacity_bytes;
  bool spills_everything = true;
  std::uint32_t fault_percent = 0;
};

class ReplicaTest;

class TestServer final : public Outputs {
 public:
  TestServer(ReplicaTest& pool, protocol::ServerId id, const std::optional<TestFlash>& with = {});

  /// Works until there is nothing to do, and flash has done all that it will.
  void work();

  void send(ConnectionId connection, std::string frame) override;
  ConnectionId dial(protocol::ServerId server, const std::string& address) override;
  void close(ConnectionId connection) override;
  void tell_coordinators(const protocol::ControlMessage& message) override;
  void report_soon() override {}
  std::uint64_t received_bytes(ConnectionId /*connection*/) override { return trickled_bytes; }
  void serve_reads() override { ++read_turns; }
  bool is_busy_with_reads() override { return has_many_reads; }

  ReplicaTest& pool;
  std::optional<MemoryFlash> flash;
  std::optional<FaultyFlash> faulty_flash;
  Holdings holdings;
  agents::Registry agents;
  Replica replica;
  Reporter reporter{holdings};
  std::vector<protocol::ControlMessage> told;
  std::uint64_t trickled_bytes = 0;  // Of frames that have yet to arrive whole.
  bool paused = false;
  bool has_many_reads = false;
  std::size_t read_turns = 0;

 private:
  StoreOptions store_options(const std::optional<TestFlash>& with);
};

/// An owner's connection to one server. It writes to shard 0.
class TestOwner {
 public:
  TestOwner(ReplicaTest& pool, protocol::ServerId server, const std::string& key_name = "blue");

  /// The reply's views last as long as the test.
  protocol::DataReply::Body ask(protocol::DataRequest::Body request);
  template <class Reply>
  Reply ask_for(protocol::DataRequest::Body request) {
    return std::get<Reply>(ask(std::move(request)));
  }
  /// `kOk` for anything but a refusal.
  protocol::DataStatus status_of(protocol::DataRequest::Body request);

  protocol::DataStatus greet();
  /// Numbers the changes from `first_number`, and says that those up to `saved` are saved.
  protocol::DataStatus write(std::uint64_t first_number, const std::vector<Change>& changes,
                             std::uint64_t saved = 0);
  std::optional<std::string> read(const std::string& key, protocol::ContainerId = kContainer);
  /// It sets `sound_value` only if the checksum fits.
  protocol::ReadStatus read_datagram(const std::string& key, std::string* sound_value = nullptr);
  std::map<std::string, std::optional<std::string>> tail();
  void hang_up();

  protocol::Hello hello;
  protocol::Epoch shard_epoch;
  protocol::Balance balance;

 private:
  ReplicaTest& pool_;
  TestServer& server_;
  ConnectionId connection_;
};

/// Starts with servers 1 to 4, and a heap of one shard on the first two.
class ReplicaTest : public testing::Test {
 public:
  explicit ReplicaTest(std::optional<TestFlash> flash = {});

  TestServer& server(protocol::ServerId id) { return *servers_.at(id); }
  TestOwner owner_at(protocol::ServerId id);
  std::uint64_t used_bytes(protocol::ServerId id);
  std::uint64_t tombstones(protocol::ServerId id);
  std::optional<protocol::FillState> fill_state(protocol::ServerId id);
  /// Of the first shard.
  protocol::CopyReport copy_report(protocol::ServerId id);

  protocol::Shard& shard() { return record.shards.front(); }
  /// Makes the edited record the next version, and gives it to the servers.
  void publish(const std::vector<protocol::ServerId>& servers = {1, 2, 3, 4});
  /// Replaces the members, at the epoch that `publish` gives next.
  void set_members(std::vector<protocol::Member> members);
  protocol::Member filling(protocol::ServerId server, protocol::ServerId source) const;

  /// Lets time pass, and delivers what servers have sent each other. Returns whether any did.
  bool step(Duration time = std::chrono::milliseconds(10));
  void run_for(Duration time);

  protocol::HeapRecord record;

 private:
  friend class TestServer;
  friend class TestOwner;

  struct Packet {
    TestServer* to;
    ConnectionId connection;
    std::string frame;
  };

  /// Lets a round of its spiller pass.
  void let_spill(TestServer& server);

  std::map<protocol::ServerId, std::unique_ptr<TestServer>> servers_;
  std::map<ConnectionId, std::pair<TestServer*, TestServer*>> peer_links_;
  std::deque<Packet> in_flight_;
  std::deque<std::string> replies_;
  ConnectionId last_connection_ = 0;
  Instant now_ = Instant() + std::chrono::hours(1);
};

}  // namespace farheap::server
