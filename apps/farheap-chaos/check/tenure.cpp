#include "check/tenure.hpp"

#include <map>

namespace farheap::chaos {

std::vector<Tenure> find_tenures(std::span<const Event> events) {
  std::map<Owner, Tenure> by_owner;
  for (Position position = 0; position < events.size(); ++position) {
    const Event& event = events[position];
    if (event.outcome == Outcome::kUnwritten) continue;
    Tenure& tenure = by_owner.try_emplace(event.owner, Tenure{event.owner, position}).first->second;
    tenure.last = position;
    if (event.call == Call::kOpen && event.outcome == Outcome::kOk) tenure.opened = position;
  }
  std::vector<Tenure> tenures;
  tenures.reserve(by_owner.size());
  for (const auto& [owner, tenure] : by_owner) tenures.push_back(tenure);
  return tenures;
}

}  // namespace farheap::chaos
