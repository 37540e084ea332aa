#include "runtime/pipeline/errands.hpp"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <exception>
#include <span>

#include "base/bits.hpp"
#include "runtime/heap/core_heap.hpp"
#include "runtime/heap/core_space.hpp"
#include "runtime/memory/pin_table.hpp"
#include "runtime/pipeline/visitor_call.hpp"

namespace farheap::runtime {
namespace {

// From one sender, so that a turn stays short.
constexpr std::uint32_t kMostLinesCollected = 32;
constexpr std::size_t kObjectsLoadedAhead = 6;
// After this many, the visit needs the ordinary call, which knows what to wait for or to throw.
constexpr std::uint8_t kMostFetchesOfAVisit = 4;

}  // namespace

std::string_view Errands::Errand::key() const {
  const char* const bytes = has_long_key()
                                ? reinterpret_cast<const char*>(key_word)  // NOLINT(*-int-to-ptr)
                                : reinterpret_cast<const char*>(&key_word);
  return {bytes, VisitState::key_bytes(queued)};
}

bool Errands::Errand::try_claim() const {
  std::uint32_t expected = queued;
  return state().compare_exchange_strong(expected, VisitState::at(VisitStage::kRunning, queued),
                                         std::memory_order_acq_rel);
}

Errands::Errands(CoreSpace& space, const Circle::Membership& membership,
                 const detail::VisitorCalls& calls, ThreadHazards& thread)
    : space_(space),
      index_(space.heap().engine().store().index),
      circle_(membership.circle()),
      own_(membership.index()),
      calls_(calls),
      pins_(PinTable::make(thread)) {}

void Errands::collect(std::uint64_t senders) {
  const std::size_t first = ready_.size();
  for_each_bit(senders & circle_.senders_to(own_),
               [this](std::size_t from) { collect_from(static_cast<MemberIndex>(from)); });
  find_hashes(first);
}

void Errands::collect_from(MemberIndex from) {
  VisitRing& ring = circle_.ring(from, own_);
  const void* const own_visitor = circle_.visitor_of(own_);
  const std::uint32_t first = ring.taken.load(std::memory_order_relaxed);
  std::uint32_t number = first;
  for (; number != first + kMostLinesCollected; ++number) {
    VisitLine& line = ring.line(number);
    const std::uint32_t visits =
        line.header.load(std::memory_order_acquire) - VisitLine::header_of(number, 0);
    if (visits > VisitLine::kVisits) break;
    prefetch_for_read(&ring.line(number + 3));
    for (std::uint8_t place = 0; place < static_cast<std::uint8_t>(visits); ++place) {
      const std::uint32_t state = line.states[place].load(std::memory_order_relaxed);
      if (VisitState::stage(state) != VisitStage::kQueued) continue;
      ready_.push_back(
          {&line, line.keys[place].load(std::memory_order_relaxed), state, place, from});
      if (ready_.back().has_long_key()) prefetch_for_read(ready_.back().key().data());
      if (calls_.prefetch == nullptr) continue;
      calls_.prefetch(own_visitor, line.notes[place].load(std::memory_order_relaxed),
                      ready_.back().writes());
    }
  }
  if (number != first) ring.taken.store(number, std::memory_order_release);
}

[[gnu::flatten]] void Errands::find_hashes(std::size_t first) {
  for (Errand& errand : std::span(ready_).subspan(first)) {
    if (VisitState::key_bytes(errand.queued) == VisitLine::kShortKeyBytes) [[likely]] {
      errand.hash = space_.hash({errand.key().data(), VisitLine::kShortKeyBytes});
    } else if (!errand.has_long_key() || errand.try_claim()) {
      errand.hash = space_.hash(errand.key());
      if (errand.has_long_key()) errand.release(VisitStage::kQueued);
    }
    index_.prefetch(errand.hash);
  }
}

void Errands::collect_arrivals() {
  // One that was taken back must be forgotten before its state word can repeat.
  const bool forgets = ++turns_ == 0;
  std::erase_if(parked_, [&](const Parked& parked) {
    if (parked.fetch.is_unchanged()) return forgets && !parked.errand.is_wanted();
    ready_.push_back(parked.errand);
    prefetch_for_write(parked.errand.line);
    return true;
  });
}

void Errands::expect_more() const {
  for_each_bit(circle_.senders_to(own_), [this](std::size_t from) {
    VisitRing& ring = circle_.ring(static_cast<MemberIndex>(from), own_);
    const std::uint32_t next = ring.taken.load(std::memory_order_relaxed);
    for (std::uint32_t ahead = 0; ahead < 3; ++ahead) prefetch_for_read(&ring.line(next + ahead));
  });
}

void Errands::load(const Found& found) const {
  prefetch_for_write(found.errand->line);
  // The first lines cost no branch.
  constexpr std::size_t kSureLines = 6;
  const Whereabouts object = index_.whereabouts_of(found.content);
  const char* const start = reinterpret_cast<const char*>(object.entry);
  const std::size_t last = object.bytes - 1;
  for (std::size_t i = 0; i < kSureLines; ++i) {
    prefetch_for_write(start + std::min(i * kCacheLineBytes, last));
  }
  for (std::size_t at = kSureLines * kCacheLineBytes; at < last + kCacheLineBytes;
       at += kCacheLineBytes) {
    prefetch_for_write(start + std::min(at, last));
  }
}

bool Errands::serve(const Turn& turn) {
  if (ready_.empty()) return false;
  if (hits_.size() <= ready_.size()) {
    hits_.resize(2 * ready_.size());
    misses_.resize(2 * ready_.size());
  }
  std::size_t hits = 0;
  std::size_t misses = 0;
  for (Errand& errand : ready_) {
    const Index::Slot& slot = Index::likeliest_in(index_.home_of(errand.hash), errand.hash);
    hits_[hits] = {&errand, &slot, slot.load(std::memory_order_relaxed)};
    misses_[misses] = &errand;
    const bool is_hit = Index::is_entry_for(hits_[hits].content, errand.hash);
    hits += static_cast<std::size_t>(is_hit);
    misses += static_cast<std::size_t>(!is_hit);
  }
  for (std::size_t i = 0; i < std::min(hits, kObjectsLoadedAhead); ++i) load(hits_[i]);
  // It may have spilled into the next bucket.
  for (const Errand* errand : std::span(misses_).first(misses)) {
    const Index::Bucket& home = index_.home_of(errand->hash);
    prefetch_for_read(&home + (home.spilled.load(std::memory_order_relaxed) != 0 ? 1 : 0));
  }
  bool worked = misses != 0;
  std::size_t next = 0;
  const auto run_hits = [&] {
    for (; next < hits; ++next) {
      if (next + kObjectsLoadedAhead < hits) load(hits_[next + kObjectsLoadedAhead]);
      worked |= run(hits_[next], turn);
    }
  };
  run_hits();
  for (Errand* errand : std::span(misses_).first(misses)) {
    const Index::Slot* slot = index_.likely_slot(errand->hash);
    const std::uint64_t content = slot != nullptr ? slot->load(std::memory_order_relaxed) : 0;
    if (Index::is_entry_for(content, errand->hash)) {
      load(hits_[hits++] = {errand, slot, content});
    } else if (!errand->has_long_key() || errand->try_claim()) {
      fetch(*errand, turn, errand->has_long_key());
    }
  }
  run_hits();
  ready_.clear();
  ready_.swap(put_off_);
  return worked;
}

[[gnu::always_inline]] inline bool Errands::run(const Found& found, const Turn& turn) {
  Errand& errand = *found.errand;
  if (!errand.try_claim()) return false;
  HazardSlot& hazard = pins_->lookup_slot();
  Entry* entry = index_.protect_again(*found.slot, found.content, hazard);
  if (entry == nullptr || !entry->is(space_.index(), errand.key())) [[unlikely]] {
    entry = index_.protect(errand.hash, space_.index(), errand.key(), hazard);
  }
  PinTable::Pin pin = PinTable::kBusy;
  if (entry != nullptr) [[likely]] {
    pin = errand.writes() ? pins_->try_write(*entry, true, false) : pins_->try_read(*entry, true);
  }
  hazard.store(nullptr, std::memory_order_release);
  if (entry == nullptr) [[unlikely]] {
    fetch(errand, turn, true);
    return true;
  }
  if (!PinTable::is_pin(pin)) [[unlikely]] {
    errand.release(VisitStage::kQueued);
    put_off_.push_back(errand);
    return false;
  }
  const VisitStage end = visit(errand, *entry);
  errand.writes() ? space_.end_write_in_place(*pins_, pin, end == VisitStage::kVisited)
                  : pins_->end_read(pin);
  errand.release(end);
  return true;
}

[[gnu::always_inline]] inline VisitStage Errands::visit(const Errand& errand, Entry& entry) {
  if (entry.has(State::kBorrowed) && errand.writes()) return VisitStage::kReturned;
  space_.count_access(*pins_);
  if (entry.has(State::kAbsent)) return VisitStage::kAbsent;
  std::atomic<std::uint64_t>& place = errand.line->notes[errand.place];
  std::uint64_t note = place.load(std::memory_order_relaxed);
  VisitStage end = VisitStage::kVisited;
  try {
    call_visitor(calls_, circle_.visitor_of(errand.from), entry.key(),
                 {entry.value_data(), entry.value_bytes()}, errand.writes(), note, old_value_);
  } catch (...) {
    note = reinterpret_cast<std::uintptr_t>(new std::exception_ptr(std::current_exception()));
    end = VisitStage::kThrew;
  }
  place.store(note, std::memory_order_relaxed);
  return end;
}

void Errands::fetch(Errand& errand, const Turn& turn, bool is_claimed) {
  if (errand.fetches++ == kMostFetchesOfAVisit) {
    if (is_claimed || errand.try_claim()) errand.release(VisitStage::kReturned);
    return;
  }
  const absl::Cleanup let_go = [&] {
    if (is_claimed) errand.release(VisitStage::kQueued);
  };
  parked_.push_back(
      {space_.heap().fetcher().start_in_turn(space_, {errand.key(), errand.hash}, turn), errand});
}

}  // namespace farheap::runtime
