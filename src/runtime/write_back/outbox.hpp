// Copies of one heap's changed objects, on their way to the pool.
//
// Every copy gets the *ticket* that is open when it is made, and the entry remembers it. Each
// shard's tickets are saved in order, so an acknowledgement touches no entry, and one comparison
// says whether an entry may be dropped. A slow server holds back only its own shards' tickets.
//
// The copies of one ticket form a batch. Batches are sent in order, each with its first copies
// ahead of its ordinary ones. No ordinary copy is sent until the first copies of its own and all
// earlier batches are saved.
//
// The copies of an atomic group share a ticket. A batch that has such copies is sent behind a
// journal of them, while no other batch is on its way.
//
// Any thread may copy. One at a time *pumps*: it closes batches, collects and sends them, and hears
// of their fate. It does so in short pieces, and does not wait for a thread that is copying.
#pragma once

#include <array>
#include <atomic>
#include <deque>
#include <exception>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "base/clock.hpp"
#include "client/heap_session.hpp"
#include "client/write_batch.hpp"
#include "runtime/background.hpp"
#include "runtime/formats/group_journal.hpp"
#include "runtime/formats/mirrored_keys.hpp"
#include "runtime/interface/own_writes.hpp"
#include "runtime/memory/store.hpp"
#include "runtime/memory/write_back_room.hpp"
#include "runtime/write_back/group_room.hpp"
#include "runtime/write_back/mirrored_copies.hpp"
#include "runtime/write_back/shard_lane.hpp"

namespace farheap::runtime {

/// The credit that has been spent on an entry, and not yet named in a batch.
inline std::uint64_t charged_bytes(const Entry& entry) {
  return entry.has(State::kCharged) ? protocol::footprint(entry.key().size(), entry.value_bytes())
                                    : 0;
}

class Outbox {
 public:
  struct Copy;

  /// All that the outbox needs of the world.
  struct Ports {
    /// As `HeapSession::write`. The answers must come on the thread that calls `pump`, later.
    std::function<void(client::WriteBatch, client::Done)> write;
    /// Asks for a `pump`: at once, or else within a millisecond.
    std::function<void(bool at_once)> wake;
    /// No lane is locked meanwhile.
    std::function<void(std::span<const Copy>)> before_copying;
    /// It is asked again until it agrees, and later batches wait too.
    std::function<bool(Ticket)> may_send;
  };

  /// A container that copies come from.
  struct Source {
    bool mirrors(std::string_view key) const {
      const MirroredKeys* keys = mirrored.load(std::memory_order_acquire);
      return keys != nullptr && keys->contains(key);
    }

    /// The first to be given stays.
    void tell_own_writes_by(IsOwnWrite test) {
      IsOwnWrite none = nullptr;
      if (is_own_write == nullptr) is_own_write.compare_exchange_strong(none, test);
    }

    protocol::ContainerId container;
    /// If it is given, entries with another index are marked clean but not copied.
    const std::atomic<SpaceIndex>* index = nullptr;
    /// It needs `allow_mirrors`.
    std::atomic<const MirroredKeys*> mirrored{nullptr};
    std::atomic<IsOwnWrite> is_own_write{nullptr};
    std::atomic<Ticket> last_ticket{0};
    std::optional<Ticket> drop_ticket;  // Every lane's lock guards it.
  };

  /// A pinned entry to copy, and what became of it.
  struct Copy : Resident {
    struct Content {
      bool exists;
      std::string_view value;
    };
    Content content() const {
      return earlier ? *earlier : Content{!entry->has(State::kAbsent), entry->value()};
    }

    Source* source;
    bool was_copied = false;
    bool was_dirty = false;
    std::uint32_t checksum = 0;              // Only of a long value.
    std::uint64_t unspent_credit_bytes = 0;  // Of a copy that was discarded.
    /// For `save`: what to copy in place of an entry that a guard is changing.
    const Content* earlier = nullptr;
    /// Where its record has yet to be written, before its lane is unlocked.
    char* place = nullptr;
  };
  /// What to do about a lane whose holder has stopped.
  enum class IfStuck : std::uint8_t { kWait, kPassBy };
  /// As `HeapSession::drop`, for one container.
  using SendDrop = std::function<void(client::Done)>;

