#include "containers/loose_claims.hpp"

#include <absl/container/flat_hash_map.h>

#include <array>
#include <cstdint>
#include <mutex>
#include <utility>

#include "base/fork.hpp"
#include "base/spin_lock.hpp"
#include "farheap/detail/claims.hpp"

namespace farheap::containers {
namespace {

using detail::kFirstSerialBit;
using detail::kHasSerialBit;
using detail::kLooseBit;

// Serial numbers wrap, so two claims on one shared object can have the same ticket.
struct alignas(kCacheLineBytes) TicketShard {
  SpinLock lock;
  std::uint64_t next_serial = 0;
  absl::flat_hash_map<std::pair<std::uint64_t, std::uint64_t>, std::uint64_t> claims;
};

TicketShard& tickets_of(ObjectId field) {
  auto& shards = per_process<std::array<TicketShard, 61>>();
  return shards[detail::without_ticket(field).number % shards.size()];
}

}  // namespace

ObjectId issue_ticket(ObjectId id) {
  TicketShard& shard = tickets_of(id);
  const std::lock_guard lock(shard.lock);
  if (id.number < kFirstSerialBit) {
    id.number |= kHasSerialBit | (shard.next_serial++ * kFirstSerialBit % kHasSerialBit);
  }
  id.number |= kLooseBit;
  ++shard.claims[{id.heap, id.number}];
  return id;
}

bool redeem_ticket(ObjectId field) {
  if (!detail::has_ticket(field)) return false;
  TicketShard& shard = tickets_of(field);
  const std::lock_guard lock(shard.lock);
  const auto found = shard.claims.find({field.heap, field.number});
  if (found == shard.claims.end()) return false;
  if (--found->second == 0) shard.claims.erase(found);
  return true;
}

void restore_ticket(ObjectId field) {
  TicketShard& shard = tickets_of(field);
  const std::lock_guard lock(shard.lock);
  ++shard.claims[{field.heap, field.number}];
}

}  // namespace farheap::containers
