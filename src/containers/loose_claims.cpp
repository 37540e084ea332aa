#include "containers/loose_claims.hpp"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <map>
#include <memory>
#include <mutex>
#include <ranges>
#include <utility>
#include <vector>

#include "base/fork.hpp"
#include "base/spin_lock.hpp"
#include "containers/owner_marks.hpp"
#include "farheap/detail/claims.hpp"
#include "farheap/ptr.hpp"
#include "runtime/api/open_heaps.hpp"
#include "runtime/errors_unheard.hpp"
#include "runtime/heap/open_heap.hpp"

namespace farheap::containers {
namespace {

using detail::kLooseBit;

// With this many of one heap in a shard, a background task spills them. If that falls behind, the
// thread that issues them does.
constexpr std::size_t kTicketsToSpill = 256;
constexpr std::size_t kMostTickets = 3 * kTicketsToSpill;
// The tickets of a few closed heaps are kept, since those may be opened again.
constexpr std::size_t kClosedHeapsKept = 4;

// Only an object with very many watchers comes to have a watched ticket issued again.
constexpr int kTriesForUnwatchedTicket = 8;

// Claims are alike, so it does not matter which of the watchers has lost its own.
struct Watch {
  std::uint64_t watchers = 0;
  std::uint64_t redeemed = 0;
};

struct HeapTickets {
  // Serial numbers wrap, so two claims on one shared object can have the same ticket.
  absl::flat_hash_map<std::uint64_t, std::uint64_t> claims;
  /// No object with a higher number has a spilled ticket.
  std::uint64_t highest_spilled = 0;
  /// Alive while a background task is due to spill these.
  std::weak_ptr<void> spilling;
};

struct alignas(kCacheLineBytes) TicketShard {
  SpinLock lock;
  std::uint64_t next_serial = 0;
  absl::flat_hash_map<std::uint64_t, HeapTickets> heaps;
  std::size_t most_heaps = kClosedHeapsKept;
  absl::flat_hash_map<std::pair<std::uint64_t, std::uint64_t>, Watch> watches;

