// Tells each server how much credit it may grant, so that the pool keeps the room to repair the
// loss of any one server, and each tenant keeps within its quota.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <unordered_map>
#include <variant>

#include "coordinator/balance/balancer.hpp"
#include "coordinator/capacity/recall.hpp"
#include "coordinator/placement/ration.hpp"
#include "coordinator/placement/space.hpp"
#include "coordinator/state/pool.hpp"

namespace farheap::coordinator {

class Allowances {
 public:
  Allowances(Pool& pool, Balancer& balancer) : pool_(pool), balancer_(balancer) {}

  /// Takes in what a server now says of a heap.
  void note_report(const Server& server, HeapId heap);
  /// A server that is fast using up its allowance need not wait for the next round.
  void note_usage(const Server& server);
  /// The server has a new link, and a new list of heaps.
  void note_join(const Server& server);
  /// Space is about to come back, so the pool is not called full until it has been counted.
  void note_removal() { removal_.extend(pool_.now); }
  /// The owner's process has ended, so nothing can spend its credit.
  void note_owners_end(const Heap& heap, Epoch owner_epoch);
  /// Something has happened that should not wait for the next round.
  void hurry() { due_at_ = {}; }
  /// Call it before the records that end moves go out.
  void follow_drops();
  /// Divides the pool at once if a server has joined.
  void run();
  void tick();
  /// Whether `tick` will divide the pool, and some server has dropped a copy since the last time.
  bool is_about_to_count_drops() const;

  /// Makes room for an allocation that a server has refused, or says why there is none.
  protocol::HeapReply refused(Heap& heap, Server& server, std::uint64_t bytes);
  /// The tenant's bytes over all copies, credit included.
  std::uint64_t committed_bytes(const std::string& tenant) const {
    return usage_of(tenant).committed_bytes;
  }

 private:
  struct Usage {
    std::uint64_t committed_bytes = 0;
    std::uint64_t credit_bytes = 0;
  };

  /// A tenant or a heap.
  using Scope = std::variant<std::string, HeapId>;

  /// A tenant's quota, or the limit of a heap with large shards.
  struct Cap {
    std::uint64_t bytes = 0;
    std::uint64_t most_spare_bytes = 0;  // If the shards of unknown size were empty.
    Ration ration;
  };

  struct Obstacle {
    std::string reason;      // Empty if room can be made.
    bool recalling = false;  // Credit that other heaps give back may yet remove it.
    bool uncounted = false;  // There may be none, but too little is known to sell more.
  };

  struct Account {
    std::unordered_map<HeapId, std::pair<std::string, Usage>> heaps;  // With their tenants.
    std::map<std::string, Usage> tenants;
    std::optional<protocol::Allowance> sent;
    std::uint64_t left_bytes = 0;                // Of the allowance, at the last round.
    std::optional<std::uint64_t> counted_drops;  // By that round.
    Instant dropping_until;  // Till then, its released copies are taken to be gone.
    Streak shortage;         // Owners keep being told to wait for room there.

    const Usage* find(const Scope& scope) const;
  };

  void divide_pool();
  static std::array<Scope, 2> scopes_of(const Heap& heap) {
    return {heap.record.tenant, heap.id()};
  }
  void revise_caps();
  void divide_caps();
  void note_sizes();
  std::string describe_full(const Scope& scope) const;
  void send_allowance(const Server& server);
  Usage usage_of(const Scope& scope) const;
  Obstacle obstacle(const Heap& heap, Server& server, std::uint64_t bytes);
  /// Logs why, once, if it has lasted.
  void note_shortage(const Heap& heap, const Server& server, std::uint64_t bytes,
                     std::string_view reason);

  Pool& pool_;
  Balancer& balancer_;
  std::map<ServerId, Account> accounts_;
  std::optional<std::set<ServerId>> leavers_;
  std::map<HeapId, Epoch> ended_owners_;  // Until their credit has lapsed.
  Recall recall_{pool_};
  Space space_;            // As of the last round.
  Instant counted_as_of_;  // The oldest report in that count.
  /// What would be spare if the shards of unknown size were empty.
  std::uint64_t most_spare_bytes_ = 0;
  /// Copies that still count as used, because the order to drop them is waiting for etcd.
  std::uint64_t undropped_bytes_ = 0;
  bool moving_ = false;  // Some credit is then held on three members, and will come back by itself.
  Ration pool_ration_;
  std::map<Scope, Cap> caps_;
  std::map<HeapId, std::uint64_t> packing_limits_;
  std::uint64_t packed_bytes_ = 0;  // What was stored or sold when those were set.
  Instant packing_due_at_;
  Instant sizes_due_at_;
  Streak removal_;
  bool joined_ = false;
  Instant due_at_;
};

}  // namespace farheap::coordinator
