#include "runtime/write_back/outbox.hpp"

#include <absl/cleanup/cleanup.h>
#include <sched.h>

#include <algorithm>
#include <chrono>
#include <mutex>
#include <numeric>
#include <utility>

#include "base/pause_point.hpp"
#include "base/units.hpp"

namespace farheap::runtime {
namespace {

using namespace std::chrono_literals;

// A batch that is not full waits this long for more, or longer behind others. Each one costs a send
// to every server.
constexpr Duration kGatherTime = 1ms;
constexpr Duration kGatherTimePerByteOfFullBatch = 2ns;
constexpr Duration kGatherTimeBehindOthers = 8ms;
constexpr std::size_t kSmallBatchesInFlight = 2;
// Of the allowance beyond its first MiB, since a small budget cannot wait for large batches. See
// journal/cost-of-sending.md.
constexpr std::size_t kBatchesInAllowance = 6;
constexpr Duration kIdleTimeBeforeRelease = 10ms;
// Healthy servers answer one batch within this time of each other, though some are busy with reads.
constexpr Duration kStallTime = 10ms;
constexpr std::size_t kRunsToCollectAtOnce = 24;
constexpr protocol::ShardIndex kLanesToLoadAhead = 8;
// After this many, the copier has probably lost its core.
constexpr int kSetbacksWorthRetrying = 32;

std::int64_t batch_bytes_for(const WriteBackRoom& room) {
  return static_cast<std::int64_t>(
      std::clamp((room.allowance_bytes() - kMiB) / kBatchesInAllowance, 128 * kKiB, 1536 * kKiB));
}

}  // namespace

Outbox::Outbox(std::uint32_t shard_count, DirtyMap& dirty, WriteBackRoom& room, Ports ports)
    : shard_count_(shard_count),
      batch_bytes_(batch_bytes_for(room)),
      counting_step_bytes_(
          std::clamp(room.allowance_bytes() / 8 / shard_count, 2 * kKiB, 16 * kKiB)),
      dirty_(dirty),
      room_(room),
      ports_(std::move(ports)),
      lanes_(shard_count),
      saved_by_shard_(shard_count),
      collecting_(shard_count),
      unsaved_(shard_count) {
  if (room.allowance_bytes() / shard_count < 2 * client::RunWriter::kLargePageBytes) return;
  for (ShardLane& lane : lanes_) {
    lane.part(Order::kOrdinary).writer.use(client::RunWriter::Pages::kLargeOnceBusy);
  }
}

// A heap with nothing on its way has room for one batch, so one that is stuck cannot stop others.
bool Outbox::has_room(Saver saver) const {
  return !has_failed() &&
         (room_.admits(saver) || (saved_ticket() + 1 == open_ticket() &&
                                  open_bytes_ < batch_bytes_ && !room_.is_copying_large()));
}

void Outbox::with_lanes_locked(FunctionRef<void()> action) {
  for (ShardLane& lane : lanes_) lane.lock().lock();
  action();
  for (ShardLane& lane : lanes_) lane.lock().unlock();
}

Ticket Outbox::queue_drop(SendDrop send) {
  const Ticket ticket = open_ticket();
  drops_.push_back({ticket, std::move(send)});
  has_drops_ = true;
  raise(used_, ticket);
  close(ticket);
  return ticket;
}

// With every lane locked, each copy is either in this ticket or an earlier one, or discarded.
void Outbox::drop(Source& source, FunctionRef<void()> change_index, SendDrop send) {
  WriteBackRoom::Bytes counted{};
  with_lanes_locked([&] {
    if (const MirroredKeys* mirrored = source.mirrored) {
      for (const std::string_view key : mirrored->keys) {
        write_mirrored({.record = {source.container, key}, .ticket = open_ticket()}, counted);
      }
    }
    source.drop_ticket = queue_drop(std::move(send));
    raise(source.last_ticket, *source.drop_ticket);
    change_index();
  });
  count(counted);
}

bool Outbox::try_share_last_drop(Source& source, FunctionRef<void()> change_index) {
  bool shares = false;
  with_lanes_locked([&] {
    shares = source.drop_ticket == source.last_ticket.load() && !is_saved(*source.drop_ticket);
    if (shares) change_index();
  });
  return shares;
}

void Outbox::send_between_groups(SendDrop send) {
  with_lanes_locked([&] { queue_drop(std::move(send)); });
}

bool Outbox::raise(std::atomic<Ticket>& newest, Ticket ticket) const {
  for (Ticket seen = newest.load(); !is_after(seen, ticket - 1);) {
    if (newest.compare_exchange_weak(seen, ticket)) return true;
  }
  return false;
}

void Outbox::count(const WriteBackRoom::Bytes& bytes) {
  const std::int64_t total = std::reduce(bytes.begin(), bytes.end());
  if (total == 0) return;
  room_.take(bytes);
  const std::int64_t before = open_bytes_.fetch_add(total);
  if (before < batch_bytes_ && before + total >= batch_bytes_) ports_.wake(true);
}

void Outbox::close(Ticket ticket) {
  if (open_ticket() == ticket && open_.compare_exchange_strong(ticket, ticket + 1)) {
    if (Groups* groups = groups_) groups->room.start_batch();
    ports_.wake(true);
  }
}

// Batches of groups go one at a time, so callers that each closed one would wait for all the rest.
Ticket Outbox::send_all() {
  const Ticket ticket = used_;
  if (unsaved_group_bytes() == 0 || ticket != open_ticket() || ticket == saved_ticket() + 1) {
    close(ticket);
  } else if (raise(awaited_, ticket)) {
    ports_.wake(true);
  }
  return ticket;
}

Ticket Outbox::seal() {
  const Ticket ticket = used_;
  close(ticket);
  return ticket;
}

Job::Progress Outbox::pump(Instant now) {
  close_if_due(now);
  if (has_failed()) {
    while (collected_ + 1 != open_ticket()) {
      if (collect_some() != Job::Progress::kWorked) sched_yield();
    }
    abandon_unsaved();
    return Job::Progress::kIdle;
  }
  watch_for_stalls(now);
  if (fully_sent_ < collected_ - saved_ticket() &&
      ports_.may_send(saved_ticket() + static_cast<Ticket>(fully_sent_) + 1) &&
      send(batches_[fully_sent_])) {
    ++fully_sent_;
    retire_saved();
    last_busy_ = now;
    return Job::Progress::kWorked;
  }
  if (collected_ + 1 != open_ticket()) return collect_some();
  if (!batches_.empty() || open_since_ != Instant::max()) last_busy_ = now;
  return holds_pages_at(now) ? Job::Progress::kWaiting : Job::Progress::kIdle;
}

void Outbox::close_if_due(Instant now) {
  const Ticket open = open_ticket();
  if (used_ != open || collected_ + 1 != open) {
    open_since_ = Instant::max();
    return;
  }
  open_since_ = std::min(open_since_, now);
  if (grouped_batches_ != 0) return;  // It could not be sent yet, and groups may as well join it.
  // A batch of groups costs four sends, and the longer it is open, the more of them share a copy.
  const Groups* groups = groups_;
  const bool is_dear = batches_.size() >= kSmallBatchesInFlight ||
                       (groups != nullptr && groups->room.has_open_copies());
  const Duration patience =
      is_dear ? kGatherTimeBehindOthers
              : std::max(kGatherTime, batch_bytes_ * kGatherTimePerByteOfFullBatch);
  if (awaited_ != open && open_bytes_ < batch_bytes_ && now - open_since_ < patience) return;
  open_since_ = Instant::max();
  close(open);
}

// A copier reads the open ticket under its lane's lock. So once each lock has been taken here, no
// copy can still join a closed batch.
Job::Progress Outbox::collect_some() {
  if (!collection_) {
    collection_ = {open_ticket() - 1};
    batches_.resize(collection_->newest - saved_ticket());
    open_bytes_ = 0;
  }
  Collection& collection = *collection_;
  if (!try_pass_committing_groups(collection) || !try_empty_some_lanes(collection)) {
    return ++collection.setbacks < kSetbacksWorthRetrying ? Job::Progress::kWorked
                                                          : Job::Progress::kWaiting;
  }
  if (collection.next_shard == shard_count_) {
    collected_ = collection.newest;
    collection_.reset();
    enqueue_collected();
  }
  return Job::Progress::kWorked;
}

// False if a copier is in the way.
bool Outbox::try_empty_some_lanes(Collection& collection) {
  const auto is_closed = [&](Ticket ticket) { return !is_after(ticket, collection.newest); };
  WriteBackRoom::Bytes counted{};
  const absl::Cleanup tell_room = [&] { room_.take(counted); };
  protocol::ShardIndex& shard = collection.next_shard;
  protocol::ShardIndex loaded = shard;
  for (std::size_t runs = 0; shard < shard_count_ && runs < kRunsToCollectAtOnce; ++shard) {
    while (loaded < std::min(shard + kLanesToLoadAhead, shard_count_)) {
      lanes_[loaded++].prefetch_to_take();
    }
    ShardLane& lane = lanes_[shard];
    std::unique_lock lock(lane.lock(), std::try_to_lock);
    if (!lock) return false;
    collection.setbacks = 0;
    lane.take(is_closed, shard, collecting_[shard], counted);
    if (groups_ != nullptr) {
      const std::vector<GroupedCopies> tables = lane.take_grouped(is_closed);
      lock.unlock();
      collect_grouped(shard, tables);
    }
    runs += collecting_[shard].size();
  }
  return true;
}

void Outbox::enqueue_collected() {
  if (mirrored_) collect_mirrored();
  for (protocol::ShardIndex shard = 0; shard < shard_count_; ++shard) {
    std::vector<QueuedRun>& runs = collecting_[shard];
    const auto sending_order = [&](const QueuedRun& run) {
      return std::pair(run.ticket - saved_ticket(), run.order != Order::kFirst);
    };
    if (!std::ranges::is_sorted(runs, {}, sending_order)) {
      std::ranges::stable_sort(runs, {}, sending_order);
    }
    for (QueuedRun& run : runs) enqueue(std::move(run));
    runs.clear();
    publish_saved(shard);
  }
  if (has_drops_) collect_drops();
}

void Outbox::collect_mirrored() {
  for (QueuedRun& run :
       mirrored_->take([this](Ticket each) { return !is_after(each, collected_); })) {
    if (run.order == Order::kGrouped) {
      const WriteBackRoom::Bytes bytes = std::exchange(run.bytes, {});
      count_grouped(run.ticket, static_cast<std::size_t>(std::reduce(bytes.begin(), bytes.end())));
    }
    collecting_[run.records.shard].push_back(std::move(run));
  }
}

void Outbox::collect_drops() {
  const std::lock_guard lock(lanes_.front().lock());
  std::erase_if(drops_, [this](const Drop& drop) {
    if (is_after(drop.ticket, collected_)) return false;
    Batch& batch = batches_.at(drop.ticket - saved_ticket() - 1);
    batch.drops.push_back(drop);
    ++batch.unsaved_runs;
    return true;
  });
  has_drops_ = !drops_.empty();
}

void Outbox::enqueue(QueuedRun run) {
  Batch& batch = batches_.at(run.ticket - saved_ticket() - 1);
  ++batch.unsaved_runs;
  ++batch.runs;
  batch.first_waits |= run.waits;
  add_unshared<std::uint64_t>(copied_bytes_, run.records.bytes);
  unsaved_[run.records.shard].push_back({run.ticket, run.order, run.bytes});
  std::vector<client::RecordRun>& runs = batch.runs_of(run.order);
  if (runs.empty()) runs.reserve(shard_count_ - run.records.shard);
  runs.push_back(std::move(run.records));
}

// True once the whole batch has gone.
bool Outbox::send(Batch& batch) {
  if (drops_in_flight_ != 0 || !send_preface()) return false;
  if (!batch.first.empty()) {
    if (batch.first_waits && first_runs_in_flight_ != 0) return false;
    first_runs_in_flight_ += batch.first.size();
    write(batch.first);
  }
  if (batch.grouped_bytes != 0 && !send_behind_journal(batch)) return false;
  if (batch.ordinary.empty() && batch.drops.empty()) return true;
  if (first_runs_in_flight_ != 0) return false;
  if (!batch.ordinary.empty()) write(batch.ordinary);
  for (const Drop& drop : batch.drops) write(drop);
  return true;
}

void Outbox::write(const Drop& drop) {
  ++drops_in_flight_;
  drop.send([this, ticket = drop.ticket](const std::exception_ptr& error) {
    if (error) fail(error);
    if (has_failed()) return;
    --drops_in_flight_;
    --batches_[ticket - saved_ticket() - 1].unsaved_runs;
    retire_saved();
  });
}

void Outbox::write(std::vector<client::RecordRun>& runs) {
  pause_point("outbox.send");
  client::WriteBatch batch(std::exchange(runs, {}));
  batch.on_run_saved = [this](protocol::ShardIndex shard) { on_run_saved(shard); };
  ports_.write(std::move(batch), [this](const std::exception_ptr& error) {
    if (error) fail(error);
  });
}

void Outbox::on_run_saved(protocol::ShardIndex shard) {
  if (has_failed()) return;
  std::vector<Unsaved>& unsaved = unsaved_[shard];
  const Unsaved run = unsaved.front();
  unsaved.erase(unsaved.begin());
  room_.give_back(run.bytes);
  if (run.order == Order::kFirst) --first_runs_in_flight_;
  Batch& batch = batches_[run.ticket - saved_ticket() - 1];
  if (2 * --batch.unsaved_runs < batch.runs && !watched_) watched_ = run.ticket;
  publish_saved(shard);
  retire_saved();
}

void Outbox::publish_saved(protocol::ShardIndex shard) {
  const std::vector<Unsaved>& unsaved = unsaved_[shard];
  saved_by_shard_[shard].store(unsaved.empty() ? collected_ : unsaved.front().ticket - 1,
                               std::memory_order_release);
}

void Outbox::retire_saved() {
  while (fully_sent_ != 0 && batches_.front().unsaved_runs == 0) {
    batches_.pop_front();
    --fully_sent_;
    ++saved_;
  }
}

void Outbox::watch_for_stalls(Instant now) {
  if (!watched_) return;
  if (!is_saved(*watched_)) {
    watched_since_ = std::min(watched_since_, now);
    if (now - watched_since_ < kStallTime) return;
    raise(overdue_, *watched_);
  }
  watched_.reset();
  watched_since_ = Instant::max();
}

// The runs that are left keep their shards' tickets unsaved.
void Outbox::abandon_unsaved() {
  for (std::vector<Unsaved>& unsaved : unsaved_) {
    for (Unsaved& run : unsaved) room_.give_back(std::exchange(run.bytes, {}));
  }
  for (Batch& batch : batches_) {
    forget_grouped(batch);
    batch = {};
  }
}

bool Outbox::holds_pages_at(Instant now) {
  if (last_busy_ == Instant::max()) return false;
  if (now - last_busy_ < kIdleTimeBeforeRelease) return true;
  for (ShardLane& lane : lanes_) lane.release_pages();
  last_busy_ = Instant::max();
  return false;
}

void Outbox::fail(std::exception_ptr error) {
  if (has_failed()) return;
  failure_ = std::move(error);
  failed_ = true;
  ports_.wake(false);
}

}  // namespace farheap::runtime
