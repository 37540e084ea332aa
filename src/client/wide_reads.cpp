#include "client/wide_reads.hpp"

#include <algorithm>
#include <functional>
#include <utility>
#include <vector>

namespace farheap::client {
namespace {

class ShardSharing {
 public:
  ShardSharing(ReadRoutes& routes, std::size_t most_servers) : servers_(routes.servers.size()) {
    for (ShardRoute& shard : routes.shards) {
      shard.wide_copy = 0;
      if (shard.count != 0) servers_[shard.servers[0]].shards.push_back(&shard);
      if (shard.count == 2) ++servers_[shard.servers[1]].second_copies;
    }
    std::vector<Server*> ranked;
    for (Server& server : servers_) ranked.push_back(&server);
    std::ranges::stable_sort(ranked, std::greater{}, [](const Server* server) {
      return std::pair(!server->shards.empty(), server->second_copies);
    });
    for (std::size_t rank = 0; rank < ranked.size(); ++rank) {
      ranked[rank]->is_asked = rank < most_servers || !ranked[rank]->shards.empty();
    }
  }

  void even_out() {
    for (bool moved = true; moved;) {
      moved = false;
      for (std::size_t server = 0; server < servers_.size(); ++server) moved |= relieve(server);
    }
  }

 private:
  struct Server {
    std::vector<ShardRoute*> shards;
    std::size_t second_copies = 0;
    bool is_asked = false;
  };

  static std::size_t other_server(const ShardRoute& shard) {
    return shard.servers[shard.count - 1 - shard.wide_copy];
  }

  // Looks for a chain of shards that leads to a server with two fewer, and passes each one along.
  bool relieve(std::size_t busy) {
    std::vector<ShardRoute*> reached_by(servers_.size());
    std::vector<std::size_t> reached{busy};
    for (std::size_t next = 0; next < reached.size(); ++next) {
      for (ShardRoute* shard : servers_[reached[next]].shards) {
        std::size_t to = other_server(*shard);
        if (to == busy || reached_by[to] != nullptr || !servers_[to].is_asked) continue;
        reached_by[to] = shard;
        reached.push_back(to);
        if (servers_[to].shards.size() + 2 > servers_[busy].shards.size()) continue;
        while (to != busy) to = pass_on(*reached_by[to]);
        return true;
      }
    }
    return false;
  }

  // Returns the server that the shard has left.
  std::size_t pass_on(ShardRoute& shard) {
    servers_[other_server(shard)].shards.push_back(&shard);
    shard.wide_copy ^= 1;
    std::erase(servers_[other_server(shard)].shards, &shard);
    return other_server(shard);
  }

  std::vector<Server> servers_;
};

}  // namespace

ReadRoutes with_wide_copies(ReadRoutes routes, std::size_t most_servers) {
  ShardSharing(routes, most_servers).even_out();
  return routes;
}

}  // namespace farheap::client
