// What operators have set. Each roll carries a copy, so that it outlasts etcd and any leader.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "protocol/roll.hpp"

namespace farheap::coordinator {

struct Settings {
  std::map<std::string, std::uint64_t> quotas;
  std::vector<protocol::ServerId> drains;

  /// Empty for the roll of a release that put none there.
  static std::optional<Settings> of(const protocol::Roll& roll);
  void attach_to(protocol::Roll& roll) const;

  bool empty() const { return quotas.empty() && drains.empty(); }

  FARHEAP_FIELDS(quotas, drains)
};

}  // namespace farheap::coordinator
