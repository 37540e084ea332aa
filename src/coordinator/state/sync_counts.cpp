#include "coordinator/state/sync_counts.hpp"

#include <utility>

#include "protocol/wire.hpp"

namespace farheap::coordinator {

void SyncCounts::load(const std::string& stored) {
  counts_ = protocol::decode<decltype(counts_)>(stored).value_or(decltype(counts_){});
}

void SyncCounts::update(Roster& roster) {
  for (const auto& [id, server] : roster.servers()) {
    if (!server.audible || !server.reported || server.restarting) continue;
    if (server.latest.sync_count == of(id)) continue;
    counts_[id] = server.latest.sync_count;
    has_changed_ = true;
  }
}

void SyncCounts::forget_departed(Roster& roster) {
  const auto has_departed = [&](const auto& entry) { return roster.find(entry.first) == nullptr; };
  if (std::erase_if(counts_, has_departed) > 0) has_changed_ = true;
}

std::optional<std::string> SyncCounts::take_changed() {
  if (!std::exchange(has_changed_, false)) return std::nullopt;
  return protocol::encode(counts_);
}

std::uint64_t SyncCounts::of(ServerId server) const {
  const auto found = counts_.find(server);
  return found != counts_.end() ? found->second : 0;
}

}  // namespace farheap::coordinator