  // These need the lock.
  Watch* watch_of(ObjectId field) {
    const auto found = watches.find({field.heap, field.number});
    return found == watches.end() ? nullptr : &found->second;
  }
  void note_redeemed(ObjectId field) {
    if (Watch* const watch = watch_of(field)) ++watch->redeemed;
  }
  void stop_watching(ObjectId field) {
    Watch* const watch = watch_of(field);  // The child of a fork has none of its parent's.
    if (watch != nullptr && --watch->watchers == 0) watches.erase({field.heap, field.number});
  }
  ObjectId next_ticket(ObjectId id) {
    const auto bits = std::ranges::find_if(
        detail::kSerialBits, [&](const auto& each) { return id.number < each.first; });
    if (bits != detail::kSerialBits.end())
      id.number |= bits->flag | (next_serial++ * bits->first % bits->flag);
    return {id.heap, id.number | kLooseBit};
  }
  Redemption redeem(ObjectId field) {
    const auto of_heap = heaps.find(field.heap);
    if (of_heap == heaps.end()) return Redemption::kVoid;
    HeapTickets& tickets = of_heap->second;
    const auto found = tickets.claims.find(field.number);
    if (found == tickets.claims.end()) {
      return detail::without_ticket(field).number <= tickets.highest_spilled
                 ? Redemption::kMaybeSpilled
                 : Redemption::kVoid;
    }
    if (--found->second == 0) tickets.claims.erase(found);
    return Redemption::kGood;
  }
};

TicketShard& tickets_of(ObjectId field) {
  auto& shards = per_process<std::array<TicketShard, 61>>();
  return shards[detail::without_ticket(field).number / SpilledTickets::kObjectsPerPage %
                shards.size()];
}

void forget_closed_heaps(TicketShard& shard) {
  const std::vector<std::uint64_t> open = runtime::registered_heaps();
  const std::lock_guard lock(shard.lock);
  absl::erase_if(shard.heaps,
                 [&](const auto& entry) { return !std::ranges::binary_search(open, entry.first); });
  shard.most_heaps = 2 * shard.heaps.size() + kClosedHeapsKept;
}

// The caller holds the page, so a redeemer that finds a ticket in neither place waits for it.
void move_to_page(TicketShard& shard, std::uint64_t heap, std::span<const std::uint64_t> wanted,
                  SpilledTickets::Page page) {
  std::vector<SpilledTickets::Count> counts;
  {
    const std::lock_guard lock(shard.lock);
    HeapTickets& tickets = shard.heaps[heap];
    for (const std::uint64_t ticket : wanted) {
      const auto found = tickets.claims.extract(ticket);
      if (found.empty()) continue;
      counts.push_back({ticket, found.mapped()});
      tickets.highest_spilled =
          std::max(tickets.highest_spilled, detail::without_ticket({heap, ticket}).number);
    }
  }
  try {
    page.add(counts);
  } catch (...) {
    const std::lock_guard lock(shard.lock);
    for (const auto& [ticket, claims] : counts) shard.heaps[heap].claims[ticket] += claims;
    throw;
  }
}

void spill(TicketShard& shard, std::uint64_t heap, SpilledTickets& spilled) {
  std::map<std::uint64_t, std::vector<std::uint64_t>> pages;
  {
    const std::lock_guard lock(shard.lock);
    for (const auto& [ticket, claims] : shard.heaps[heap].claims) {
      pages[SpilledTickets::page_number(ticket)].push_back(ticket);
    }
  }
  const auto numbers = pages | std::views::keys;
  spilled.prefetch(std::vector(numbers.begin(), numbers.end()));
  for (const auto& [number, tickets] : pages) {
    move_to_page(shard, heap, tickets, spilled.page(number));
  }
}

// `token` is null if the caller is to do the work.
void start_spill(TicketShard& shard, std::uint64_t heap, std::shared_ptr<void> token) noexcept try {
  const runtime::ErrorsUnheard by_the_caller;
  SpilledTickets& spilled = OwnerMarks::of_heap(heap).spilled_tickets();
  if (!token) return spill(shard, heap, spilled);
  unwrap(detail::objects_of(heap))
      .heap()
      .catalog()
      .spawn_chore([&shard, heap, &spilled, token]() mutable {
        const std::shared_ptr<void> until_done = std::move(token);
        spill(shard, heap, spilled);
      });
} catch (const std::exception&) {  // NOLINT(bugprone-empty-catch)
  // They stay good where they are, until the next try.
}

}  // namespace

ObjectId issue_ticket(ObjectId object) {
  TicketShard& shard = tickets_of(object);
  std::unique_lock lock(shard.lock);
  ObjectId id = shard.next_ticket(object);
  for (int tries = 1; tries < kTriesForUnwatchedTicket && shard.watch_of(id) != nullptr; ++tries) {
    id = shard.next_ticket(object);
  }
  HeapTickets& tickets = shard.heaps[id.heap];
  ++tickets.claims[id.number];
  if (const std::size_t held = tickets.claims.size(); held % kTicketsToSpill == 0) [[unlikely]] {
    std::shared_ptr<void> token;
    if (held < kMostTickets) {
      if (!tickets.spilling.expired()) return id;
      tickets.spilling = token = std::make_shared<bool>();
    }
    lock.unlock();
    start_spill(shard, id.heap, std::move(token));
  } else if (shard.heaps.size() > shard.most_heaps) [[unlikely]] {
    lock.unlock();
    forget_closed_heaps(shard);
  }
  return id;
}

Redemption redeem_ticket_locally(ObjectId field) {
  if (!detail::has_ticket(field)) return Redemption::kVoid;
  TicketShard& shard = tickets_of(field);
  const std::lock_guard lock(shard.lock);
  const Redemption redemption = shard.redeem(field);
  if (redemption == Redemption::kGood) shard.note_redeemed(field);
  return redemption;
}

Redemption redeem_watched_ticket_locally(ObjectId field) {
  TicketShard& shard = tickets_of(field);
  const std::lock_guard lock(shard.lock);
  Watch* const watch = shard.watch_of(field);
  const bool is_spent = watch != nullptr && watch->redeemed != 0;
  if (is_spent) --watch->redeemed;
  shard.stop_watching(field);
  return is_spent ? Redemption::kVoid : shard.redeem(field);
}

bool redeem_ticket(ObjectId field) {
  const Redemption local = redeem_ticket_locally(field);
  if (local != Redemption::kMaybeSpilled) return local == Redemption::kGood;
  SpilledTickets::Page page = OwnerMarks::of_heap(field.heap)
                                  .spilled_tickets()
                                  .page(SpilledTickets::page_number(field.number));
  // A spill that failed meanwhile has put it back.
  if (!page.try_take(field.number)) return redeem_ticket_locally(field) == Redemption::kGood;
  TicketShard& shard = tickets_of(field);
  const std::lock_guard lock(shard.lock);
  shard.note_redeemed(field);
  return true;
}

void restore_ticket(ObjectId field) {
  TicketShard& shard = tickets_of(field);
  const std::lock_guard lock(shard.lock);
  ++shard.heaps[field.heap].claims[field.number];
  if (Watch* const watch = shard.watch_of(field); watch != nullptr && watch->redeemed != 0)
    --watch->redeemed;
}

}  // namespace farheap::containers

void farheap::detail::watch_ticket(ObjectId field) {
  auto& shard = containers::tickets_of(field);
  const std::lock_guard lock(shard.lock);
  ++shard.watches[{field.heap, field.number}].watchers;
}

void farheap::detail::stop_watching_ticket(ObjectId field) noexcept {
  auto& shard = containers::tickets_of(field);
  const std::lock_guard lock(shard.lock);
  shard.stop_watching(field);
}
