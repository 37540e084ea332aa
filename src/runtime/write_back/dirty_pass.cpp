#include "runtime/write_back/dirty_pass.hpp"

#include <algorithm>
#include <chrono>
#include <mutex>
#include <utility>

#include "runtime/tasks/scheduler.hpp"

namespace farheap::runtime {
namespace {

// A pass should end within this time. Pressure is full when it lags that schedule by so much.
constexpr Duration kPassSchedule = std::chrono::milliseconds(650);
constexpr Duration kMostLag = std::chrono::milliseconds(200);
constexpr std::size_t kEntriesToHelpWith = 2 * DirtyWalk::kFew;

}  // namespace

void DirtyPass::start(const SavedContainer* only, Extra extra) {
  only_ = only;
  extra_ = extra;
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
    const Block range = &stripe == &stripes_.back() ? large_blocks : part;
    stripe.walk.start(range);
    stripe.end_address = reinterpret_cast<std::uintptr_t>(range.end());
    publish_position(stripe);
  }
  started_ = Clock::now();
  stage_ = Stage::kOn;
}

void DirtyPass::finish(ObjectList& busy) {
  set_pressure(0);
  for (Stripe& stripe : stripes_) {
    const std::lock_guard lock(stripe.lock);
    stripe.next_address = kNoAddress;
    stripe.walk.stop();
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
  set_pressure(static_cast<Pressure>(std::clamp(lag, 0.0, 1.0) * kFullPressure));
}

void DirtyPass::set_pressure(Pressure next) {
  const bool is_late = next >= kBarrierIsLate;
  if (is_late != (pressure() >= kBarrierIsLate))
    outbox_.room().count_late_barriers(is_late ? 1 : -1);
  publish(pressure_, next);
}

bool DirtyPass::help() {
  if (!outbox_.has_room(Saver::kBarrier)) return false;
  // Each thread keeps to a stripe of its own while it can, and the background thread starts at 0.
  const std::size_t own = Scheduler::pins().thread().thread_number() % (kSegmentStripes - 1);
  for (std::size_t i = 1; i <= kSegmentStripes; ++i) {
    if (try_advance(stripes_[(own + i) % kSegmentStripes], kEntriesToHelpWith)) return true;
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
  if (is_over()) return false;
  for (std::size_t done = 0;
       done < entries && stripe.walk.position() != nullptr && outbox_.has_room(Saver::kBarrier);
       done += DirtyWalk::kFew) {
    // Nothing is loaded for the next step, which another core may take.
    save_few(stripe, done + DirtyWalk::kFew < entries);
  }
  publish_position(stripe);
  return true;
}

void DirtyPass::publish_position(Stripe& stripe) {
  const char* position = stripe.walk.position();
  stripe.next_address =
      position != nullptr ? reinterpret_cast<std::uintptr_t>(position) : kNoAddress;
  if (position == nullptr) --stripes_left_;
}

void DirtyPass::save_few(Stripe& stripe, bool goes_on) {
  const auto container_of = [this](const Entry& entry) {
    return &static_cast<SavedContainer&>(store_.owner_of(entry));  // NOLINT(*-downcast)
  };
  const DirtyWalk::Shared shared = stripe.walk.share_few(
      store_, Scheduler::pins().lookup_slot(), goes_on,
      [&](const Entry& entry, const DirtyWalk::Shared& /*taken*/) {
        const bool wanted = store_.group_of(entry) == group_ &&
                            (wants(*container_of(entry)) ||
                             (extra_ == Extra::kErasures && entry.has(State::kAbsent)));
        return wanted ? DirtyWalk::Choice::kTake : DirtyWalk::Choice::kSkip;
      },
      [&](const Entry& entry) {
        stripe.busy.push_back({container_of(entry), std::string(entry.key())});
      });
  if (!shared.empty()) container_of(*shared.front().entry)->save(shared, Saver::kBarrier);
  for (const Resident& each : shared) unshare(*each.entry);
}

}  // namespace farheap::runtime
