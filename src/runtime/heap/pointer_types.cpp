#include "runtime/heap/pointer_types.hpp"

#include <absl/hash/hash.h>

#include <algorithm>
#include <span>

#include "base/demangled.hpp"

namespace farheap::runtime {
namespace {

// The index goes by a hash's low bits, so a sample can do without the top ones.
constexpr int kTypeShift = 56;
constexpr std::uint64_t kSampleHashMask = (std::uint64_t{1} << kTypeShift) - 1;
constexpr int kSetShift = 40;
constexpr unsigned kMostTypeRarity = 32;
constexpr std::size_t kLongestTypeName = 200;

}  // namespace

PointerTypes::PointerTypes(Store& store) : store_(store) { store_.arena.charge(charged_bytes_); }

PointerTypes::~PointerTypes() { store_.arena.charge(-charged_bytes_); }

SpaceCounters& PointerTypes::note(const std::type_info& type, std::uint64_t hash) {
  Type& row = type_of(type);
  if (is_sampled(hash)) remember(hash & kSampleHashMask, row);
  return row.counters;
}

PointerTypes::Type& PointerTypes::type_of(const std::type_info& info) {
  const std::span ways =
      std::span(known_).subspan(absl::Hash<const void*>()(&info) * kWays % known_.size(), kWays);
  for (const Known& known : ways) {
    if (known.info.load(std::memory_order_acquire) == &info) return *known.type;
  }
  const std::lock_guard lock(mutex_);
  Type& type = add_type(info);
  const auto free = std::ranges::find_if(ways, [](const Known& any) { return !any.type; });
  if (free != ways.end()) {
    free->type = &type;
    free->info.store(&info, std::memory_order_release);
  }
  return type;
}

// Types that are spelt alike share a row.
PointerTypes::Type& PointerTypes::add_type(const std::type_info& info) {
  std::string name = demangled(info.name()).substr(0, kLongestTypeName);
  if (const auto same = std::ranges::find(types_, name, &Type::name); same != types_.end())
    return *same;
  if (types_.size() == kMostTypes) return types_.back();
  if (types_.size() + 1 == kMostTypes) name = "(others)";
  Type& type = types_.emplace_back(std::move(name), types_.size(), store_.arena);
  constexpr std::int64_t kTypeBytes = sizeof(Type) + kLongestTypeName;
  charged_bytes_ += kTypeBytes;
  store_.arena.charge(kTypeBytes);
  return type;
}

bool PointerTypes::is_sampled(std::uint64_t hash) const {
  return (hash & ((std::uint64_t{1} << rarity_.load(std::memory_order_relaxed)) - 1)) == 0;
}

void PointerTypes::remember(std::uint64_t hash, const Type& type) {
  const std::uint64_t sample = type.number << kTypeShift | hash;
  const std::span ways =
      std::span(samples_).subspan((hash >> kSetShift) * kWays % samples_.size(), kWays);
  for (std::atomic<std::uint64_t>& way : ways) {
    const std::uint64_t other = way.load(std::memory_order_relaxed);
    if (other == sample) return;
    if ((other & kSampleHashMask) == hash) return way.store(sample, std::memory_order_relaxed);
  }
  unsigned rarity = rarity_.load(std::memory_order_relaxed);
  auto free = std::ranges::find_if(ways, [](const auto& way) { return way.load() == 0; });
  if (free == ways.end()) {
    free = std::ranges::find_if(ways, [this](const auto& way) {
      const std::uint64_t other = way.load(std::memory_order_relaxed);
      return !is_sampled(other) || store_.index.peek(other & kSampleHashMask) == 0;
    });
  }
  if (free != ways.end()) return free->store(sample, std::memory_order_relaxed);
  if (rarity < kMostTypeRarity) rarity_.compare_exchange_strong(rarity, rarity + 1);
}

std::vector<Usage> PointerTypes::usages(HazardSlot& hazard) const {
  std::vector<Usage> usages;
  {
    const std::lock_guard lock(mutex_);
    for (const Type& type : types_) {
      usages.push_back({type.counters.stats()});
      usages.back().stats.name = type.name;
    }
  }
  const unsigned rarity = rarity_.load();
  const HazardScope scope(hazard);
  for (const std::atomic<std::uint64_t>& way : samples_) {
    const std::uint64_t sample = way.load(std::memory_order_relaxed);
    const std::uint64_t hash = sample & kSampleHashMask;
    if (sample == 0 || !is_sampled(hash) || sample >> kTypeShift >= usages.size()) continue;
    const Entry* const entry = store_.index.protect_if(hash, hazard, [&](const Entry& any) {
      return (store_.hash_of(any) & kSampleHashMask) == hash;
    });
    if (entry == nullptr) continue;
    Usage& usage = usages[sample >> kTypeShift];
    usage.resident_bytes += std::uint64_t{entry->bytes()} << rarity;
    if (entry->has(State::kDirty))
      usage.stats.dirty_bytes += std::uint64_t{entry->key().size() + entry->value_bytes()}
                                 << rarity;
  }
  return usages;
}

}  // namespace farheap::runtime
