#include "runtime/memory/slabs.hpp"

#include <algorithm>
#include <bit>
#include <chrono>
#include <mutex>

#include "base/check.hpp"
#include "base/units.hpp"
#include "runtime/memory/hazards.hpp"

namespace farheap::runtime {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kRefillBytes = 4 * kKiB;
constexpr std::size_t kRetiredBytesPerScan = 48 * kKiB;
constexpr Duration kLongestTick = 100ms;
constexpr Duration kPinnedSlabRest = 100ms;
// Free bytes are published in steps, to keep off the shared line.
constexpr std::size_t kFreeStepBytes = 8 * kKiB;

// Finer classes round less, and strand more part-filled slabs. Each is widened to fill its slab.
std::vector<std::uint32_t> class_sizes(const Arena& arena) {
  const std::size_t limit = arena.limit_bytes();
  const std::size_t per_doubling = limit >= 128 * kMiB ? 16 : limit >= 32 * kMiB ? 8 : 4;
  const std::size_t usable = arena.segment_bytes() - (2 * Entry::kStartOffset);
  std::vector<std::uint32_t> sizes;
  for (std::size_t size = Entry::bytes_for(0, 0); size <= usable / 4;) {
    const std::size_t widened = usable / (usable / size) / Entry::kAlignment * Entry::kAlignment;
    sizes.push_back(static_cast<std::uint32_t>(widened));
    const std::size_t steps = size < kKiB ? per_doubling : per_doubling / 2;
    while (size <= widened) size += std::max(Entry::kAlignment, std::bit_floor(size) / steps);
  }
  return sizes;
}

}  // namespace

Slabs::Slabs(Arena& arena, std::function<void()> on_taken)
    : arena_(arena),
      on_taken_(std::move(on_taken)),
      base_(arena.whole().begin),
      slab_shift_(std::countr_zero(arena.segment_bytes())),
      tick_bytes_(arena.limit_bytes() / 256),
      sizes_(class_sizes(arena)),
      classes_(sizes_.size()),
      slabs_(std::min(arena.most_segments(), (std::size_t{4} << 30) >> slab_shift_)),
      details_(slabs_.size()),
      lanes_(std::bit_floor(std::clamp<std::size_t>(arena.limit_bytes() / (8 * kMiB), 1, 32))) {
  for (std::size_t i = 0; i < sizes_.size(); ++i) {
    class_for_.resize((sizes_[i] / Entry::kAlignment) + 1, static_cast<std::uint8_t>(i));
    classes_[i].per_slab = (arena.segment_bytes() - (2 * Entry::kStartOffset)) / sizes_[i];
    classes_[i].per_refill = std::clamp<std::size_t>(kRefillBytes / sizes_[i], 1, kMostCached);
  }
  for (Lane& lane : lanes_) lane.caches.resize(sizes_.size());
  for (auto& heads : heads_) {
    heads = std::vector<std::atomic<Instant>>(sizes_.size());
    for (auto& each : heads) each = Instant::max();
  }
}

std::size_t Slabs::slot_bytes_of(const Entry& entry) const {
  const std::size_t slab = slab_of(entry.start());
  const std::uint32_t size_class = slab < slabs_.size() ? slabs_[slab].size_class.load() : kNoClass;
  return size_class == kNoClass ? 0 : sizes_[size_class];
}

Entry* Slabs::try_allocate(Queue queue, std::int64_t keep_bytes, std::uint32_t thread_number,
                           SpaceIndex space, std::string_view key, std::size_t value_bytes) {
  const std::uint32_t size_class = class_for(Entry::bytes_for(key.size(), value_bytes));
  Lane& lane = lanes_[thread_number & (lanes_.size() - 1)];
  Cache& cache = lane.caches[size_class];
  Entry* entry = nullptr;
  bool refilled = false;
  {
    const std::lock_guard lock(lane.lock);
    if (cache.used == cache.count) {
      while (!refill(cache, size_class)) {
        if (!add_slab(size_class, keep_bytes)) return nullptr;
      }
      refilled = true;
    }
    Record& record = cache.slots[cache.used];
    record = (record & ~15U) | ((record + 1) & 15U);
    entry = Entry::create(entry_of(record).start(), space, key, value_bytes, record & 15U);
    cache.queues[cache.used++] = queue;
    // The next slot is warmed a whole allocation of this class ahead.
    if (cache.used == cache.count) refilled = refill(cache, size_class);
    if (cache.used != cache.count) {
      prefetch_bytes(entry_of(cache.slots[cache.used]).start(),
                     std::min<std::size_t>(sizes_[size_class], kKiB), true);
    }
  }
  if (refilled) on_taken_();
  return entry;
}

