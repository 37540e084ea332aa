#include "protocol/safety_rules.hpp"

#include <algorithm>

namespace farheap::protocol {

std::uint64_t saved_prefix(std::span<const std::uint64_t> acknowledged) {
  return acknowledged.size() < 2 ? 0 : std::ranges::min(acknowledged);
}

std::vector<ServerId> readable_members(const Shard& shard) {
  std::vector<ServerId> servers;
  for (const Member& member : shard.members) {
    if (member.complete()) servers.push_back(member.server);
  }
  return servers;
}

bool needs_levelling(Version object, Version saved) { return object > saved; }

bool needs_journal(std::size_t changed_objects) { return changed_objects != 0; }

}  // namespace farheap::protocol
