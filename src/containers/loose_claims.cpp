#include "containers/loose_claims.hpp"

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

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
#include "containers/fresh_serials.hpp"
#include "containers/owner_marks.hpp"
#include "farheap/detail/claims.hpp"
#include "farheap/ptr.hpp"
#include "runtime/api/open_heaps.hpp"
#include "runtime/catalog/catalog.hpp"
#include "runtime/interface/errors_unheard.hpp"
#include "runtime/interface/open_heap.hpp"

namespace farheap::containers {
namespace {

using detail::kLooseBit;

// With this many of one heap in a shard, a background task spills them. If that falls behind, the
// thread that issues them does.
constexpr std::size_t kTicketsToSpill = 256;
constexpr std::size_t kMostTickets = 3 * kTicketsToSpill;
// The entries of a few closed heaps are kept, since those may be opened again and go on with their
// serial numbers.
constexpr std::size_t kClosedHeapsKept = 4;

// Only an object with thousands of watchers comes to have a watched ticket issued again.
constexpr std::uint64_t kTriesForUnusedTicket = 32;
// Tickets are watched in runs, so the next try is far off. A prime leads to each number in time.
constexpr std::uint64_t kSerialsBetweenTries = 5059;

enum class Serials : std::uint8_t { kAny, kEven, kOdd };

constexpr std::size_t kTicketShards = 61;

std::size_t ticket_shard_number(ObjectId field) {
  return detail::without_ticket(field).number / SpilledTickets::kObjectsPerPage % kTicketShards;
}

// The child of a fork keeps it, as it does its parent's copies of fields.
FreshSerials::History& serial_history_of(ObjectId id) {
  static constinit std::array<FreshSerials::History, kTicketShards> histories{};
  return histories[ticket_shard_number(id)];
}

// Null if the number leaves no room for a serial number.
const detail::SerialBits* serial_bits_of(ObjectId id) {
  const auto bits = std::ranges::find_if(detail::kSerialBits,
                                         [&](const auto& each) { return id.number < each.first; });
  return bits == detail::kSerialBits.end() ? nullptr : &*bits;
}

// The top bit of the serial number.
constexpr std::uint64_t one_off_bit(const detail::SerialBits& bits) { return bits.flag / 2; }

// Claims are alike, so it does not matter which of the watchers has lost its own.
struct Watch {
  absl::InlinedVector<const ObjectId*, 1> places;
  /// They are in no other table.
  std::uint64_t claims = 0;
  /// Redemptions of the ticket that took one of those, and that took none.
  std::uint64_t redeemed = 0;
  std::uint64_t redeemed_by_others = 0;
};

struct HeapTickets {
  /// The one in which these claims, and those of the heap's watches, were made.
  detail::Opening opening = detail::kNotOpen;
  // Serial numbers wrap, so two claims on one shared object can have the same ticket.
  absl::flat_hash_map<std::uint64_t, std::uint64_t> claims;
  /// No object with a higher number has a spilled ticket.
  std::uint64_t highest_spilled = 0;
  /// Alive while a background task is due to spill these.
  std::weak_ptr<void> spilling;
  std::unique_ptr<FreshSerials> fresh_serials;
};

struct alignas(kCacheLineBytes) TicketShard {
  SpinLock lock;
  std::uint64_t next_serial = 0;
  absl::flat_hash_map<std::uint64_t, HeapTickets> heaps;
  std::size_t most_heaps = kClosedHeapsKept;
  absl::flat_hash_map<std::pair<std::uint64_t, std::uint64_t>, Watch> watches;

