#include "runtime/memory/slab_evictor.hpp"

#include <chrono>
#include <mutex>

#include "runtime/memory/pin_table.hpp"

namespace farheap::runtime {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPoolPollTime = 100us;
constexpr Duration kSlotPollTime = 50us;
constexpr Duration kHeadOfLinePatience = 5ms;
constexpr Duration kDrainPatience = 20ms;

using Residents = absl::InlinedVector<Resident, Slabs::kBatch>;

}  // namespace

bool SlabEvictor::evict(std::uint32_t size_class, Queue queue, bool admitted, Instant now) {
  Batch batch{size_class, queue, now, now, {}};
  slabs_.pop(size_class, queue, batch.records);
  return settle(batch, true, admitted, now);
}

// Each pass over the batch starts the cache misses that the next one needs.
bool SlabEvictor::settle(Batch& batch, bool is_new, bool admitted, Instant now) {
  for (const Slabs::Record record : batch.records) {
    prefetch_bytes(slabs_.entry_of(record).start(), Entry::kHeaderBytes + 8, true);
  }
  const float burden = Rents::burden_of(slabs_.slot_bytes(batch.size_class));
  const auto salt = static_cast<std::uint32_t>(batch.started.time_since_epoch().count());
  Slabs::Records survivors;
  Slabs::Records cold_records;
  Residents cold;
  std::uint32_t remembered = 0;
  std::size_t pinned = 0;
  for (const Slabs::Record record : batch.records) {
    Entry& entry = slabs_.entry_of(record);
    if (!Slabs::names(record, entry)) continue;
    std::uint32_t state = entry.state.load();
    Rent rent =
        rents_.draw(burden, static_cast<std::uint16_t>((record + salt) * 0x9E3779B1U >> 16));
    if (batch.queue != Queue::kMain || (state & State::kAbsent) != 0) rent.uses = 1;
    if (rent.is_covered_by(state) && (state & (State::kWriter | State::kDead)) == 0) {
      entry.state.compare_exchange_strong(
          state, batch.queue == Queue::kMain ? rent.paid_from(state) : state & ~State::kUses);
      survivors.push_back(record);
    } else if ((state & State::kHeld) != 0 || !try_lock_unused(entry)) {
      survivors.push_back(record);
      ++pinned;
    } else {
      const std::uint64_t hash = store_.hash_of(entry);
      if (entry.has(State::kDirty)) {
        entry.whereabouts().prefetch(false);
        store_.dirty.prefetch(entry);
      } else {
        store_.index.prefetch_change(hash);
        store_.ghosts.prefetch(hash);
      }
      remembered |= static_cast<std::uint32_t>(rent.remembered) << cold.size();
      cold.push_back({&entry, hash});
      cold_records.push_back(record);
    }
  }
  if (is_new && batch.queue == Queue::kProbation) {
    const std::size_t live = cold.size() + survivors.size();
    rents_.learn(burden * static_cast<float>(live), live);
  }
  const bool all_pinned = pinned != 0 && pinned == batch.records.size();
  slabs_.push(batch.size_class, Queue::kMain, survivors);
  save_dirty(cold, admitted);
  batch.records.clear();
  for (std::size_t i = 0; i < cold.size(); ++i) {
    Entry& entry = *cold[i].entry;
    if (entry.has(State::kDirty | State::kHeld) || !store_.owner_of(entry).is_saved(entry.ticket)) {
      entry.change_locked(0, State::kWriter);
      batch.records.push_back(cold_records[i]);
      continue;
    }
    if (batch.queue == Queue::kProbation && (remembered >> i & 1U) != 0) {
      store_.ghosts.add(cold[i].hash);
    }
    store_.drop(entry, cold[i].hash);
  }
  slabs_.end_batch(batch.size_class);
  if (!batch.records.empty()) {
    batch.retry_at = now + std::max(2 * kPoolPollTime, (now - batch.started) / 8);
    const std::lock_guard lock(lock_);
    unsaved_bytes_ += batch.records.size() * slabs_.slot_bytes(batch.size_class);
    unsaved_.push_back(std::move(batch));
  }
  return !all_pinned;
}

void SlabEvictor::save_dirty(std::span<const Resident> locked, bool admitted) {
  Residents group;
  const auto save = [&] {
    if (!group.empty()) store_.owner_of(*group.front().entry).try_save(group, admitted);
    group.clear();
  };
  for (const Resident& each : locked) {
    if (!each.entry->has(State::kDirty) || each.entry->has(State::kHeld)) continue;
    if (!group.empty() && store_.group_of(*group.front().entry) != store_.group_of(*each.entry)) {
      save();
    }
    group.push_back(each);
  }
  save();
}

bool SlabEvictor::waits_for_pool(Slabs::Record record) {
  Entry& entry = slabs_.entry_of(record);
  if (!Slabs::names(record, entry) || !try_share(entry)) return false;
  const bool waits =
      !entry.has(State::kDirty | State::kHeld) && !store_.owner_of(entry).is_saved(entry.ticket);
  unshare(entry);
  return waits;
}

