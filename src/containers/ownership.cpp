// Shared counts, and the freeing of what has lost its last owner.
//
// A count is a far object beside the one that it counts, and an absent one means one owner. It
// changes only while its object is marked (owner_marks.hpp), so a crash never leaves it too low.
#include "farheap/detail/ownership.hpp"

#include <string>

#include "containers/bytes_of.hpp"
#include "containers/open_claims.hpp"
#include "containers/owner_marks.hpp"
#include "runtime/errors_unheard.hpp"
#include "runtime/heap/space.hpp"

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
    OpenClaims::mark(id_, /*moves=*/false);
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

 private:
  ObjectId id_;
  ObjectSpace space_;
  WritePin pin_;
  std::uint64_t owners_ = kUnknown;
};

bool was_last_owner(const Claim& claim) {
  if (claim.sharing == Sharing::kShared) {
    Count count(claim.id);
    count.owners() == 1 ? count.erase() : count.set(count.owners() - 1);
    return count.owners() == 1;
  }
  if (is_in_doubt(claim.id)) return false;
  if (claim.sharing == Sharing::kAlone) objects_of(claim.id.heap).erase(count_key(claim.id));
  return true;
}

}  // namespace

// A list of work and not recursion, so that a long chain of owners cannot overflow the stack.
void give_up(Claim claim) {
  if (claim.id.number == 0 || (OpenClaims::has_moves() && OpenClaims::defer(claim))) return;
  std::vector<Claim> waiting;
  while (true) {
    if (claim.id.number != 0 && was_last_owner(claim)) {
      if (claim.add_held != nullptr) claim.add_held(claim.id, waiting);
      objects_of(claim.id.heap).erase_last(claim.id.key());
    }
    if (waiting.empty()) return;
    claim = waiting.back();
    waiting.pop_back();
  }
}

void give_up_quietly(Claim claim) noexcept {
  const runtime::ErrorsUnheard by_the_caller;
  try {
    give_up(claim);
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch)
    // A leak is the safe way to fail, and `Heap::for_each_object` can find it.
  }
}

void give_up_from_field(Claim claim) {
  if (claim.id.number != 0 && !OpenClaims::defer(claim)) give_up(claim);
}

void start_move(ObjectId id) {
  if (id.number != 0) OpenClaims::mark(id, /*moves=*/true);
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
  count.set(count.owners() + 1);
}

std::uint64_t count_owners(ObjectId id) { return Count(id).owners(); }

}  // namespace farheap::detail
