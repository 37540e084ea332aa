// Keeps the purse filled from the credit that servers grant, and serves allocations that must wait.
//
// Credit *issued* to a shard is either in the purse or spent on writes that are not yet saved. The
// invariant: a server's balance covers all that is issued to its shards. Servers state their
// balance outright in every answer, so lost messages, resends and overcharges leave no lasting
// error. Only a pledge or a larger journal breaks the invariant. Neither is written, and nothing
// more is issued, until it is covered.
//
// A part of each balance is a *reserve*, for writes that must not wait for the network.
#pragma once

#include <atomic>
#include <cstdint>
#include <exception>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/heap_session.hpp"
#include "client/purse.hpp"
#include "client/server_links.hpp"
#include "protocol/loan.hpp"

namespace farheap::client {

class CreditBook {
 public:
  CreditBook(SessionContext& context, ServerLinks& links, CoordinatorLink& coordinator,
             std::function<void()> on_low)
      : context_(context), links_(links), coordinator_(coordinator), on_low_(std::move(on_low)) {}

  /// Both are for any thread, once the session has a record.
  Purse& purse() { return *purse_; }
  std::uint64_t pool_bytes() const { return pool_bytes_.load(std::memory_order_relaxed); }

  void charge(protocol::ShardIndex shard, std::uint64_t bytes, Done done, ChargeName name);
  /// These seven are as `HeapSession`'s.
  void hurry(ChargeName name);
  void withdraw(ChargeName name);
  void expect_journal(JournalFootprint journal);
  void pledge(const std::vector<std::uint64_t>& bytes, Done heard);
  void cover(bool may_wait, Reply<bool> reply);
  void end_cover();
  void return_unused(Done heard);
  /// Writes that were charged this much are saved, so the servers' balances now reflect them.
  void settle(protocol::ShardIndex shard, std::uint64_t charged_bytes);
  /// The next charge that lacks credit gets a fresh answer, and no repeat of the last refusals.
  void forget_refusals() { refusals_in_a_row_ = 0; }
  void on_balance(protocol::ServerId server, const protocol::Balance& balance);
  void on_no_space(protocol::ServerId server, protocol::ShardIndex shard);
  /// `recalled` runs each time that the purses have been emptied for the leader.
  void on_recall(std::function<void()> recalled) { recalled_ = std::move(recalled); }

  void follow_record();
  /// Whether a server within reach has yet to answer for the first time.
  bool awaits_first_grant() const;
  /// `settled` says that no write is in flight, so that no overcharge is about to come back.
  void advance(bool settled);
  /// For a session that closes, and may reach no leader to say so.
  void return_all();
  void fail_all(const std::exception_ptr& error);

 private:
  struct Account {
    std::uint64_t balance = 0;
    std::uint64_t used = 0;
    std::uint64_t wanted = 0;  // As last asked.
    bool asking = false;
    bool scarce = false;  // The last grant was less than that.
    bool lapsed = true;   // Nothing has been asked on the present link.
    /// It may lack credit for what is issued: it is new to a shard, or has been out of reach.
    bool claim_due = false;
    /// The share of what is issued that has yet to land there, from when its balance last showed
    /// it.
    double unlanded_share = 0;
    bool claiming = false;      // The balance does not show the last claim yet.
    std::uint64_t claimed = 0;  // The last claim, less what has been saved since.
    bool overclaimed = false;   // What is spare may have come from it.
    Instant ask_at;             // The earliest time to ask in the background,
    Instant plead_at;           // and on behalf of a waiter.
    Duration pause{};
    Instant asked_at;
    Instant answered_at;
    /// When the last request was sent, if it was given less than it needed.
    Instant refused_ask = Instant::min();
    /// Until then, a `PoolFull` for this many bytes stands for later waiters too.
    Instant full_until;
    std::uint64_t full_for_bytes = 0;
    std::uint64_t reserve = 0;
    /// Only a server with room to spare sells a full reserve.
    enum class FullReserve : std::uint8_t { kWanted, kHeld, kDenied } full_reserve{};
    Instant denied_until;
    bool lends = false;           // Or has been asked to.
    bool loan_is_bought = false;  // Room has appeared, so the allowance covers it.
    std::optional<protocol::LoanWait> loan_wait;
    Instant borrow_at;

    // Worked out afresh in each `advance()`.
    bool waived = false;
    bool uncounted = false;  // It is waived, and no leader is counting what it has yet to take.
    std::uint64_t issued = 0;
    std::uint64_t in_purse = 0;
    std::uint64_t shards = 0;
    std::uint64_t targets = 0;  // The sum of its shards'. As much is kept spare, to refill them.
    std::uint64_t awaited = 0;
    std::uint64_t first_awaited = 0;  // By the oldest waiter.
    std::uint64_t set_aside = 0;      // For waiters that lack only another member's credit.

    bool is_borrowed() const { return lends && !loan_is_bought; }
    std::uint64_t unissued() const {
      return balance > issued && !overclaimed && !is_borrowed() ? balance - issued : 0;
    }
    std::uint64_t spare() const { return unissued() - std::min(unissued(), reserve); }
  };

