// A barrier's one pass over a heap's dirty entries.
//
// It deals the dirty cards out by partition. Each partition's keeper saves its part in short
// slices, on an even schedule. The barrier's own task saves whatever no keeper does: all of it, at
// full speed, unless that would take a core from the program, or delay its misses.
//
// Copies for a shard that has stalled would fill the outbox, and stop the whole pass. So its
// entries are put off until it saves again, or nothing else is left.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "base/clock.hpp"
#include "runtime/memory/entry.hpp"
#include "runtime/memory/pressure.hpp"
#include "runtime/partitions/turn.hpp"
#include "runtime/write_back/card_walk.hpp"
#include "runtime/write_back/object_list.hpp"
#include "runtime/write_back/outbox.hpp"

namespace farheap::runtime {

class DirtyPass {
 public:
  /// What it also saves of the containers that it is not for, where no guard is in the way.
  enum class Extra : std::uint8_t { kNothing, kErasures };
  /// What the barrier's task takes on.
  enum class Duty : std::uint8_t { kEverything, kWhatIsDue, kOnlyNeglected };

  /// `group` is the heap's in the store. Its entries' owners are all `SavedContainer`s. `wake_task`
  /// is called if the pass is ended by any but the barrier's task.
  DirtyPass(Store& store, const void* group, const Outbox& outbox, std::size_t partitions,
            std::function<void()> wake_task);

  // For the barrier's task.
  /// For one container and those that share its pass, or with null for all that are flushed.
  void start(const SavedContainer* only, Extra extra, Instant now);
  /// Compares its progress with its schedule, and borrows room if it is behind that or its pace.
  void revise_pressure(Instant now);
  bool has_work(Duty duty, Instant now) { return most_due(duty, now) != nullptr; }
  /// Saves some, if the outbox has room.
  void advance(Duty duty, Instant now);
  bool is_done() const { return unfinished_.load() == 0; }
  /// Ends the pass, done or not. Lists the objects that it left because others were in the way.
  void finish(ObjectList& busy);

  // For any thread.
  bool is_on() const { return stage_ != Stage::kOff; }
  /// True if a pass is under way that wants this dirty entry, and has yet to reach it. It may also
  /// be true a little longer.
  bool awaits(const Entry& entry, const SavedContainer& container) const;
  /// Saves a slice of the turn's partitions, if one is due. True if it did.
  bool take_turn(const Turn& turn) {
    if (!has_had_turn_.load(std::memory_order_relaxed)) [[unlikely]]
      has_had_turn_.store(true, std::memory_order_relaxed);
    return unfinished_.load(std::memory_order_relaxed) != 0 && save_if_due(turn);
  }
  /// For a thread that takes no turns: whether it should `help`, which saves a slice of any part.
  Pressure pressure() const { return pressure_.load(std::memory_order_relaxed); }
  bool help();

 private:
  enum class Stage : std::uint8_t { kOff, kStarting, kOn };
  enum class IfStalled : std::uint8_t { kPutOff, kStop, kSave };

  struct alignas(kCacheLineBytes) Part {
    /// When its next slice should be saved, and when that becomes a danger to the schedule.
    std::atomic<Instant> due_at{};
    std::atomic<Instant> late_at{};
    /// Its keeper's last turn, and the last that was not idle.
    std::atomic<Instant> kept_at{};
    std::atomic<Instant> busy_at{};
    /// Guards the rest.
    SpinLock lock;
    std::int64_t steps = 0;
    CardWalk walk;
    std::size_t charged_bytes = 0;
    std::vector<ListedObject> busy;
  };

  void deal_cards();
  /// All but the last, which has the large blocks. Those take too long for a turn.
  PartitionSet kept_parts() const { return only_bit(parts_.size() - 1) - 1; }
  Part* most_due(Duty duty, Instant now);
  void set_pressure(Pressure next);
  bool wants(const SavedContainer& container) const;
  bool wants(const Entry& entry) const;
  SavedContainer& container_of(const Entry& entry) const;
  bool save_if_due(const Turn& turn);
  bool try_help_with(Part& part, std::size_t steps);
  /// Returns the bytes that it has saved, or nothing if it could not start.
  std::optional<std::size_t> try_advance(Part& part, std::size_t steps);
  void take_step(Part& part, std::size_t& bytes);
  /// Returns how many places it has dealt with, and adds to `bytes`.
  std::size_t save_few(Part& part, std::span<Entry* const> places, IfStalled if_stalled,
                       std::size_t& bytes);
  void settle_charge(Part& part);

  Store& store_;
  const void* const group_;
  const Outbox& outbox_;
  const std::function<void()> wake_task_;
  std::vector<Part> parts_;

  alignas(kCacheLineBytes) std::atomic<Stage> stage_{Stage::kOff};
  /// Since the last pass ended.
  std::atomic<bool> has_had_turn_{false};
  std::atomic<Extra> extra_{Extra::kNothing};
  std::atomic<Pressure> pressure_{0};
  std::atomic<const SavedContainer*> only_{nullptr};
  std::atomic<Instant> started_{};
  /// A bit for each part.
  std::atomic<PartitionSet> unfinished_{0};

  /// The task's own. From then on it saves more, even ahead of the schedule.
  alignas(kCacheLineBytes) Instant task_rests_until_;
};

}  // namespace farheap::runtime
