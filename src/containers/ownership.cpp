// Shared counts, and the freeing of what has lost its last owner.
//
// A count is a far object beside the one that it counts, and an absent one means one owner. It
// changes only while its object is marked (owner_marks.hpp), so a crash never leaves it too low.
#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <span>
#include <string>
#include <vector>

#include "containers/bytes_of.hpp"
#include "containers/open_claims.hpp"
#include "containers/owner_marks.hpp"
#include "farheap/detail/claims.hpp"
#include "farheap/ptr.hpp"
#include "runtime/errors_unheard.hpp"
#include "runtime/heap/open_heap.hpp"

namespace farheap::detail {
namespace {

using containers::bytes_of;
using containers::OpenClaims;
using containers::OwnerMarks;

constexpr std::uint64_t kUnknown = UINT64_MAX;
// Version 0.1 kept a mark beside the count. A count with this bit has none there. That version
// reads such a count as a huge one, and never frees the object.
constexpr std::uint64_t kNoMarkBeside = std::uint64_t{1} << 63;

std::string count_key(ObjectId id) { return std::string(id.key()) + 'c'; }
std::string old_mark_key(ObjectId id) { return std::string(id.key()) + 'm'; }

bool is_in_doubt(ObjectId id) { return OwnerMarks::of_heap(id.heap).is_in_doubt(id.number); }

// Holds an object's count exclusively.
class Count {
 public:
  explicit Count(ObjectId id) : id_(id), space_(objects_of(id.heap)) {
    if (is_in_doubt(id)) return;
    pin_ = space_.write(count_key(id));
    const std::uint64_t stored = pin_.exists() ? Stored<std::uint64_t>::load(pin_.view()) : 1;
    if ((stored & kNoMarkBeside) != 0 || !space_.read(old_mark_key(id))) {
      owners_ = stored & ~kNoMarkBeside;
    }
  }

  std::uint64_t owners() const { return owners_; }
  void set(std::uint64_t owners) {
    if (owners_ == kUnknown) return;
    OpenClaims::mark(id_);
    const std::uint64_t stored = owners | kNoMarkBeside;
    try {
      pin_.assign(bytes_of(stored));
    } catch (const PoolFull&) {
      // Its object was made by version 0.1, or just before a crash, or as the pool filled.
      if (!OwnerMarks::of_heap(id_.heap).may_overdraw()) throw;
      space_.internal().resize(pin_, sizeof stored, bytes_of(stored), /*unpaid=*/true);
    }
  }
  void erase() { pin_.erase(); }
  /// A freed object has no count, and neither has an old one with one owner.
  bool is_of_freed_object() const {
    return owners_ == 1 && !pin_.exists() &&
           (OwnerMarks::of_heap(id_.heap).is_being_freed(id_.number) ||
            !space_.read(id_.key(), Access::kOnce));
  }

 private:
  ObjectId id_;
  ObjectSpace space_;
  WritePin pin_;
  std::uint64_t owners_ = kUnknown;
};

// Adds the claims that the object held to `held`.
void free_object(ObjectId id, ListClaims list_held, std::vector<Claim>& held) {
  const ObjectSpace objects = objects_of(id.heap);
  if (list_held == nullptr) return objects.erase_last(id.key());
  if (!objects.read(id.key(), Access::kOnce)) return;  // Reads are what the prefetcher follows.
  objects.internal().heap().barrier().pace_erasures(objects.internal());
  WritePin pin = objects.write(id.key(), Access::kOnce);
  if (!pin.exists()) return;
  list_held(pin.view(), held);
  pin.erase_last();
}

void end_shared_claim(const Claim& claim, std::vector<Claim>& held) {
  OwnerMarks& marks = OwnerMarks::of_heap(claim.id.heap);
  {
    Count count(claim.id);
    if (count.owners() != 1) return count.set(count.owners() - 1);
    count.erase();
    marks.start_freeing(claim.id.number);
  }
  const absl::Cleanup freed = [&] { marks.end_freeing(claim.id.number); };
  free_object(claim.id, claim.list_held, held);
}

void end_claim(const Claim& claim, std::vector<Claim>& held) {
  if (claim.sharing == Sharing::kShared) return end_shared_claim(claim, held);
  if (is_in_doubt(claim.id)) return;
  if (claim.sharing == Sharing::kAlone) objects_of(claim.id.heap).erase(count_key(claim.id));
  free_object(claim.id, claim.list_held, held);
}

// Starts fetching what ending these claims will read.
void prefetch_for(std::span<const Claim> claims) {
  if (claims.size() < 2) return;
  const std::uint64_t heap = claims.front().id.heap;
  std::vector<std::string> keys;
  for (const Claim& claim : claims) {
    if (claim.id.heap != heap) continue;
    if (claim.sharing == Sharing::kShared) {
      keys.push_back(count_key(claim.id));
    } else if (claim.list_held != nullptr) {
      keys.emplace_back(claim.id.key());
    }
  }
  if (keys.size() < 2) return;
  objects_of(heap).internal().prefetch(std::vector<std::string_view>(keys.begin(), keys.end()),
                                       Access::kOnce);
}

// A list of work and not recursion, so that a long chain of owners cannot overflow the stack.
void end_claims(std::vector<Claim>& waiting) {
  constexpr std::size_t kBatch = 64;
  for (std::vector<Claim> batch; !waiting.empty();) {
    batch.assign(waiting.end() - static_cast<std::ptrdiff_t>(std::min(waiting.size(), kBatch)),
                 waiting.end());
    waiting.resize(waiting.size() - batch.size());
    prefetch_for(batch);
    for (const Claim& claim : batch) {
      if (!OpenClaims::defer_if_moving(claim)) end_claim(claim, waiting);
    }
  }
}

}  // namespace

void give_up(Claim claim) {
  if (claim.id.number == 0 || OpenClaims::defer_if_moving(claim)) return;
  std::vector<Claim> held;
  end_claim(claim, held);
  end_claims(held);
}

void free_with_owned(ObjectId id, ListClaims list_held) {
  std::vector<Claim> held;
  free_object(id, list_held, held);
  end_claims(held);
}

void give_up_quietly(Claim claim) noexcept {
  const runtime::ErrorsUnheard by_the_caller;
  try {
    give_up(claim);
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch)
    // A leak is the safe way to fail, and `Heap::for_each_object` can find it.
  }
}

void give_up_quietly(std::span<const Claim> claims) noexcept {
  if (claims.size() < 2) return claims.empty() ? void() : give_up_quietly(claims.front());
  const runtime::ErrorsUnheard by_the_caller;
  try {
    std::vector<Claim> waiting(claims.rbegin(), claims.rend());
    end_claims(waiting);
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch)
    // The rest leak, as above.
  }
}

void start_move(ObjectId id) {
  OpenClaims::mark(id);
  if (OpenClaims* open = OpenClaims::find()) open->note_move();
}

void start_count(ObjectId id) {
  if (id.number == 0) return;
  try {
    objects_of(id.heap).put(count_key(id), bytes_of(kNoMarkBeside | 1));
  } catch (const PoolFull&) {  // NOLINT(bugprone-empty-catch)
    // Failing would free the object, and the count can also be made when it first changes.
  }
}

void add_owner(ObjectId id) {
  Count count(id);
  if (count.is_of_freed_object()) throw_no_object();
  count.set(count.owners() + 1);
}

std::uint64_t count_owners(ObjectId id) { return Count(id).owners(); }

}  // namespace farheap::detail