bool Slabs::refill(Cache& cache, std::uint32_t size_class) {
  Class& from = classes_[size_class];
  if (cache.used == 0 && from.free_count.load(std::memory_order_relaxed) == 0) return false;
  const std::lock_guard lock(from.lock);
  queue_tenants(cache, size_class);
  for (; cache.count < from.per_refill && !from.free.empty(); from.free.pop_back()) {
    cache.slots[cache.count++] = from.free.back();
  }
  count_free(size_class);
  return cache.count != 0;
}

void Slabs::queue_tenants(Cache& cache, std::uint32_t size_class) {
  for (const Queue queue : {Queue::kProbation, Queue::kMain, Queue::kOnce}) {
    Records records;
    for (std::size_t i = 0; i < cache.used; ++i) {
      if (cache.queues[i] == queue) records.push_back(cache.slots[i]);
    }
    push_locked(size_class, queue, records);
  }
  cache.used = cache.count = 0;
}

void Slabs::empty(Cache& cache, std::uint32_t size_class) {
  if (cache.count == 0) return;
  const std::lock_guard lock(classes_[size_class].lock);
  free_locked(size_class, std::span(cache.slots).subspan(cache.used, cache.count - cache.used));
  queue_tenants(cache, size_class);
}

bool Slabs::add_slab(std::uint32_t size_class, std::int64_t keep_bytes) {
  const std::optional<Block> block = arena_.take_segment(keep_bytes);
  if (!block) return false;
  FARHEAP_CHECK(slab_of(block->begin) < slabs_.size());
  Class& to = classes_[size_class];
  arena_.charge(static_cast<std::int64_t>(to.per_slab * sizeof(Record)));
  std::vector<Record> records;
  records.reserve(to.per_slab);
  // Every header is made valid, because records from an earlier life may still name it.
  for (std::size_t i = to.per_slab; i-- != 0;) {
    Entry& slot = slot_in({block->begin, size_class}, i);
    Entry::fill_gap(slot.start(), sizes_[size_class]);
    records.push_back(record_of(slot));
  }
  slab_bytes_ += block->bytes;
  const std::lock_guard lock(to.lock);
  slabs_[slab_of(block->begin)].size_class = size_class;
  ++to.slabs;
  free_locked(size_class, records);
  return true;
}

void Slabs::free_locked(std::uint32_t size_class, std::span<const Record> records) {
  for (const Record record : records) {
    const std::size_t slab = slab_of(record);
    (slabs_[slab].draining ? details_[slab].collected : classes_[size_class].free)
        .push_back(record);
  }
  count_free(size_class);
}

void Slabs::count_free(std::uint32_t size_class) {
  Class& of = classes_[size_class];
  const auto published = [&](std::size_t count) {
    return static_cast<std::int64_t>(count * sizes_[size_class] / kFreeStepBytes * kFreeStepBytes);
  };
  const std::int64_t change = published(of.free.size()) - published(of.free_count);
  of.free_count.store(of.free.size(), std::memory_order_relaxed);
  if (change != 0) free_bytes_ += change;
}

void Slabs::retire(Entry& entry) {
  const std::size_t bytes = slot_bytes_of(entry);
  if (bytes == 0) return;
  static std::atomic<std::uint32_t> threads{0};
  thread_local const std::uint32_t number = threads++;
  Lane& lane = lanes_[number & (lanes_.size() - 1)];
  const std::lock_guard lock(lane.retired_lock);
  lane.retired.push_back(record_of(entry));
  lane.retired_bytes += bytes;
  if (lane.retired_bytes >= kRetiredBytesPerScan) release_retired(lane);
}

