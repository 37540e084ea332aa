// Notices that the store has gone back, and then waits for the servers that may hold what it lost.
//
// After any change to the records or the servers, the leader raises a number in its claim. Once
// that is stored, it gives some servers a roll: the number, each heap's epoch, and every server
// that may hold a record. They pass it to every coordinator. So a roll with a higher number than a
// new leader found in the store proves that the store went back, and says whom to ask.
//
// While servers are awaited the number stands still, so the next leader finds the same proof.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "coordinator/pool.hpp"

namespace farheap::coordinator {

class RollCall {
 public:
  /// `term` differs for each election, and `stored` is the number that the store had.
  void begin_term(Pool& pool, std::uint64_t term, std::uint64_t stored);
  /// A server has passed on a roll. `pool` is null on a standby.
  void remember(protocol::Roll roll, Pool* pool);
  void tick(Pool& pool, std::uint64_t stored);
  /// The number that the leader's next claim should carry.
  std::uint64_t number() const { return term_.number; }

 private:
  struct Term {
    std::uint64_t id = 0;
    std::uint64_t found = 0;  // The highest number from before this term that is accounted for.
    std::uint64_t number = 0;
    bool waiting = false;
    bool roll_due = false;  // As soon as `number` is stored.
    Instant raised_at;
    // What the last roll covered.
    std::uint64_t changes = 0;
    std::vector<ServerId> servers;
  };

  void look_for_rollback(Pool& pool);
  void look_for_changes(Pool& pool);
  void send_roll(Pool& pool);

  protocol::Roll newest_;  // It outlives terms.
  Term term_;
};

/// Why no heap opens while `pool.awaited` is not empty, and what an operator can do.
std::string describe_wait(const Pool& pool);

}  // namespace farheap::coordinator
