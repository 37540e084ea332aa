// The part of CreditBook that covers writes whose room soon comes back: journals and rewrites.
//
// What the pool will not sell for those, a server lends from its room for repairs. A loan is credit
// like any other to the server, so it lends no room twice. Nothing else is issued from a server
// while it lends, and all that is spare there is returned afterwards.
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

}  // namespace

// A server holds the pieces of its own shards, and may get every twin and every share. A heap on
// one pair of servers writes neither of those.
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
  covers_.push_back({.aim = may_wait ? Cover::Aim::kCover : Cover::Aim::kCoverInHaste,
                     .reply = std::move(reply),
                     .since = context_.now,
                     .deadline = context_.deadline()});
}

void CreditBook::end_cover() {
  open_covers_ = std::max(open_covers_ - 1, 0);
  if (open_covers_ != 0) return;
  for (auto& [server, account] : accounts_)
    account.overclaimed = std::exchange(account.lends, false) || account.overclaimed;
}

CreditBook::Backing CreditBook::pursue(Cover& cover, protocol::ServerId server, Account& account) {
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
  if (!links_.ready(server)) return Backing::kAwaited;
  if (cover.claims[server]++ >= kClaimsForALoan) return Backing::kRefused;
  links_.request(server, protocol::ClaimCredit{account.issued}, [](const auto*) {});
  account.lends = account.lapsed = true;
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
  Instant awaited_since = Instant::max();
  for (auto& [server, account] : accounts_) {
    const Backing backing = pursue(cover, server, account);
    if (backing == Backing::kRefused) {
      return fail(make_error<PoolFull>(
          what() + ": the pool is full; write less at once, free some objects, or add a server"));
    }
    if (backing == Backing::kAwaited)
      awaited_since =
          std::min({awaited_since, cover.since, account.asking ? account.asked_at : cover.since});
    is_backed = is_backed || backing == Backing::kBacked;
    is_borrowed = is_borrowed || account.lends;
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
  return is_late && fail(links_.unavailable(what()));
}

}  // namespace farheap::client
