// The part of CreditBook that covers writes whose room soon comes back: journals and rewrites.
//
// What the pool will not sell for those, a server lends from its room for repairs. A loan is credit
// like any other to the server, so it lends no room twice. Nothing else is issued from a server
// while it lends past its allowance, and all that is spare there is returned afterwards.
//
// Heaps wait their turn at each server. All borrow in the order of the servers' IDs, so that no two
// wait for each other.
#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/units.hpp"
#include "client/credit_book.hpp"
#include "farheap/errors.hpp"

namespace farheap::client {
namespace {

// A write that lands between a claim and its answer makes the loan look short.
constexpr int kClaimsForALoan = 3;
constexpr Duration kHastyCoverTime = std::chrono::milliseconds(50);
constexpr Duration kPauseInLine = std::chrono::milliseconds(20);

}  // namespace

// A server holds the pieces of its own shards, and may get every spare and every share. A heap on
// one pair of servers writes only shares, which take the place of the pieces.
std::uint64_t CreditBook::journal_bytes_on(const Account& account,
                                           const JournalFootprint& journal) const {
  if (journal.copy_bytes == 0) return 0;
  const std::uint64_t own =
      std::min(journal.copy_bytes,
               (journal.copy_bytes * account.shards / budgets_.size()) + journal.piece_bytes);
  return own + (accounts_.size() > 2 ? 2 * journal.copy_bytes : 0) +
         (account.shards * journal.bytes_per_shard);
}

void CreditBook::expect_journal(JournalFootprint journal) {
  journal_ = journal;
  if (journal.copy_bytes < covered_journal_.copy_bytes) covered_journal_ = journal;
}

void CreditBook::pledge(const std::vector<std::uint64_t>& bytes, Done heard) {
  for (protocol::ShardIndex shard = 0; shard < bytes.size(); ++shard)
    budgets_[shard].issued += bytes[shard];
  announce(std::move(heard));
}

void CreditBook::announce(Done heard) {
  for (auto& [server, account] : accounts_) account.lapsed = true;
  covers_.push_back({.aim = Cover::Aim::kAnnounce,
                     .reply = [heard = std::move(heard)](const auto& error, bool) { heard(error); },
                     .since = context_.now,
                     .deadline = context_.deadline()});
}

void CreditBook::cover(bool may_wait, Reply<bool> reply) {
  ++open_covers_;
  const bool has_loan =
      std::ranges::any_of(accounts_, [](const auto& entry) { return entry.second.lends; });
  covers_.push_back({.aim = may_wait ? Cover::Aim::kCover : Cover::Aim::kCoverInHaste,
                     .reply = std::move(reply),
                     .since = context_.now,
                     .deadline = context_.deadline(),
                     .may_wait_in_line = may_wait && !has_loan});
}

void CreditBook::end_cover() {
  open_covers_ = std::max(open_covers_ - 1, 0);
  if (open_covers_ != 0) return;
  for (auto& [server, account] : accounts_) {
    account.overclaimed = std::exchange(account.lends, false) || account.overclaimed;
    account.loan_wait.reset();
  }
  covers_.remove_if([](const Cover& cover) { return cover.aim != Cover::Aim::kAnnounce; });
}

void CreditBook::borrow(protocol::ServerId server, Account& account, std::uint64_t bytes) {
  links_.request(server, protocol::ClaimCredit{protocol::kLoanMark + bytes},
                 [this, server](const auto* reply) { on_loan(server, reply); });
  account.lends = account.lapsed = true;
  account.loan_is_bought = false;
  account.borrow_at = context_.now + kPauseInLine;
}

void CreditBook::on_loan(protocol::ServerId server, const protocol::DataReply::Body* reply) {
  const auto found = accounts_.find(server);
  if (found == accounts_.end() || !found->second.lends) return;
  Account& account = found->second;
  const auto before = std::exchange(account.loan_wait, std::nullopt);
  if (const auto* refusal = answer_in<protocol::Refusal>(reply))
    account.loan_wait = protocol::decode<protocol::LoanWait>(refusal->reason);
  // Only a line that stands still runs out the timeout.
  if (before && (account.loan_wait ? account.loan_wait->heaps_ahead < before->heaps_ahead
                                   : reply != nullptr)) {
    for (Cover& cover : covers_) cover.deadline = context_.deadline();
  }
  const auto* grant = answer_in<protocol::CreditGrant>(reply);
  account.loan_is_bought = grant != nullptr && !grant->is_short;
}

CreditBook::Backing CreditBook::pursue(Cover& cover, protocol::ServerId server, Account& account,
                                       bool may_borrow) {
  if (cover.aim == Cover::Aim::kAnnounce) {
    if (account.waived) return Backing::kWaived;
    return account.lapsed || account.asking ? Backing::kAwaited : Backing::kBacked;
  }
  if (account.balance < account.issued && (account.scarce || account.waived)) reclaim_on(server);
  if (account.balance >= account.issued && !account.overclaimed) return Backing::kBacked;
  if (account.waived) return Backing::kWaived;
  if (account.asking || account.overclaimed) return Backing::kAwaited;
  if (account.refused_ask < cover.since) {
    account.lapsed =
        account.lapsed || account.asked_at < cover.since || context_.due(account.plead_at);
    return Backing::kAwaited;
  }
  if (!may_borrow || !links_.ready(server)) return Backing::kAwaited;
  if (account.loan_wait ? !cover.may_wait_in_line : cover.claims[server]++ >= kClaimsForALoan)
    return Backing::kRefused;
  if (!account.loan_wait || context_.due(account.borrow_at))
    borrow(server, account, account.issued);
  return Backing::kAwaited;
}

bool CreditBook::try_finish(Cover& cover) {
  const auto fail = [&](std::exception_ptr error) {
    cover.reply(std::move(error), false);
    return true;
  };
  const auto what = [this] {
    return fmt::format("cannot get room for a group's journal or a sort in heap '{}'",
                       context_.record.name);
  };
  bool is_backed = false;
  bool is_borrowed = false;
  bool is_in_line = false;
  Instant awaited_since = Instant::max();
  for (auto& [server, account] : accounts_) {
    const Backing backing = pursue(cover, server, account, awaited_since == Instant::max());
    if (backing == Backing::kRefused) {
      return fail(make_error<PoolFull>(
          what() + ": the pool is full; write less at once, free some objects, or add a server"));
    }
    if (backing == Backing::kAwaited)
      awaited_since =
          std::min({awaited_since, cover.since, account.asking ? account.asked_at : cover.since});
    is_backed = is_backed || backing == Backing::kBacked;
    is_borrowed = is_borrowed || account.lends;
    is_in_line = is_in_line || account.loan_wait;
  }
  const bool is_awaited = awaited_since != Instant::max();
  if (is_backed && !is_awaited) {
    if (cover.aim != Cover::Aim::kAnnounce) covered_journal_ = journal_;
    cover.reply(nullptr, is_borrowed);
    return true;
  }
  const bool is_late = cover.aim == Cover::Aim::kCoverInHaste
                           ? !is_awaited || context_.due(awaited_since + kHastyCoverTime)
                           : context_.has_passed(cover.deadline);
  if (is_late && is_in_line) {
    return fail(make_error<Unavailable>(
        fmt::format("{} within {}: the pool is full, and another heap keeps the room that it "
                    "lends; nothing is lost, so try again, free some objects, or add a server",
                    what(), format_duration(context_.timeout))));
  }
  return is_late && fail(links_.unavailable(what()));
}

}  // namespace farheap::client
