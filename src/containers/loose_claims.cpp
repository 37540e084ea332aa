#include "containers/loose_claims.hpp"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <map>
#include <memory>
#include <mutex>
#include <ranges>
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

using detail::kFirstSerialBit;
using detail::kHasSerialBit;
using detail::kLooseBit;

// With this many of one heap in a shard, a background task spills them. If that falls behind, the
// thread that issues them does.
constexpr std::size_t kTicketsToSpill = 256;
constexpr std::size_t kMostTickets = 3 * kTicketsToSpill;
// The tickets of a few closed heaps are kept, since those may be opened again.
constexpr std::size_t kClosedHeapsKept = 4;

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

ObjectId issue_ticket(ObjectId id) {
  TicketShard& shard = tickets_of(id);
  std::unique_lock lock(shard.lock);
  if (id.number < kFirstSerialBit) {
    id.number |= kHasSerialBit | (shard.next_serial++ * kFirstSerialBit % kHasSerialBit);
  }
  id.number |= kLooseBit;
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
  const auto of_heap = shard.heaps.find(field.heap);
  if (of_heap == shard.heaps.end()) return Redemption::kVoid;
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

bool redeem_ticket(ObjectId field) {
  const Redemption local = redeem_ticket_locally(field);
  if (local != Redemption::kMaybeSpilled) return local == Redemption::kGood;
  SpilledTickets::Page page = OwnerMarks::of_heap(field.heap)
                                  .spilled_tickets()
                                  .page(SpilledTickets::page_number(field.number));
  // A spill that failed meanwhile has put it back.
  return page.try_take(field.number) || redeem_ticket_locally(field) == Redemption::kGood;
}

void restore_ticket(ObjectId field) {
  TicketShard& shard = tickets_of(field);
  const std::lock_guard lock(shard.lock);
  ++shard.heaps[field.heap].claims[field.number];
}

}  // namespace farheap::containers
