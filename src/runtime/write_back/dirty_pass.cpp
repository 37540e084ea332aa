#include "runtime/write_back/dirty_pass.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <chrono>
#include <mutex>
#include <utility>

#include "base/prefetch_to_l2.hpp"
#include "base/units.hpp"
#include "runtime/tasks/scheduler.hpp"

namespace farheap::runtime {
namespace {

using namespace std::chrono_literals;

// A pass should end within this time. Pressure is full when it lags that schedule by so much.
constexpr Duration kPassSchedule = 680ms;
constexpr Duration kMostLag = 200ms;
// A small pass is not spread over the whole schedule.
constexpr Duration kLongestTimePerStep = 120us;
// The task has a core of its own, so it slows to no less than about half of its full speed.
constexpr Duration kLongestTimePerStepOfTheTask = 16us;
constexpr Duration kLongestTimePerByteOfTheTask = 3ns;
// It saves this much at once, so that a small pass never waits.
constexpr Duration kHeadStartOfTheTask = 1ms;
// A keeper's slice has one more step for each such lag. At the last, the barrier's task joins in.
constexpr Duration kLagPerStep = 20ms;
constexpr std::int64_t kMostStepsInATurn = 5;
constexpr std::size_t kStepsToHelpWith = 2;
constexpr std::size_t kStepsOfTheTask = 32;
constexpr std::size_t kStepsOfTheTaskOnSchedule = 8;
// Between queries, a keeper may get only so far ahead. To fill every gap would send the whole flush
// in one burst, at the expense of their reads. After a lull as long, it goes at full speed.
constexpr Duration kLongestLead = 5ms;
constexpr Duration kLongestNeglect = 1ms;
constexpr std::size_t kBytesInAFew = 32 * kKiB;
constexpr std::size_t kChargingStepBytes = 4 * kKiB;

/// What the walk has not loaded, since it could only guess the length.
void prefetch_rest(const Entry& entry) {
  constexpr std::size_t kMostBytes = 2 * kKiB;
  const std::size_t bytes = std::min(entry.bytes(), kMostBytes);
  if (bytes <= Whereabouts::kUsualBytes) return;
  prefetch_to_l2(entry.start() + Whereabouts::kUsualBytes, bytes - Whereabouts::kUsualBytes);
}

}  // namespace

DirtyPass::DirtyPass(Store& store, const void* group, const Outbox& outbox, std::size_t partitions,
                     std::function<void()> wake_task)
    : store_(store),
      group_(group),
      outbox_(outbox),
      wake_task_(std::move(wake_task)),
      parts_(std::min(partitions + 1, kMostPartitions)) {}

void DirtyPass::start(const SavedContainer* only, Extra extra, Instant now) {
  only_ = only;
  extra_ = extra;
  started_ = now;
  task_rests_until_ = now - kHeadStartOfTheTask;
  stage_ = Stage::kStarting;
  deal_cards();
  PartitionSet unfinished = 0;
  for (std::size_t index = 0; index < parts_.size(); ++index) {
    Part& part = parts_[index];
    if (part.walk.is_over()) continue;
    unfinished |= only_bit(index);
    part.steps = 0;
    part.due_at = part.late_at = now;
    part.kept_at = has_had_turn_ && &part != &parts_.back() ? now : Instant();
  }
  stage_ = Stage::kOn;
  unfinished_ = unfinished;
}

// No other thread looks at a walk until its part is among the unfinished.
void DirtyPass::deal_cards() {
  DirtyMap& dirty = store_.dirty;
  const auto [segments, large_blocks] = store_.arena.used_ranges();
  dirty.for_each_card(segments, [&](DirtyMap::Card card) {
    const std::size_t partition = store_.log.partition_of(dirty.block_of(card).begin);
    parts_[std::min(partition, parts_.size() - 2)].walk.add(dirty, card);
  });
  dirty.for_each_card(large_blocks,
                      [&](DirtyMap::Card card) { parts_.back().walk.add(dirty, card); });
}

void DirtyPass::finish(ObjectList& busy) {
  set_pressure(0);
  unfinished_ = 0;
  for (Part& part : parts_) {
    const std::lock_guard lock(part.lock);
    part.walk.stop(store_.dirty);
    settle_charge(part);
    for (ListedObject& object : std::exchange(part.busy, {})) busy.push(std::move(object));
  }
  has_had_turn_ = false;
  stage_ = Stage::kOff;
}

SavedContainer& DirtyPass::container_of(const Entry& entry) const {
  return static_cast<SavedContainer&>(store_.owner_of(entry));  // NOLINT(*-downcast)
}

bool DirtyPass::wants(const SavedContainer& container) const {
  const SavedContainer* only = only_;
  return only != nullptr ? only == &container || container.shares_pass() : container.is_flushed();
}

bool DirtyPass::wants(const Entry& entry) const {
  return store_.group_of(entry) == group_ &&
         (wants(container_of(entry)) || (extra_ == Extra::kErasures && entry.has(State::kAbsent)));
}

bool DirtyPass::awaits(const Entry& entry, const SavedContainer& container) const {
  const Stage stage = stage_;
  if (stage == Stage::kOff) return false;
  return (stage == Stage::kStarting || store_.dirty.is_awaited(entry)) && wants(container);
}

void DirtyPass::revise_pressure(Instant now) {
  Duration lag{};
  for_each_bit(unfinished_, [&](std::size_t index) {
    lag = std::max(lag, now - parts_[index].late_at.load(std::memory_order_relaxed));
  });
  set_pressure(static_cast<Pressure>(std::min(lag, kMostLag) * kFullPressure / kMostLag));
  if (std::max(lag, now - task_rests_until_) >= kLagPerStep)
    outbox_.room().borrow_if_full(Saver::kBarrier);
}

void DirtyPass::set_pressure(Pressure next) {
  const bool is_late = next >= kBarrierIsLate;
  if (is_late != (pressure() >= kBarrierIsLate))
    outbox_.room().count_late_barriers(is_late ? 1 : -1);
  publish(pressure_, next);
}

DirtyPass::Part* DirtyPass::most_due(Duty duty, Instant now) {
  Part* found = nullptr;
  for_each_bit(unfinished_, [&](std::size_t index) {
    Part& part = parts_[index];
    const bool is_neglected = now >= part.kept_at.load() + kLongestNeglect ||
                              now >= part.late_at.load() + (kMostStepsInATurn * kLagPerStep);
    if (duty == Duty::kWhatIsDue && now < std::min(part.late_at.load(), task_rests_until_)) return;
    if (duty == Duty::kOnlyNeglected && !is_neglected) return;
    if (found != nullptr && found->late_at.load() <= part.late_at.load()) return;
    if (const std::unique_lock is_free(part.lock, std::try_to_lock); is_free) found = &part;
  });
  return found;
}

void DirtyPass::advance(Duty duty, Instant now) {
  Part* const part = most_due(duty, now);
  if (part == nullptr) return;
  const bool has_time = duty == Duty::kWhatIsDue && now < part->late_at.load() + kLagPerStep;
  const std::size_t steps = has_time ? kStepsOfTheTaskOnSchedule : kStepsOfTheTask;
  if (const std::optional<std::size_t> bytes = try_advance(*part, steps)) {
    task_rests_until_ += std::max(static_cast<std::int64_t>(steps) * kLongestTimePerStepOfTheTask,
                                  static_cast<std::int64_t>(*bytes) * kLongestTimePerByteOfTheTask);
  }
}

bool DirtyPass::save_if_due(const Turn& turn) {
  const PartitionSet own = turn.partitions & kept_parts();
  if (own == 0) return false;
  Part* next = nullptr;
  for_each_bit(own & unfinished_, [&](std::size_t index) {
    Part& part = parts_[index];
    part.kept_at.store(turn.now, std::memory_order_relaxed);
    if (next == nullptr || part.due_at.load() < next->due_at.load()) next = &part;
  });
  std::atomic<Instant>& busy_at = parts_[static_cast<std::size_t>(std::countr_zero(own))].busy_at;
  if (!turn.is_idle) busy_at.store(turn.now, std::memory_order_relaxed);

  if (next != nullptr && turn.now >= next->due_at.load()) {
    outbox_.room().borrow_if_full(Saver::kBarrier);
    const std::int64_t steps = 1 + ((turn.now - next->late_at.load()) / kLagPerStep);
    return try_help_with(
        *next, static_cast<std::size_t>(std::clamp<std::int64_t>(steps, 1, kMostStepsInATurn)));
  }
  if (turn.now < std::max(busy_at.load(), started_.load()) + kLongestLead) {
    return turn.is_idle && next != nullptr && turn.now + kLongestLead >= next->due_at.load() &&
           try_help_with(*next, 1);
  }
  return next != nullptr ? try_help_with(*next, 1) : help();
}

bool DirtyPass::help() {
  // Each thread keeps to one part while it can.
  const std::size_t own = Scheduler::pins().thread().thread_number();
  const std::size_t count = parts_.size() - 1;
  for (std::size_t i = 0; i < count; ++i) {
    if (try_help_with(parts_[(own + i) % count], kStepsToHelpWith)) return true;
  }
  return false;
}

bool DirtyPass::try_help_with(Part& part, std::size_t steps) {
  if (!try_advance(part, steps)) return false;
  if (is_done()) wake_task_();
  return true;
}

std::optional<std::size_t> DirtyPass::try_advance(Part& part, std::size_t steps) {
  const PartitionSet itself = only_bit(static_cast<std::size_t>(&part - parts_.data()));
  const auto may_go_on = [&] {
    return (unfinished_ & itself) != 0 && outbox_.has_room(Saver::kBarrier);
  };
  if (!may_go_on()) return std::nullopt;
  const std::unique_lock lock(part.lock, std::try_to_lock);
  if (!lock || !may_go_on()) return std::nullopt;
  std::size_t bytes = 0;
  for (std::size_t done = 0; done < steps && may_go_on(); ++done, ++part.steps) {
    take_step(part, bytes);
    if (!part.walk.is_over()) continue;
    unfinished_ &= ~itself;
    return bytes;
  }
  const auto allowed =
      std::chrono::duration_cast<Duration>(kPassSchedule * part.walk.share_done(store_.dirty));
  const Instant started = started_;
  part.late_at.store(started + allowed, std::memory_order_relaxed);
  part.due_at.store(started + std::min(allowed, part.steps * kLongestTimePerStep),
                    std::memory_order_relaxed);
  return bytes;
}

void DirtyPass::take_step(Part& part, std::size_t& bytes) {
  IfStalled if_stalled = part.walk.is_at_end() ? IfStalled::kSave : IfStalled::kStop;
  const auto visit = [&](auto places) { return save_few(part, places, if_stalled, bytes); };
  if (!part.walk.step_back(store_.dirty, visit)) {
    if_stalled = IfStalled::kPutOff;
    part.walk.step(store_.dirty, visit);
  }
  settle_charge(part);
}

void DirtyPass::settle_charge(Part& part) {
  const std::size_t due =
      (part.walk.put_off_bytes() + kChargingStepBytes - 1) & ~(kChargingStepBytes - 1);
  const auto change = static_cast<std::int64_t>(due - std::exchange(part.charged_bytes, due));
  if (change != 0) store_.arena.charge(change);
}

std::size_t DirtyPass::save_few(Part& part, std::span<Entry* const> places, IfStalled if_stalled,
                                std::size_t& bytes) {
  std::array<Resident, CardWalk::kFew> shared;  // NOLINT(*-member-init)
  std::size_t count = 0;
  std::size_t seen = 0;
  // The walk has only brought these lines near, and each locked instruction would wait for one.
  for (const Entry* place : places) {
    prefetch_for_write(&place->state);
    store_.dirty.prefetch(*place);
  }
  const auto leave = [&](const Entry& entry) {
    part.busy.push_back({&container_of(entry), std::string(entry.key())});
  };
  {
    const HazardScope hazard(Scheduler::pins().lookup_slot());
    for (const std::size_t most = bytes + kBytesInAFew; seen < places.size() && bytes < most;
         ++seen) {
      Entry& entry = *places[seen];
      hazard.slot().exchange(&entry);
      if (!store_.dirty.contains(entry)) continue;
      const bool is_like_last = count != 0 && entry.space() == shared[count - 1].entry->space() &&
                                extra_ == Extra::kNothing;
      if (!is_like_last && !wants(entry)) continue;
      if (!try_share(entry)) {
        leave(entry);
        continue;
      }
      const std::uint64_t hash = store_.hash_of(entry);
      if (if_stalled != IfStalled::kSave && container_of(entry).is_stalled(hash) &&
          (if_stalled == IfStalled::kStop || part.walk.try_put_off(entry))) [[unlikely]] {
        unshare(entry);
        if (if_stalled == IfStalled::kStop) break;
        continue;
      }
      prefetch_rest(entry);
      shared[count++] = {&entry, hash};
      bytes += entry.bytes();
    }
  }
  const std::span dirty = std::span(shared).first(count);
  if (count != 0 && !container_of(*dirty.front().entry).save(dirty, Saver::kBarrier)) {
    for (const Resident& each : dirty) {
      if (each.entry->has(State::kDirty)) leave(*each.entry);
    }
  }
  for (const Resident& each : dirty) unshare(*each.entry);
  return seen;
}

}  // namespace farheap::runtime