  Outbox(std::uint32_t shard_count, DirtyMap& dirty, WriteBackRoom& room, Ports ports);
  Outbox(const Outbox&) = delete;
  Outbox& operator=(const Outbox&) = delete;
  ~Outbox() = default;

  /// Savers ask before they copy, but the outbox never refuses a copy.
  bool has_room(Saver saver) const;
  WriteBackRoom& room() const { return room_; }
  /// Copies entries out, and marks them clean. With `only_if_dirty`, it skips clean ones.
  /// False if it has passed any by, which it leaves as they were.
  bool save(std::span<Copy> copies, Saver saver, bool only_if_dirty,
            IfStuck if_stuck = IfStuck::kWait);
  /// The same for one entry that must be saved before every ordinary copy that is made later.
  void save_first(Copy& copy);
  /// Calls `change_index` between two tickets, and `send` once the earlier one has been sent. That
  /// is not saved, and no later one is sent, until the drop is saved.
  void drop(Source& source, FunctionRef<void()> change_index, SendDrop send);
  /// Only calls `change_index`, if the container has had no copy since a drop that is still
  /// unsaved.
  bool try_share_last_drop(Source& source, FunctionRef<void()> change_index);
  /// It rises as a batch of groups begins to reach the pool, and again once all of it has.
  std::uint64_t group_steps() const { return group_steps_; }
  /// Calls `send` as it would a drop's, so while no group is partly in the pool.
  void send_between_groups(SendDrop send);
  /// Has these writes saved before any copy or drop is sent, and only if one is.
  void precede_all_with(client::WriteBatch writes);
  /// Once, before any copy.
  void allow_mirrors(const MirrorFormat& format, MirroredCopies::Ports ports) {
    mirrored_.emplace(format, std::move(ports));
  }
  /// Once, before the next two.
  void allow_groups(Arena& arena, const GroupJournal& journal);
  bool has_room_for_group() const { return groups_.load()->room.admits(); }
  std::size_t unsaved_group_bytes() const {
    const Groups* groups = groups_;
    return groups != nullptr ? groups->room.held_bytes() : 0;
  }
  /// Copies write-locked entries out, so that a restart sees all of them or none.
  void save_together(std::span<Copy> copies, std::uint32_t thread);
  /// Sends everything so far as soon as it can go, and returns the ticket that covers it. Later
  /// copies may share that.
  Ticket send_all();
  /// The same, but later copies get a later ticket.
  Ticket seal();

  /// Whether all copies up to this ticket are saved.
  bool is_saved(Ticket ticket) const { return !is_after(ticket, saved_ticket()); }
  /// The same for those of one key's shard.
  bool is_saved(Ticket ticket, std::uint64_t hash) const {
    return is_saved(ticket) ||
           !is_after(ticket, saved_by_shard_[shard_of(hash)].load(std::memory_order_acquire));
  }
  /// Whether a key's shard has yet to save a batch that most others saved a while ago.
  bool is_stalled(std::uint64_t hash) const { return !is_saved(overdue_, hash) && !has_failed(); }
  Ticket saved_ticket() const { return saved_.load(std::memory_order_acquire); }
  Ticket open_ticket() const { return open_.load(); }
  /// The newest that has a copy.
  Ticket used_ticket() const { return used_.load(); }
  /// Why nothing more can ever be saved, or null.
  std::exception_ptr failure() const { return failed_.load() ? failure_ : nullptr; }
  bool has_failed() const { return failed_.load(); }

  /// All that has ever been handed on.
  std::uint64_t copied_bytes() const { return copied_bytes_; }

  /// The rest are for the thread that pumps.
  Job::Progress pump(Instant now);
  /// Gives up on everything that is not yet saved.
  void fail(std::exception_ptr error);

