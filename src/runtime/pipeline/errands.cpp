#include "runtime/pipeline/errands.hpp"

#include <algorithm>
#include <array>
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

Errands::~Errands() {
  send_outcomes();
  for (const Inlet& inlet : inlets_) {
    if (inlet.ring != nullptr) inlet.ring->outcomes_told = inlet.outcomes_told;
  }
}

void Errands::open_inlets(std::uint64_t senders) {
  for_each_bit(senders & ~std::exchange(senders_, senders), [this](std::size_t from) {
    VisitRing& ring = circle_.ring(static_cast<MemberIndex>(from), own_);
    inlets_[from] = {&ring, ring.last_taken.load(std::memory_order_relaxed), ring.outcomes_told};
  });
}

void Errands::collect() {
  if (const std::uint64_t senders = circle_.senders_to(own_); senders != senders_) [[unlikely]]
    open_inlets(senders);
  const std::size_t known = ready_.size();
  for_each_bit(senders_,
               [this](std::size_t from) { collect_from(static_cast<MemberIndex>(from)); });
  // In a loop of their own, more of their page walks overlap.
  for (const Errand& errand : std::span(ready_).subspan(known)) index_.prefetch(errand.hash);
}

[[gnu::flatten]] inline void Errands::collect_from(MemberIndex from) {
  Inlet& inlet = inlets_[from];
  VisitRing& ring = *inlet.ring;
  const auto take = [&](std::uint64_t position, std::uint64_t word, const VisitBody& body) {
    const VisitNumber number = inlet.last_taken = position + 1;
    if (word == VisitLabel::kBlank) [[unlikely]]
      return;
    const VisitLabel label = VisitLabel::of(word);
    Errand& errand = ready_.emplace_back();
    errand.receipt = &ring.receipt(number);
    errand.number = number;
    errand.key_word = body.key_word;
    errand.note = body.note;
    errand.hash = body.hash;
    errand.key_bytes = label.key_bytes;
    errand.after = label.after;
    errand.writes = label.writes;
    errand.from = from;
    prefetch_for_write(errand.receipt);
    if (errand.has_long_key()) prefetch_for_read(errand.key().data());
  };
  ring.last_taken.store(ring.visits.read(inlet.last_taken, take), std::memory_order_release);
}

[[gnu::always_inline]] inline void Errands::hint(const Errand& errand) const {
  if (calls_.prefetch != nullptr)
    calls_.prefetch(circle_.visitor_of(own_), errand.note, errand.writes);
}

void Errands::expect_more() const {
  for_each_bit(senders_, [this](std::size_t from) {
    inlets_[from].ring->visits.expect_to_read(inlets_[from].last_taken);
  });
}

[[gnu::always_inline]] inline void Errands::end(const Errand& errand, VisitStage stage) {
  errand.receipt->release(errand.number, stage, errand.note);
  const OutcomeLabel label{errand.number, stage == VisitStage::kVisited};
  Inlet& inlet = inlets_[errand.from];
  outcomes_.emplace_back(*inlet.ring, inlet.outcomes_told, label.word(), errand.note);
  inlet.ring->outcomes.expect_to_write(inlet.outcomes_told++);
}

// They go together, because a locked instruction would wait for each one's line.
void Errands::send_outcomes() {
  for (const Outcome& each : outcomes_)
    each.ring->outcomes.write(each.position, each.label, each.note);
  outcomes_.clear();
}

std::size_t Errands::sort_out() {
  if (hits_.size() <= ready_.size()) {
    hits_.resize(2 * ready_.size());
    misses_.resize(2 * ready_.size());
  }
  const Index& index = index_;
  Found* hit = hits_.data();
  Errand** miss = misses_.data();
  for (Errand& errand : ready_) {
    const std::uint64_t hash = errand.hash;
    const Index::Slot& slot = Index::likeliest_in(index.home_of(hash), hash);
    const std::uint64_t content = slot.load(std::memory_order_relaxed);
    *hit = {&errand, &slot, content};
    *miss = &errand;
    const auto is_hit = static_cast<std::size_t>(Index::is_entry_for(content, hash));
    hit += is_hit;
    miss += 1 - is_hit;
  }
  return static_cast<std::size_t>(hit - hits_.data());
}

bool Errands::serve(const Turn& turn) {
  if (ready_.empty() && !parked_.has_readings()) return false;
  const auto abandon_running = [this] {
    ParkedVisits::Reading* const reading = parked_.reading();
    if (reading != nullptr) parked_.end_reading();
    abandon(reading != nullptr ? reading->errand : *running_);
  };
  const OnAbandon on_exit(abandon_running);
  bool worked = parked_.has_readings();
  parked_.for_each_reading([this](const Errand& errand) {
    prefetch_for_write(errand.receipt);
    hint(errand);
  });
  std::size_t hits = sort_out();
  const std::span misses = std::span(misses_).first(ready_.size() - hits);
  // It may have spilled into the next bucket.
  for (const Errand* errand : misses) {
    const Index::Bucket& home = index_.home_of(errand->hash);
    prefetch_for_write(&home);
    prefetch_for_read(&home + (home.spilled.load(std::memory_order_relaxed) != 0 ? 1 : 0));
  }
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
  std::span<const Found> left(hits_.data(), hits);
  do {
    const std::span some = left.first(std::min(left.size(), kObjectsLoadedTogether));
    start_loading(some);
    if (parked_.has_readings()) run_readings();
    worked |= run_all(some, turn);
    left = left.subspan(some.size());
  } while (!left.empty());
  space_.count_access(*pins_, std::exchange(accesses_, 0));
  space_.heap().check_own_process();  // A visitor may have forked.
  send_outcomes();
  ready_.clear();
  ready_.swap(put_off_);
  return worked;
}

