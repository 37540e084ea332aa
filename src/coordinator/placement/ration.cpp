#include "coordinator/placement/ration.hpp"

#include <algorithm>
#include <iterator>
#include <utility>

#include "base/check.hpp"
#include "protocol/server_control.hpp"

namespace farheap::coordinator {
namespace {

constexpr Duration kUsageReportLag = 2 * std::chrono::milliseconds(protocol::kHeartbeatIntervalMs);

}  // namespace

void Ration::Claims::add(std::uint64_t bytes, Instant now) {
  until_[bytes] = now + kUsageReportLag;
}

void Ration::Claims::lapse(Instant now) {
  std::erase_if(until_, [&](const auto& claim) { return now >= claim.second; });
}

std::uint64_t Ration::Claims::largest(std::uint64_t most_bytes) const {
  const auto above = until_.upper_bound(most_bytes);
  return above == until_.begin() ? 0 : std::prev(above)->first;
}

void Ration::divide(std::uint64_t budget_bytes, const std::vector<Demand>& demands, Instant now) {
  std::map<protocol::ServerId, Share> earlier = std::exchange(shares_, {});
  std::uint64_t committed = 0;
  std::uint64_t claimed = 0;
  double room = 1;
  for (const Demand& demand : demands) {
    Share& share = shares_[demand.server] = std::move(earlier[demand.server]);
    share.lowered.lapse(now);
    share.wants.lapse(now);
    share.claimed = std::max(share.limit, share.lowered.largest());
    committed += demand.committed_bytes;
    claimed += std::max(share.claimed, demand.committed_bytes);
    room += static_cast<double>(demand.room_bytes);
  }
  spare_bytes_ = excess(budget_bytes, committed);
  std::uint64_t unclaimed = excess(budget_bytes, claimed);
  std::uint64_t unowed = spare_bytes_;
  std::vector<std::pair<Demand, std::uint64_t>> in_turn;
  in_turn.reserve(demands.size());
  for (const Demand& demand : demands) {
    const Claims& wants = shares_[demand.server].wants;
    unowed -=
        in_turn.emplace_back(demand, wants.largest(std::min(unowed, demand.room_bytes))).second;
  }
  std::ranges::stable_partition(in_turn, [](const auto& turn) { return turn.second > 0; });
  const double part = std::min(1.0, static_cast<double>(unowed) / 2 / room);

  for (const auto& [demand, owed] : in_turn) {
    Share& share = shares_[demand.server];
    const auto fair = static_cast<std::uint64_t>(part * static_cast<double>(demand.room_bytes));
    const std::uint64_t due = std::min(fair + owed, demand.room_bytes);
    const std::uint64_t has = excess(share.limit, demand.committed_bytes);
    // Limits are left alone while they are about right, so that a steady pool sends nothing.
    if (has > due + (due - owed) / 2) {
      share.lowered.add(share.limit, now);
      share.limit = demand.committed_bytes + due;
    } else if (claimed <= budget_bytes && (has < due - due / 4 || has < owed)) {
      const std::uint64_t held = std::max(share.claimed, demand.committed_bytes);
      share.limit = std::min(demand.committed_bytes + due, held + unclaimed);
      FARHEAP_CHECK(excess(share.limit, held) <= unclaimed);
      unclaimed -= excess(share.limit, held);
    }
  }
  unsold_bytes_ = 0;
  for (const Demand& demand : demands)
    unsold_bytes_ += excess(limit(demand.server), demand.committed_bytes);
}

void Ration::want(protocol::ServerId server, std::uint64_t bytes, Instant now) {
  shares_[server].wants.add(bytes, now);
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