 private:
  struct Drop {
    Ticket ticket;
    SendDrop send;
  };
  struct Batch {
    std::vector<client::RecordRun>& runs_of(Order order) {
      if (order == Order::kGrouped) return grouped;
      return order == Order::kFirst ? first : ordinary;
    }

    std::vector<client::RecordRun> first;
    std::vector<client::RecordRun> ordinary;
    std::vector<client::RecordRun> grouped;
    /// What the room for groups was told of. Zero once the journal is erased.
    std::size_t grouped_bytes = 0;
    /// The first runs, too, wait until every earlier one is saved.
    bool first_waits = false;
    std::size_t runs = 0;
    std::vector<Drop> drops;
    std::size_t unsaved_runs = 0;  // A drop counts as one.
  };
  /// A run that has left its lane.
  struct Unsaved {
    Ticket ticket;
    Order order;
    WriteBackRoom::Bytes bytes;
  };

  /// How far the closed tickets have been taken from the lanes.
  struct Collection {
    Ticket newest;
    std::size_t gates_passed = 0;
    protocol::ShardIndex next_shard = 0;
    /// How often in a row a copier has been in the way.
    int setbacks = 0;
  };

  /// What only a heap that uses groups has.
  struct Groups {
    /// A group holds one while it copies.
    struct alignas(kCacheLineBytes) Gate {
      SpinLock lock;
    };
    /// How far the oldest batch with grouped copies has come.
    enum class Stage : std::uint8_t { kIdle, kJournaled, kShared, kCopied, kErased };

    Groups(Arena& arena, const GroupJournal& heaps_journal) : room(arena), journal(heaps_journal) {}

    std::array<Gate, 32> gates;
    GroupRoom room;
    // The pumping thread's own.
    GroupJournal journal;
    Stage stage = Stage::kIdle;
    bool is_writing_journal = false;
  };

  /// Tickets wrap, so one that is not between `base` and the open ticket is an old one.
  bool is_after(Ticket ticket, Ticket base) const {
    return ticket - base - 1 < open_ticket() - base;
  }
  protocol::ShardIndex shard_of(std::uint64_t hash) const {
    return protocol::shard_of(hash, shard_count_);
  }
  /// Returns whether `newest` had to change.
  bool raise(std::atomic<Ticket>& newest, Ticket ticket) const;
  void close(Ticket ticket);
  /// Needs the lane's lock. Closes the open batch if this plain copy would outgrow a grouped one.
  void keep_growth_out_of_journal(ShardLane& lane, const Copy& copy);

  // In outbox_copying.cpp. They add to `counted` what the room must be told.
  /// A bit for each of a few copies.
  using CopySet = std::uint64_t;
  /// Returns those that it has left. It unlocks the first one's lane, if the caller
  /// `has_first_lane`.
  CopySet save_some(std::span<Copy> copies, CopySet wanted, bool has_first_lane, Saver saver,
                    bool only_if_dirty, WriteBackRoom::Bytes& counted);
  /// These need the lane's lock. They may only reserve the copy's `place`, unless it is grouped.
  void append(ShardLane& lane, Copy& copy, Saver saver, Order order, Ticket ticket,
              WriteBackRoom::Bytes& counted);
  void add_record(ShardLane& lane, Copy& copy, Saver saver, Order order, Ticket ticket,
                  WriteBackRoom::Bytes& counted);
  bool try_write_outside_runs(ShardLane& lane, const Copy& copy, Saver saver, Order order,
                              Ticket ticket, WriteBackRoom::Bytes& counted);
  void write_mirrored(const MirroredCopies::Copy& copy, WriteBackRoom::Bytes& counted);

