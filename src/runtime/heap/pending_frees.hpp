// The claims whose end needs the pool, and which their callers have therefore left to one
// background task. They are charged to the budget, and may take a sixteenth of it. Thread-safe.
#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <mutex>
#include <vector>

#include "farheap/detail/claims.hpp"

namespace farheap::runtime {

class Catalog;
class Arena;

class PendingFrees {
 public:
  /// Ends these claims, however long it takes. It throws nothing.
  using EndClaims = void (*)(std::vector<detail::Claim>& claims, const Catalog& catalog);

  explicit PendingFrees(Catalog& catalog) : catalog_(catalog) {}

  /// False if too many are waiting already.
  bool try_add(const detail::Claim& claim, Arena& arena, EndClaims end);
  bool has(ObjectId id) const;
  /// Claims end in the order that they were added.
  std::uint64_t added() const { return added_; }
  std::uint64_t ended() const { return ended_; }

 private:
  /// Forgets the last batch, of this many.
  std::vector<detail::Claim> next_batch(std::ptrdiff_t ended);
  void run(Arena& arena, EndClaims end);

  Catalog& catalog_;
  mutable std::mutex mutex_;
  std::deque<detail::Claim> claims_;
  bool running_ = false;
  std::atomic<std::uint64_t> added_{0};
  std::atomic<std::uint64_t> ended_{0};
};

}  // namespace farheap::runtime
