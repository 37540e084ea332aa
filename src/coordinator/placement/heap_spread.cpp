#include "coordinator/placement/heap_spread.hpp"

#include <algorithm>
#include <cmath>

namespace farheap::coordinator {

Role role_of(const protocol::Shard& shard, ServerId server) {
  return shard.members.front().server == server ? Role::kPreferred : Role::kSecond;
}

HeapSpread::HeapSpread(const Pool& pool, const Heap& heap, const PoolFullness& fullness)
    : shard_count_(heap.record.shards.size()) {
  auto& [preferred, second] = roles_;
  for (const protocol::Shard& shard : heap.record.shards) {
    ++preferred.copies[shard.members.front().server];
    ++second.copies[shard.members.back().server];
  }
  for (InRole& role : roles_) {
    std::erase_if(role.copies,
                  [&](const auto& entry) { return !pool.roster.at(entry.first).takes_shards(); });
  }
  // A heap with a large share of the data needs as large a share of the servers, for the pool to be
  // even. With few heaps in the pool, evenness is not worth the packets.
  const double share = static_cast<double>(pool.heap_bytes(heap)) / std::max(fullness.bytes, 1.0);
  const auto servers =
      static_cast<std::size_t>(std::ceil(share * static_cast<double>(fullness.servers)));
  const std::size_t needed = (std::min(servers, pool.catalog.names().size()) * 5 + 7) / 8;
  const std::size_t read_width = pool.policy.read_width;
  preferred.width = std::max(needed, read_width);
  // Second copies cost no read packets, so they spread a little if that puts every server to use.
  const std::size_t scatter = pool.policy.scatter_width;
  const bool within_reach = fullness.servers <= read_width + scatter + (scatter / 2);
  second.width = std::max({needed, scatter, within_reach ? fullness.servers : 0});
}

bool HeapSpread::is_home(ServerId server, Role role) const {
  const auto found = copies(role).find(server);
  if (found == copies(role).end()) return false;
  const auto outranks = [&](const auto& other) {
    return std::pair(other.second, other.first) > std::pair(found->second, server);
  };
  return static_cast<std::size_t>(std::ranges::count_if(copies(role), outranks)) < width(role);
}

bool HeapSpread::is_overweight(ServerId server, Role role) const {
  const auto found = copies(role).find(server);
  return found != copies(role).end() && 2 * found->second * width(role) >= 3 * shard_count_;
}

void HeapSpread::note_move(Role role, ServerId from, ServerId to) {
  auto& copies = roles_[static_cast<std::size_t>(role)].copies;
  ++copies[to];
  const auto left = copies.find(from);
  if (left != copies.end() && --left->second == 0) copies.erase(left);
}

}  // namespace farheap::coordinator