  struct Budget {
    std::uint64_t issued = 0;
    /// Of that, what was issued for an uncounted member. The others hold its share of the credit.
    std::uint64_t unbacked = 0;
    std::uint64_t target = 0;  // What the purse is filled to. It follows the rate of spending.
    bool filled = false;
    bool reporting = false;
    bool busy = false;  // It has run low since targets last shrank.
    std::vector<std::pair<protocol::ServerId, Account*>> accounts;
  };

  struct Waiter {
    protocol::ShardIndex shard = 0;
    std::uint64_t bytes = 0;
    /// Empty once the caller has been refused, and it waits only to learn whether that still holds.
    Done done;
    Instant since;
    Instant deadline;
    /// Only a refusal of a request sent after this counts against it.
    Instant fresh_from;
    std::string refusal;  // Why the pool has no room yet, if a server has said so.
    bool hopeless = false;
    ChargeName name = nullptr;
    Instant hurried_since = Instant::max();
    Instant counted_at = Instant::min();  // By the leader, for this waiter.

    bool is_hurried() const { return hurried_since != Instant::max(); }
  };

  /// A wait until the servers back all that is issued, or have at least heard of it.
  struct Cover {
    enum class Aim : std::uint8_t { kAnnounce, kCover, kCoverInHaste } aim{};
    Reply<bool> reply;
    Instant since;
    Instant deadline;
    /// A heap that has a loan already could wait in a circle.
    bool may_wait_in_line = false;
    std::map<protocol::ServerId, int> claims;
  };
  enum class Backing : std::uint8_t { kBacked, kWaived, kAwaited, kRefused };

  void tally();
  /// Undoes the backing off of pleas to the shard's servers.
  void plead_soon(protocol::ShardIndex shard);
  /// The credit that it takes on each member within reach to issue so many bytes.
  static std::uint64_t price(const Budget& budget, std::uint64_t bytes);
  std::uint64_t price(const Waiter& waiter) const {
    return price(budgets_[waiter.shard], waiter.bytes);
  }
  static std::uint64_t available(const Budget& budget);
  static void issue(Budget& budget, std::uint64_t bytes, std::uint64_t cost);
  void reclaim(protocol::ShardIndex shard);
  void reclaim_on(protocol::ServerId server);
  void set_target(protocol::ShardIndex shard, std::uint64_t bytes);
  void refill(protocol::ShardIndex shard);
  static std::uint64_t fair_share(const Budget& budget);
  void shrink_idle_targets();
  void give_back();
  void return_overclaim(protocol::ServerId server, Account& account);
  void ask_if_needed(protocol::ServerId server, Account& account);
  void claim_if_needed(protocol::ServerId server, Account& account);
  void on_grant(protocol::ServerId server, const protocol::AskCredit& request, Instant asked,
                const protocol::CreditGrant* grant);
  void deny_full_reserve(Account& account, Duration time) const;
  void size_reserve(Account& account, const protocol::AskCredit& request,
                    const protocol::CreditGrant& grant);

  // In credit_loans.cpp.
  std::uint64_t journal_bytes_on(const Account& account, const JournalFootprint& journal) const;
  void announce(Done heard);
  Backing pursue(Cover& cover, protocol::ServerId server, Account& account, bool may_borrow);
  void borrow(protocol::ServerId server, Account& account, std::uint64_t bytes);
  void on_loan(protocol::ServerId server, const protocol::DataReply::Body* reply);
  bool try_finish(Cover& cover);

  // In credit_waiters.cpp.
  bool try_cover(const Waiter& waiter);
  bool refusal_stands(const Waiter& waiter) const;
  bool refuse_again(Waiter& waiter);
  void refuse(const Waiter& waiter);
  bool leader_is_late(const Waiter& waiter);
  bool loan_is_overdue(const Account& account, const Waiter& waiter);
  bool try_draw_on_reserve(const Waiter& waiter);
  bool refuse_in_a_hurry(Waiter& waiter);
  bool try_finish(Waiter& waiter, bool settled);
  void report_full(protocol::ServerId server, protocol::ShardIndex shard, std::uint64_t bytes);
  std::exception_ptr explain(const Waiter& waiter) const;
  std::exception_ptr explain_hurry(const Waiter& waiter) const;

  SessionContext& context_;
  ServerLinks& links_;
  CoordinatorLink& coordinator_;
  std::function<void()> on_low_;
  std::function<void()> recalled_;

  std::unique_ptr<Purse> purse_;
  std::vector<Budget> budgets_;
  std::map<protocol::ServerId, Account> accounts_;
  std::list<Waiter> waiters_;
  std::list<Cover> covers_;
  int open_covers_ = 0;
  JournalFootprint journal_;
  JournalFootprint covered_journal_;  // The part of it that may be written.
  Instant shrink_at_ = Instant::max();
  Instant thrifty_until_;
  Instant counted_at_ = Instant::min();  // Of the leader's last answer, if it could count the room.
  // The last `PoolFull`, and whether the leader has said nothing better since.
  std::string full_because_;
  Instant full_at_;
  bool still_full_ = false;
  int refusals_in_a_row_ = 0;
  Instant last_refusal_;
  std::uint64_t refused_at_bytes_ = 0;  // `pool_bytes()` at the last `PoolFull`.
  std::atomic<std::uint64_t> pool_bytes_{0};
};

}  // namespace farheap::client
