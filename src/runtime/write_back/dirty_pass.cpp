#include "runtime/write_back/dirty_pass.hpp"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <chrono>
#include <mutex>
#include <utility>

#include "base/units.hpp"
#include "runtime/tasks/scheduler.hpp"

namespace farheap::runtime {
namespace {

// A pass should end within this time. Pressure is full when it lags that schedule by so much.
constexpr Duration kPassSchedule = std::chrono::milliseconds(600);
constexpr Duration kMostLag = std::chrono::milliseconds(200);
constexpr std::size_t kEntriesPerCopy = 16;
constexpr std::size_t kEntriesAhead = 2 * kEntriesPerCopy;
constexpr std::size_t kBytesPerCopy = 32 * kKiB;
constexpr std::size_t kCardsPerCollection = 1024;

}  // namespace

void DirtyPass::start(const SavedContainer* only) {
  only_ = only;
  stage_ = Stage::kStarting;
  auto [segments, large_blocks] = store_.arena.used_ranges();
  const std::size_t cards = (segments.bytes / DirtyMap::kCardBytes / kSegmentStripes) + 1;
  stripe_bytes_ = cards * DirtyMap::kCardBytes;
  stripes_left_ = stripes_.size();
  total_bytes_ = segments.bytes + large_blocks.bytes;
  for (Stripe& stripe : stripes_) {
    const std::lock_guard lock(stripe.lock);
    const Block part{segments.begin, std::min(segments.bytes, stripe_bytes_.load())};
    segments = {part.end(), segments.bytes - part.bytes};
    stripe.range = &stripe == &stripes_.back() ? large_blocks : part;
    stripe.end_address = reinterpret_cast<std::uintptr_t>(stripe.range.end());
    publish_position(stripe);
  }
  started_ = Clock::now();
  stage_ = Stage::kOn;
}

void DirtyPass::finish(ObjectList& busy) {
  pressure_ = 0;
  for (Stripe& stripe : stripes_) {
    const std::lock_guard lock(stripe.lock);
    stripe.next_address = kNoAddress;
    stripe.entries = std::vector<Entry*>();
    stripe.prefetched = stripe.saved = 0;
    for (ListedObject& object : std::exchange(stripe.busy, {})) busy.push(std::move(object));
  }
  stage_ = Stage::kOff;
}

bool DirtyPass::wants(const SavedContainer& container) const {
  const SavedContainer* only = only_;
  return only != nullptr ? only == &container : container.is_flushed();
}

bool DirtyPass::awaits(const Entry& entry, const SavedContainer& container) const {
  const Stage stage = stage_;
  if (stage == Stage::kOff || !wants(container)) return false;
  if (stage == Stage::kStarting) return true;
  const std::size_t stripe =
      static_cast<std::size_t>(entry.start() - store_.arena.whole().begin) / stripe_bytes_;
  const auto address = reinterpret_cast<std::uintptr_t>(&entry);
  // With few segments, a large block may lie within the span of their stripes.
  return address >= stripes_[std::min(stripe, kSegmentStripes)].next_address ||
         address >= stripes_.back().next_address;
}

double DirtyPass::share_done() const {
  std::size_t left_bytes = 0;
  for (const Stripe& stripe : stripes_) {
    left_bytes += stripe.end_address - std::min(stripe.end_address, stripe.next_address.load());
  }
  return 1 - (static_cast<double>(left_bytes) / static_cast<double>(total_bytes_ + 1));
}

void DirtyPass::revise_pressure(Instant now) {
  const double lag = (now - started_ - (kPassSchedule * share_done())) / kMostLag;
  publish(pressure_, static_cast<Pressure>(std::clamp(lag, 0.0, 1.0) * kFullPressure));
}

bool DirtyPass::help() {
  if (!outbox_.has_room(Saver::kBarrier)) return false;
  // Each thread keeps to a stripe of its own while it can, and the background thread starts at 0.
  const std::size_t own = Scheduler::pins().thread().thread_number() % (kSegmentStripes - 1);
  for (std::size_t i = 1; i <= kSegmentStripes; ++i) {
    if (try_advance(stripes_[(own + i) % kSegmentStripes], kEntriesAhead)) return true;
  }
  return false;
}

void DirtyPass::advance(std::size_t entries) {
  for (Stripe& stripe : stripes_) {
    // A stripe that ends may have had next to nothing.
    if (try_advance(stripe, entries) && stripe.next_address != kNoAddress) return;
  }
}

bool DirtyPass::try_advance(Stripe& stripe, std::size_t entries) {
  const auto is_over = [&] { return stripe.next_address.load() == kNoAddress; };
  if (is_over() || !stripe.lock.try_lock()) return false;
  const std::lock_guard lock(stripe.lock, std::adopt_lock);
  for (std::size_t done = 0; done < entries && !is_over() && outbox_.has_room(Saver::kBarrier);
       done += kEntriesPerCopy) {
    if (stripe.entries.size() - stripe.saved < kEntriesAhead) collect(stripe);
    // Nothing is loaded for the next step, which another core may take.
    const std::size_t ahead = stripe.saved + std::min(kEntriesAhead, entries - done);
    for (; stripe.prefetched < std::min(ahead, stripe.entries.size()); ++stripe.prefetched) {
      Entry& entry = *stripe.entries[stripe.prefetched];
      prefetch_for_write(&entry.state);
      Whereabouts{&entry, Whereabouts::kUsualBytes}.prefetch(false);
      store_.dirty.prefetch(entry);
    }
    stripe.saved += save_few(stripe);
    if (stripe.saved == stripe.entries.size()) publish_position(stripe);
  }
  if (!is_over()) publish_position(stripe);
  return true;
}

void DirtyPass::collect(Stripe& stripe) {
  std::vector<Entry*>& entries = stripe.entries;
  entries.erase(entries.begin(), entries.begin() + static_cast<std::ptrdiff_t>(stripe.saved));
  stripe.prefetched -= std::min(stripe.prefetched, std::exchange(stripe.saved, 0));
  Block& range = stripe.range;
  const Block some{range.begin, std::min(range.bytes, kCardsPerCollection * DirtyMap::kCardBytes)};
  const std::size_t bytes = store_.dirty.collect(some, entries, 4 * kEntriesAhead);
  range = {range.begin + bytes, range.bytes - bytes};
}

void DirtyPass::publish_position(Stripe& stripe) {
  if (stripe.saved < stripe.entries.size()) {
    stripe.next_address = reinterpret_cast<std::uintptr_t>(stripe.entries[stripe.saved]);
  } else if (stripe.range.bytes != 0) {
    stripe.next_address = reinterpret_cast<std::uintptr_t>(stripe.range.begin);
  } else {
    stripe.next_address = kNoAddress;
    --stripes_left_;
  }
}

// Returns how many it dealt with.
std::size_t DirtyPass::save_few(Stripe& stripe) {
  const std::span left = std::span(stripe.entries).subspan(stripe.saved);
  const HazardScope hazard(Scheduler::pins().lookup_slot());
  absl::InlinedVector<Resident, kEntriesPerCopy> shared;
  SavedContainer* container = nullptr;
  std::size_t done = 0;
  for (std::size_t bytes = 0;
       done < std::min(left.size(), kEntriesPerCopy) && bytes < kBytesPerCopy; ++done) {
    Entry& entry = *left[done];
    hazard.slot().exchange(&entry);
    if (!store_.dirty.contains(entry) || store_.group_of(entry) != group_) continue;
    auto& owner = static_cast<SavedContainer&>(store_.owner_of(entry));  // NOLINT(*-downcast)
    if (!wants(owner)) continue;
    if (try_share(entry)) {
      container = &owner;
      entry.whereabouts().prefetch(false);
      shared.push_back({&entry, store_.hash_of(entry)});
      bytes += entry.bytes();
    } else {
      stripe.busy.push_back({&owner, std::string(entry.key())});
    }
  }
  if (container != nullptr) container->save(shared, Saver::kBarrier);
  for (const Resident& each : shared) unshare(*each.entry);
  return done;
}

}  // namespace farheap::runtime
