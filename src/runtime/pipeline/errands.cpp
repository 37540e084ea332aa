#include "runtime/pipeline/errands.hpp"

#include <algorithm>
#include <exception>
#include <span>
#include <utility>

#include "base/bits.hpp"
#include "farheap/errors.hpp"
#include "runtime/heap/core_heap.hpp"
#include "runtime/heap/core_space.hpp"
#include "runtime/heap/hit.hpp"
#include "runtime/interface/abandoned_calls.hpp"
#include "runtime/interface/unseen_failures.hpp"
#include "runtime/memory/abandoned_pins.hpp"
#include "runtime/memory/pin_table.hpp"
#include "runtime/pipeline/visitor_call.hpp"

namespace farheap::runtime {
namespace {

// From one sender, so that a turn stays short.
constexpr std::uint32_t kMostLinesCollected = 32;
// Loads that are started together overlap their page walks too, which locked instructions prevent.
constexpr std::size_t kObjectsLoadedTogether = 64;
// That is only their first lines. Some processors drop prefetches once about twenty are under way,
// so a visit loads the rest of the object that comes this much later.
constexpr std::size_t kObjectsLoadedAhead = 6;

std::uint64_t note_for(std::exception_ptr error) {
  return reinterpret_cast<std::uintptr_t>(new std::exception_ptr(std::move(error)));
}

}  // namespace

Errands::Errands(CoreSpace& space, const Circle::Membership& membership,
                 const detail::VisitorCalls& calls, ThreadHazards& thread)
    : space_(space),
      index_(space.heap().engine().store().index),
      dirty_(space.heap().engine().store().dirty),
      circle_(membership.circle()),
      own_(membership.index()),
      calls_(calls),
      pins_(PinTable::make(thread)) {}

void Errands::collect(std::uint64_t senders) {
  for_each_bit(senders & circle_.senders_to(own_),
               [this](std::size_t from) { collect_from(static_cast<MemberIndex>(from)); });
  if (!unhashed_.empty()) find_other_hashes();
}

[[gnu::flatten]] void Errands::collect_from(MemberIndex from) {
  VisitRing& ring = circle_.ring(from, own_);
  const VisitNumber first = ring.last_taken.load(std::memory_order_relaxed);
  VisitNumber number = first;
  ring.visits.read(kMostLinesCollected, [&](const VisitLine& line, std::uint32_t place) {
    const VisitLine::Shape shape = line.shapes[place];
    number += (shape.number - number) % VisitLine::kNumbers;
    Errand& errand = ready_.emplace_back();
    errand.receipt = &ring.receipt(number);
    errand.number = number;
    errand.key_word = line.keys[place];
    errand.note = line.notes[place];
    errand.key_bytes = shape.key_bytes;
    errand.after = shape.after;
    errand.writes = shape.writes != 0;
    errand.from = from;
    prefetch_for_write(errand.receipt);
    if (errand.key_bytes == VisitLine::kShortKeyBytes) [[likely]] {
      errand.hash = space_.hash({errand.key().data(), VisitLine::kShortKeyBytes});
      index_.prefetch(errand.hash);
    } else {
      prefetch_for_read(errand.key().data());
      unhashed_.push_back(ready_.size() - 1);
    }
  });
  if (number != first) ring.last_taken.store(number, std::memory_order_release);
}

void Errands::find_other_hashes() {
  for (const std::size_t place : unhashed_) {
    Errand& errand = ready_[place];
    if (errand.has_long_key() && !errand.try_claim()) continue;
    errand.hash = space_.hash(errand.key());
    if (errand.has_long_key()) errand.let_go();
    index_.prefetch(errand.hash);
  }
  unhashed_.clear();
}

[[gnu::always_inline]] inline void Errands::hint(const Errand& errand) const {
  if (calls_.prefetch != nullptr)
    calls_.prefetch(circle_.visitor_of(own_), errand.note, errand.writes);
}

void Errands::expect_more() const {
  for_each_bit(circle_.senders_to(own_), [this](std::size_t from) {
    circle_.ring(static_cast<MemberIndex>(from), own_).visits.expect_to_read();
  });
}

[[gnu::always_inline]] inline void Errands::end(const Errand& errand, VisitStage stage) {
  errand.receipt->release(errand.number, stage, errand.note);
  Outcome& outcome = outcomes_[errand.from].emplace_back();
  outcome.note = errand.note;
  outcome.label = {static_cast<std::uint16_t>(errand.number % OutcomeLine::kNumbers),
                   static_cast<std::uint16_t>(stage == VisitStage::kVisited)};
  outcomes_for_ |= only_bit(errand.from);
}

// What a full queue has no room for is left to the receipts.
void Errands::send_outcomes() {
  const auto queue_to = [this](std::size_t member) -> auto& {
    return circle_.ring(static_cast<MemberIndex>(member), own_).outcomes;
  };
  for_each_bit(outcomes_for_,
               [&](std::size_t to) { queue_to(to).expect_to_write(outcomes_[to].size()); });
  for_each_bit(std::exchange(outcomes_for_, 0), [&](std::size_t to) {
    auto& queue = queue_to(to);
    std::vector<Outcome>& outcomes = outcomes_[to];
    OutcomeLine* line = nullptr;
    for (auto next = outcomes.begin();
         next != outcomes.end() && (line = queue.next_free()) != nullptr;) {
      std::uint32_t count = 0;
      for (; count < OutcomeLine::kItems && next != outcomes.end(); ++count, ++next) {
        line->labels[count] = next->label;
        line->notes[count] = next->note;
      }
      queue.publish(count);
    }
    outcomes.clear();
  });
}

[[gnu::always_inline]] inline void Errands::load(const Found& found) const {
  const Whereabouts object = index_.whereabouts_of(found.content);
  dirty_.prefetch_if(found.errand->writes, *object.entry);
  object.prefetch(true);
}

std::size_t Errands::sort_out() {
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
  return hits;
}

[[gnu::flatten]] bool Errands::serve(const Turn& turn) {
  if (ready_.empty() && !parked_.has_readings()) return false;
  std::size_t next = 0;
  const auto abandon_running = [&] {
    ParkedVisits::Reading* const reading = parked_.reading();
    if (reading != nullptr) parked_.end_reading();
    abandon(reading != nullptr ? reading->errand : *hits_[next].errand);
  };
  const OnAbandon on_exit(abandon_running);
  bool worked = parked_.has_readings();
  parked_.for_each_reading([this](const Errand& errand) { hint(errand); });
  std::size_t hits = sort_out();
  const std::span misses = std::span(misses_).first(ready_.size() - hits);
  // It may have spilled into the next bucket.
  for (const Errand* errand : misses) {
    const Index::Bucket& home = index_.home_of(errand->hash);
    prefetch_for_write(&home);
    prefetch_for_read(&home + (home.spilled.load(std::memory_order_relaxed) != 0 ? 1 : 0));
  }
  std::size_t loaded = 0;
  const auto load_more = [&] {
    const std::span some =
        std::span(hits_).subspan(loaded, std::min(hits - loaded, kObjectsLoadedTogether));
    for (const Found& found : some) prefetch_for_write(index_.entry_of(found.content));
    for (const Found& found : some) hint(*found.errand);
    for (const Found& found : some.first(std::min(kObjectsLoadedAhead, some.size()))) load(found);
    loaded += some.size();
  };
  for (Errand* errand : misses) {
    const Index::Slot* slot = index_.likely_slot(errand->hash);
    const std::uint64_t content = slot != nullptr ? slot->load(std::memory_order_relaxed) : 0;
    if (Index::is_entry_for(content, errand->hash)) {
      hits_[hits++] = {errand, slot, content};
    } else if (errand->has_long_key() ? errand->try_claim()
                                      : errand->receipt->is_queued(errand->number)) {
      want(*errand);
    }
  }
  parked_.start_fetches(turn);
  worked |= !misses.empty();
  load_more();
  if (parked_.has_readings()) run_readings();
  for (; next < hits; ++next) {
    if (next == loaded) load_more();
    if (next + kObjectsLoadedAhead < loaded) load(hits_[next + kObjectsLoadedAhead]);
    worked |= run(hits_[next], turn);
  }
  space_.count_access(*pins_, std::exchange(accesses_, 0));
  space_.heap().check_own_process();  // A visitor may have forked.
  send_outcomes();
  ready_.clear();
  ready_.swap(put_off_);
  return worked;
}

[[gnu::always_inline]] inline bool Errands::run(const Found& found, const Turn& turn) {
  Errand& errand = *found.errand;
  if (!errand.has_turn()) [[unlikely]] {
    if (errand.receipt->is_queued(errand.number)) put_off_.push_back(errand);
    return false;
  }
  HazardSlot& hazard = pins_->lookup_slot();
  Entry* entry = index_.entry_of(found.content);
  hazard.store(entry, std::memory_order_release);  // The claim is its fence.
  if (!errand.try_claim()) [[unlikely]] {
    hazard.store(nullptr, std::memory_order_release);
    return false;
  }
  if (found.slot->load() != found.content || !entry->is(space_.index(), errand.key()))
      [[unlikely]] {
    entry = find_again(errand, turn);
    if (entry == nullptr) return true;
  }
  return errand.writes ? try_update(errand, *entry, hazard) : try_read(errand, *entry, hazard);
}

[[gnu::noinline]] Entry* Errands::find_again(Errand& errand, const Turn& turn) {
  HazardSlot& hazard = pins_->lookup_slot();
  if (Entry* entry = index_.protect(errand.hash, space_.index(), errand.key(), hazard))
    return entry;
  hazard.store(nullptr, std::memory_order_release);
  if (!errand.has_long_key()) errand.let_go();
  want(errand);
  parked_.start_fetches(turn);
  return nullptr;
}

[[gnu::noinline]] bool Errands::put_off(const Errand& errand) {
  errand.let_go();
  put_off_.push_back(errand);
  return false;
}

[[gnu::always_inline]] inline bool Errands::try_read(Errand& errand, Entry& entry,
                                                     HazardSlot& hazard) {
  PinTable& pins = *pins_;
  const PinTable::Pin pin = pins.try_read(entry, true);
  hazard.store(nullptr, std::memory_order_release);
  if (!PinTable::is_pin(pin)) [[unlikely]]
    return put_off(errand);
  const VisitStage stage = visit(errand, entry, false);
  pins.end_read(pin);
  end(errand, stage);
  return true;
}

[[gnu::always_inline]] inline bool Errands::try_update(Errand& errand, Entry& entry,
                                                       HazardSlot& hazard) {
  PinTable& pins = *pins_;
  const PinTable::Pin pin = space_.try_lock(pins, entry, true);
  hazard.store(nullptr, std::memory_order_release);
  if (!PinTable::is_pin(pin)) [[unlikely]]
    return put_off(errand);
  if (!space_.is_plain_write(entry)) [[unlikely]] {
    const bool is_frozen = space_.has_frozen_keys();
    if (is_frozen || entry.has(State::kBorrowed)) return give_up_update(errand, pin, is_frozen);
    space_.show_to_change_watches(entry);
  }
  const VisitStage stage = visit(errand, entry, true);
  space_.end_write_in_place(pins, pin, stage == VisitStage::kVisited);
  end(errand, stage);
  return true;
}

[[gnu::noinline]] bool Errands::give_up_update(const Errand& errand, std::uint32_t pin,
                                               bool may_pass) {
  space_.end_write_in_place(*pins_, pin, false);
  if (may_pass) return put_off(errand);
  end(errand, VisitStage::kReturned);
  return true;
}

[[gnu::always_inline]] inline VisitStage Errands::visit(Errand& errand, Entry& entry, bool writes) {
  ++accesses_;
  if (entry.has(State::kAbsent)) [[unlikely]]
    return VisitStage::kAbsent;
  try {
    const std::string_view value = entry.value();
    call_visitor(calls_, circle_.visitor_of(errand.from), entry.key(),
                 {const_cast<char*>(value.data()), value.size()}, writes, errand.note, old_value_);
    return VisitStage::kVisited;
  } catch (...) {
    errand.note = note_for(std::current_exception());
    return VisitStage::kThrew;
  }
}

[[gnu::noinline]] void Errands::abandon(Errand& errand) {
  AbandonedPins::add_of_task(pins_);
  errand.note = note_for(std::make_exception_ptr(VisitorExited()));
  end(errand, VisitStage::kThrew);
}

void Errands::want(Errand& errand) {
  if (parked_.try_park(errand)) [[likely]]
    return;
  if (errand.has_long_key() || errand.try_claim()) end(errand, VisitStage::kReturned);
}

[[gnu::noinline]] void Errands::run_readings() {
  while (ParkedVisits::Reading* const reading = parked_.begin_reading(put_off_)) {
    Errand& errand = reading->errand;
    ++accesses_;
    VisitStage stage = VisitStage::kVisited;
    try {
      call_visitor(calls_, circle_.visitor_of(errand.from), reading->key,
                   {reading->value, reading->value_bytes}, false, errand.note, old_value_);
    } catch (...) {
      errand.note = note_for(std::current_exception());
      stage = VisitStage::kThrew;
    }
    if (space_.heap().is_inherited()) space_.heap().check_own_process();
    parked_.end_reading();
    end(errand, stage);
  }
}

}  // namespace farheap::runtime