  void count(const WriteBackRoom::Bytes& bytes);
  void close_if_due(Instant now);
  Job::Progress collect_some();
  bool try_empty_some_lanes(Collection& collection);
  void enqueue_collected();
  void collect_mirrored();
  void collect_drops();
  void with_lanes_locked(FunctionRef<void()> action);
  /// Needs every lane's lock. It returns the ticket that it has closed.
  Ticket queue_drop(SendDrop send);
  void enqueue(QueuedRun run);
  bool send(Batch& batch);
  void write(std::vector<client::RecordRun>& runs);
  void write(const Drop& drop);
  void on_run_saved(protocol::ShardIndex shard);
  void publish_saved(protocol::ShardIndex shard);
  void retire_saved();
  void watch_for_stalls(Instant now);
  void abandon_unsaved();
  bool holds_pages_at(Instant now);

  // In outbox_groups.cpp.
  bool try_write_grouped(ShardLane& lane, const Copy& copy, const protocol::WriteRecord& record,
                         Order order, Ticket ticket);
  bool try_pass_committing_groups(Collection& collection);
  void count_grouped(Ticket ticket, std::size_t bytes);
  void collect_grouped(protocol::ShardIndex shard, std::span<const GroupedCopies> tables);
  bool send_preface();
  bool send_behind_journal(Batch& batch);
  void write_journal(client::WriteBatch writes);
  void forget_grouped(Batch& batch);

  const std::uint32_t shard_count_;
  const std::int64_t batch_bytes_;
  /// A lane tells the room of its copies in steps of this size, to keep off the room's cache line.
  const std::size_t counting_step_bytes_;
  DirtyMap& dirty_;
  WriteBackRoom& room_;
  const Ports ports_;
  std::vector<ShardLane> lanes_;
  std::vector<std::atomic<Ticket>> saved_by_shard_;
  std::vector<Drop> drops_;  // The first lane's lock guards it.
  std::atomic<bool> has_drops_{false};
  std::unique_ptr<Groups> own_groups_;
  std::atomic<Groups*> groups_{nullptr};
  std::atomic<std::uint64_t> group_steps_{0};
  std::optional<MirroredCopies> mirrored_;
  std::mutex preface_mutex_;
  std::vector<client::RecordRun> preface_;  // What has yet to be sent.
  std::atomic<std::size_t> unsaved_preface_runs_{0};
  std::atomic<bool> failed_{false};
  std::exception_ptr failure_;

  alignas(kCacheLineBytes) std::atomic<Ticket> saved_{0};
  std::atomic<Ticket> open_{1};
  /// The newest ticket that has a copy.
  std::atomic<Ticket> used_{0};
  /// The newest with a first copy of an entry that was not dirty, which others may refer to.
  std::atomic<Ticket> referable_{0};
  /// The newest that a caller waits for, and has left to the pump to close.
  std::atomic<Ticket> awaited_{0};
  /// The newest that most shards saved a while before the rest.
  std::atomic<Ticket> overdue_{0};
  /// Roughly what has been copied since a batch was last collected.
  alignas(kCacheLineBytes) std::atomic<std::int64_t> open_bytes_{0};

  // The pumping thread's own.
  alignas(kCacheLineBytes) Ticket collected_ = 0;
  std::optional<Collection> collection_;
  /// One for each ticket after `saved_` that is collected, or being collected.
  std::deque<Batch> batches_;
  /// By shard, the runs that are being collected.
  std::vector<std::vector<QueuedRun>> collecting_;
  std::size_t fully_sent_ = 0;
  std::size_t grouped_batches_ = 0;
  std::atomic<std::uint64_t> copied_bytes_{0};
  std::size_t first_runs_in_flight_ = 0;
  std::size_t drops_in_flight_ = 0;
  /// By shard, in the order of sending.
  std::vector<std::vector<Unsaved>> unsaved_;
  /// A batch that most shards have saved, and since when.
  std::optional<Ticket> watched_;
  Instant watched_since_ = Instant::max();
  Instant open_since_ = Instant::max();
  /// Or the maximum, once the lanes have given up their pages.
  Instant last_busy_ = Instant::max();
};

}  // namespace farheap::runtime
