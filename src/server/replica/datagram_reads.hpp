// Answers datagram reads, from any worker and with no lock.
//
// Requests are taken several at a time, so that the cache misses of all their keys overlap.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/datagram_read.hpp"
#include "server/replica/holdings.hpp"
#include "server/replica/outputs.hpp"
#include "server/replica/pointer_walk.hpp"

namespace farheap::server {

class DatagramReads {
 public:
  explicit DatagramReads(WorkerCounts& counts) : counts_(counts) {}

  /// Starts a new batch. The caller stays inside its lane until the batch's last answer.
  void clear();
  /// Returns the request's number in the batch, or nothing if it is malformed.
  std::optional<std::size_t> add(const Owner& owner, std::string_view request);

  /// For a server with flash, before `answer`. False if a value is on its way: the request should
  /// then be added to a later batch.
  bool load_values(std::size_t number, Lane& lane);
  /// The view lasts until the next call.
  std::string_view answer(std::size_t number, protocol::LoadSignal signal);

 private:
  struct Wanted {
    protocol::ContainerId container;
    std::string_view key;
    const ShardCopy* shard;
    const TableMap* tables = nullptr;
    const Object* object = nullptr;  // The key's, or a stray.
    Object::Header header{};
  };

  struct Request {
    const Owner* owner;
    std::uint64_t id;
    std::size_t first;
    std::size_t count;
    std::string_view follow_plan;
  };

  void find_objects();
  void add_item(protocol::ReadReplyBuilder& reply, std::size_t number);
  std::size_t add_followed(protocol::ReadReplyBuilder& reply, const Request& request);

  WorkerCounts& counts_;
  std::vector<Wanted> wanted_;
  std::vector<Lookup> lookups_;  // One for each.
  std::size_t looked_up_ = 0;
  std::vector<Request> requests_;
  std::string gathered_;
  std::array<char, protocol::kMaxReadReplyBytes> reply_;
  PointerWalk walk_;
};

}  // namespace farheap::server
