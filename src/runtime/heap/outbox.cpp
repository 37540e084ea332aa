#include "runtime/heap/outbox.hpp"

#include <algorithm>
#include <chrono>
#include <iterator>
#include <mutex>
#include <utility>

#include "base/pause_point.hpp"
#include "protocol/checksum.hpp"

namespace farheap::runtime {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kBatchBytes = client::WriteBatch::kUsualBytes;
// A batch that is not full waits this long for more. Each one costs a send to every server.
constexpr Duration kGatherTime = 1ms;
// However little it holds, a batch may occupy a whole buffer.
constexpr std::size_t kSmallBatchesInFlight = 2;
constexpr std::size_t kBytesToWarmAhead = 512;

}  // namespace

Outbox::Outbox(Engine& engine, Job& job, client::HeapSession& session)
    : engine_(engine),
      job_(job),
      session_(session),
      shard_count_(session.shard_count()),
      open_{{session.heap_id(), shard_count_}, {session.heap_id(), shard_count_}} {}

// A heap with nothing queued always has room, so one that is stuck cannot stop the others.
bool Outbox::has_room(Saver saver) const {
  return !has_failed() &&
         (saved_ticket() + 1 == open_ticket() || engine_.write_back().admits(saver));
}

Outbox::Copy::Copy(const Resident& resident, Source& from)
    : Resident(resident),
      source(&from),
      checksum(protocol::object_checksum(hash, entry->value())) {}

void Outbox::append(std::span<const Copy> copies, Saver saver, bool only_if_dirty) {
  std::size_t bytes = kBytesToWarmAhead;
  for (const Copy& copy : copies) bytes += copy.entry->bytes();
  const std::lock_guard lock(lock_);
  open_.ordinary.expect(copies.size(), bytes);
  for (const Copy& copy : copies) {
    if (!only_if_dirty || copy.entry->has(State::kDirty))
      append_locked(copy, saver, Order::kOrdinary);
  }
}

void Outbox::append_first(const Copy& copy, std::uint32_t thread_number) {
  const Entry& entry = *copy.entry;
  FirstStage& stage = stages_[thread_number % stages_.size()];
  // Any other copy must keep its place among earlier ones.
  const bool fits = !entry.has(State::kDirty | State::kAbsent) && is_saved(entry.ticket) &&
                    entry.bytes() <= FirstStage::kMostObjectBytes;
  if (fits && try_stage(copy, stage)) return;
  const std::lock_guard lock(lock_);
  if (staging_ != nullptr) {
    // A copy of this entry may still be in another thread's stage.
    for (FirstStage& each :
         entry.ticket == open_ticket() ? std::span<FirstStage>(stages_) : std::span(&stage, 1)) {
      const std::lock_guard stage_lock(each.lock);
      empty_stage(each);
    }
  }
  append_locked(copy, Saver::kCaller, Order::kFirst);
  if (fits && staging_ == nullptr && entry.ticket == open_ticket()) staging_ = copy.source;
}

bool Outbox::try_stage(const Copy& copy, FirstStage& stage) {
  const std::lock_guard lock(stage.lock);
  if (staging_ != copy.source || stage.is_full()) return false;
  Entry& entry = *copy.entry;
  stage.add({protocol::shard_of(copy.hash, shard_count_), copy.checksum,
             static_cast<std::uint32_t>(entry.key().size()),
             static_cast<std::uint32_t>(entry.value_bytes()), charged_bytes(entry)},
            entry.key(), entry.value());
  entry.ticket.store(open_ticket(), std::memory_order_relaxed);
  entry.state.fetch_and(~State::kCharged);
  return true;
}

void Outbox::empty_stage(FirstStage& stage) {
  Source& source = *staging_;
  const std::size_t bytes_before = open_.first.bytes();
  add_unshared<std::uint64_t>(source.copies, stage.move_to(open_.first, source.container));
  open_.counted[static_cast<std::size_t>(Saver::kCaller)] +=
      static_cast<std::int64_t>(open_.first.bytes() - bytes_before);
}

