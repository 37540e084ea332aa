#include "coordinator/placement/heap_spread.hpp"

#include <algorithm>
#include <cmath>

#include "protocol/owner_label.hpp"

namespace farheap::coordinator {

Role role_of(const protocol::Shard& shard, ServerId server) {
  return shard.members.front().server == server ? Role::kPreferred : Role::kSecond;
}

Widths Widths::of(const Pool& pool, std::uint32_t asked_read_width) {
  if (asked_read_width != 0) return {asked_read_width, pool.policy.scatter_width};
  const std::size_t both = pool.policy.read_width + pool.policy.scatter_width;
  const bool has_flash = std::ranges::any_of(pool.roster.servers(), [](const auto& entry) {
    const Server& server = entry.second;
    return server.up() && server.may_spill();
  });
  if (has_flash) return {both, both, true};
  return {pool.policy.read_width, pool.policy.scatter_width};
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
  const std::uint32_t asked = protocol::asked_read_width(heap.record);
  const auto [read_width, scatter, shares_roles] = Widths::of(pool, asked);
  preferred.width = asked != 0 ? read_width : std::max(needed, read_width);
  // Second copies cost no read packets, so they spread a little if that puts every server to use.
  const bool within_reach =
      !shares_roles && fullness.servers <= read_width + scatter + (scatter / 2);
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
