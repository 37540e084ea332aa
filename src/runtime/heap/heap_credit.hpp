// Pays the pool for a heap's writes, and gets back what was paid beyond what is stored.
// Thread-safe.
//
// Deposits, blind puts over existing objects and frees all hold credit until they are saved. So one
// background task settles them without the program's flush. It starts when the heap is refused,
// when the leader recalls credit for another heap, and when deposits outgrow the cost of saving.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

#include "base/spin_lock.hpp"
#include "client/heap_session.hpp"
#include "runtime/background.hpp"
#include "runtime/heap/paid_tables.hpp"

namespace farheap::runtime {

class HeapCredit {
 public:
  struct Needs {
    Duration timeout;
    /// Saves all that no write guard holds, and waits for that. False if the heap has failed.
    std::function<bool()> save_unguarded;
    /// About how much that would now save.
    std::function<std::uint64_t()> unsaved_bytes;
    /// Whether that would wait for the caller.
    std::function<bool()> saving_waits_for_caller;
    /// Has `look_at_deposits` called soon.
    std::function<void()> wake;
    /// Keeps the session and its loop alive.
    std::function<std::shared_ptr<void>()> keep_alive;
  };
  /// By shard. Empty if there are none.
  using Deposits = std::vector<std::uint64_t>;

  HeapCredit(client::HeapSession& session, Background& background, Needs needs);

  bool try_charge(PaidTables& tables, protocol::ShardIndex shard, std::uint64_t bytes) {
    const std::uint64_t deposit = tables.due(shard);
    if (!session_.try_charge(shard, bytes + deposit)) return false;
    if (deposit != 0) note_table_paid(tables, shard, deposit);
    return true;
  }
  /// Waits for credit. Throws `PoolFull`.
  void charge(PaidTables& tables, protocol::ShardIndex shard, std::uint64_t bytes);
  void refund(protocol::ShardIndex shard, std::uint64_t bytes) {
    if (bytes != 0) session_.refund(shard, bytes);
  }

  /// Notes a charge that no write carries to the pool.
  void note_deposit(protocol::ShardIndex shard, std::uint64_t bytes);
  /// Whoever saves every write takes the deposits before that, and settles them afterwards.
  Deposits take_deposits();
  void settle(Deposits deposits);
  /// On the background thread: starts a settling if the deposits outweigh its cost.
  void look_at_deposits();

  /// Notes a change that may give credit back once it is saved.
  void expect_credit_back() {
    if (!is_due_.load(std::memory_order_relaxed)) is_due_ = true;
  }
  /// Starts a settling, unless one has begun since the last such change. Returns how many will
  /// have finished once that one has.
  std::uint64_t request_settling();
  bool is_idle() const;

 private:
  void note_table_paid(PaidTables& tables, protocol::ShardIndex shard, std::uint64_t bytes);
  void buy_with_settling(protocol::ShardIndex shard, std::uint64_t bytes);
  void buy(protocol::ShardIndex shard, std::uint64_t bytes);
  void run_settlings();

  client::HeapSession& session_;
  Background& background_;
  const Needs needs_;

  std::atomic<bool> is_due_{false};
  std::atomic<std::uint64_t> finished_settlings_{0};
  mutable SpinLock lock_;
  std::uint64_t requested_settlings_ = 0;

  std::vector<std::atomic<std::uint64_t>> deposits_;
  /// Their sum. It may briefly count some that have been taken.
  std::atomic<std::uint64_t> deposit_bytes_{0};
  /// With those that have been taken, until they are settled.
  std::atomic<std::uint64_t> unsettled_bytes_{0};
  std::uint64_t deposit_bytes_at_last_look_ = 0;
};

}  // namespace farheap::runtime