void Outbox::append_locked(const Copy& copy, Saver saver, Order order) {
  Entry& entry = *copy.entry;
  Source& source = *copy.source;
  const std::uint32_t state = entry.state.load();
  // An older copy in this batch's ordinary part would arrive after this one.
  if (order == Order::kFirst && entry.ticket == open_ticket() && !open_.ordinary.empty()) {
    seal_locked();
  }
  if (order == Order::kFirst) order_first_copy((state & State::kDirty) != 0);
  if (open_.bytes() == 0) engine_.background().keep_awake(job_);

  client::WriteBatch& part = part_for(order);
  const std::size_t bytes_before = part.bytes();
  const protocol::ShardIndex shard = protocol::shard_of(copy.hash, shard_count_);
  if ((state & State::kAbsent) != 0) {
    part.erase(shard, source.container, entry.key());
  } else {
    part.put(shard, source.container, entry.key(), entry.value(), copy.checksum,
             charged_bytes(entry));
  }
  open_.counted[static_cast<std::size_t>(saver)] +=
      static_cast<std::int64_t>(part.bytes() - bytes_before);
  entry.ticket.store(open_ticket(), std::memory_order_relaxed);
  source.last_ticket.store(open_ticket(), std::memory_order_release);
  add_unshared<std::uint64_t>(source.copies, 1);
  if ((state & State::kDirty) != 0) {
    add_unshared(source.cleaned_bytes,
                 static_cast<std::int64_t>(entry.key().size() + entry.value_bytes()));
    engine_.store().dirty.clear(entry);
  }
  entry.state.fetch_and(~(State::kDirty | State::kCharged | State::kHeld));
  if (open_.bytes() >= kBatchBytes) seal_locked();
}

// A dirty entry holds an ordinary write, which may refer to what earlier first parts carry.
void Outbox::order_first_copy(bool dirty) {
  if (!dirty) {
    last_referable_ = open_ticket();
  } else if (!is_saved(last_referable_)) {
    if (last_referable_ == open_ticket()) seal_locked();
    open_.first_waits = true;
  }
}

Ticket Outbox::seal() {
  const std::lock_guard lock(lock_);
  if (open_.bytes() != 0) seal_locked();
  return open_ticket() - 1;
}

void Outbox::seal_locked() {
  if (staging_ != nullptr) {
    for (FirstStage& stage : stages_) stage.lock.lock();
    for (FirstStage& stage : stages_) empty_stage(stage);
    staging_ = nullptr;
    for (FirstStage& stage : stages_) stage.lock.unlock();
  }
  Batch& batch = sealed_.emplace_back(Batch{std::move(open_.first), std::move(open_.ordinary)});
  batch.first_waits = std::exchange(open_.first_waits, false);
  batch.counted = std::exchange(open_.counted, {});
  engine_.write_back().take(batch.counted);
  ++open_ticket_;
  engine_.background().wake(job_);
}

Job::Progress Outbox::pump(Instant now) {
  {
    const std::lock_guard lock(lock_);
    open_since_ =
        open_.bytes() == 0 || !sealed_.empty() ? Instant::max() : std::min(open_since_, now);
    if (open_since_ <= now - kGatherTime && sending_.size() < kSmallBatchesInFlight) seal_locked();
    std::ranges::move(sealed_, std::back_inserter(sending_));
    sealed_.clear();
  }
  if (has_failed()) {
    for (const Batch& batch : sending_) engine_.write_back().give_back(batch.counted);
    sending_.clear();
    return Job::Progress::kIdle;
  }
  if (fully_sent_ < sending_.size() && send(sending_[fully_sent_])) {
    ++fully_sent_;
    retire_saved();
    return Job::Progress::kWorked;
  }
  const bool idle = sending_.empty() && open_since_ == Instant::max();
  return idle ? Job::Progress::kIdle : Job::Progress::kWaiting;
}

// True once the whole batch has gone.
bool Outbox::send(Batch& batch) {
  const auto write = [&](client::WriteBatch& part, Order order) {
    ++batch.unsaved_parts;
    pause_point("outbox.send");
    session_.write(std::move(part), [this, &batch, order](const std::exception_ptr& error) {
      on_saved(batch, order, error);
    });
  };
  if (!batch.first.empty()) {
    if (batch.first_waits && unsaved_first_parts_ != 0) return false;
    ++unsaved_first_parts_;
    write(batch.first, Order::kFirst);
  }
  if (batch.ordinary.empty()) return true;
  if (unsaved_first_parts_ != 0) return false;
  write(batch.ordinary, Order::kOrdinary);
  return true;
}

void Outbox::on_saved(Batch& batch, Order order, const std::exception_ptr& error) {
  if (error) fail(error);
  if (has_failed()) return;
  --batch.unsaved_parts;
  if (order == Order::kFirst) --unsaved_first_parts_;
  retire_saved();
}

void Outbox::retire_saved() {
  while (fully_sent_ != 0 && sending_.front().unsaved_parts == 0) {
    engine_.write_back().give_back(sending_.front().counted);
    sending_.pop_front();
    --fully_sent_;
    ++saved_;
  }
}

void Outbox::fail(std::exception_ptr error) {
  if (has_failed()) return;
  failure_ = std::move(error);
  failed_ = true;
  engine_.background().keep_awake(job_);
}

}  // namespace farheap::runtime
