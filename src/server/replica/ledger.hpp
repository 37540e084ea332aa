// Who uses, and who has been promised, how much of the server's space. Thread-safe.
//
// All amounts are footprints. Credit is granted only while used bytes plus credit stay within the
// allowance, for the server, the tenant and the heap.
//
// Real memory can outgrow the footprints: tails, tombstones, heaps and connections have none. What
// the server's margin cannot absorb of that is overhead, and counts as used.
//
// With flash, what is used is the larger of two shares: the footprints' of the capacity, and that
// of the memory which cannot spill. No credit is granted that the rest of the memory could not
// hold.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <string>
#include <variant>

#include "protocol/data_messages.hpp"
#include "protocol/server_control.hpp"
#include "server/replica/loan_line.hpp"
#include "server/store/store.hpp"

namespace farheap::server {

/// What a connection costs besides its frames: TLS, a slice each way, and datagram channels.
inline constexpr std::size_t kConnectionBytes = std::size_t{96} << 10;

using LoanAnswer = std::variant<protocol::CreditGrant, protocol::LoanWait>;

class Ledger {
 public:
  /// Signed, because a drop can be booked before the write that it dropped.
  struct Totals {
    std::int64_t used_bytes = 0;
    std::int64_t credit_bytes = 0;
  };

  /// One heap's. Only the ledger looks inside.
  struct Account {
    Totals* tenant_totals = nullptr;
    std::string tenant;
    protocol::HeapId heap = 0;
    Totals totals;
    std::int64_t wanted_bytes = 0;
    /// Growth beyond the credit. Frees repay it first, or a full server would creep ever fuller.
    std::int64_t debt_bytes = 0;
  };

  struct Strain {
    /// How much one write may grow, prepaid or not. Zero when something has ignored its credit.
    std::int64_t growth_bytes = 0;
    /// More overhead would take the room that is kept for repair.
    bool crowded = false;
    /// How much may be kept to undo unsaved writes, with no room taken from anyone's credit.
    std::int64_t undo_bytes = 0;
    /// Whether more may be kept for a repair. They take at most half of what could still be sold.
    bool has_room_for_tombstones = true;
  };

  Ledger(Store& store, std::uint64_t capacity_bytes);

  /// A large value is in the store before it is booked. Meanwhile it is no overhead.
  void expect(std::int64_t change_bytes) { expected_bytes_ += change_bytes; }

  /// Counts memory that is not held yet, but could not be refused.
  void reserve(std::int64_t change_bytes) { expected_bytes_ -= change_bytes; }

  /// What is kept for owners that have fallen silent may stay. So the unused capacity, which a
  /// repair may need, absorbs none of it.
  void set_kept_for_silent(std::int64_t bytes) { kept_for_silent_bytes_ = bytes; }

  /// The growth of writes that were refused and will be sent again. It counts as used, so that
  /// repairs leave the room, and the pool moves shards to make it.
  std::atomic<std::int64_t>& refused_bytes() { return refused_bytes_; }

  Account open(const std::string& tenant, protocol::HeapId heap);
  void allow(const protocol::Allowance& allowance);
  /// Nothing is sold until the next. A disk may be old, and only a leader knows how much it lacks.
  void await_allowance() { awaits_allowance_ = true; }

  protocol::CreditGrant ask(Account& account, const protocol::AskCredit& request);
  /// Goes past the allowance, but not the capacity.
  void claim(Account& account, std::uint64_t bytes);
  /// The same, by the rules of protocol/loan.hpp.
  LoanAnswer lend(Account& account, std::uint64_t bytes, Instant now);
  /// Nobody waits any longer for the account's loan, or behind it. Its credit stays.
  void leave_loan_line(const Account& account);
  bool has_loan_out();
  /// Books the owner's writes, which spend or earn credit. It has paid at most `price_bytes` for
  /// them. With flash, it gets no more of that back, and earns no more, than the memory could hold.
  protocol::Balance spend(Account& account, std::int64_t growth_bytes, std::int64_t price_bytes);
  /// Books a repair or a drop, which leaves credit alone.
  void adjust(Account& account, std::int64_t growth_bytes);
  /// The same for a copy that now lies elsewhere. See `Allowance::counted_drops`.
  void drop(Account& account, std::int64_t bytes);
  std::uint64_t drop_count();
  /// By the last allowance.
  bool has_ended(const Account& account, protocol::Epoch owner_epoch);
  void cancel_credit(Account& account);
  /// Moves all the credit to another account of the same tenant.
  void pass_on_credit(Account& from, Account& to);

  protocol::Balance balance(const Account& account);
  protocol::Balance server_balance();
  bool has_room_to_repair();
  bool is_mostly_empty();
  /// Whether what is kept for absent owners has taken less than half of the room that it could.
  bool has_room_to_keep();
  /// The footprints, if they are so far past the capacity that not even an erasure would be taken.
  std::optional<std::uint64_t> overload_bytes();
  /// Whether snapshots have borrowed more of the unused capacity than it can spare.
  bool needs_lent_room();
  /// While the server is `filling`, tombstones get none of its unused capacity.
  Strain strain(bool filling = false);
  /// Whether tombstones that are kept for a repair are still well short of their limit.
  bool has_ample_room_for_tombstones();
  std::uint64_t overhead_bytes();

 private:
  struct Drop {
    std::uint64_t number = 0;
    std::string tenant;
    protocol::HeapId heap = 0;
    std::int64_t bytes = 0;
  };

  void lower_limits(const Drop& drop);
  void book(Account& account, std::int64_t used_change, std::int64_t credit);
  std::int64_t committed_bytes() const;
  /// The part of what unsaved writes replaced that is in no repair's way. It is reported as credit.
  std::int64_t kept_in_margin() const;
  std::int64_t overhead() const;
  /// How much more can be held beside the footprints before it counts as overhead.
  std::int64_t slack() const;
  /// The part of that which no sale or repair will take away.
  std::int64_t firm_slack() const;

  /// The memory that spilling could not free, less half of the margin, and the most that may be.
  /// Both are only for a server with flash.
  std::int64_t unspillable_bytes() const;
  std::int64_t sold_memory_bytes() const;
  std::int64_t unsold_memory_bytes() const;

  Store& store_;
  const std::int64_t capacity_bytes_;
  const std::int64_t margin_bytes_;  // What may be held beyond the footprints that fit in memory.
  std::atomic<std::int64_t> expected_bytes_{0};
  std::atomic<std::int64_t> refused_bytes_{0};
  std::atomic<std::int64_t> kept_for_silent_bytes_{0};
  std::atomic<bool> awaits_allowance_{false};
  SpinLock lock_;
  Totals totals_;
  std::int64_t limit_bytes_;
  LoanLine loans_;
  std::map<std::string, Totals> tenant_totals_;
  std::map<std::string, std::int64_t> tenant_limits_;
  std::map<protocol::HeapId, std::int64_t> heap_limits_;
  std::map<protocol::HeapId, protocol::Epoch> ended_owners_;
  std::uint64_t drop_count_ = 0;
  /// The last allowance did not count these.
  std::deque<Drop> drops_;
  bool leader_counts_drops_ = false;
};

}  // namespace farheap::server
