#include "runtime/heap/heap_credit.hpp"

#include <algorithm>
#include <chrono>
#include <mutex>
#include <numeric>
#include <utility>

#include "base/pause_point.hpp"
#include "base/units.hpp"
#include "farheap/errors.hpp"
#include "runtime/heap/guarded_wait.hpp"
#include "runtime/interface/pending.hpp"

namespace farheap::runtime {
namespace {

constexpr Duration kSettlingTime = std::chrono::seconds(1);
// Deposits are weighed against the cost of a settling each time that they have grown by this much.
constexpr std::uint64_t kDepositStepBytes = 4 * kMiB;

}  // namespace

HeapCredit::HeapCredit(client::HeapSession& session, Background& background, Needs needs)
    : session_(session),
      background_(background),
      needs_(std::move(needs)),
      deposits_(session.shard_count()) {}

void HeapCredit::charge(PaidTables& tables, protocol::ShardIndex shard, std::uint64_t bytes) {
  const std::uint64_t deposit = tables.due(shard);
  buy_with_settling(shard, bytes + deposit);
  if (deposit != 0) note_table_paid(tables, shard, deposit);
}

// A refusal stands only if the heap had nothing to settle all the while, or has had one settling
// and holds few deposits. Large ones are sure to come back, however slow their settling is.
void HeapCredit::buy_with_settling(protocol::ShardIndex shard, std::uint64_t bytes) {
  const auto has_large_deposits = [this] { return unsettled_bytes_ >= kDepositStepBytes; };
  GuardedWait guarded;
  Instant last_try_at = Instant::max();
  for (bool is_first = true;; is_first = false) {
    const std::uint64_t settled_before = finished_settlings_;
    const bool had_large_deposits = has_large_deposits();
    std::uint64_t settling = 0;
    try {
      return buy(shard, bytes);
    } catch (const PoolFull&) {
      if (!is_first && (!had_large_deposits || guarded.must_end() || Clock::now() >= last_try_at)) {
        throw;
      }
      settling = request_settling();
      if (settling == settled_before || needs_.saving_waits_for_caller()) throw;
    }
    pause_point("settling.awaited");
    if (is_first) last_try_at = Clock::now() + std::max(needs_.timeout, kSettlingTime);
    wait({.ready = [&] { return finished_settlings_ >= settling || guarded.must_end(); },
          .deadline = has_large_deposits() ? last_try_at : Clock::now() + kSettlingTime});
  }
}

void HeapCredit::buy(protocol::ShardIndex shard, std::uint64_t bytes) {
  const Pending<> granted;
  session_.charge(shard, bytes, granted.callback(), &granted);
  GuardedWait guarded;
  const Caller& caller = Caller::current();
  wait_until([&] { return granted.ready() || caller.is_cut_short() || guarded.must_end(); });
  if (granted.ready()) return static_cast<void>(granted.take());
  if (caller.is_cut_short()) {
    session_.withdraw(&granted);
    request_settling();  // Callers with short deadlines may never hear a refusal.
    return static_cast<void>(granted.take());
  }
  session_.hurry(&granted);
  wait_until([&] { return granted.ready() || guarded.has_kept_reader_too_long(); });
  if (!granted.ready()) session_.withdraw(&granted);
  granted.take();
  guarded.resume_later([alive = needs_.keep_alive(), &session = session_, shard] {
    const Pending<> covered;
    session.charge(shard, 1, [&, done = covered.callback()](std::exception_ptr error) {
      if (!error) session.refund(shard, 1);
      done(std::move(error));
    });
    wait_until([&] { return covered.ready(); });
  });
}

void HeapCredit::note_table_paid(PaidTables& tables, protocol::ShardIndex shard,
                                 std::uint64_t bytes) {
  tables.add(shard);
  note_deposit(shard, bytes);
}

void HeapCredit::note_deposit(protocol::ShardIndex shard, std::uint64_t bytes) {
  unsettled_bytes_ += bytes;
  deposits_[shard] += bytes;
  deposit_bytes_ += bytes;
  expect_credit_back();
  if (deposit_bytes_ >= kDepositStepBytes) needs_.wake();
}

HeapCredit::Deposits HeapCredit::take_deposits() {
  Deposits taken;
  if (deposit_bytes_.exchange(0) == 0) return taken;
  for (auto& bytes : deposits_) taken.push_back(bytes.exchange(0));
  return taken;
}

void HeapCredit::settle(Deposits deposits) {
  if (deposits.empty()) return;
  const std::uint64_t bytes = std::reduce(deposits.begin(), deposits.end());
  session_.settle(std::move(deposits));
  unsettled_bytes_ -= bytes;
}

void HeapCredit::look_at_deposits() {
  const std::uint64_t bytes = deposit_bytes_;
  if (bytes < deposit_bytes_at_last_look_) deposit_bytes_at_last_look_ = 0;
  if (bytes < deposit_bytes_at_last_look_ + kDepositStepBytes) return;
  deposit_bytes_at_last_look_ = bytes;
  if (bytes >= needs_.unsaved_bytes()) request_settling();
}

std::uint64_t HeapCredit::request_settling() {
  const std::lock_guard lock(lock_);
  if (is_due_.exchange(false) && requested_settlings_++ == finished_settlings_) {
    background_.spawn([this] { run_settlings(); });
  }
  return requested_settlings_;
}

bool HeapCredit::is_idle() const {
  const std::lock_guard lock(lock_);
  return finished_settlings_ == requested_settlings_;
}

void HeapCredit::run_settlings() {
  std::unique_lock lock(lock_);
  while (finished_settlings_ != requested_settlings_) {
    const std::uint64_t covered = requested_settlings_;
    lock.unlock();
    pause_point("settling.started");
    Deposits deposits = take_deposits();
    if (needs_.save_unguarded()) settle(std::move(deposits));
    lock.lock();
    finished_settlings_ = covered;
  }
}

}  // namespace farheap::runtime