// Batches are saved in order, so the first speaks for the rest, unless its pool is in trouble.
bool SlabEvictor::retry_unsaved(Instant now) {
  if (unsaved_bytes() == 0) return false;
  std::unique_lock lock(lock_);
  if (unsaved_.empty() || now < unsaved_.front().retry_at) return false;
  Batch batch = std::move(unsaved_.front());
  unsaved_.pop_front();
  const std::size_t slot_bytes = slabs_.slot_bytes(batch.size_class);
  unsaved_bytes_ -= batch.records.size() * slot_bytes;
  lock.unlock();
  slabs_.resume(batch.size_class, batch.records);
  if (batch.records.empty() || !waits_for_pool(batch.records.back())) {
    settle(batch, false, false, now);
    return true;
  }
  slabs_.end_batch(batch.size_class);
  const bool late = now - batch.started > kHeadOfLinePatience;
  batch.retry_at = now + (late ? kHeadOfLinePatience / 8 : kPoolPollTime);
  lock.lock();
  unsaved_bytes_ += batch.records.size() * slot_bytes;
  late ? unsaved_.push_back(std::move(batch)) : unsaved_.push_front(std::move(batch));
  return false;
}

bool SlabEvictor::purge_stale() {
  const std::optional<Queue> queue = slabs_.bloated();
  if (!queue) return false;
  const std::uint32_t size_class = slabs_.oldest(*queue).size_class;
  Slabs::Records records;
  Slabs::Records live;
  slabs_.pop(size_class, *queue, records);
  for (const Slabs::Record record : records) prefetch_for_read(&slabs_.entry_of(record));
  for (const Slabs::Record record : records) {
    if (Slabs::names(record, slabs_.entry_of(record))) live.push_back(record);
  }
  slabs_.push(size_class, *queue, live);
  slabs_.end_batch(size_class);
  return live.size() != records.size() || records.empty();
}

bool SlabEvictor::start_drain(std::size_t spare_quarters, Instant now) {
  const std::optional<Slabs::Drain> drain = slabs_.start_drain(spare_quarters, now);
  if (!drain) return false;
  const std::lock_guard lock(lock_);
  ++drain_count_;
  drains_.push_front({*drain, 0, now, now});
  return true;
}

bool SlabEvictor::continue_drain(Instant now, std::uint32_t thread_number) {
  if (drains() == 0) return false;
  std::unique_lock lock(lock_);
  if (drains_.empty() || now < drains_.front().retry_at) return false;
  Draining drain = drains_.front();
  drains_.pop_front();
  lock.unlock();

  const std::size_t slots = slabs_.slots_in(drain);
  const std::size_t end = std::min(slots, drain.next + Slabs::kBatch);
  for (std::size_t i = drain.next; i < end; ++i)
    prefetch_for_write(&slabs_.slot_in(drain, i).state);
  Residents tenants;
  for (; drain.next < end; ++drain.next) {
    Entry& entry = slabs_.slot_in(drain, drain.next);
    if (!try_lock_unused(entry)) continue;
    tenants.push_back({&entry, store_.hash_of(entry)});
    store_.index.prefetch_change(tenants.back().hash);
    entry.whereabouts().prefetch(false);
    if (entry.has(State::kDirty)) store_.dirty.prefetch(entry);
  }
  for (const Resident& tenant : tenants) rehouse(tenant, thread_number);

  const bool passed = drain.next == slots;
  if (passed) {
    slabs_.flush_retired();
    const bool finished = slabs_.try_finish(drain);
    if (finished || now - drain.started > kDrainPatience) {
      if (!finished) slabs_.abandon(drain, now);
      --drain_count_;
      return true;
    }
    drain.next = 0;
    drain.retry_at = now + std::max(kSlotPollTime, (now - drain.started) / 2);
  }
  lock.lock();
  passed ? drains_.push_back(drain) : drains_.push_front(drain);
  return true;
}

// The only copy that this design makes. A ring cannot give the copy its old place, so it goes by
// whether the entry has uses.
void SlabEvictor::rehouse(const Resident& locked, std::uint32_t thread_number) {
  Entry& entry = *locked.entry;
  EntryOwner& owner = store_.owner_of(entry);
  const auto save = [&] { return owner.try_save(std::array{locked}, false); };
  if (entry.has(State::kDirty) && owner.is_awaited(entry) && !save()) {
    return entry.change_locked(0, State::kWriter);
  }
  const std::string_view value = entry.value();
  if (Entry* fresh = store_.log.try_allocate(
          entry.has(State::kUses) ? Queue::kMain : Queue::kProbation, Urgency::kEviction,
          thread_number, entry.space(), entry.key(), value.size())) {
    value.copy(fresh->value_data(), value.size());
    store_.supersede(entry, *fresh, locked.hash);
    return fresh->change_locked(0, State::kWriter);
  }
  if (entry.has(State::kDirty) && !entry.has(State::kHeld)) save();
  if (entry.has(State::kDirty | State::kHeld) || !owner.is_saved(entry.ticket)) {
    return entry.change_locked(0, State::kWriter);
  }
  store_.drop(entry, locked.hash);
}

}  // namespace farheap::runtime
