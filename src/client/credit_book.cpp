#include "client/credit_book.hpp"

#include <algorithm>
#include <limits>
#include <utility>

namespace farheap::client {
namespace {

using namespace std::chrono_literals;
using protocol::ServerId;
using protocol::ShardIndex;

/// With 64 shards, two copies and as much again to refill from, an idle heap's purses take 512 KiB.
constexpr std::uint64_t kLeastTargetBytes = std::uint64_t{2} << 10;
constexpr std::uint64_t kMostTargetBytes = std::uint64_t{1} << 20;
constexpr std::uint64_t kFullReserveBytes = std::uint64_t{4} << 20;
constexpr Duration kReserveDeniedFor = 10s;
constexpr Duration kShrinkInterval = 500ms;
/// After a recall, idle purses shrink to nothing for this long.
constexpr Duration kThriftyFor = 60s;
/// After a server has given less than was wanted, only a waiting allocation asks again sooner.
constexpr Duration kPauseWhenShort = 5ms;
constexpr Duration kPauseWhenRefused = 20ms;
/// Both double while the server gives nothing more, up to these.
constexpr Duration kLongestAskPause = 1s;
constexpr Duration kLongestPlea = 400ms;

}  // namespace

void CreditBook::follow_record() {
  const bool first = purse_ == nullptr;
  if (first) {
    purse_ = std::make_unique<Purse>(context_.shard_count(), on_low_);
    budgets_.resize(context_.shard_count());
  }
  std::map<ServerId, Account> former = std::exchange(accounts_, {});
  for (ShardIndex shard = 0; shard < budgets_.size(); ++shard) {
    if (first) set_target(shard, kLeastTargetBytes);
    const auto before = std::exchange(budgets_[shard].accounts, {});
    for (const protocol::Member& member : context_.record.shards[shard].members) {
      accounts_.insert(former.extract(member.server));
      budgets_[shard].accounts.emplace_back(member.server, &accounts_[member.server]);
      if (std::ranges::count(before, member.server, [](const auto& one) { return one.first; }) ==
          0) {
        accounts_[member.server].claim_due = true;
      }
    }
  }
}

bool CreditBook::awaits_first_grant() const {
  return std::ranges::any_of(accounts_, [](const auto& entry) {
    return !entry.second.waived && entry.second.answered_at == Instant();
  });
}

void CreditBook::plead_soon(ShardIndex shard) {
  for (const auto& [server, account] : budgets_[shard].accounts) {
    account->plead_at = std::min(account->plead_at, account->answered_at + kPauseWhenRefused);
  }
}

void CreditBook::charge(ShardIndex shard, std::uint64_t bytes, Done done, ChargeName name) {
  plead_soon(shard);  // Only a plea that is being repeated backs off.
  waiters_.push_back(
      {shard, bytes, std::move(done), context_.now, context_.deadline(), context_.now});
  waiters_.back().name = name;
}

void CreditBook::hurry(ChargeName name) {
  for (Waiter& waiter : waiters_) {
    if (waiter.name == name && !waiter.is_hurried()) waiter.hurried_since = context_.now;
  }
}

// One stays for each shard, so that the pool is asked to make room however soon callers give up.
void CreditBook::withdraw(ChargeName name) {
  const auto waiter = std::ranges::find_if(
      waiters_, [&](const Waiter& each) { return each.name == name && each.done; });
  if (waiter == waiters_.end()) return;
  const bool another_stays = std::ranges::any_of(
      waiters_, [&](const Waiter& each) { return each.shard == waiter->shard && !each.done; });
  const Done done = std::exchange(waiter->done, nullptr);
  waiter->name = nullptr;
  const std::exception_ptr error =
      waiter->is_hurried() ? explain_hurry(*waiter) : links_.unavailable("cannot allocate");
  if (another_stays) waiters_.erase(waiter);
  done(error);
}

void CreditBook::settle(ShardIndex shard, std::uint64_t charged_bytes) {
  budgets_[shard].issued -= std::min(budgets_[shard].issued, charged_bytes);
  for (const auto& [server, account] : budgets_[shard].accounts) {
    if (account->claimed == 0 || charged_bytes == 0) continue;
    account->claimed -= std::min(account->claimed, charged_bytes);
    account->overclaimed = account->overclaimed || account->scarce;
  }
}

void CreditBook::on_balance(ServerId server, const protocol::Balance& balance) {
  const auto found = accounts_.find(server);
  if (found == accounts_.end()) return;
  // A request to lower the credit may still be on its way.
  found->second.balance = std::min(balance.credit_bytes, found->second.wanted);
  found->second.used = balance.used_bytes;
  std::uint64_t used = 0;
  for (const auto& [id, account] : accounts_) used += account.used;
  pool_bytes_.store(used, std::memory_order_relaxed);
}

void CreditBook::advance(bool settled) {
  purse_->rearm();
  if (std::exchange(context_.credit_recalled, false)) {
    give_back();
    if (recalled_) recalled_();
  }
  if (context_.due(shrink_at_)) shrink_idle_targets();
  tally();
  covers_.remove_if([&](Cover& cover) { return try_finish(cover); });
  waiters_.remove_if([&](Waiter& waiter) { return try_finish(waiter, settled); });
  for (ShardIndex shard = 0; shard < budgets_.size(); ++shard) refill(shard);
  for (auto& [server, account] : accounts_) ask_if_needed(server, account);
  context_.due(shrink_at_);
}

void CreditBook::tally() {
  for (auto& [server, account] : accounts_) {
    // Its writes will go to its replacement, which the pool's repair headroom pays for.
    account.waived = links_.unreachable(server);
    account.uncounted = account.waived && !links_.leader_knows_of(server);
    account.issued = 0;
    account.in_purse = 0;
    account.shards = 0;
    account.targets = 0;
    account.awaited = 0;
    account.first_awaited = 0;
    account.set_aside = 0;
  }
  for (ShardIndex shard = 0; shard < budgets_.size(); ++shard) {
    Budget& budget = budgets_[shard];
    const auto is_owed = [](const auto& entry) {
      return entry.second->claim_due || entry.second->claiming;
    };
    if (budget.unbacked > 0) {
      budget.unbacked = std::ranges::any_of(budget.accounts, is_owed)
                            ? std::min(budget.unbacked, budget.issued)
                            : 0;
    }
    const std::uint64_t in_purse = purse_->balance(shard);
    for (const auto& [server, account] : budget.accounts) {
      account->issued += budget.issued + budget.unbacked;
      account->in_purse += in_purse;
      ++account->shards;
      account->targets += budget.target;
    }
  }
  for (auto& [server, account] : accounts_) {
    account.issued += journal_bytes_on(account, journal_);
    if (account.claim_due || account.claiming) continue;
    account.unlanded_share =
        account.balance >= account.issued
            ? 1
            : static_cast<double>(account.balance) / static_cast<double>(account.issued);
  }
}

std::uint64_t CreditBook::price(const Budget& budget, std::uint64_t bytes) {
  const auto is_uncounted = [](const auto& entry) { return entry.second->uncounted; };
  return std::ranges::any_of(budget.accounts, is_uncounted) ? 2 * bytes : bytes;
}

std::uint64_t CreditBook::available(const Budget& budget) {
  constexpr auto kUnbacked = std::numeric_limits<std::uint64_t>::max();
  std::uint64_t least = kUnbacked;
  for (const auto& [server, account] : budget.accounts) {
    if (!account->waived) least = std::min(least, account->spare());
  }
  return least == kUnbacked ? 0 : least / price(budget, 1);
}

void CreditBook::issue(Budget& budget, std::uint64_t bytes, std::uint64_t cost) {
  budget.issued += bytes;
  budget.unbacked += cost - bytes;
  for (const auto& [server, account] : budget.accounts) {
    account->issued += cost;
    account->claim_due = account->claim_due || account->waived;
  }
}

void CreditBook::reclaim(ShardIndex shard) {
  Budget& budget = budgets_[shard];
  const std::uint64_t bytes = std::min(purse_->take_all(shard), budget.issued);
  budget.issued -= bytes;
  budget.filled = false;
  for (const auto& [server, account] : budget.accounts) {
    account->issued -= std::min(account->issued, bytes);
    account->in_purse -= std::min(account->in_purse, bytes);
  }
}

void CreditBook::reclaim_on(ServerId server) {
  for (ShardIndex shard = 0; shard < budgets_.size(); ++shard) {
    if (context_.record.shards[shard].find_member(server) != nullptr) reclaim(shard);
  }
}

void CreditBook::set_target(ShardIndex shard, std::uint64_t bytes) {
  const std::uint64_t least = context_.now < thrifty_until_ ? 0 : kLeastTargetBytes;
  budgets_[shard].target = std::clamp(bytes, least, kMostTargetBytes);
  purse_->set_low_mark(shard, budgets_[shard].target / 2);
  if (bytes > least) shrink_at_ = std::min(shrink_at_, context_.now + kShrinkInterval);
}

// When a server is short, the first shards to be refilled must not take all that it gave.
std::uint64_t CreditBook::fair_share(const Budget& budget) {
  std::uint64_t share = kMostTargetBytes;
  for (const auto& [server, account] : budget.accounts) {
    if (!account->scarce || account->waived) continue;
    share = std::min(share, (account->spare() + account->in_purse) / account->shards);
  }
  return share;
}

void CreditBook::refill(ShardIndex shard) {
  Budget& budget = budgets_[shard];
  std::uint64_t balance = purse_->balance(shard);
  const std::uint64_t missed = purse_->take_missed(shard);
  if (missed > 0 || (budget.filled && balance < budget.target / 2)) {
    set_target(shard, std::max(2 * budget.target, 4 * missed));
    budget.busy = true;
  }
  const std::uint64_t level = std::min(budget.target, fair_share(budget));
  if (balance > 2 * level) {
    reclaim(shard);
    balance = 0;
  }
  if (2 * balance >= level) return;

  const bool awaited = std::ranges::any_of(
      budget.accounts, [](const auto& entry) { return entry.second->awaited > 0; });
  const std::uint64_t bytes = awaited ? 0 : std::min(level - balance, available(budget));
  budget.filled = balance + bytes == budget.target;
  issue(budget, bytes, price(budget, bytes));
  for (const auto& [server, account] : budget.accounts) account->in_purse += bytes;
  purse_->add(shard, bytes);
}

void CreditBook::shrink_idle_targets() {
  shrink_at_ = Instant::max();
  for (ShardIndex shard = 0; shard < budgets_.size(); ++shard) {
    Budget& budget = budgets_[shard];
    set_target(shard, std::exchange(budget.busy, false) ? budget.target : budget.target / 8);
  }
}

// The purses grow again only as they are used, so an idle heap then holds nothing.
void CreditBook::give_back() {
  thrifty_until_ = context_.now + kThriftyFor;
  for (ShardIndex shard = 0; shard < budgets_.size(); ++shard) {
    reclaim(shard);
    set_target(shard, 0);
  }
  for (auto& [server, account] : accounts_) deny_full_reserve(account, kThriftyFor);
}

void CreditBook::deny_full_reserve(Account& account, Duration time) const {
  account.full_reserve = Account::FullReserve::kDenied;
  account.denied_until = context_.now + time;
  account.reserve = 0;
}

// A lesser reserve is a part of what is kept to refill the purses, and so costs nothing more.
void CreditBook::size_reserve(Account& account, const protocol::AskCredit& request,
                              const protocol::CreditGrant& grant) {
  using enum Account::FullReserve;
  const std::uint64_t granted = grant.balance.credit_bytes;
  if (account.full_reserve == kDenied) {
    if (!grant.is_short && context_.now >= account.denied_until) account.full_reserve = kWanted;
  } else if (granted < account.wanted || (account.full_reserve == kWanted && grant.is_short)) {
    deny_full_reserve(account, kReserveDeniedFor);
  } else {
    account.full_reserve = kHeld;
  }
  const std::uint64_t beyond_need = granted - std::min(granted, request.needed_bytes);
  account.reserve = account.full_reserve == kHeld
                        ? kFullReserveBytes
                        : std::min({kFullReserveBytes, account.targets / 4, beyond_need / 8});
}

// Unless the pool knows where unsaved writes are going to land, it sells their room again.
void CreditBook::claim_if_needed(ServerId server, Account& account) {
  if (account.waived || !std::exchange(account.claim_due, false)) return;
  double bytes = 0;
  for (const Budget& budget : budgets_) {
    // Writes in flight are issued too, but those that have landed need no credit. What is left of
    // a reachable member's balance shows how much has yet to land.
    bool is_member = false;
    double to_land = 0;
    for (const auto& [id, other] : budget.accounts) {
      is_member = is_member || id == server;
      if (!other->waived) to_land = std::max(to_land, other->unlanded_share);
    }
    if (is_member) bytes += static_cast<double>(budget.issued) * to_land;
  }
  if (bytes < 1) return;
  links_.request(server, protocol::ClaimCredit{static_cast<std::uint64_t>(bytes)},
                 [](const auto*) {});
  account.claiming = true;
  account.claimed = static_cast<std::uint64_t>(bytes);
  account.lapsed = true;  // So that the balance is asked for at once.
}

// A claim may have covered writes that had landed already. Once they are saved, that would be
// credit that the pool never sold. So where credit is short, all that is spare is returned and
// bought again. So is the room for a journal that has yet to be covered.
void CreditBook::return_overclaim(ServerId server, Account& account) {
  account.asking = true;
  const std::uint64_t uncovered =
      journal_bytes_on(account, journal_) - journal_bytes_on(account, covered_journal_);
  account.wanted = account.issued - std::min(account.issued, uncovered);
  account.balance = std::min(account.balance, account.wanted);
  links_.request(server, protocol::AskCredit{0, account.wanted}, [this, server](const auto*) {
    if (const auto found = accounts_.find(server); found != accounts_.end())
      found->second.asking = false;
  });
  account.overclaimed = false;
  account.lapsed = true;
}

void CreditBook::ask_if_needed(ServerId server, Account& account) {
  if (!links_.ready(server)) account.lapsed = account.claim_due = true;
  if (account.asking || !links_.ready(server)) return;
  if (account.overclaimed && !account.claim_due) return return_overclaim(server, account);
  claim_if_needed(server, account);
  // A server that cannot meet the need gives little, so waiters make their case one at a time.
  const std::uint64_t needed =
      account.issued - std::min(account.issued, account.in_purse) + account.first_awaited;
  const std::uint64_t wanted = account.issued + account.awaited + account.targets +
                               std::min(account.set_aside, account.spare());
  const std::uint64_t with_reserve =
      wanted + (account.full_reserve == Account::FullReserve::kDenied ? 0 : kFullReserveBytes);
  const bool awaited = account.awaited > 0 && context_.due(account.plead_at);
  // Only a heap that is spending is woken to ask again. An idle one, which its heartbeat wakes
  // anyway, soon gives up.
  const bool low = account.balance + account.targets / 2 < with_reserve &&
                   (account.targets > account.shards * kLeastTargetBytes
                        ? context_.due(account.ask_at)
                        : account.ask_at <= context_.now && account.pause < kLongestAskPause);
  const bool surplus = account.wanted > with_reserve + account.targets;
  if (!account.lapsed && !awaited && !low && !surplus) return;

  account.asking = true;
  account.lapsed = false;
  account.asked_at = context_.now;
  account.wanted = with_reserve;
  account.balance = std::min(account.balance, with_reserve);
  const protocol::AskCredit request{needed, wanted};
  links_.request(server, protocol::AskCredit{needed, with_reserve},
                 [this, server, request, asked = context_.now](const auto* reply) {
                   on_grant(server, request, asked, answer_in<protocol::CreditGrant>(reply));
                 });
}

void CreditBook::on_grant(ServerId server, const protocol::AskCredit& request, Instant asked,
                          const protocol::CreditGrant* grant) {
  const auto found = accounts_.find(server);
  if (found == accounts_.end()) return;
  Account& account = found->second;
  account.asking = account.claiming = false;
  account.answered_at = context_.now;
  const std::uint64_t granted = grant == nullptr ? 0 : grant->balance.credit_bytes;
  account.scarce = granted < request.wanted_bytes;
  // Each answer wakes the session, which then asks its other servers. With fixed pauses, that goes
  // round for ever once the answers are slow, and thousands of heaps keep them slow.
  const bool fruitless = account.scarce && granted <= account.balance;
  account.pause = fruitless ? std::min(2 * account.pause, kLongestAskPause) : Duration{};
  account.pause = std::max({account.pause, kPauseWhenShort, context_.now - asked});
  if (account.scarce) account.ask_at = context_.now + account.pause;
  if (granted < request.needed_bytes) {
    account.plead_at = context_.now + std::clamp(account.pause, kPauseWhenRefused, kLongestPlea);
  }
  if (grant == nullptr) return;
  account.refused_ask = granted < request.needed_bytes ? asked : Instant::min();
  size_reserve(account, request, *grant);
  on_balance(server, grant->balance);
}

void CreditBook::return_unused(Done heard) {
  give_back();
  announce(std::move(heard));
}

void CreditBook::return_all() {
  for (const auto& [server, account] : accounts_) {
    if (links_.ready(server)) links_.request(server, protocol::AskCredit{}, [](const auto*) {});
  }
}

void CreditBook::fail_all(const std::exception_ptr& error) {
  recalled_ = nullptr;
  for (ShardIndex shard = 0; shard < budgets_.size(); ++shard) reclaim(shard);
  for (const Cover& cover : std::exchange(covers_, {})) cover.reply(error, false);
  for (const Waiter& waiter : std::exchange(waiters_, {})) {
    if (waiter.done) waiter.done(error);
  }
}

}  // namespace farheap::client
