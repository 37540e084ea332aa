// Wrong versions of protocol/safety_rules.hpp, for proving that a checker notices. A test program
// that links this file never gets the library's own. FARHEAP_PLANTED_BUG says which rule to break.
#include <algorithm>
#include <cstdlib>
#include <string_view>

#include "protocol/safety_rules.hpp"

namespace farheap::protocol {
namespace {

bool planted(std::string_view bug) {
  static const char* const kChosen = std::getenv("FARHEAP_PLANTED_BUG");
  return kChosen != nullptr && bug == kChosen;
}

}  // namespace

std::uint64_t saved_prefix(std::span<const std::uint64_t> acknowledged) {
  if (acknowledged.size() < 2) return 0;
  return planted("one-ack") ? std::ranges::max(acknowledged) : std::ranges::min(acknowledged);
}

std::vector<ServerId> readable_members(const Shard& shard) {
  std::vector<ServerId> servers;
  for (const Member& member : shard.members) {
    if (member.complete()) {
      servers.push_back(member.server);
    } else if (planted("incomplete-read")) {
      servers.insert(servers.begin(), member.server);
    }
  }
  return servers;
}

bool needs_levelling(Version object, Version saved) {
  return !planted("no-levelling") && object > saved;
}

bool needs_journal(std::size_t changed_objects) {
  return !planted("no-journal") && changed_objects != 0;
}

}  // namespace farheap::protocol
