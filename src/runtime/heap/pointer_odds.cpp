#include "runtime/heap/pointer_odds.hpp"

#include <algorithm>
#include <mutex>
#include <utility>

#include "base/per_thread.hpp"

namespace farheap::runtime {
namespace {

using protocol::FollowRule;

constexpr std::uint16_t kValuesBetweenRules = 16;
// Counts are then halved, so that a change of habit shows within a few hundred.
constexpr std::uint16_t kMostValuesCounted = 256;

// The pointers that a thread has lately seen, and not yet used. A newer one displaces an older.
struct SeenPointers {
  struct Pointer {
    std::uint64_t number = 0;
    protocol::ValueKind kind = 0;
    std::uint8_t place = 0;
  };

  Pointer& slot_of(std::uint64_t number) { return slots[number * 0x9E3779B97F4A7C15U >> 55]; }

  std::array<Pointer, 512> slots;
};

}  // namespace

void PointerOdds::note_first_use(std::uint64_t number, const protocol::ValuePointers& pointers) {
  auto& seen = per_thread<SeenPointers>();
  SeenPointers::Pointer used;
  if (SeenPointers::Pointer& slot = seen.slot_of(number); slot.number == number)
    used = std::exchange(slot, {});
  if ((used.number == 0 && pointers.count == 0) || !lock_.try_lock()) return;
  const std::lock_guard lock(lock_, std::adopt_lock);
  if (used.number != 0) {
    const auto tally = std::ranges::find(tallies_, used.kind, &Tally::kind);
    if (tally != tallies_.end() && tally->used[used.place] < tally->seen) ++tally->used[used.place];
  }
  if (pointers.count == 0) return;
  count_value(pointers.kind);
  for (std::size_t i = 0; i < pointers.count; ++i) {
    seen.slot_of(pointers.numbers[i]) = {pointers.numbers[i], pointers.kind,
                                         static_cast<std::uint8_t>(i)};
  }
}

void PointerOdds::count_value(protocol::ValueKind kind) {
  auto tally = std::ranges::find(tallies_, kind, &Tally::kind);
  if (tally == tallies_.end()) {
    tally = std::ranges::min_element(tallies_, {}, &Tally::last_seen);
    *tally = {.kind = kind};
    set_rule(*tally, {});
  }
  if (tally->seen != 0 && tally->seen % kValuesBetweenRules == 0) set_rule(*tally, tally->rule());
  if (tally->seen == kMostValuesCounted) {
    tally->seen /= 2;
    for (std::uint16_t& uses : tally->used) uses /= 2;
  }
  ++tally->seen;
  tally->last_seen = ++values_;
}

FollowRule PointerOdds::Tally::rule() const {
  FollowRule rule(kind);
  for (std::size_t i = 0; i < used.size(); ++i) {
    const unsigned chance = ((used[i] * FollowRule::kCertain) + (seen / 2U)) / seen;
    if (static_cast<float>(chance) >= FollowRule::kLeastChance * FollowRule::kCertain)
      rule.set_chance(i, chance);
  }
  return rule;
}

void PointerOdds::set_rule(const Tally& tally, FollowRule rule) {
  const std::uint64_t word = rule.follows_any() ? rule.word() : 0;
  std::atomic<std::uint64_t>& slot = rules_[static_cast<std::size_t>(&tally - tallies_.data())];
  if (slot.load(std::memory_order_relaxed) == word) return;
  slot.store(word, std::memory_order_relaxed);
  has_rules_ = std::ranges::any_of(rules_, [](const auto& each) { return each != 0; });
}

void PointerOdds::add_rules_to(protocol::FollowPlan& plan) const {
  for (const std::atomic<std::uint64_t>& each : rules_) {
    if (const FollowRule rule(each.load(std::memory_order_relaxed)); rule.follows_any())
      plan.rules[plan.rule_count++] = rule;
  }
}

}  // namespace farheap::runtime
