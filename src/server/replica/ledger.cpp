#include "server/replica/ledger.hpp"

#include <algorithm>
#include <mutex>
#include <utility>

#include "base/check.hpp"

namespace farheap::server {
namespace {

// Beyond what it needs, one owner gets at most this fraction of the room, so others find some.
constexpr std::int64_t kSpareShareDivisor = 8;
// A filling member takes writes before it has given credit, so a little excess is honest.
constexpr std::int64_t kOverdraftDivisor = 64;
// This share of the unused capacity absorbs overhead too, so a server with room reports none.
constexpr std::int64_t kUnusedShareDivisor = 8;
// Of the memory of a server with flash. The rest holds new values until they have spilled.
constexpr std::int64_t kSoldPercent = 90;

/// What the allowance of a tenant or a heap has left, if it has one.
template <class Key>
std::int64_t room_under(const std::map<Key, std::int64_t>& limits, const Key& key,
                        const Ledger::Totals& totals) {
  const auto limit = limits.find(key);
  return limit == limits.end() ? INT64_MAX
                               : limit->second - totals.used_bytes - totals.credit_bytes;
}

std::int64_t capped(std::uint64_t bytes) {
  return static_cast<std::int64_t>(std::min<std::uint64_t>(bytes, INT64_MAX / 4));
}

protocol::Balance balance_of(const Ledger::Totals& totals) {
  return {.credit_bytes = static_cast<std::uint64_t>(totals.credit_bytes),
          .used_bytes = static_cast<std::uint64_t>(std::max<std::int64_t>(totals.used_bytes, 0))};
}

}  // namespace

Ledger::Ledger(Store& store, std::uint64_t capacity_bytes)
    : store_(store),
      capacity_bytes_(capped(capacity_bytes)),
      margin_bytes_(capped(store.budget().plan().held_bytes) -
                    capped(store.flash() != nullptr ? store.flash()->options().memory_bytes
                                                    : capacity_bytes)),
      limit_bytes_(capacity_bytes_) {}

Ledger::Account Ledger::open(const std::string& tenant, protocol::HeapId heap) {
  const std::lock_guard hold(lock_);
  return {.tenant_totals = &tenant_totals_[tenant], .tenant = tenant, .heap = heap};
}

void Ledger::allow(const protocol::Allowance& allowance) {
  const std::lock_guard hold(lock_);
  limit_bytes_ = std::min(capped(allowance.limit_bytes), capacity_bytes_);
  awaits_allowance_ = false;
  tenant_limits_.clear();
  for (const auto& [tenant, bytes] : allowance.tenants) tenant_limits_[tenant] = capped(bytes);
  heap_limits_.clear();
  for (const auto& [heap, bytes] : allowance.heap_limit_bytes) heap_limits_[heap] = capped(bytes);
  ended_owners_ = allowance.ended_owners;
  leader_counts_drops_ = allowance.counted_drops.has_value();
  std::erase_if(drops_, [&](const Drop& drop) {
    return drop.number <= allowance.counted_drops.value_or(UINT64_MAX);
  });
  for (const Drop& drop : drops_) lower_limits(drop);
}

void Ledger::lower_limits(const Drop& drop) {
  const auto lower = [&](std::int64_t& limit) { limit -= std::min(limit, drop.bytes); };
  lower(limit_bytes_);
  if (const auto limit = tenant_limits_.find(drop.tenant); limit != tenant_limits_.end())
    lower(limit->second);
  if (const auto limit = heap_limits_.find(drop.heap); limit != heap_limits_.end())
    lower(limit->second);
}

protocol::CreditGrant Ledger::ask(Account& account, const protocol::AskCredit& request) {
  const std::lock_guard hold(lock_);
  const std::int64_t held = account.totals.credit_bytes;
  const std::int64_t needed = capped(request.needed_bytes);
  account.wanted_bytes = std::max(capped(request.wanted_bytes), needed);
  if (needed == 0) loans_.leave(account.heap);

