#include "coordinator/state/refused_servers.hpp"

#include <fmt/core.h>

#include <utility>

#include "coordinator/state/roster.hpp"

namespace farheap::coordinator {
namespace {

/// A server of 0.5 or earlier takes six seconds to try again.
constexpr Duration kRefusalShownFor = std::chrono::seconds(10);

}  // namespace

void RefusedServers::note(const protocol::ServerAddress& server, const std::string& reason,
                          bool may_hide_heaps, Instant now, std::vector<std::string>& events) {
  std::string line =
      fmt::format("server {} at {} is refused: {}", hex_id(server.server), server.address, reason);
  Refused& refused = by_address_[server.address];
  if (refused.line != line) events.push_back(line);
  refused = {std::move(line), may_hide_heaps, now};
}

void RefusedServers::tick(Instant now) {
  std::erase_if(by_address_,
                [&](const auto& entry) { return now - entry.second.at >= kRefusalShownFor; });
}

std::vector<std::string> RefusedServers::lines() const {
  std::vector<std::string> lines;
  lines.reserve(by_address_.size());
  for (const auto& [address, refused] : by_address_) lines.push_back(refused.line);
  return lines;
}

const std::string* RefusedServers::hider_of_heaps() const {
  for (const auto& [address, refused] : by_address_) {
    if (refused.may_hide_heaps) return &refused.line;
  }
  return nullptr;
}

}  // namespace farheap::coordinator
