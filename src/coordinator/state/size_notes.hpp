// Rough upper bounds on the heaps of tenants that have quotas. Each roll carries them, for a new
// leader that hears none of a heap's servers.
//
// Each bound has slack and small heaps share one, so they take little room and seldom change.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <utility>

#include "base/clock.hpp"
#include "protocol/roll.hpp"

namespace farheap::coordinator {

class SizeNotes {
 public:
  /// What the leader sees of a tenant, over both copies.
  struct Sizes {
    std::uint64_t quota_bytes = 0;
    std::uint64_t unsold_bytes = 0;  // What servers may sell it with no leader.
    /// Empty for a heap of whose size nothing has been heard.
    std::map<protocol::HeapId, std::optional<std::uint64_t>> heap_bytes;
  };

  void revise(const std::map<std::string, Sizes>& tenants, Instant now);
  /// Whether a roll is due.
  bool has_news() const { return has_news_; }

  /// These cover the heap when the last leader saw it, and all that its tenant can have gained
  /// since.
  std::optional<std::uint64_t> most_bytes(const protocol::HeapRecord& heap) const;
  std::uint64_t most_growth(const std::string& tenant) const;

  void learn_from(const protocol::Roll& roll);
  void attach_to(protocol::Roll& roll);

 private:
  struct Tenant {
    std::uint64_t unsold_bytes = 0;
    std::uint64_t unlisted_bytes = 0;  // The bound on each heap that is not listed.
    std::map<protocol::HeapId, std::uint64_t> heap_bytes;

    std::uint64_t bound_on(protocol::HeapId heap) const;
    bool operator==(const Tenant&) const = default;
    FARHEAP_FIELDS(unsold_bytes, unlisted_bytes, heap_bytes)
  };

  struct Notes {
    std::map<std::string, Tenant> tenants;
    FARHEAP_FIELDS(tenants)
  };

  static Tenant revised(const Tenant& noted, const Sizes& sizes, bool may_lower);

  Notes notes_;
  bool has_news_ = false;
  Instant lower_at_;
};

}  // namespace farheap::coordinator
