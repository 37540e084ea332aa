// The table behind farheap/detail/local_claims.hpp.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>

#include "farheap/detail/local_claims.hpp"

namespace farheap::containers {

/// What a field shares with its copies. It gives up a claim that it still holds when it ends.
class LocalClaim {
 public:
  enum class State : std::uint8_t {
    /// The field comes from a value whose write is open, and which still has the claim.
    kBorrowed,
    kHeld,
    /// A stored value or an owning pointer has taken it.
    kSpent,
  };

  LocalClaim(const detail::Claim& claim, State state) : claim_(claim), state_(state) {}
  LocalClaim(const LocalClaim&) = delete;
  LocalClaim& operator=(const LocalClaim&) = delete;
  ~LocalClaim() {
    if (state_ == State::kHeld) detail::give_up_quietly(claim_);
  }

  const detail::Claim& claim() const { return claim_; }
  State state() const { return state_; }
  void set(State state) { state_ = state; }
  /// False unless it holds a claim of this opening.
  bool try_take(detail::Opening opening) {
    State held = State::kHeld;
    return claim_.opening == opening && state_.compare_exchange_strong(held, State::kSpent);
  }

 private:
  const detail::Claim claim_;
  std::atomic<State> state_;
};

/// The field must have none yet.
void attach_local_claim(std::shared_ptr<LocalClaim> local, ObjectId& field);
/// These give null for a mere copy, and for a stored field.
std::shared_ptr<LocalClaim> find_local_claim(const ObjectId& field);
std::shared_ptr<LocalClaim> detach_local_claim(ObjectId& field);

bool has_had_local_claims();
bool is_held_locally(ObjectId object);

}  // namespace farheap::containers