// One look at the hazard slots serves the whole list.
void Slabs::release_retired(Lane& lane) {
  if (lane.retired.empty()) return;
  static std::atomic<unsigned> fence{0};
  ++fence;
  absl::InlinedVector<const Entry*, 32> watched;
  ThreadHazards::any([&](const ThreadHazards&, std::uint32_t, Entry* entry) {
    watched.push_back(entry);
    return false;
  });
  const auto unwatched = std::ranges::partition(lane.retired, [&](Record record) {
    return std::ranges::find(watched, &entry_of(record)) != watched.end();
  });
  const auto class_of = [&](Record record) { return slabs_[slab_of(record)].size_class.load(); };
  for (auto at = unwatched.begin(); at != unwatched.end();) {
    const std::uint32_t size_class = class_of(*at);
    const auto end = std::find_if(at, unwatched.end(),
                                  [&](Record record) { return class_of(record) != size_class; });
    const std::lock_guard lock(classes_[size_class].lock);
    free_locked(size_class, {at, end});
    at = end;
  }
  lane.retired.erase(unwatched.begin(), unwatched.end());
  lane.retired_bytes = 0;
}

void Slabs::flush_retired() {
  for (Lane& lane : lanes_) {
    const std::lock_guard lock(lane.retired_lock);
    release_retired(lane);
  }
}

void Slabs::flush_all() {
  flush_retired();
  for (Lane& lane : lanes_) {
    const std::lock_guard lock(lane.lock);
    for (std::uint32_t i = 0; i < sizes_.size(); ++i) empty(lane.caches[i], i);
  }
}

Instant Slabs::stamp(Queue queue, std::size_t bytes) {
  Flow& into = flow(queue);
  const Instant now = Clock::now();
  if ((into.since_tick += bytes) >= tick_bytes_ || now - into.tick.load() > kLongestTick) {
    into.since_tick = 0;
    into.tick = now;
  }
  return into.tick;
}

void Slabs::push(std::uint32_t size_class, Queue queue, std::span<const Record> records) {
  if (records.empty()) return;
  const std::lock_guard lock(classes_[size_class].lock);
  push_locked(size_class, queue, records);
}

void Slabs::push_locked(std::uint32_t size_class, Queue queue, std::span<const Record> records) {
  if (records.empty()) return;
  const std::size_t bytes = records.size() * sizes_[size_class];
  flow(queue).bytes += bytes;
  const Instant queued = stamp(queue, bytes);
  Ring& ring = classes_[size_class].rings[static_cast<std::size_t>(queue)];
  if (ring.marks.empty()) head(queue, size_class) = queued;
  if (ring.marks.empty() || ring.marks.back().queued != queued) ring.marks.push_back({queued, 0});
  ring.marks.back().count += records.size();
  for (const Record record : records) ring.records.push_back(record);
}

Slabs::Head Slabs::oldest(Queue queue) const {
  Head found;
  if (!holds(queue) || queued_bytes(queue) == 0) return found;
  const auto& heads = heads_[static_cast<std::size_t>(queue)];
  for (std::uint32_t i = 0; i < heads.size(); ++i) {
    const Instant queued = heads[i].load(std::memory_order_relaxed);
    if (queued < found.queued) found = {i, queued};
  }
  return found;
}

bool Slabs::is_spent(std::uint32_t size_class) {
  const std::lock_guard lock(classes_[size_class].lock);
  const auto& records = classes_[size_class].rings[static_cast<std::size_t>(Queue::kOnce)].records;
  if (records.empty()) return false;
  const Record record = records[std::min(records.size(), kBatch) - 1];
  return !is_current(record, size_class) || !names(record, entry_of(record)) ||
         !entry_of(record).has(State::kFresh | State::kDirty | State::kWriter);
}

std::optional<Queue> Slabs::bloated() const {
  for (const Queue queue : {Queue::kProbation, Queue::kMain, Queue::kOnce}) {
    if (queued_bytes(queue) > (2 * slab_bytes()) + kMiB) return queue;
  }
  return std::nullopt;
}

