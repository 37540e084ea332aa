#include "coordinator/state/size_notes.hpp"

#include <algorithm>

namespace farheap::coordinator {
namespace {

/// About so many of a tenant's heaps are listed at most.
constexpr std::uint64_t kMostListedHeaps = 1024;
constexpr Duration kLoweringInterval = std::chrono::seconds(2);

std::uint64_t revised_bound(std::uint64_t bound, std::uint64_t bytes, bool may_lower) {
  if (bytes <= bound && (!may_lower || bound - bytes <= bytes / 4)) return bound;
  return bytes + std::min(bytes / 8, UINT64_MAX - bytes);
}

}  // namespace

std::uint64_t SizeNotes::Tenant::bound_on(protocol::HeapId heap) const {
  const auto listed = heap_bytes.find(heap);
  return listed != heap_bytes.end() ? listed->second : unlisted_bytes;
}

SizeNotes::Tenant SizeNotes::revised(const Tenant& noted, const Sizes& sizes, bool may_lower) {
  Tenant next{.unlisted_bytes = sizes.quota_bytes / kMostListedHeaps};
  bool all_are_heard = true;
  for (const auto& [heap, bytes] : sizes.heap_bytes) {
    all_are_heard = all_are_heard && bytes;
    const std::uint64_t bound =
        revised_bound(noted.bound_on(heap), bytes.value_or(0), may_lower && bytes);
    if (bound > next.unlisted_bytes) next.heap_bytes[heap] = bound;
  }
  next.unsold_bytes =
      revised_bound(noted.unsold_bytes, sizes.unsold_bytes, may_lower && all_are_heard);
  return next;
}

void SizeNotes::revise(const std::map<std::string, Sizes>& tenants, Instant now) {
  const bool may_lower = now >= lower_at_;
  if (may_lower) lower_at_ = now + kLoweringInterval;
  const auto is_heard = [](const auto& heap) { return heap.second.has_value(); };
  std::map<std::string, Tenant> next;
  for (const auto& [name, sizes] : tenants) {
    if (const auto noted = notes_.tenants.find(name); noted != notes_.tenants.end()) {
      next[name] = revised(noted->second, sizes, may_lower);
    } else if (std::ranges::all_of(sizes.heap_bytes, is_heard)) {
      next[name] = revised({}, sizes, may_lower);
    }
  }
  has_news_ = has_news_ || next != notes_.tenants;
  notes_.tenants = std::move(next);
}

std::optional<std::uint64_t> SizeNotes::most_bytes(const protocol::HeapRecord& heap) const {
  const auto noted = notes_.tenants.find(heap.tenant);
  if (noted == notes_.tenants.end()) return std::nullopt;
  return noted->second.bound_on(heap.heap);
}

std::uint64_t SizeNotes::most_growth(const std::string& tenant) const {
  const auto noted = notes_.tenants.find(tenant);
  return noted != notes_.tenants.end() ? noted->second.unsold_bytes : 0;
}

void SizeNotes::learn_from(const protocol::Roll& roll) {
  notes_ = protocol::decode<Notes>(roll.attached(protocol::Roll::kSizes)).value_or(Notes{});
}

void SizeNotes::attach_to(protocol::Roll& roll) {
  has_news_ = false;
  if (!notes_.tenants.empty()) roll.attach(protocol::Roll::kSizes, protocol::encode(notes_));
}

}  // namespace farheap::coordinator
