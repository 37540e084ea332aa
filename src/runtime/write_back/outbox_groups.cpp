// How the outbox makes the copies of atomic groups, and sends a batch that has some.
#include <iterator>
#include <mutex>
#include <utility>

#include "base/pause_point.hpp"
#include "runtime/write_back/outbox.hpp"

namespace farheap::runtime {

void Outbox::allow_groups(Arena& arena, const GroupJournal& journal) {
  own_groups_ = std::make_unique<Groups>(arena, journal);
  groups_ = own_groups_.get();
}

void Outbox::precede_all_with(client::WriteBatch writes) {
  const std::lock_guard lock(preface_mutex_);
  for (client::RecordRun& run : writes.take_runs()) {
    run.is_redundant = writes.is_meant_for_lost_shards;
    preface_.push_back(std::move(run));
    ++unsaved_preface_runs_;
  }
}

// True once it is saved, or if there is none.
bool Outbox::send_preface() {
  if (unsaved_preface_runs_ == 0) return true;
  const std::lock_guard lock(preface_mutex_);
  if (const std::size_t runs = preface_.size()) {
    ports_.write(client::WriteBatch(std::exchange(preface_, {})),
                 [this, runs](const std::exception_ptr& error) {
                   if (error) return fail(error);
                   unsaved_preface_runs_ -= runs;
                 });
  }
  return false;
}

void Outbox::save_together(std::span<Copy> copies, std::uint32_t thread) {
  Groups& groups = *groups_.load(std::memory_order_acquire);
  for (const Copy& copy : copies) lanes_[shard_of(copy.hash)].prefetch_grouped();
  for (const Copy& copy : copies) lanes_[shard_of(copy.hash)].grouped_hint().prefetch(copy.hash);
  ports_.before_copying(copies);
  const Ticket open = open_ticket();
  std::size_t new_bytes = 0;
  for (const Copy& copy : copies) new_bytes += copy.entry->ticket != open ? copy.entry->bytes() : 0;
  if (groups.room.would_overfill(new_bytes)) close(open);
  WriteBackRoom::Bytes none{};
  const std::lock_guard committing(groups.gates[thread % groups.gates.size()].lock);
  const Ticket ticket = open_ticket();
  raise(referable_, ticket);
  for (Copy& copy : copies) {
    ShardLane& lane = lanes_[shard_of(copy.hash)];
    const std::lock_guard lock(lane.lock());
    append(lane, copy, Saver::kCaller, Order::kGrouped, ticket, none);
  }
}

// Only groups get credit for their room in a journal.
void Outbox::keep_growth_out_of_journal(ShardLane& lane, const Copy& copy) {
  const Ticket ticket = open_ticket();
  const GroupedCopies* grouped = lane.find_grouped(ticket);
  if (grouped == nullptr) return;
  const protocol::WriteRecord record{
      .container = copy.source->container, .key = copy.entry->key(), .value = copy.content().value};
  if (grouped->is_outgrown_by(copy.hash, record)) close(ticket);
}

// Any copy replaces a grouped one of the same ticket, or the journal would bring the older back.
bool Outbox::try_write_grouped(ShardLane& lane, const Copy& copy,
                               const protocol::WriteRecord& record, Order order, Ticket ticket) {
  GroupedCopies* grouped = lane.find_grouped(ticket);
  if (order != Order::kGrouped && (grouped == nullptr || !grouped->contains(copy.hash, record))) {
    return false;
  }
  if (grouped == nullptr) grouped = &lane.add_grouped(ticket);
  const std::size_t grown =
      grouped->put(copy.hash, record, record.erased ? 0 : charged_bytes(*copy.entry));
  lane.grouped_hint().follow(*grouped);
  if (grown != 0 && groups_.load()->room.take(grown)) close(ticket);
  return true;
}

// A group reads the open ticket under its gate. So afterwards, each closed batch has all of a
// group's copies or none.
bool Outbox::try_pass_committing_groups(Collection& collection) {
  Groups* groups = groups_;
  if (groups == nullptr) return true;
  for (; collection.gates_passed < groups->gates.size(); ++collection.gates_passed) {
    const std::unique_lock passed(groups->gates[collection.gates_passed].lock, std::try_to_lock);
    if (!passed) return false;
    collection.setbacks = 0;
  }
  return true;
}

void Outbox::count_grouped(Ticket ticket, std::size_t bytes) {
  Batch& batch = batches_.at(ticket - saved_ticket() - 1);
  if (batch.grouped_bytes == 0 && bytes != 0) ++grouped_batches_;
  batch.grouped_bytes += bytes;
}

void Outbox::collect_grouped(protocol::ShardIndex shard, std::span<const GroupedCopies> tables) {
  for (const GroupedCopies& grouped : tables) {
    count_grouped(grouped.ticket(), grouped.counted_bytes());
    for (client::RecordRun& run : grouped.to_runs(shard)) {
      collecting_[shard].push_back(
          {.ticket = grouped.ticket(), .order = Order::kGrouped, .records = std::move(run)});
    }
  }
}

// True once the batch's copies are saved and its journal is erased. Each step waits for the last.
// The ordinary copies follow the journal too, since they may refer to what the groups made.
bool Outbox::send_behind_journal(Batch& batch) {
  Groups& groups = *groups_.load();
  if (groups.is_writing_journal) return false;
  switch (groups.stage) {
    case Groups::Stage::kIdle:
      if (fully_sent_ != 0 || first_runs_in_flight_ != 0) return false;
      write_journal(groups.journal.write(batch.grouped));
      groups.stage = Groups::Stage::kJournaled;
      return false;
    case Groups::Stage::kJournaled:
      if (groups.journal.must_write_again()) {
        write_journal(groups.journal.write(batch.grouped));
        return false;
      }
      groups.stage = Groups::Stage::kShared;
      if (client::WriteBatch shares = groups.journal.write_shares(batch.grouped); !shares.empty()) {
        write_journal(std::move(shares));
        return false;
      }
      [[fallthrough]];
    case Groups::Stage::kShared:
      pause_point("groups.journaled");
      ++group_steps_;
      std::ranges::move(std::exchange(batch.grouped, {}), std::back_inserter(batch.ordinary));
      write(batch.ordinary);
      groups.stage = Groups::Stage::kCopied;
      return false;
    case Groups::Stage::kCopied:
      if (batch.unsaved_runs != batch.drops.size()) return false;
      ++group_steps_;
      pause_point("groups.copied");
      write_journal(groups.journal.erase());
      groups.stage = Groups::Stage::kErased;
      return false;
    case Groups::Stage::kErased:
      break;
  }
  groups.stage = Groups::Stage::kIdle;
  forget_grouped(batch);
  return true;
}

void Outbox::write_journal(client::WriteBatch writes) {
  groups_.load()->is_writing_journal = true;
  ports_.write(std::move(writes), [this](const std::exception_ptr& error) {
    if (error) return fail(error);
    groups_.load()->is_writing_journal = false;
  });
}

void Outbox::forget_grouped(Batch& batch) {
  if (batch.grouped_bytes == 0) return;
  groups_.load()->room.give_back(std::exchange(batch.grouped_bytes, 0));
  --grouped_batches_;
}

}  // namespace farheap::runtime
