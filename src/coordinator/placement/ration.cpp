#include "coordinator/placement/ration.hpp"

#include <algorithm>
#include <utility>

#include "base/check.hpp"
#include "protocol/server_control.hpp"

namespace farheap::coordinator {
namespace {

constexpr Duration kUsageReportLag = 2 * std::chrono::milliseconds(protocol::kHeartbeatIntervalMs);

}  // namespace

void Ration::divide(std::uint64_t budget_bytes, const std::vector<Demand>& demands, Instant now) {
  std::map<protocol::ServerId, Share> earlier = std::exchange(shares_, {});
  std::uint64_t committed = 0;
  std::uint64_t claimed = 0;
  std::uint64_t wanted = 0;
  double room = 1;
  for (const Demand& demand : demands) {
    Share& share = shares_[demand.server] = earlier[demand.server];
    if (now >= share.claimed_until) share.claimed = share.limit;
    if (now >= share.wanted_until) share.wanted = 0;
    committed += demand.committed_bytes;
    claimed += std::max(share.claimed, demand.committed_bytes);
    wanted += share.wanted;
    room += static_cast<double>(demand.room_bytes);
  }
  spare_bytes_ = excess(budget_bytes, committed);
  std::uint64_t unclaimed = excess(budget_bytes, claimed);
  const double part = std::min(1.0, static_cast<double>(excess(spare_bytes_, wanted)) / 2 / room);

  std::vector<Demand> in_turn = demands;
  std::ranges::stable_partition(in_turn,
                                [&](const Demand& d) { return shares_[d.server].wanted > 0; });
  for (const Demand& demand : in_turn) {
    Share& share = shares_[demand.server];
    const auto fair = static_cast<std::uint64_t>(part * static_cast<double>(demand.room_bytes));
    const std::uint64_t due = std::min(fair + share.wanted, demand.room_bytes);
    const std::uint64_t has = excess(share.limit, demand.committed_bytes);
    // Limits are left alone while they are about right, so that a steady pool sends nothing.
    if (has > due + due / 2) {
      share.limit = demand.committed_bytes + due;
      share.claimed_until = now + kUsageReportLag;
    } else if (claimed <= budget_bytes &&
               (has < due - due / 4 || has < std::min(share.wanted, due))) {
      const std::uint64_t held = std::max(share.claimed, demand.committed_bytes);
      share.limit = std::min(demand.committed_bytes + due, held + unclaimed);
      FARHEAP_CHECK(excess(share.limit, held) <= unclaimed);
      unclaimed -= excess(share.limit, held);
      share.claimed = std::max(share.claimed, share.limit);
    }
  }
  unsold_bytes_ = 0;
  for (const Demand& demand : demands)
    unsold_bytes_ += excess(limit(demand.server), demand.committed_bytes);
}

void Ration::want(protocol::ServerId server, std::uint64_t bytes, Instant now) {
  Share& share = shares_[server];
  share.wanted = std::max(share.wanted, bytes);
  share.wanted_until = now + kUsageReportLag;
}

void Ration::lower(protocol::ServerId server, std::uint64_t bytes) {
  const auto found = shares_.find(server);
  if (found != shares_.end()) found->second.limit = excess(found->second.limit, bytes);
}

std::uint64_t Ration::limit(protocol::ServerId server) const {
  const auto found = shares_.find(server);
  return found == shares_.end() ? 0 : found->second.limit;
}

}  // namespace farheap::coordinator