[[gnu::flatten]] void Errands::start_loading(std::span<const Found> hits) const {
  const Index& index = index_;
  std::array<const Entry*, kObjectsLoadedTogether> written;  // NOLINT(*-member-init)
  std::size_t writes = 0;
  for (const Found& found : hits) {
    written[writes] = index.entry_of(found.content);
    prefetch_for_write(written[writes]);
    writes += static_cast<std::size_t>(found.errand->writes);
  }
  for (const Entry* entry : std::span(written).first(writes)) dirty_.prefetch(*entry);
  for (const Found& found : hits) hint(*found.errand);
  for (const Found& found : hits.first(std::min(kObjectsLoadedAhead, hits.size())))
    index.whereabouts_of(found.content).prefetch(true);
}

[[gnu::flatten]] bool Errands::run_all(std::span<const Found> hits, const Turn& turn) {
  bool worked = false;
  const Found* const end = hits.data() + hits.size();
  const Found* unloaded = hits.data() + std::min(kObjectsLoadedAhead, hits.size());
  for (const Found& found : hits) {
    if (unloaded != end) index_.whereabouts_of(unloaded++->content).prefetch(true);
    // This branch cannot be predicted, and costs least ahead of the locked instructions.
    worked |= found.errand->writes ? run<true>(found, turn) : run<false>(found, turn);
  }
  return worked;
}

template <bool kWrites>
[[gnu::always_inline]] inline bool Errands::run(const Found& found, const Turn& turn) {
  Errand& errand = *found.errand;
  if (!errand.has_turn()) [[unlikely]] {
    if (errand.receipt->is_queued(errand.number)) put_off_.push_back(errand);
    return false;
  }
  PinTable& pins = *pins_;
  HazardSlot& hazard = pins.lookup_slot();
  Entry* entry = index_.entry_of(found.content);
  hazard.store(entry, std::memory_order_release);  // The claim is its fence.
  if (!errand.try_claim()) [[unlikely]] {
    hazard.store(nullptr, std::memory_order_release);
    return false;
  }
  if (found.slot->load() != found.content || !is_entry_of(errand, *entry)) [[unlikely]] {
    entry = find_again(errand, turn);
    if (entry == nullptr) return true;
  }
  const PinTable::Pin pin =
      kWrites ? space_.try_lock(pins, *entry, true) : pins.try_read(*entry, true);
  hazard.store(nullptr, std::memory_order_release);
  if (!PinTable::is_pin(pin)) [[unlikely]]
    return put_off(errand);
  if (kWrites && !space_.is_plain_write(*entry)) [[unlikely]] {
    if (!space_.takes_writes() || entry->has(State::kBorrowed)) return give_up_update(errand, pin);
    space_.show_to_change_watches(*entry);
  }
  running_ = &errand;
  const VisitStage stage = visit(errand, *entry, pin, kWrites);
  kWrites ? space_.end_write_in_place(pins, pin, stage == VisitStage::kVisited)
          : pins.end_read(pin);
  end(errand, stage);
  return true;
}

// With the usual length known, comparing comes to a few instructions.
[[gnu::always_inline]] inline bool Errands::is_entry_of(const Errand& errand,
                                                        const Entry& entry) const {
  if (errand.key_bytes != kShortKeyBytes) return entry.is(space_.index(), errand.key());
  return entry.is(space_.index(), {errand.key().data(), kShortKeyBytes});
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

// Its sender makes an ordinary call, which waits for room or says why it is refused.
[[gnu::noinline]] bool Errands::give_up_update(const Errand& errand, std::uint32_t pin) {
  space_.end_write_in_place(*pins_, pin, false);
  end(errand, VisitStage::kReturned);
  return true;
}

[[gnu::always_inline]] inline VisitStage Errands::visit(Errand& errand, Entry& entry,
                                                        std::uint32_t pin, bool writes) {
  ++accesses_;
  space_.sample(errand.hash, entry, Touch::kUse);
  if (entry.has(State::kAbsent)) [[unlikely]]
    return VisitStage::kAbsent;
  try {
    const void* const visitor = circle_.visitor_of(errand.from);
    writes ? call_updater(calls_, visitor, *pins_, pin, entry, errand.note, old_value_)
           : call_visitor(calls_, visitor, entry.key(), entry.value(), false, errand.note);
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
    if (space_.is_sampled(errand.hash)) [[unlikely]] {
      space_.play_sample(errand.hash, Entry::bytes_for(reading->key.size(), reading->value_bytes),
                         Touch::kUse);
    }
    VisitStage stage = VisitStage::kVisited;
    try {
      call_visitor(calls_, circle_.visitor_of(errand.from), reading->key,
                   {reading->value, reading->value_bytes}, false, errand.note);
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
