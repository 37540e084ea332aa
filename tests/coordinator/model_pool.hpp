// Production coordinators among model servers and a store in memory, under a simulated clock.
//
// Every write to the store is checked: no record may ever leave a shard without copies that add up
// to a complete one.
#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <functional>
#include <nlohmann/json.hpp>
#include <set>

#include "base/units.hpp"
#include "coordinator/coordinator.hpp"
#include "coordinator/model_server.hpp"
#include "support/memory_store.hpp"

namespace farheap::coordinator {

using namespace std::chrono_literals;
using protocol::HeapRecord;
using protocol::Verdict;

class ModelPool : public ::testing::Test {
 protected:
  struct Node {
    std::size_t index = 0;
    std::unique_ptr<Coordinator> machine;
    bool paused = false;
    bool reaches_store = true;
    std::set<ServerId> cut_off;  // Servers that it does not hear.
    std::optional<StoreRequest> request;
    std::map<ServerId, std::map<HeapId, protocol::HeapReport>> told;  // For each linked server.
    std::deque<Outgoing> undelivered;
  };

  /// Runs until there is a leader that has heard every server.
  void start(std::size_t servers, std::size_t coordinators = 1);
  /// IDs count up from one. With no domain, the server is one of its own.
  ServerId add_server(const std::string& domain = "", std::uint64_t capacity_bytes = kGiB);
  void kill(ServerId server);
  /// The new server has the old one's address.
  ServerId restart(ServerId server);
  void restart_coordinator(std::size_t index);

  void run_for(Duration duration, const std::function<void()>& each_tick = {});
  /// Sends a request to the leader, on a tenant's link.
  void send(const protocol::ControlMessage& request, LinkId link = kClient);
  protocol::HeapReply ask(const protocol::ControlMessage& request, LinkId link = kClient);
  /// Asks again while the answer is `kRetry`, for up to ten seconds.
  protocol::HeapReply insist(const protocol::ControlMessage& request, LinkId link = kClient);
  HeapId open(const std::string& name, std::uint64_t bytes_in_each_shard = 0);
  protocol::OperatorReply call(const std::string& command, const nlohmann::json& arguments);
  /// Calls again while the answer is `kRetry`, for up to ten seconds.
  protocol::OperatorReply insist_on(const std::string& command, const nlohmann::json& arguments);
  /// As `farheap pool recover` does. It is a failure if the pool was not waiting.
  protocol::OperatorReply recover(bool force = false);

  /// As the store has it.
  HeapRecord record(HeapId heap) const;
  protocol::Ownership owner(HeapId heap) const { return {heap, record(heap).owner_epoch}; }
  std::set<ServerId> members(HeapId heap, std::optional<std::size_t> position = {}) const;
  bool settled(HeapId heap) const;
  Node& leader();
  PoolStatus status() { return leader().machine->status(now); }
  ModelServer& server(ServerId id) { return servers.at(id - 1); }
  /// The fullest running server's share of its capacity, over the mean.
  double imbalance();

  /// The first three are tenant "default"'s.
  static constexpr LinkId kClient = 1'000'000;
  static constexpr LinkId kRival = kClient + 1;
  static constexpr LinkId kThird = kClient + 2;
  static constexpr LinkId kStranger = kClient + 3;
  static constexpr LinkId kOperator = kClient + 4;
  static constexpr LinkId kHastyOperator = kClient + 5;
  static constexpr LinkId kReadOnly = kClient + 6;  // With the read-only key of "default".

  Policy policy;
  Instant now = Instant{} + 1h;
  testing::MemoryStore store;
  std::size_t transactions_with_writes = 0;
  std::size_t stalls_after_transactions = SIZE_MAX;  // The store does.
  std::size_t messages_to_servers = 0;
  bool lose_store_replies = false;
  std::size_t most_entries_in_a_reply = SIZE_MAX;  // A larger one is lost.
  bool is_first_start = true;  // Until a leader has asked for `pool init`, which it then gets.
  /// Runs `pool recover` whenever etcd is behind, whoever is missing, but never with `--force`.
  bool has_hasty_operator = false;
  std::deque<ModelServer> servers;
  std::deque<Node> nodes;
  std::vector<std::string> logged;
  std::map<std::size_t, ServerList> noted_servers;  // On each coordinator's disk.
  std::map<std::size_t, std::uint64_t> noted_numbers;
  std::map<std::size_t, PoolId> noted_pools;
  std::map<std::size_t, protocol::PoolHome> homes;  // In its settings.
  /// For a coordinator that has another etcd than `store`, or another prefix.
  std::map<std::size_t, testing::MemoryStore> other_stores;
  std::map<ServerId, protocol::RefuseServer> refusals;  // The last that each server was sent.
  ShardSizes sizes;
  std::map<LinkId, std::vector<protocol::ControlMessage>> inboxes;

 private:
  void hear_servers(Node& node);
  void settle(Node& node);
  bool deliver(Node& node);
  bool serve_store(Node& node);

  std::uint64_t ticks_ = 0;
  std::uint64_t seed_ = 0;
};

}  // namespace farheap::coordinator
