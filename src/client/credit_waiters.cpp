// The part of CreditBook that serves allocations which the purse could not.
//
// `PoolFull` comes last: after the other shards' unspent credit has been called in, the server has
// refused a fresh request, writes in flight have had time to return their overcharges, and the
// coordinator has found no way to make room. A program that keeps asking gets the last answer at
// once, while one of its requests goes through all of that again. A wait that runs out while no
// leader can count the pool's room ends in `Unavailable`.
#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/units.hpp"
#include "client/credit_book.hpp"
#include "farheap/errors.hpp"

namespace farheap::client {
namespace {

using namespace std::chrono_literals;
using protocol::ServerId;
using protocol::ShardIndex;

constexpr Duration kSettlingTime = 50ms;
constexpr Duration kReportingTime = 600ms;
constexpr Duration kFullFor = 1s;
constexpr Duration kFullRememberedFor = 30s;
constexpr Duration kCountStandsFor = 3s;
constexpr Duration kTimeToRepeat = 100ms;
constexpr Duration kRefusalStandsFor = 200ms;
constexpr Duration kPatienceWithALoan = 3s;
// A program that is refused, makes room and tries again gets a fresh answer.
constexpr int kRefusalsBeforeRepeating = 8;
// For a write that others wait for, from the leader's last answer and in all. The second is long
// enough for the leader to recall credit, and then make room or find the pool full.
constexpr Duration kLongestSilenceForOthers = 450ms;
constexpr Duration kLongestWaitOfOthers = 4s;
// It replaces `kReportingTime` for such a write, and is still over a heartbeat.
constexpr Duration kShortReportingTime = 350ms;

}  // namespace

bool CreditBook::try_cover(const Waiter& waiter) {
  Budget& budget = budgets_[waiter.shard];
  if (available(budget) < waiter.bytes) reclaim(waiter.shard);
  // Other shards keep their purses unless a server has no more to give.
  for (const auto& [server, account] : budget.accounts) {
    if (account->spare() < price(waiter) && account->scarce) reclaim_on(server);
  }
  if (available(budget) < waiter.bytes) return false;
  issue(budget, waiter.bytes, price(waiter));
  return true;
}

bool CreditBook::refusal_stands(const Waiter& waiter) const {
  const bool freed = pool_bytes() + (2 * waiter.bytes) <= refused_at_bytes_;
  if (refusals_in_a_row_ < kRefusalsBeforeRepeating || !still_full_ || freed) return false;
  return std::ranges::any_of(budgets_[waiter.shard].accounts, [&](const auto& entry) {
    const Account& account = *entry.second;
    return context_.now < account.full_until && waiter.bytes >= account.full_for_bytes &&
           !account.waived && account.spare() < price(waiter);
  });
}

// Returns whether the waiter should stay, to keep the answer fresh.
bool CreditBook::refuse_again(Waiter& waiter) {
  const auto& accounts = budgets_[waiter.shard].accounts;
  const bool stays = std::ranges::any_of(accounts, [&](const auto& entry) {
    return entry.second->awaited == 0 && entry.second->spare() < price(waiter);
  });
  waiter.refusal = full_because_;
  std::exchange(waiter.done, nullptr)(explain(waiter));
  return stays;
}

void CreditBook::refuse(const Waiter& waiter) {
  const bool in_a_row = context_.now < std::exchange(last_refusal_, context_.now) + kFullFor;
  refusals_in_a_row_ = std::min(in_a_row ? refusals_in_a_row_ + 1 : 1, kRefusalsBeforeRepeating);
  for (const auto& [server, account] : budgets_[waiter.shard].accounts) {
    if (account->spare() >= price(waiter) || account->refused_ask < waiter.since) continue;
    const bool stands = context_.now < account->full_until;
    account->full_for_bytes = std::min(waiter.bytes, stands ? account->full_for_bytes : UINT64_MAX);
    account->full_until = context_.now + kRefusalStandsFor;
  }
  if (waiter.done) waiter.done(explain(waiter));
}

// Other writers may want the caller's key, so a leader that has lately said "full" is not waited
// for long.
bool CreditBook::leader_is_late(const Waiter& waiter) {
  if (full_because_.empty() || waiter.since > full_at_ + kFullRememberedFor) return false;
  const bool fresh = still_full_ && waiter.since < full_at_ + kFullFor;
  return context_.due(waiter.fresh_from + (fresh ? kTimeToRepeat : kFullFor));
}

// A server that lends seems to grant what cannot be issued. The borrower may be waiting for the
// caller, so in the end the leader is asked.
bool CreditBook::loan_is_overdue(const Account& account, const Waiter& waiter) {
  const Duration patience = waiter.is_hurried() ? Duration{} : kPatienceWithALoan;
  return account.is_borrowed() &&
         context_.due(std::max(waiter.since + patience, waiter.fresh_from + kTimeToRepeat));
}

// Credit outlasts a broken link, so the reserve on a member that is out of reach is good too.
bool CreditBook::try_draw_on_reserve(const Waiter& waiter) {
  Budget& budget = budgets_[waiter.shard];
  bool all_have_it = true;
  bool is_any_in_reach = false;
  bool those_in_reach_have_it = true;
  for (const auto& [server, account] : budget.accounts) {
    if (account->unissued() < price(waiter)) reclaim_on(server);
  }
  for (const auto& [server, account] : budget.accounts) {
    all_have_it = all_have_it && account->unissued() >= waiter.bytes;
    if (account->waived) continue;
    is_any_in_reach = true;
    those_in_reach_have_it = those_in_reach_have_it && account->unissued() >= price(waiter);
  }
  if (!all_have_it && !(is_any_in_reach && those_in_reach_have_it)) return false;
  issue(budget, waiter.bytes, all_have_it ? waiter.bytes : price(waiter));
  return true;
}

// An old verdict of "full" counts only if a server has just refused too. Returns false while that
// answer is awaited, or the credit.
bool CreditBook::refuse_in_a_hurry(Waiter& waiter) {
  const bool was_full = still_full_ && context_.now < full_at_ + kFullRememberedFor;
  const bool is_confirmed = context_.now < full_at_ + kRefusalStandsFor ||
                            std::ranges::any_of(
                                budgets_[waiter.shard].accounts,
                                [&](const auto& entry) {
                                  return entry.second->spare() < price(waiter) &&
                                         entry.second->refused_ask >= waiter.since;
                                });
  if (was_full && is_confirmed) {
    waiter.refusal = full_because_;
    refuse(waiter);
    return true;
  }
  plead_soon(waiter.shard);
  const Instant heard_at = std::max(waiter.hurried_since, waiter.counted_at);
  if (!context_.due(std::min(heard_at + kLongestSilenceForOthers,
                             waiter.hurried_since + kLongestWaitOfOthers)))
    return false;
  waiter.done(explain_hurry(waiter));
  return true;
}

bool CreditBook::try_finish(Waiter& waiter, bool settled) {
  if (try_cover(waiter) || (waiter.is_hurried() && waiter.done && try_draw_on_reserve(waiter))) {
    if (waiter.done) {
      waiter.done(nullptr);
    } else {
      purse_->add(waiter.shard, waiter.bytes);
      for (const auto& [server, account] : budgets_[waiter.shard].accounts)
        account->full_until = {};
    }
    return true;
  }
  if (waiter.hopeless) {
    refuse(waiter);
    return true;
  }
  if (waiter.is_hurried() && waiter.done && refuse_in_a_hurry(waiter)) return true;
  if (context_.has_passed(waiter.deadline)) {
    if (counted_at_ < std::max(waiter.since, context_.now - kCountStandsFor))
      waiter.refusal.clear();
    if (waiter.done) waiter.done(explain(waiter));
    return true;
  }
  if (waiter.done && refusal_stands(waiter) && !refuse_again(waiter)) return true;
  for (const auto& [server, account] : budgets_[waiter.shard].accounts) {
    if (account->waived) continue;
    if (account->spare() >= price(waiter)) {
      account->set_aside += price(waiter);
      continue;
    }
    if (account->awaited == 0) account->first_awaited = price(waiter);
    account->awaited += price(waiter);
    // The answer says whether the allowance has come to cover the loan.
    if (account->is_borrowed() && !account->loan_wait && !account->asking && links_.ready(server) &&
        context_.due(account->borrow_at + kTimeToRepeat)) {
      borrow(server, *account, 0);
    }
    const bool has_refused = account->refused_ask >= waiter.fresh_from;
    if (!has_refused && !loan_is_overdue(*account, waiter)) continue;
    if (waiter.refusal.empty()) waiter.refusal = "a server is full, and no coordinator answers";
    if (settled || waiter.is_hurried() || context_.due(waiter.since + kSettlingTime)) {
      report_full(server, waiter.shard, waiter.bytes);
    }
    if (has_refused && leader_is_late(waiter)) {
      full_at_ = context_.now;
      still_full_ = true;
      waiter.refusal = full_because_;
      refuse(waiter);
      return true;
    }
  }
  return false;
}

std::exception_ptr CreditBook::explain_hurry(const Waiter& waiter) const {
  return make_error<Unavailable>(fmt::format(
      "cannot allocate {} in heap '{}': the pool has not granted it yet, and others are waiting "
      "for the caller's write guard; check `farheap status` and try again",
      format_bytes(waiter.bytes), context_.record.name));
}

std::exception_ptr CreditBook::explain(const Waiter& waiter) const {
  const std::string what = fmt::format("cannot allocate {} in heap '{}'",
                                       format_bytes(waiter.bytes), context_.record.name);
  if (!waiter.refusal.empty()) return make_error<PoolFull>(what + ": " + waiter.refusal);
  return links_.unavailable(what);
}

void CreditBook::on_no_space(ServerId server, ShardIndex shard) {
  report_full(server, shard, budgets_[shard].issued);
}

void CreditBook::report_full(ServerId server, ShardIndex shard, std::uint64_t bytes) {
  if (std::exchange(budgets_[shard].reporting, true)) return;
  const protocol::ReportFull report{
      .owner = coordinator_.ownership(), .server = server, .shard = shard, .bytes = bytes};
  coordinator_.ask(
      report, [this, report, bytes, asked = context_.now](const protocol::HeapReply& reply) {
        budgets_[report.shard].reporting = false;
        if (reply.verdict != protocol::Verdict::kPoolFull) still_full_ = false;
        counted_at_ = reply.is_room_uncounted ? Instant::min() : context_.now;
        for (Waiter& waiter : waiters_) {
          if (waiter.shard != report.shard || waiter.since > asked || waiter.bytes < bytes) {
            continue;
          }
          // The leader may not yet have heard of what was freed since it last refused.
          const bool hasty =
              pool_bytes() < refused_at_bytes_ - (refused_at_bytes_ / 64) &&
              asked < waiter.since + (waiter.is_hurried() ? kShortReportingTime : kReportingTime);
          waiter.hopeless = reply.verdict == protocol::Verdict::kPoolFull && !hasty;
          still_full_ = waiter.hopeless;
          if (waiter.hopeless) {
            full_at_ = context_.now;
            refused_at_bytes_ = pool_bytes();
            full_because_ = reply.message;
          }
          waiter.refusal = waiter.hopeless ? reply.message
                                           : "a server is full, and the pool did not make room in "
                                             "time; free some objects, or add a server";
          waiter.fresh_from = context_.now;
          if (!reply.is_room_uncounted) waiter.counted_at = context_.now;
        }
      });
}

}  // namespace farheap::client
