#include "runtime/heap/object_watch.hpp"

#include <algorithm>
#include <span>
#include <utility>

#include "base/pause_point.hpp"
#include "base/per_thread.hpp"
#include "runtime/heap/core_heap.hpp"
#include "runtime/heap/core_space.hpp"
#include "runtime/heap/neighbours.hpp"
#include "runtime/heap/page_stream.hpp"
#include "runtime/heap/walks.hpp"
#include "runtime/prefetch/attention.hpp"

namespace farheap::runtime {
namespace {

constexpr std::uint32_t kAccessesAfterMiss = 64;
constexpr std::uint32_t kAccessesAfterFetch = 1024;
// A page takes at most this fraction of the local budget, or it would be evicted before its use.
constexpr std::size_t kBudgetShareOfPage = 24;

constinit thread_local bool just_missed = false;
constinit thread_local std::size_t misses_to_ignore = 0;

// Nothing says in which order an object got its ID, so a thread is watched in both. In the wrong
// one its accesses look random.
struct Habits {
  struct InOrder {
    Neighbours neighbours;
    Walks walks;
  };

  void in_each_order(const CoreSpace& objects, std::uint64_t id, auto act) {
    const std::uint64_t seed = objects.heap().hooks().seed_at_making(id);
    for (const bool is_plain : {plain_is_first, !plain_is_first}) {
      act(is_plain ? plain : by_shard,
          is_plain ? MakingOrder::plain() : MakingOrder::by_shard(seed));
    }
  }

  Attention attention;
  PageStream pages;
  InOrder plain{.walks = Walks(Neighbourhoods())};
  /// It starts more warily, or random accesses would waste twice as many fetches.
  InOrder by_shard{.walks = Walks(Neighbourhoods(10))};
  /// It is the order of the last walk.
  bool plain_is_first = true;
};

// Such an object is probably a neighbour itself, and its own lie beyond the record.
bool was_asked_for(const CoreSpace& objects, std::string_view key) {
  pause_point("object.has_neighbours");
  return objects.heap().engine().store().index.peek(objects.hash(key)) != 0;
}

// The first is the one that missed.
void fetch_together(CoreSpace& objects, std::span<const std::uint64_t> ids, Access access) {
  Misses& misses = objects.heap().misses();
  absl::InlinedVector<Fetcher::Wanted, Neighbours::kReach> wanted;
  for (const std::uint64_t& id : ids) {
    if (!wanted.empty() && !objects.heap().hooks().may_guess(id)) continue;
    const std::string_view key(reinterpret_cast<const char*>(&id), sizeof id);
    wanted.push_back({.key = key,
                      .hash = objects.hash(key),
                      .most_bytes = wanted.empty() ? SIZE_MAX : kLargestNeighbourBytes,
                      .is_neighbour = !wanted.empty()});
    misses.expect_start(wanted.back().hash);
  }
  misses.prefetch(objects, wanted, access);
}

Walks::Outcome follow_walks(CoreSpace& objects, Habits& all, const Walks::Step& step) {
  Walks::Outcome outcome;
  all.in_each_order(objects, step.id, [&](auto& habits, const MakingOrder& order) {
    if (outcome.is_on_walk) return;
    outcome = habits.walks.visit(objects, order, step);
    if (outcome.is_on_walk) {
      all.plain_is_first = order.is_plain();
    } else {
      habits.neighbours.visit(order, step.id, step.value_bytes, step.missed);
    }
  });
  return outcome;
}

// For the first use of an object that may have been placed near another. Returns whether it has
// fetched anything.
bool follow_pages(CoreSpace& objects, Habits& all, const Walks::Step& step) {
  CoreHeap& heap = objects.heap();
  const NearOrder order(heap.hooks().seed_at_making(step.id), heap.shard_count());
  const ItemRange block = all.pages.visit(order, step.id, step.missed);
  if (block.empty()) return false;
  const std::size_t page_bytes =
      order.page_ids() * Entry::bytes_for(sizeof step.id, step.value_bytes);
  if (page_bytes > heap.budget().limit_bytes() / kBudgetShareOfPage) return false;
  // In the order by shard, a block takes few requests.
  return all.by_shard.walks.fetch_block(objects, MakingOrder::by_shard(objects.seed()), block,
                                        step);
}

}  // namespace

constinit thread_local std::uint32_t ObjectWatch::accesses_left = 0;

bool ObjectWatch::fetch_with_neighbours(CoreSpace& objects, std::string_view key, Access access) {
  if (misses_to_ignore != 0) {
    --misses_to_ignore;
    return false;
  }
  if (key.size() != sizeof(std::uint64_t)) return false;
  Neighbours::Ids ids{Stored<std::uint64_t>::load(key)};
  auto& all = per_thread<Habits>();
  all.in_each_order(objects, ids.front(), [&](auto& habits, const MakingOrder& order) {
    habits.neighbours.list(order, ids.front(), ids);
  });
  if (ids.size() > 1 && !was_asked_for(objects, key)) fetch_together(objects, ids, access);
  return all.attention.heeds_miss_in(ids.front() / MakingOrder::kPageIds);
}

void ObjectWatch::end_miss() {
  just_missed = true;
  accesses_left = std::max(accesses_left, kAccessesAfterMiss);
}

void ObjectWatch::stop(std::size_t objects) const {
  if (!enabled_) return;
  accesses_left = 0;
  misses_to_ignore = objects;
}

void ObjectWatch::follow(CoreSpace& objects, std::string_view key, const Entry* entry,
                         Access access) {
  --accesses_left;
  if (key.size() != sizeof(std::uint64_t)) return;
  const bool exists = entry != nullptr && !entry->has(State::kAbsent);
  const std::size_t value_bytes = exists ? entry->value_bytes() : 0;
  const Walks::Step step{Stored<std::uint64_t>::load(key), value_bytes,
                         std::exchange(just_missed, false), access};
  // An entry counts only the uses after its first.
  const bool is_first_use = exists && !entry->has(State::kUses | State::kBiased);
  if (is_first_use && access == Access::kNormal)
    objects.heap().fetcher().follower().note_first_use(objects, step.id, entry->value());
  auto& all = per_thread<Habits>();
  Walks::Outcome outcome = follow_walks(objects, all, step);
  if (!outcome.is_on_walk && is_first_use && value_bytes <= protocol::kMaxFollowedValueBytes)
    outcome.has_fetched = follow_pages(objects, all, step);
  if (!outcome.has_fetched) return;
  accesses_left = kAccessesAfterFetch;
  all.attention.wake();
}

}  // namespace farheap::runtime
