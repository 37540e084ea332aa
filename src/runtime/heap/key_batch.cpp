#include "farheap/key_batch.hpp"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <array>
#include <bit>

#include "farheap/errors.hpp"
#include "runtime/heap/contended_keys.hpp"
#include "runtime/heap/core_heap.hpp"
#include "runtime/heap/core_space.hpp"
#include "runtime/heap/found_key.hpp"
#include "runtime/interface/traces.hpp"
#include "runtime/tasks/scheduler.hpp"

namespace farheap {
namespace {

using runtime::FoundKey;
using runtime::Index;
using runtime::Scheduler;

// Loading objects all at once would stall on the processor's queue of misses, and leave hot ones
// time to be taken back by other cores. So a visit loads the one that comes this much later.
constexpr std::size_t kKeysLoadedAhead = 5;
// No visits follow a prefetch.
constexpr std::size_t kKeysLoadedByPrefetch = KeyBatch::kMostKeys;

constexpr std::uint64_t first_bits(std::size_t count) {
  return count >= KeyBatch::kMostKeys ? ~std::uint64_t{0} : (std::uint64_t{1} << count) - 1;
}

std::size_t take_lowest(std::uint64_t& bits) {
  return static_cast<std::size_t>(std::countr_zero(std::exchange(bits, bits & (bits - 1))));
}

}  // namespace

std::uint64_t runtime::CoreSpace::prefetch(std::span<const std::string_view> keys, Access access,
                                           std::size_t most_bytes) {
  check_open();
  std::uint64_t first_remote = 0;
  for (std::size_t at = 0; at < keys.size(); at += KeyBatch::kMostKeys) {
    KeyBatch batch;
    const std::size_t count = std::min(keys.size() - at, KeyBatch::kMostKeys);
    batch.space_ = this;
    batch.find_or_fetch(keys.subspan(at, count), access, most_bytes, kKeysLoadedByPrefetch);
    if (at == 0) first_remote = batch.remote_;
  }
  return first_remote;
}

void KeyBatch::look_up(const ObjectSpace& space, std::span<const std::string_view> keys,
                       Access access) {
  space_ = &runtime::core_of(space);
  space_->check_open();
  if (keys.size() > kMostKeys) throw InvalidArgument("a KeyBatch holds at most 64 keys");
  space_->watch().stop(keys.size());
  find_or_fetch(keys, access, SIZE_MAX, kKeysLoadedAhead);
}

// Each pass starts the cache misses that a later one needs.
[[gnu::flatten]] void KeyBatch::find_or_fetch(std::span<const std::string_view> keys, Access access,
                                              std::size_t most_bytes, std::size_t loaded_keys) {
  // NOLINTBEGIN(*-member-init)
  std::array<std::uint64_t, kMostKeys> hashes;
  std::array<const Index::Bucket*, kMostKeys> homes;
  // NOLINTEND(*-member-init)
  const Index& index = space_->heap().engine().store().index;
  for (std::size_t i = 0; i < keys.size(); ++i) {
    hashes[i] = space_->hash(keys[i]);
    homes[i] = &index.home_of(hashes[i]);
    prefetch_for_read(homes[i]);
  }
  const bool for_write = space_->counters(Scheduler::pins()).writes_often();
  std::uint64_t unfound = 0;
  for (std::size_t i = 0; i < keys.size(); ++i) {
    const Index::Slot& slot = Index::likeliest_in(*homes[i], hashes[i]);
    places_[i] = {&slot, slot.load(std::memory_order_relaxed)};
    unfound |= static_cast<std::uint64_t>(!Index::is_entry_for(places_[i].content, hashes[i])) << i;
  }
  for (std::uint64_t bits = unfound; bits != 0;) {
    const std::size_t i = take_lowest(bits);
    prefetch_for_read(homes[i] + (homes[i]->spilled.load(std::memory_order_relaxed) != 0 ? 1 : 0));
    space_->heap().misses().expect_start(hashes[i]);
  }

  count_ = keys.size();
  remote_ = 0;
  absl::InlinedVector<runtime::Fetcher::Wanted, kMostKeys> missing;
  while (unfound != 0) {
    const std::size_t i = take_lowest(unfound);
    const Index::Slot* slot = index.likely_slot(hashes[i]);
    places_[i] = {slot, slot != nullptr ? slot->load(std::memory_order_relaxed) : 0};
    if (Index::is_entry_for(places_[i].content, hashes[i])) continue;
    remote_ |= std::uint64_t{1} << i;
    if (slot == nullptr && keys[i].size() <= kMaxKeyBytes)
      missing.push_back({.key = keys[i],
                         .hash = hashes[i],
                         .most_bytes = most_bytes,
                         .is_ahead = loaded_keys == kKeysLoadedByPrefetch});
  }
  // The caller will wait for these, so they leave first.
  if (!missing.empty()) space_->heap().misses().prefetch(*space_, missing, access);

  contended_ = runtime::ContendedKeys::of_this_thread.among({hashes.data(), keys.size()});
  const std::uint64_t to_load = ~(remote_ | contended_) & first_bits(keys.size());
  // Page walks overlap here, but not between visits, whose locked instructions keep them apart.
  for (std::uint64_t bits = to_load; bits != 0;) {
    const auto* entry = index.entry_of(places_[take_lowest(bits)].content);
    for_write ? prefetch_for_write(entry) : prefetch_for_read(entry);
  }
  for (std::uint64_t bits = to_load & first_bits(loaded_keys); bits != 0;)
    index.whereabouts_of(places_[take_lowest(bits)].content).prefetch(for_write);
}

std::uint64_t KeyBatch::same_as(std::size_t index, std::uint64_t candidates) const {
  std::uint64_t same = 0;
  while (candidates != 0) {
    const std::size_t i = take_lowest(candidates);
    same |= static_cast<std::uint64_t>(places_[i].slot == places_[index].slot) << i;
  }
  return same;
}

void KeyBatch::visit(Order order, FunctionRef<void(std::size_t)> visit) const {
  if (count_ == 0) return;
  const Index& index = space_->heap().engine().store().index;
  const absl::Cleanup forget = [] { FoundKey::of_this_thread.space = nullptr; };
  const bool for_write = space_->counters(Scheduler::pins()).writes_often();
  const std::uint64_t local = ~remote_ & first_bits(count_);
  const std::uint64_t contended = local & contended_;
  const bool local_first = order == Order::kLocalFirst;

  // Contended keys come last, and all visits to one in a row, so that its lines come only once.
  std::array<std::uint8_t, kMostKeys> turns;  // NOLINT(*-member-init)
  std::size_t count = 0;
  const auto append = [&](std::uint64_t keys) {
    while (keys != 0) turns[count++] = static_cast<std::uint8_t>(take_lowest(keys));
  };
  append(local_first ? local & ~contended : first_bits(count_));
  for (std::uint64_t left = local_first ? contended : 0; left != 0;) {
    const std::uint64_t same = same_as(static_cast<std::size_t>(std::countr_zero(left)), left);
    append(same);
    left &= ~same;
  }

  const auto load = [&](std::size_t i) {
    index.whereabouts_of(places_[i].content).prefetch(for_write);
  };
  std::uint64_t unloaded = local & ~contended & ~first_bits(kKeysLoadedAhead);
  if (count != 0 && (contended >> turns[0] & 1) != 0) load(turns[0]);
  for (std::size_t turn = 0; turn < count; ++turn) {
    if (unloaded != 0) load(take_lowest(unloaded));
    // Loaded any sooner, it would be gone again, and its holder would have had to fetch it back.
    if (turn + 1 < count && (contended >> turns[turn + 1] & 1) != 0) load(turns[turn + 1]);
    const std::size_t i = turns[turn];
    FoundKey& found = FoundKey::of_this_thread;
    found.space = (local >> i & 1) != 0 ? space_ : nullptr;
    found.slot = places_[i].slot;
    found.content = places_[i].content;
    visit(i);
  }
  if (!local_first || remote_ == 0) return;
  FoundKey::of_this_thread.space = nullptr;
  {
    const runtime::TracedWait traced(*space_);
    space_->heap().misses().await_prefetched();
  }
  for (std::uint64_t bits = remote_; bits != 0;) visit(take_lowest(bits));
}

}  // namespace farheap
