#include "server/store/lookup.hpp"

#include <algorithm>
#include <array>

#include "server/store/table.hpp"

namespace farheap::server {
namespace {

/// More would push each other out of the nearest cache.
constexpr std::size_t kLookedUpTogether = 48;
/// So many of an object's lines are asked for with no branch. The processor guesses some more.
constexpr std::size_t kLinesAtOnce = 7;

class Addresses {
 public:
  void add(const void* address) { addresses_[count_++] = address; }
  /// Adds the first lines of a stretch that is not empty.
  void add(const void* start, std::size_t bytes) {
    const std::size_t skipped = reinterpret_cast<std::uintptr_t>(start) % kCacheLineBytes;
    for (std::size_t i = 0; i < kLinesAtOnce; ++i) {
      addresses_[count_ + i] = static_cast<const char*>(start) + (i * kCacheLineBytes);
    }
    count_ += std::min((skipped + bytes + kCacheLineBytes - 1) / kCacheLineBytes, kLinesAtOnce);
  }
  void fetch() {
    for (std::size_t i = 0; i < count_; ++i) prefetch_for_read(addresses_[i]);
    count_ = 0;
  }

 private:
  std::size_t count_ = 0;
  std::array<const void*, kLinesAtOnce * kLookedUpTogether> addresses_;
};

void find_places(std::span<Lookup> lookups) {
  struct Descending {
    Lookup* lookup;
    Index::Descent descent;
  };
  std::array<Descending, kLookedUpTogether> rest;
  std::size_t count = 0;
  for (Lookup& lookup : lookups) {
    if (lookup.table != nullptr) rest[count++] = {&lookup, lookup.table->descent_to(lookup.hash)};
  }
  while (count > 0) {
    const std::span level = std::span(rest).first(std::exchange(count, 0));
    for (const Descending& each : level) prefetch_for_read(each.descent.cell);
    for (auto [lookup, descent] : level) {
      const bool is_at_leaf = lookup->table->index().step_down(descent, lookup->place);
      rest[count] = {lookup, descent};
      count += is_at_leaf ? 0 : 1;
    }
  }
}

void look_up_together(std::span<Lookup> lookups, bool for_replacing) {
  find_places(lookups);
  Addresses wanted;
  for (const Lookup& lookup : lookups) {
    if (lookup.place.leaf == nullptr) continue;
    wanted.add(lookup.place.home());
    wanted.add(lookup.place.after_home(kCacheLineBytes / sizeof(Leaf::Entry)));
    if (for_replacing) wanted.add(lookup.place.leaf);
  }
  wanted.fetch();
  for (Lookup& lookup : lookups) {
    if (lookup.place.leaf == nullptr) continue;
    lookup.entry = lookup.table->index().probe(lookup.place, [&](const Object* object) {
      lookup.object = object;
      wanted.add(object, lookup.wanted_bytes);
      return true;
    });
  }
  wanted.fetch();
  constexpr std::size_t kCoveredBytes = (kLinesAtOnce - 1) * kCacheLineBytes;
  for (const Lookup& lookup : lookups) {
    if (lookup.wanted_bytes <= kCoveredBytes || lookup.object == nullptr) continue;
    farheap::prefetch_bytes(reinterpret_cast<const char*>(lookup.object) + kCoveredBytes,
                            lookup.wanted_bytes - kCoveredBytes, false);
  }
}

}  // namespace

void look_up(std::span<Lookup> lookups, LookupFor purpose) {
  while (!lookups.empty()) {
    const std::size_t count = std::min(lookups.size(), kLookedUpTogether);
    look_up_together(lookups.first(count), purpose == LookupFor::kReplacing);
    lookups = lookups.subspan(count);
  }
}

}  // namespace farheap::server
