// How a space finds and pins its objects.
#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include "farheap/errors.hpp"
#include "runtime/heap/open_heap.hpp"
#include "runtime/heap/space.hpp"
#include "runtime/tasks/scheduler.hpp"

namespace farheap::runtime {
namespace {

// Most guards end within a microsecond, which is less than it costs to switch away and come back.
constexpr int kSpinsForGuard = 64;
constexpr std::size_t kPrefetchBatch = 64;

std::string_view key_bytes(std::string_view key) { return key; }
std::string_view key_bytes(const std::uint64_t& number) {
  return {reinterpret_cast<const char*>(&number), sizeof number};
}

template <class Visit>
void for_each_bit(std::uint64_t bits, Visit visit) {
  for (; bits != 0; bits &= bits - 1) visit(static_cast<std::size_t>(std::countr_zero(bits)));
}

// So hot an object is in this core's cache, or in use on another, which a prefetch would hold up.
bool was_just_seen(std::uint64_t slot_content) {
  constinit thread_local std::array<std::uint32_t, 32> seen{};
  const auto place = static_cast<std::uint32_t>(slot_content);
  return std::exchange(seen[place % seen.size()], place) == place;
}

}  // namespace

[[gnu::always_inline]] inline Space::Pinned Space::try_pin(PinTable& pins, const Lookup& lookup,
                                                           bool insist) {
  const HazardScope hazard(pins.lookup_slot());
  Entry* entry = store_.index.protect(lookup.hash, index_, lookup.key, hazard.slot());
  if (entry == nullptr) return {nullptr, kMissing};
  const PinTable::Pin pin = lookup.for_write ? pins.try_write(*entry, lookup.counts_as_use, insist)
                                             : pins.try_read(*entry, lookup.counts_as_use);
  if (insist && pin == PinTable::kBusy) entry->ask_for();
  return {entry, pin};
}

[[gnu::always_inline]] inline ReadPin Space::make_read_pin(PinTable& pins, Pinned pinned) {
  ReadPin pin;
  if (pinned.entry->has(State::kAbsent)) [[unlikely]] {
    pins.end_read(pinned.pin);
    return pin;
  }
  const std::string_view value = pinned.entry->value();
  pin.data_ = value.data();
  pin.table_ = &pins;
  pin.size_ = static_cast<std::uint32_t>(value.size());
  pin.slot_ = pinned.pin;
  return pin;
}

[[gnu::always_inline]] inline ReadPin Space::make_biased_pin(const Entry& entry,
                                                             std::size_t key_bytes,
                                                             HazardSlot& hazard) {
  ReadPin pin;
  pin.data_ = entry.start() + Entry::value_offset(key_bytes);
  pin.hazard_ = &hazard;
  pin.size_ = static_cast<std::uint32_t>(entry.value_bytes());
  return pin;
}

WritePin Space::make_write_pin(PinTable& pins, Pinned pinned) {
  WritePin pin;
  pin.table_ = &pins;
  pin.space_ = this;
  pin.bytes_ = {pinned.entry->value_data(), pinned.entry->value_bytes()};
  pin.slot_ = pinned.pin;
  pin.exists_ = !pinned.entry->has(State::kAbsent);
  return pin;
}

// The usual cases of a read, with nothing that has to be kept across a call.
template <class Key>
[[gnu::always_inline]] inline ReadPin Space::read_any(Key key, Access access) {
  PinTable* pins = running_pins;
  if (pins == nullptr || !is_open() || watch_.is_on()) [[unlikely]]
    return read_surely(key, access);
  HazardSlot* hazard = pins->free_slot();
  if (hazard == nullptr) [[unlikely]]
    return read_surely(key, access);
  Entry* entry = store_.index.protect_likely(hash(key_bytes(key)), *hazard);
  if (entry == nullptr || !entry->is(index_, key_bytes(key))) [[unlikely]] {
    hazard->store(nullptr, std::memory_order_release);
    return read_surely(key, access);
  }
  const std::uint32_t state = entry->state.load();
  if (!pins->try_read_biased(state, *hazard)) return read_counted(key, access, *entry, *hazard);
  count_access(*pins);
  if ((state & State::kAbsent) == 0) return make_biased_pin(*entry, key_bytes(key).size(), *hazard);
  hazard->store(nullptr, std::memory_order_release);
  return {};
}

template <class Key>
[[gnu::noinline]] ReadPin Space::read_counted(Key key, Access access, Entry& entry,
                                              HazardSlot& hazard) {
  PinTable& pins = Scheduler::pins();
  const PinTable::Pin pin = pins.try_read(entry, access == Access::kNormal);
  hazard.store(nullptr, std::memory_order_release);
  if (!PinTable::is_pin(pin)) [[unlikely]]
    return read_surely(key, access);
  count_access(pins);
  return make_read_pin(pins, {&entry, pin});
}

template <class Key>
[[gnu::noinline]] ReadPin Space::read_surely(Key key, Access access) {
  check_open();
  PinTable& pins = Scheduler::pins();
  count_access(pins);
  const Lookup lookup{key_bytes(key), hash(key_bytes(key)), access == Access::kNormal, false};
  ReadPin pin = make_read_pin(pins, pin_fetched(pins, lookup, access));
  if (watch_.is_on()) ObjectWatch::follow(*this, lookup.key, pin.bytes().size(), access);
  return pin;
}

[[gnu::noinline]] ReadPin Space::read_named(std::string_view key, Access access) {
  return read_any(key, access);
}

// Most keys are 8 bytes. With that known, hashing and comparing come to a few instructions.
[[gnu::flatten, gnu::noinline]] ReadPin Space::read_numbered(std::uint64_t number, Access access) {
  return read_any(number, access);
}

[[gnu::flatten]] WritePin Space::write(std::string_view key, Access access) {
  check_open();
  PinTable& pins = Scheduler::pins();
  count_access(pins);
  const Lookup lookup{key, hash(key), access == Access::kNormal, true};
  counters(pins).count_write();
  Pinned pinned = try_pin(pins, lookup, false);
  if (pinned.pin >= kMissing) [[unlikely]]
    pinned = pin_fetched(pins, lookup, access);
  if (!pinned.entry->has(State::kDirty)) {
    store_.dirty.prefetch(*pinned.entry);
    // It was fetched for this write. The thread's next miss pays, so that no local access waits.
    if (!pinned.entry->has(State::kUses) && engine_.paces_writes()) [[unlikely]]
      WritePacer::spend(pinned.entry->bytes());
  }
  WritePin pin = make_write_pin(pins, pinned);
  while (pins.entry(pin.slot_).has(State::kBorrowed) && !leave_reserve(pin)) [[unlikely]]
    pin = make_write_pin(pins, pin_fetched(pins, lookup, access));
  if (watch_.is_on()) [[unlikely]]
    ObjectWatch::follow(*this, key, pin.view().size(), access);
  return pin;
}

std::optional<ReadPin> Space::read_if_resident(std::string_view key) {
  check_open();
  PinTable& pins = Scheduler::pins();
  const Pinned pinned = pin_resident(pins, {key, hash(key), false, false}, true);
  if (pinned.pin == kMissing) return std::nullopt;
  return make_read_pin(pins, pinned);
}

Space::Pinned Space::pin_resident(PinTable& pins, const Lookup& lookup, bool surely) {
  while (true) {
    Pinned pinned = try_pin(pins, lookup, false);
    for (int spins = 0; pinned.pin == PinTable::kBusy && spins < kSpinsForGuard; ++spins) {
      cpu_relax();
      pinned = try_pin(pins, lookup, false);
    }
    if (pinned.pin == PinTable::kBusy) {
      wait({[&] { return (pinned = try_pin(pins, lookup, true)).pin != PinTable::kBusy; }});
    }
    if (pinned.pin == PinTable::kDeadlock) {
      throw UsageError(
          "this guard could never be granted, because the caller already holds one on the same "
          "object; release that first");
    }
    if (pinned.pin != kMissing || !surely) return pinned;
    const HazardScope hazard(pins.lookup_slot());
    if (store_.protect_surely(lookup.hash, index_, lookup.key, hazard.slot()) == nullptr) {
      return pinned;
    }
  }
}

[[gnu::noinline]] Space::Pinned Space::pin_fetched(PinTable& pins, Lookup lookup, Access access) {
  check_sizes(lookup.key, 0);
  Fetcher::Patience patience;
  while (true) {
    const Pinned pinned = pin_resident(pins, lookup, false);
    if (pinned.pin != kMissing) return pinned;
    watch_.note_miss();
    heap_.fetcher().await(*this, lookup.key, lookup.hash, access, patience);
    if (engine_.paces_writes()) pace(0);
  }
}

std::uint64_t Space::prefetch(std::span<const std::string_view> keys, Access access,
                              std::size_t most_bytes) {
  check_open();
  if (keys.empty()) return 0;
  const std::uint64_t remote =
      prefetch_batch(keys.first(std::min(keys.size(), kPrefetchBatch)), access, most_bytes);
  for (std::size_t at = kPrefetchBatch; at < keys.size(); at += kPrefetchBatch) {
    prefetch_batch(keys.subspan(at, std::min(keys.size() - at, kPrefetchBatch)), access,
                   most_bytes);
  }
  return remote;
}

// Each pass starts the cache misses that a later one needs.
std::uint64_t Space::prefetch_batch(std::span<const std::string_view> keys, Access access,
                                    std::size_t most_bytes) {
  // NOLINTBEGIN(*-member-init)
  std::array<std::uint64_t, kPrefetchBatch> hashes;
  std::array<const Index::Bucket*, kPrefetchBatch> homes;
  std::array<std::uint64_t, kPrefetchBatch> contents;
  std::array<Fetcher::Wanted, kPrefetchBatch> missing;
  // NOLINTEND(*-member-init)
  const Index& index = store_.index;
  for (std::size_t i = 0; i < keys.size(); ++i) {
    hashes[i] = hash(keys[i]);
    homes[i] = &index.home_of(hashes[i]);
    prefetch_for_read(homes[i]);
  }
  std::uint64_t unfound = 0;
  for (std::size_t i = 0; i < keys.size(); ++i) {
    contents[i] = Index::peek_in(*homes[i], hashes[i]);
    unfound |= static_cast<std::uint64_t>(contents[i] == 0 || Index::is_fetch(contents[i])) << i;
  }
  for_each_bit(unfound, [&](std::size_t i) {
    prefetch_for_read(homes[i] + (homes[i]->spilled.load(std::memory_order_relaxed) != 0 ? 1 : 0));
    heap_.fetcher().expect_start(hashes[i]);
  });
  const bool for_write = counters(Scheduler::pins()).writes_often();
  const auto load = [&](std::uint64_t content) {
    if (!was_just_seen(content)) index.whereabouts_of(content).prefetch(for_write);
  };
  for_each_bit(~unfound & (~std::uint64_t{0} >> (kPrefetchBatch - keys.size())),
               [&](std::size_t i) { load(contents[i]); });
  std::uint64_t remote = 0;
  std::size_t misses = 0;
  for_each_bit(unfound, [&](std::size_t i) {
    const std::uint64_t content = index.peek(hashes[i]);
    if (content != 0 && !Index::is_fetch(content)) return load(content);
    remote |= std::uint64_t{1} << i;
    if (content == 0 && keys[i].size() <= kMaxKeyBytes)
      missing[misses++] = {keys[i], hashes[i], most_bytes};
  });
  if (misses != 0) heap_.fetcher().prefetch(*this, {missing.data(), misses}, access);
  return remote;
}

bool Space::is_local(std::string_view key) {
  check_open();
  watch_.stop();
  const HazardScope hazard(Scheduler::pins().lookup_slot());
  const Entry* entry = store_.protect_surely(hash(key), index_, key, hazard.slot());
  // One in the reserve for read misses is saved, and cannot be written until there is room.
  return entry != nullptr && !entry->has(State::kBorrowed);
}

}  // namespace farheap::runtime

namespace farheap {

ReadPin ObjectSpace::read(std::string_view key, Access access) const {
  return internal().read(key, access);
}

WritePin ObjectSpace::write(std::string_view key, Access access) const {
  return internal().write(key, access);
}

void ReadPin::release() const noexcept { table_->end_read(slot_); }

}  // namespace farheap
