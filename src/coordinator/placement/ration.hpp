// Splits a budget of bytes among servers, each of which grants credit on its own up to its limit.
//
// A lowered limit stays claimed until the server's reports can show what it used of it, and a limit
// rises only out of what nobody claims. So the limits in force never add up to more than the
// budget. Half of the spare bytes stay unclaimed, for whichever server runs short first.
//
// Wants are met whole or not at all, in the same order in every ration, and the other limits give
// way. Otherwise several could each hold a part of the spare bytes, and all wait for the rest.
#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "base/clock.hpp"
#include "protocol/object.hpp"

namespace farheap::coordinator {

class Ration {
 public:
  struct Demand {
    protocol::ServerId server = 0;
    std::uint64_t committed_bytes = 0;  // Stored, or granted as credit.
    std::uint64_t room_bytes = 0;       // How much more it could take. Also its weight.
  };

  /// Recomputes the limits. A server that is left out loses its own.
  void divide(std::uint64_t budget_bytes, const std::vector<Demand>& demands, Instant now);
  /// An allocation is waiting for this much on the server, which so goes first for a while.
  void want(protocol::ServerId server, std::uint64_t bytes, Instant now);

  /// For bytes that have moved to another server.
  void lower(protocol::ServerId server, std::uint64_t bytes);
  std::uint64_t limit(protocol::ServerId server) const;
  /// The budget less what is committed, as of the last division.
  std::uint64_t spare_bytes() const { return spare_bytes_; }
  /// The part of that which the limits let servers grant.
  std::uint64_t unsold_bytes() const { return unsold_bytes_; }

 private:
  /// Amounts that each count for as long as a report can take. None prolongs a larger one.
  class Claims {
   public:
    void add(std::uint64_t bytes, Instant now);
    void lapse(Instant now);
    /// Zero if there is none of at most that size.
    std::uint64_t largest(std::uint64_t most_bytes = UINT64_MAX) const;

   private:
    std::map<std::uint64_t, Instant> until_;
  };

  struct Share {
    std::uint64_t limit = 0;
    std::uint64_t claimed = 0;  // The highest limit that the server may still be acting on.
    Claims lowered;
    Claims wants;
  };

  std::map<protocol::ServerId, Share> shares_;
  std::uint64_t spare_bytes_ = 0;
  std::uint64_t unsold_bytes_ = 0;
};

/// `a - b`, or zero if that would be negative.
constexpr std::uint64_t excess(std::uint64_t a, std::uint64_t b) { return a > b ? a - b : 0; }

}  // namespace farheap::coordinator