  // These need the lock.
  // Voids the claims of earlier openings. False if there has been a later one.
  bool advance_to(std::uint64_t heap, detail::Opening opening) {
    if (opening == detail::kNotOpen) return false;
    HeapTickets& tickets = heaps[heap];
    if (tickets.opening >= opening) return tickets.opening == opening;
    tickets.opening = opening;
    tickets.claims.clear();
    tickets.highest_spilled = 0;
    for (auto& [ticket, watch] : watches) {
      if (ticket.first == heap) watch = {std::move(watch.places)};
    }
    return true;
  }
  Watch* watch_of(ObjectId field) {
    const auto found = watches.find({field.heap, field.number});
    return found == watches.end() ? nullptr : &found->second;
  }
  void note_redeemed_by_other(ObjectId field) {
    if (Watch* const watch = watch_of(field)) ++watch->redeemed_by_others;
  }
  void start_watch(detail::WatchedField watched, bool has_claim) {
    Watch& watch = watches[{watched.ticket.heap, watched.ticket.number}];
    watch.places.push_back(watched.place);
    watch.claims += has_claim ? 1 : 0;
  }
  std::optional<std::uint64_t> next_fresh_serial(ObjectId id, std::uint64_t limit) {
    std::unique_ptr<FreshSerials>& fresh = heaps[id.heap].fresh_serials;
    if (!fresh) fresh = std::make_unique<FreshSerials>(serial_history_of(id), id.heap);
    return fresh->next(id.number, limit);
  }
  ObjectId next_ticket(ObjectId id, Serials serials) {
    const detail::SerialBits* const bits = serial_bits_of(id);
    if (bits == nullptr) return {id.heap, id.number | kLooseBit};
    const std::uint64_t flagged = id.number | kLooseBit | bits->flag;
    const std::uint64_t one_off = one_off_bit(*bits);
    if (const auto fresh = next_fresh_serial(id, one_off / bits->first / 2)) {
      const std::uint64_t serial = (2 * *fresh) + (serials == Serials::kOdd ? 1 : 0);
      return {id.heap, flagged | one_off | (serial * bits->first)};
    }
    const std::uint64_t first = next_serial++;
    for (std::uint64_t tries = 0;;) {
      std::uint64_t serial = first + (tries * kSerialsBetweenTries);
      if (serials != Serials::kAny) serial = (2 * serial) + (serials == Serials::kOdd ? 1 : 0);
      const ObjectId ticket{id.heap, flagged | (serial * bits->first % one_off)};
      const bool is_used = watch_of(ticket) != nullptr ||
                           (serials == Serials::kOdd && look_up(ticket) == Redemption::kGood);
      if (!is_used || ++tries == kTriesForUnusedTicket) return ticket;
    }
  }
  // Among the claims that no one watches.
  Redemption look_up(ObjectId field) const {
    const auto of_heap = heaps.find(field.heap);
    if (of_heap == heaps.end()) return Redemption::kVoid;
    const HeapTickets& tickets = of_heap->second;
    if (tickets.claims.contains(field.number)) return Redemption::kGood;
    return detail::without_ticket(field).number <= tickets.highest_spilled
               ? Redemption::kMaybeSpilled
               : Redemption::kVoid;
  }
  Redemption redeem(ObjectId field) {
    if (Watch* const watch = watch_of(field); watch != nullptr && watch->claims != 0) {
      --watch->claims;
      ++watch->redeemed;
      return Redemption::kGood;
    }
    const Redemption redemption = look_up(field);
    if (redemption != Redemption::kGood) return redemption;
    auto& claims = heaps[field.heap].claims;
    if (const auto found = claims.find(field.number); --found->second == 0) claims.erase(found);
    note_redeemed_by_other(field);
    return redemption;
  }
};

TicketShard& tickets_of(ObjectId field) {
  return per_process<std::array<TicketShard, kTicketShards>>()[ticket_shard_number(field)];
}

// With it, the shard shows no claim of an earlier opening of the field's heap.
std::unique_lock<SpinLock> lock_for(TicketShard& shard, ObjectId field) {
  const detail::Opening opening = detail::opening_of(field.heap);
  std::unique_lock lock(shard.lock);
  shard.advance_to(field.heap, opening);
  return lock;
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

void add_claim(TicketShard& shard, std::unique_lock<SpinLock> lock, ObjectId field) {
  HeapTickets& tickets = shard.heaps[field.heap];
  ++tickets.claims[field.number];
  if (const std::size_t held = tickets.claims.size(); held % kTicketsToSpill == 0) [[unlikely]] {
    std::shared_ptr<void> token;
    if (held < kMostTickets) {
      if (!tickets.spilling.expired()) return;
      tickets.spilling = token = std::make_shared<bool>();
    }
    lock.unlock();
    start_spill(shard, field.heap, std::move(token));
  } else if (shard.heaps.size() > shard.most_heaps) [[unlikely]] {
    lock.unlock();
    forget_closed_heaps(shard);
  }
}

SpilledTickets::Page page_of(ObjectId field) {
  return OwnerMarks::of_heap(field.heap)
      .spilled_tickets()
      .page(SpilledTickets::page_number(field.number));
}

Redemption look_up_locally(ObjectId field) {
  TicketShard& shard = tickets_of(field);
  const auto lock = lock_for(shard, field);
  const Watch* const watch = shard.watch_of(field);
  return watch != nullptr && watch->claims != 0 ? Redemption::kGood : shard.look_up(field);
}

}  // namespace

ObjectId issue_ticket(const detail::Claim& claim) {
  const ObjectId id = claim.id;
  TicketShard& shard = tickets_of(id);
  std::unique_lock lock(shard.lock);
  const bool is_unique = claim.sharing == detail::Sharing::kUnique;
  const ObjectId field = shard.next_ticket(id, is_unique ? Serials::kAny : Serials::kEven);
  if (shard.advance_to(id.heap, claim.opening)) add_claim(shard, std::move(lock), field);
  return field;
}

detail::WatchedField issue_watched_ticket(const detail::AnyOwningField& field) {
  TicketShard& shard = tickets_of(field.claim.id);
  const std::lock_guard lock(shard.lock);
  const bool is_unique = field.claim.sharing == detail::Sharing::kUnique;
  const detail::WatchedField watched{
      shard.next_ticket(field.claim.id, is_unique ? Serials::kAny : Serials::kOdd), field.content};
  shard.start_watch(watched, shard.advance_to(field.claim.id.heap, field.claim.opening));
  return watched;
}

bool has_one_off_ticket(ObjectId field) {
  if (!detail::has_ticket(field)) return false;
  const detail::SerialBits* const bits = serial_bits_of(detail::without_ticket(field));
  return bits != nullptr && (field.number & one_off_bit(*bits)) != 0;
}

Redemption redeem_ticket_locally(ObjectId field) {
  if (!detail::has_ticket(field)) return Redemption::kVoid;
  TicketShard& shard = tickets_of(field);
  const auto lock = lock_for(shard, field);
  return shard.redeem(field);
}

bool redeem_ticket(ObjectId field) {
  const Redemption local = redeem_ticket_locally(field);
  if (local != Redemption::kMaybeSpilled) return local == Redemption::kGood;
  SpilledTickets::Page page = page_of(field);
  // A spill that failed meanwhile has put it back.
  if (!page.try_take(field.number)) return redeem_ticket_locally(field) == Redemption::kGood;
  TicketShard& shard = tickets_of(field);
  const std::lock_guard lock(shard.lock);
  shard.note_redeemed_by_other(field);
  return true;
}

bool is_good_ticket(ObjectId field) {
  const Redemption local = look_up_locally(field);
  if (local != Redemption::kMaybeSpilled) return local == Redemption::kGood;
  const SpilledTickets::Page page = page_of(field);
  return page.has(field.number) || look_up_locally(field) == Redemption::kGood;
}

void restore_ticket(ObjectId field, detail::Opening opening) {
  TicketShard& shard = tickets_of(field);
  const std::lock_guard lock(shard.lock);
  if (!shard.advance_to(field.heap, opening)) return;
  Watch* const watch = shard.watch_of(field);
  if (watch != nullptr && watch->redeemed_by_others != 0) {
    --watch->redeemed_by_others;
  } else if (watch != nullptr && watch->redeemed != 0 && watch->claims < watch->places.size()) {
    --watch->redeemed;
    ++watch->claims;
    return;
  }
  ++shard.heaps[field.heap].claims[field.number];
}

void add_claim_to_ticket(ObjectId field, detail::Opening opening) {
  TicketShard& shard = tickets_of(field);
  std::unique_lock lock(shard.lock);
  if (shard.advance_to(field.heap, opening)) add_claim(shard, std::move(lock), field);
}

void start_watch(detail::WatchedField watched, bool has_claim, detail::Opening opening) {
  TicketShard& shard = tickets_of(watched.ticket);
  const std::lock_guard lock(shard.lock);
  shard.start_watch(watched, has_claim && shard.advance_to(watched.ticket.heap, opening));
}

std::optional<bool> end_watch(detail::WatchedField watched, InDoubt in_doubt) {
  TicketShard& shard = tickets_of(watched.ticket);
  const auto lock = lock_for(shard, watched.ticket);
  Watch* const watch = shard.watch_of(watched.ticket);
  if (watch == nullptr) return std::nullopt;  // The child of a fork has none of its parent's.
  auto* const place = std::ranges::find(watch->places, watched.place);
  if (place == watch->places.end()) return std::nullopt;
  watch->places.erase(place);
  const bool gets_claim =
      watch->claims > (in_doubt == InDoubt::kTakeClaim ? 0 : watch->places.size());
  if (gets_claim) --watch->claims;
  if (watch->places.empty()) shard.watches.erase({watched.ticket.heap, watched.ticket.number});
  return gets_claim;
}

Watcher watcher_of(detail::WatchedField field) {
  TicketShard& shard = tickets_of(field.ticket);
  const std::lock_guard lock(shard.lock);
  const Watch* const watch = shard.watch_of(field.ticket);
  if (watch == nullptr) return Watcher::kNone;
  return std::ranges::count(watch->places, field.place) != 0 ? Watcher::kThisField
                                                             : Watcher::kAnotherField;
}

}  // namespace farheap::containers
