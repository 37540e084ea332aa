// One server with no network, and a script of inputs that plays its owner and its coordinator.
#pragma once

#include <map>
#include <optional>
#include <random>
#include <string>
#include <variant>
#include <vector>

#include "server/replica/replica.hpp"

namespace farheap::server {

inline constexpr protocol::ServerId kLoneServer = 1;
inline constexpr protocol::HeapId kLoneHeap = 77;
inline constexpr disk_format::Identity kLoneIdentity{kLoneServer, 0x5a17};

/// A record, or a frame from its owner.
using Input = std::variant<protocol::HeapRecord, std::string>;

class LoneReplica final : private Outputs {
 public:
  /// With a disk, it loads that and takes every copy as compared.
  explicit LoneReplica(Disk* disk = nullptr, std::uint64_t least_log_bytes = 0,
                       std::size_t workers = 1, const FlashOptions& flash = {});

  void take(const Input& input);
  void ask(protocol::DataRequest::Body request);
  /// Lets 10 ms pass, and does up to so many slices of work.
  void work(int slices = 1'000'000);
  void sleep_for(Duration time) { now_ += time; }
  /// Works until the disk has a census, and all the checkpoints that are due.
  void settle();

  ShardCopy& copy(protocol::ShardIndex shard) const {
    return holdings.find(kLoneHeap)->shard(shard);
  }
  /// The live objects, the tail, the watermark and the rollback, a line for each.
  std::vector<std::string> describe(protocol::ShardIndex shard);

  Disk* const disk;
  std::unique_ptr<Archive> archive;
  Holdings holdings;
  agents::Registry agents;
  std::optional<Replica> replica;
  std::vector<std::string> replies;  // But for those to greetings.

 private:
  void greet();
  void send(ConnectionId connection, std::string frame) override;
  ConnectionId dial(protocol::ServerId /*server*/, const std::string& /*address*/) override {
    return UINT64_MAX;
  }
  void close(ConnectionId /*connection*/) override {}
  void tell_coordinators(const protocol::ControlMessage& /*message*/) override {}
  void report_soon() override {}
  /// Wipes that part of the frame, as a worker does when memory is short.
  void note_copied(std::string_view part) override;

  std::string frame_;
  ConnectionId connection_ = 0;  // The owner's epoch.
  Instant now_ = Instant() + std::chrono::hours(1);
};

class Script {
 public:
  struct Change {
    protocol::ContainerId container = 1;
    std::string key;
    std::optional<std::string> value;
  };

  explicit Script(std::uint32_t shard_count, std::uint64_t seed = 1);

  /// Makes the edited record the next version.
  Input publish();
  /// The shard's key of that number.
  std::string key(protocol::ShardIndex shard, std::uint64_t number,
                  protocol::ContainerId container = 1) const;
  Change drop(protocol::ShardIndex shard, protocol::ContainerId container);
  /// The next run of the shard's stream.
  Input write(protocol::ShardIndex shard, const std::vector<Change>& changes);
  /// Later runs say that all so far are saved.
  void save(protocol::ShardIndex shard) { streams_[shard].saved = streams_[shard].last; }
  /// Puts, erasures, drops, repeats, watermarks and records, as an owner and a leader may send
  /// them.
  Input next_at_random();
  /// Ousts the server, and has it take back all but a random few of the unsaved writes.
  Input set_aside();

  std::uint64_t below(std::uint64_t bound) { return random_() % bound; }

  protocol::HeapRecord record;

 private:
  struct Stream {
    std::uint64_t last = 0;
    std::uint64_t saved = 0;
    std::map<protocol::ContainerId, std::uint64_t> drops;
    std::vector<std::pair<std::uint64_t, std::string>> runs;
  };

  Input frame(protocol::ShardIndex shard, std::uint64_t first, std::string_view records) const;

  std::mt19937_64 random_;
  std::vector<Stream> streams_;
};

}  // namespace farheap::server