  std::int64_t room = limit_bytes_ - committed_bytes();
  // What is sold absorbs no overhead.
  const std::int64_t absorbed = std::max<std::int64_t>(slack(), 0);
  if (room > absorbed * kUnusedShareDivisor) {
    room = std::max((room + absorbed) / (kUnusedShareDivisor + 1) * kUnusedShareDivisor,
                    room + std::min<std::int64_t>(firm_slack() + overhead(), 0));
  }
  if (store_.flash() != nullptr) room = std::min(room, unsold_memory_bytes());
  const std::int64_t quota_room =
      room_under(tenant_limits_, account.tenant, *account.tenant_totals);
  const std::int64_t others_credit =
      (quota_room < room ? *account.tenant_totals : totals_).credit_bytes - held;
  room = std::min({room, quota_room, room_under(heap_limits_, account.heap, account.totals)});
  if (awaits_allowance_) room = std::min<std::int64_t>(room, 0);
  if (room > 0) account.debt_bytes = 0;
  const std::int64_t available = held + room;
  const std::int64_t met = needed <= available ? needed : 0;
  const std::int64_t credit = std::max(held, met + ((available - met) / kSpareShareDivisor));
  book(account, 0, std::min(credit, account.wanted_bytes));
  return {.balance = balance_of(account.totals),
          .is_short = others_credit + account.wanted_bytes > available / kSpareShareDivisor};
}

void Ledger::claim(Account& account, std::uint64_t bytes) {
  const std::lock_guard hold(lock_);
  const std::int64_t held = account.totals.credit_bytes;
  const std::int64_t credit = std::min(capped(bytes), held + capacity_bytes_ - committed_bytes());
  account.wanted_bytes = std::max(account.wanted_bytes, credit);
  book(account, 0, std::max(held, credit));
}

LoanAnswer Ledger::lend(Account& account, std::uint64_t bytes, Instant now) {
  const std::lock_guard hold(lock_);
  const std::int64_t credit = capped(bytes);
  if (credit > account.totals.credit_bytes) {
    const LoanLine::Answer answer = loans_.ask(account.heap, credit - account.totals.credit_bytes,
                                               capacity_bytes_ - committed_bytes(), now);
    if (answer.wait) return *answer.wait;
    if (answer.is_lent) {
      account.wanted_bytes = std::max(account.wanted_bytes, credit);
      book(account, 0, credit);
    }
  }
  const std::int64_t room =
      std::min({limit_bytes_ - committed_bytes(),
                room_under(tenant_limits_, account.tenant, *account.tenant_totals),
                room_under(heap_limits_, account.heap, account.totals)});
  return protocol::CreditGrant{.balance = balance_of(account.totals), .is_short = room <= 0};
}

void Ledger::leave_loan_line(const Account& account) {
  const std::lock_guard hold(lock_);
  loans_.leave(account.heap);
}

protocol::Balance Ledger::spend(Account& account, std::int64_t growth_bytes,
                                std::int64_t price_bytes) {
  const std::lock_guard hold(lock_);
  const std::int64_t left = account.totals.credit_bytes - account.debt_bytes - growth_bytes;
  account.debt_bytes = std::max<std::int64_t>(-left, 0);
  const std::int64_t held = account.totals.credit_bytes;
  book(account, growth_bytes, std::clamp<std::int64_t>(left, 0, account.wanted_bytes));
  // What was freed may have been on flash.
  if (store_.flash() != nullptr) {
    const std::int64_t credit = account.totals.credit_bytes;
    const std::int64_t backed = credit + std::min<std::int64_t>(unsold_memory_bytes(), 0);
    book(account, 0, std::min(credit, std::max<std::int64_t>({backed, held - price_bytes, 0})));
  }
  return balance_of(account.totals);
}

void Ledger::adjust(Account& account, std::int64_t growth_bytes) {
  const std::lock_guard hold(lock_);
  book(account, growth_bytes, account.totals.credit_bytes);
}

void Ledger::drop(Account& account, std::int64_t bytes) {
  if (bytes == 0) return;
  Drop drop{0, account.tenant, account.heap, bytes};
  const std::lock_guard hold(lock_);
  book(account, -bytes, account.totals.credit_bytes);
  drop.number = ++drop_count_;
  if (leader_counts_drops_) lower_limits(drops_.emplace_back(std::move(drop)));
}

std::uint64_t Ledger::drop_count() {
  const std::lock_guard hold(lock_);
  return drop_count_;
}

bool Ledger::has_ended(const Account& account, protocol::Epoch owner_epoch) {
  const std::lock_guard hold(lock_);
  const auto listed = ended_owners_.find(account.heap);
  return listed != ended_owners_.end() && listed->second == owner_epoch;
}

void Ledger::cancel_credit(Account& account) {
  const std::lock_guard hold(lock_);
  account.wanted_bytes = 0;
  loans_.leave(account.heap);
  book(account, 0, 0);
}

void Ledger::pass_on_credit(Account& from, Account& to) {
  const std::lock_guard hold(lock_);
  to.wanted_bytes = to.totals.credit_bytes + from.totals.credit_bytes;
  book(to, 0, to.wanted_bytes);
  book(from, 0, 0);
}

protocol::Balance Ledger::balance(const Account& account) {
  const std::lock_guard hold(lock_);
  return balance_of(account.totals);
}

protocol::Balance Ledger::server_balance() {
  const std::lock_guard hold(lock_);
  // A loan counts as credit however it is spent. It comes back only once its heap has saved, so it
  // must not keep the leader from giving that heap's shards a second member.
  const std::int64_t lent = std::clamp<std::int64_t>(totals_.used_bytes, 0, loans_.lent_bytes());
  const std::int64_t passing = lent + kept_in_margin();
  return balance_of(
      {totals_.used_bytes + store_.kept_bytes() + overhead() + refused_bytes_ - passing,
       totals_.credit_bytes + passing});
}

bool Ledger::has_loan_out() {
  const std::lock_guard hold(lock_);
  return loans_.lent_bytes() > 0;
}

bool Ledger::has_room_to_repair() {
  const std::lock_guard hold(lock_);
  // A borrower's overwrites take room in a copy that is being filled.
  return committed_bytes() + (loans_.lent_bytes() / 2) < capacity_bytes_ + kept_in_margin();
}

bool Ledger::is_mostly_empty() {
  const std::lock_guard hold(lock_);
  return committed_bytes() < capacity_bytes_ / 4;
}

bool Ledger::has_room_to_keep() {
  const std::lock_guard hold(lock_);
  return capped(store_.discarded_bytes()) < capacity_bytes_ - committed_bytes();
}

std::optional<std::uint64_t> Ledger::overload_bytes() {
  const std::lock_guard hold(lock_);
  const bool fits = totals_.used_bytes <= capacity_bytes_ + (capacity_bytes_ / kOverdraftDivisor) +
                                              (margin_bytes_ / 8) ||
                    store_.budget().room_to_hold() > margin_bytes_ / 2;
  return fits ? std::nullopt : std::optional<std::uint64_t>(totals_.used_bytes);
}

bool Ledger::needs_lent_room() {
  const std::int64_t lent = store_.lent_bytes();
  const std::lock_guard hold(lock_);
  return lent > 0 && lent > (capacity_bytes_ - committed_bytes()) / 4 * 3;
}

Ledger::Strain Ledger::strain(bool filling) {
  const std::lock_guard hold(lock_);
  const std::int64_t left =
      capacity_bytes_ + (capacity_bytes_ / kOverdraftDivisor) - totals_.used_bytes;
  // Other workers are given the same room at the same time. Past the slack, what is kept counts as
  // used, and may take what the server could still sell. Old values outlast an owner's crash, so
  // they get none of the unused capacity, which a repair may need.
  const std::int64_t spare = slack();
  const std::int64_t unsold = limit_bytes_ - committed_bytes() + overhead();
  const std::int64_t firm = firm_slack();
  const std::int64_t undo_bytes = std::min(firm, firm / 2) + std::max<std::int64_t>(unsold, 0);
  return {.growth_bytes = left < 0 ? 0 : std::max(left, capped(kLargeBufferBytes)),
          .crowded = overhead() > 0 && committed_bytes() >= limit_bytes_,
          .undo_bytes = undo_bytes,
          .has_room_for_tombstones =
              (filling ? -firm : -spare) < std::max<std::int64_t>(unsold / 2, 0)};
}

bool Ledger::has_ample_room_for_tombstones() {
  const std::lock_guard hold(lock_);
  const std::int64_t unsold = limit_bytes_ - committed_bytes() + overhead();
  return (margin_bytes_ / 8) - firm_slack() < std::max<std::int64_t>(unsold / 4, 0);
}

std::uint64_t Ledger::overhead_bytes() {
  const std::lock_guard hold(lock_);
  return overhead();
}

void Ledger::book(Account& account, std::int64_t used_change, std::int64_t credit) {
  FARHEAP_CHECK(credit >= 0);
  const std::int64_t credit_change = credit - account.totals.credit_bytes;
  for (Totals* totals : {&account.totals, account.tenant_totals, &totals_}) {
    totals->used_bytes += used_change;
    totals->credit_bytes += credit_change;
  }
}

std::int64_t Ledger::committed_bytes() const {
  return totals_.used_bytes + totals_.credit_bytes + capped(store_.discarded_bytes()) + overhead() +
         refused_bytes_;
}

// A survivor of three servers is given half as much again.
std::int64_t Ledger::kept_in_margin() const {
  return std::max<std::int64_t>(
      std::min({store_.kept_bytes(), firm_slack() * 3 / 2, committed_bytes() - limit_bytes_}), 0);
}

std::int64_t Ledger::overhead() const {
  return std::max<std::int64_t>(
      {-slack(), std::min(kept_for_silent_bytes_.load(), -firm_slack()), 0});
}

std::int64_t Ledger::unspillable_bytes() const {
  const std::uint64_t spillable =
      std::min(store_.total(&LaneFlash::spillable_bytes) + store_.total(&LaneFlash::small_bytes),
               store_.flash()->room_bytes());
  return capped(store_.compacted_bytes()) - capped(spillable) - expected_bytes_ -
         (margin_bytes_ / 2);
}

std::int64_t Ledger::unsold_memory_bytes() const {
  return sold_memory_bytes() - unspillable_bytes() - totals_.credit_bytes;
}

std::int64_t Ledger::sold_memory_bytes() const {
  const std::int64_t memory_bytes = capped(store_.flash()->options().memory_bytes);
  return memory_bytes >= capacity_bytes_ ? memory_bytes : memory_bytes / 100 * kSoldPercent;
}

// Credit will be spent, so what it would absorb is not counted on.
std::int64_t Ledger::slack() const {
  const std::int64_t unused = capacity_bytes_ - totals_.used_bytes - totals_.credit_bytes -
                              capped(store_.discarded_bytes());
  return firm_slack() + (std::max<std::int64_t>(unused, 0) / kUnusedShareDivisor);
}

// Half of the margin is left for prepaid writes to round up into.
std::int64_t Ledger::firm_slack() const {
  const MemoryBudget& budget = store_.budget();
  const std::int64_t footprints =
      totals_.used_bytes + capped(store_.discarded_bytes()) + store_.lent_bytes();
  const std::int64_t slack =
      (margin_bytes_ / 2) + footprints + expected_bytes_ - capped(budget.held_bytes());
  if (store_.flash() == nullptr) return slack;
  const auto unspillable_as_footprint = static_cast<std::int64_t>(
      __int128_t{unspillable_bytes()} * capacity_bytes_ / sold_memory_bytes());
  return std::min(slack - capped(store_.total(&LaneFlash::spilled_bytes)),
                  footprints - unspillable_as_footprint);
}

}  // namespace farheap::server