void Slabs::pop(std::uint32_t size_class, Queue queue, Records& out) {
  Class& from = classes_[size_class];
  Ring& ring = from.rings[static_cast<std::size_t>(queue)];
  const std::lock_guard lock(from.lock);
  ++from.batches;
  if (ring.marks.empty()) return;
  const std::size_t count = std::min(kBatch, ring.marks.front().count);
  for (std::size_t i = 0; i < count; ++i, ring.records.pop_front()) {
    if (is_current(ring.records.front(), size_class)) out.push_back(ring.records.front());
  }
  if (ring.records.size() > kBatch) prefetch_for_read(&ring.records[kBatch]);
  flow(queue).bytes -= count * sizes_[size_class];
  if ((ring.marks.front().count -= count) != 0) return;
  ring.marks.pop_front();
  head(queue, size_class) = ring.marks.empty() ? Instant::max() : ring.marks.front().queued;
}

void Slabs::resume(std::uint32_t size_class, Records& records) {
  const std::lock_guard lock(classes_[size_class].lock);
  ++classes_[size_class].batches;
  const auto gone = std::ranges::remove_if(
      records, [&](Record record) { return !is_current(record, size_class); });
  records.erase(gone.begin(), gone.end());
}

std::optional<Slabs::Drain> Slabs::start_drain(std::size_t spare_quarters, Instant now) {
  std::uint32_t donor = kNoClass;
  std::size_t most_bytes = 0;
  for (std::uint32_t i = 0; i < sizes_.size(); ++i) {
    const Class& each = classes_[i];
    const std::size_t count = each.free_count.load(std::memory_order_relaxed);
    const bool spare =
        count * 4 >= each.per_slab * spare_quarters || count == each.slabs * each.per_slab;
    if (!spare || count * sizes_[i] <= most_bytes) continue;
    donor = i;
    most_bytes = count * sizes_[i];
  }
  if (donor == kNoClass) return std::nullopt;

  Class& from = classes_[donor];
  std::size_t chosen = 0;
  {
    const std::lock_guard lock(from.lock);
    thread_local std::vector<std::uint16_t> counts;
    counts.resize(std::max(counts.size(), slabs_.size()));
    std::uint16_t most = 0;
    for (const Record record : from.free) {
      const std::size_t slab = slab_of(record);
      if (++counts[slab] <= most || details_[slab].pinned_until > now) continue;
      most = counts[chosen = slab];
    }
    for (const Record record : from.free) counts[slab_of(record)] = 0;
    if (most == 0) return std::nullopt;
    slabs_[chosen].draining = true;
    std::erase_if(from.free, [&](Record record) {
      if (slab_of(record) == chosen) details_[chosen].collected.push_back(record);
      return slab_of(record) == chosen;
    });
    if (from.free.capacity() > 4 * (from.free.size() + from.per_slab)) from.free.shrink_to_fit();
    count_free(donor);
  }
  for (Lane& lane : lanes_) {
    const std::lock_guard lock(lane.lock);
    empty(lane.caches[donor], donor);
  }
  return Drain{base_ + (chosen << slab_shift_), donor};
}

bool Slabs::try_finish(const Drain& drain) {
  Class& from = classes_[drain.size_class];
  const std::size_t slab = slab_of(drain.slab);
  {
    const std::lock_guard lock(from.lock);
    if (details_[slab].collected.size() != from.per_slab || from.batches != 0) return false;
    details_[slab].collected = std::vector<Record>();
    slabs_[slab].size_class = kNoClass;
    slabs_[slab].draining = false;
    --from.slabs;
  }
  slab_bytes_ -= arena_.segment_bytes();
  arena_.charge(-static_cast<std::int64_t>(from.per_slab * sizeof(Record)));
  arena_.give_back({drain.slab, arena_.segment_bytes()});
  return true;
}

// Records of its tenants may have been dropped meanwhile, so each gets a new one.
void Slabs::abandon(const Drain& drain, Instant now) {
  const std::size_t slab = slab_of(drain.slab);
  const std::lock_guard lock(classes_[drain.size_class].lock);
  std::vector<Record> tenants;
  for (std::size_t i = 0; i < slots_in(drain); ++i) {
    if (!slot_in(drain, i).has(State::kDead)) tenants.push_back(record_of(slot_in(drain, i)));
  }
  slabs_[slab].draining = false;
  details_[slab].pinned_until = now + kPinnedSlabRest;
  push_locked(drain.size_class, Queue::kMain, tenants);
  free_locked(drain.size_class, std::exchange(details_[slab].collected, {}));
}

}  // namespace farheap::runtime
