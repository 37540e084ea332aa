// A coordinator in the simulation: the production state machine, over a model of etcd.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "coordinator/coordinator.hpp"
#include "sim/world/network.hpp"

namespace farheap::sim {

inline constexpr const char* kEtcdAddress = "etcd";

class CoordinatorNode final : public Process {
 public:
  using Store = std::function<coordinator::StoreReply(const coordinator::StoreRequest&)>;

  /// What it keeps in its `state_dir`.
  struct Note {
    std::optional<coordinator::ServerList> servers;
    std::uint64_t roll_number = 0;
  };

  CoordinatorNode(Network& network, std::string address, const coordinator::Policy& policy,
                  Store store, Note& note);

  /// Makes an operator's call, and ignores the answer.
  void call(std::string command, std::string arguments);
  coordinator::PoolStatus status() { return machine_.status(world().now()); }
  bool leads() { return machine_.status(world().now()).leading; }
  bool stands_still() { return !machine_.status(world().now()).standstill.empty(); }

  void on_accept(Socket socket, const std::string& peer_address) override;
  void on_frame(Socket socket, std::string_view frame) override;
  void on_close(Socket socket) override;
  void on_reset(Socket socket) override;

  /// Runs whenever it asks for `pool init`, which it gets if this returns true.
  std::function<bool()> on_init = [] { return true; };
  /// Runs at each tick while it waits for `pool recover`.
  std::function<void(coordinator::Doubt)> on_doubt = [](auto) {};
  /// The addresses of servers that this coordinator alone cannot dial.
  std::set<std::string> firewalled;

 private:
  void tick();
  void act();
  void dial(const protocol::ServerAddress& server);
  void probe(const protocol::ServerAddress& server);
  void ask_store(coordinator::StoreRequest request);

  coordinator::Coordinator machine_;
  Store store_;
  Note& note_;
  std::set<protocol::ServerId> joined_;
};

}  // namespace farheap::sim
