// The part of CreditBook that serves allocations which the purse could not.
//
// `PoolFull` comes last: after the other shards' unspent credit has been called in, the server has
// refused a fresh request, writes in flight have had time to return their overcharges, and the
// coordinator has found no way to make room.
#include <fmt/format.h>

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
constexpr Duration kTimeToRepeat = 100ms;

}  // namespace

bool CreditBook::try_cover(const Waiter& waiter) {
  Budget& budget = budgets_[waiter.shard];
  if (available(budget) < waiter.bytes) reclaim(waiter.shard);
  // Other shards keep their purses unless a server has no more to give.
  for (const auto& [server, account] : budget.accounts) {
    if (account->spare() >= waiter.bytes || !account->scarce) continue;
    for (ShardIndex shard = 0; shard < budgets_.size(); ++shard) {
      if (context_.record.shards[shard].find_member(server) != nullptr) reclaim(shard);
    }
  }
  if (available(budget) < waiter.bytes) return false;
  issue(budget, waiter.bytes);
  return true;
}

// The caller may hold a key, so a leader that has lately said "full" is not waited for long.
bool CreditBook::leader_is_late(const Waiter& waiter) {
  if (full_because_.empty() || waiter.since > full_at_ + kFullRememberedFor) return false;
  const bool fresh = still_full_ && waiter.since < full_at_ + kFullFor;
  return context_.due(waiter.fresh_from + (fresh ? kTimeToRepeat : kFullFor));
}

bool CreditBook::try_finish(Waiter& waiter, bool settled) {
  if (try_cover(waiter)) {
    waiter.done(nullptr);
    return true;
  }
  if (waiter.hopeless || context_.due(waiter.deadline)) {
    waiter.done(explain(waiter));
    return true;
  }
  for (const auto& [server, account] : budgets_[waiter.shard].accounts) {
    if (account->waived || account->spare() >= waiter.bytes) continue;
    if (account->awaited == 0) account->first_awaited = waiter.bytes;
    account->awaited += waiter.bytes;
    if (account->refused_ask < waiter.fresh_from) continue;
    if (waiter.refusal.empty()) waiter.refusal = "a server is full, and no coordinator answers";
    if (settled || context_.due(waiter.since + kSettlingTime)) {
      report_full(server, waiter.shard, waiter.bytes);
    }
    if (leader_is_late(waiter)) {
      full_at_ = context_.now;
      still_full_ = true;
      waiter.refusal = full_because_;
      waiter.done(explain(waiter));
      return true;
    }
  }
  return false;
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
  coordinator_.ask(report, [this, report, asked = context_.now](const protocol::HeapReply& reply) {
    budgets_[report.shard].reporting = false;
    if (reply.verdict != protocol::Verdict::kPoolFull) still_full_ = false;
    for (Waiter& waiter : waiters_) {
      if (waiter.shard != report.shard || waiter.since > asked || waiter.bytes < report.bytes) {
        continue;
      }
      // The leader may not yet have heard of what was freed since it last refused.
      const bool hasty = pool_bytes() < refused_at_bytes_ - (refused_at_bytes_ / 64) &&
                         asked < waiter.since + kReportingTime;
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
    }
  });
}

}  // namespace farheap::client
