// What this server holds of one heap: its record, its shards and its owner's standing. Thread-safe.
//
// The object outlives its shards, so that a connection can stay bound to it while they come and go.
#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "protocol/server_control.hpp"
#include "server/replica/ledger.hpp"
#include "server/replica/shard_copy.hpp"

namespace farheap::server {

class HeapCopy {
 public:
  /// Holds nothing until it adopts `first`.
  HeapCopy(Store& store, Ledger& ledger, const protocol::HeapRecord& first);

  /// The caller has checked that the record descends from the last, and makes one call at a time.
  void adopt(Lane& lane, const protocol::HeapRecord& record, protocol::ServerId self,
             DiskDoubt doubt = DiskDoubt::kNone);
  /// The same for the record that its shards were loaded with.
  void restore(Lane& lane, const protocol::HeapRecord& record, protocol::ServerId self);
  /// Before it adopts any.
  void log_to(Log& log);
  std::shared_ptr<const protocol::HeapRecord> record() const;

  /// The memory that a heap of so many shards takes before it has any object.
  static std::size_t bare_bytes(std::size_t shard_count);

  Store& store() const { return store_; }
  protocol::HeapId id() const { return id_; }
  const std::string& tenant() const { return account_.tenant; }
  std::uint32_t shard_count() const { return static_cast<std::uint32_t>(shards_.size()); }
  ShardCopy& shard(protocol::ShardIndex index) const {
    return *shards_[index];  // NOLINT(bugprone-unchecked-optional-access)
  }
  bool holds_any() const;
  /// Counts missing copies too. If their heap were forgotten, they would come back as empty ones.
  bool answers_for_any() const;

  /// Counts a connection of the owner, if that is who the greeting names. A published heap's reader
  /// passes uncounted.
  protocol::DataStatus connect_owner(const protocol::Hello& hello);
  /// Returns true if that was the present owner's last connection.
  bool disconnect_owner(protocol::Epoch owner_epoch);
  /// Whether the last owner to be deposed is still connected, and so may not know.
  bool has_deposed_owner() const;
  void give_up_on_deposed_owner();
  bool is_owner(protocol::Epoch owner_epoch) const {
    return owner_epoch_.load(std::memory_order_acquire) == owner_epoch;
  }
  void note_owner_activity() {
    if (!active_.load(std::memory_order_relaxed)) active_.store(true, std::memory_order_relaxed);
  }
  /// Whether there was any since the last call.
  bool take_owner_activity() { return active_.exchange(false, std::memory_order_relaxed); }

  /// Estimates what a datagram that asked for so many objects has cost a worker.
  void note_read(std::size_t objects, std::size_t reply_bytes) {
    read_ns_.fetch_add(kPacketNs + (objects * kObjectNs) + (reply_bytes / kBytesPerNs),
                       std::memory_order_relaxed);
    count_reads(objects);
  }
  void count_reads(std::size_t objects) { reads_.fetch_add(objects, std::memory_order_relaxed); }
  void count_writes(std::size_t objects) { writes_.fetch_add(objects, std::memory_order_relaxed); }
  void count_page() { pages_.fetch_add(1, std::memory_order_relaxed); }
  /// The sums since the last call.
  protocol::Traffic take_traffic() {
    was_in_use_ = has_traffic();
    return {reads_.exchange(0), writes_.exchange(0), pages_.exchange(0)};
  }
  /// Whether it has been read or written since the call of `take_traffic` before the last.
  bool is_in_use() const { return was_in_use_ || has_traffic(); }
  /// Starts to load what every report on the server touches here.
  void prefetch_for_reports() const {
    prefetch_for_write(this);
    prefetch_for_write(&read_ns_);
    prefetch_for_write(&changed_);
  }
  /// The sum since the last call.
  std::uint64_t take_read_ns() { return read_ns_.exchange(0, std::memory_order_relaxed); }

  /// Empty if the owner has been fenced.
  std::optional<protocol::CreditGrant> ask_credit(protocol::Epoch owner_epoch,
                                                  const protocol::AskCredit& request);
  /// False if the owner has been fenced.
  bool claim_credit(protocol::Epoch owner_epoch, std::uint64_t bytes);
  /// Empty if the owner has been fenced.
  std::optional<LoanAnswer> lend(protocol::Epoch owner_epoch, std::uint64_t bytes, Instant now);
  protocol::Balance book_writes(protocol::Epoch owner_epoch, std::int64_t growth_bytes,
                                std::int64_t price_bytes = 0);
  /// For any other change, which leaves credit alone.
  void book_change(std::int64_t growth_bytes);
  /// Both return false, and do nothing, unless the token is the owner's.
  bool begin_lifeline(std::uint64_t owner_token);
  bool end_lifeline(std::uint64_t owner_token);
  /// An allowance has said so.
  void note_owners_end();
  /// For a released copy.
  void erase(Lane& lane, protocol::ShardIndex index);

  void note_hung_plug_in() { ++hung_plug_ins_; }
  std::uint32_t hung_plug_ins() const { return hung_plug_ins_; }

  void note_change() { changed_ = true; }
  /// Whether `report()` may differ since the last call.
  bool take_changed() { return changed_.exchange(false); }
  /// Leaves `owner_active` to the caller.
  protocol::HeapReport report() const;

  void keep(const protocol::SaveNotice& save_notice);
  protocol::SaveNotice save_notice() const;

 private:
  static constexpr std::uint64_t kPacketNs = 4500;
  static constexpr std::uint64_t kObjectNs = 120;
  static constexpr std::uint64_t kBytesPerNs = 3;

  void adopt(Lane& lane, const protocol::HeapRecord& record, protocol::ServerId self,
             const std::vector<protocol::Epoch>& previous, DiskDoubt doubt);
  /// A full pool must let an owner in to free space, so its connection is counted in advance.
  void reserve_for_owner();
  void cancel_unusable_credit();
  bool has_journal() const;
  bool has_traffic() const { return reads_ != 0 || writes_ != 0 || pages_ != 0; }

  const protocol::HeapId id_;
  std::atomic<protocol::Epoch> owner_epoch_{0};           // Zero once the heap is removed.
  mutable std::vector<std::optional<ShardCopy>> shards_;  // All set. In place, to spare a miss.
  std::atomic<bool> active_{false};
  alignas(kCacheLineBytes) std::atomic<std::uint64_t> read_ns_{0};
  std::atomic<std::uint64_t> reads_{0};
  std::atomic<std::uint64_t> writes_{0};
  std::atomic<std::uint64_t> pages_{0};
  std::atomic<bool> was_in_use_{false};

  alignas(kCacheLineBytes) Ledger& ledger_;
  Store& store_;
  Log* log_ = nullptr;
  const MemoryBudget::Charge charge_;
  Ledger::Account account_;
  /// The credit of an owner that left a journal. It pays for the next owner's redo.
  Ledger::Account bequest_;
  bool has_bequest_ = false;
  std::atomic<bool> changed_{true};
  std::atomic<std::uint32_t> hung_plug_ins_{0};
  mutable SpinLock lock_;
  mutable std::shared_ptr<const protocol::HeapRecord> record_;
  mutable protocol::SaveNotice save_notice_;
  /// Both may be all that is left to go by, so they are corrected before they are given out.
  mutable std::uint32_t record_checksum_;
  mutable std::uint32_t notice_checksum_;
  std::size_t owner_connections_ = 0;
  std::uint64_t ended_owner_ = 0;  // Its token.
  std::int64_t reserved_bytes_ = 0;
  bool is_member_ = false;  // Of any shard.
  protocol::Epoch deposed_epoch_ = 0;
  std::size_t deposed_connections_ = 0;
};

}  // namespace farheap::server
