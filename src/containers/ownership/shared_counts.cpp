#include "containers/ownership/shared_counts.hpp"

#include "containers/common/at_hand.hpp"
#include "containers/common/bytes_of.hpp"
#include "containers/ownership/kept_names.hpp"
#include "containers/ownership/local_claims.hpp"
#include "containers/ownership/local_owners.hpp"
#include "containers/ownership/open_claims.hpp"
#include "containers/ownership/owner_marks.hpp"
#include "containers/ownership/ownership.hpp"
#include "farheap/detail/claims.hpp"
#include "farheap/errors.hpp"
#include "farheap/ptr.hpp"
#include "runtime/catalog/catalog.hpp"
#include "runtime/interface/errors_unheard.hpp"

namespace farheap::containers {
namespace {

using detail::objects_of;

constexpr std::uint64_t kUnknown = UINT64_MAX;
// Version 0.1 kept a mark beside the count. A count with this bit has none there.
constexpr std::uint64_t kNoMarkBeside = std::uint64_t{1} << 63;

std::string old_mark_key(ObjectId id) { return std::string(id.key()) + 'm'; }

LocalOwners& local_owners(ObjectId id) { return OwnerMarks::of_heap(id.heap).local_owners(); }

// Holds an object's count exclusively. If the object is in doubt, the count may be anything.
class Count {
 public:
  explicit Count(ObjectId id) : id_(id), space_(objects_of(id)), pin_(space_.write(count_key(id))) {
    const std::uint64_t stored = pin_.exists() ? Stored<std::uint64_t>::load(pin_.view()) : 1;
    if ((stored & kNoMarkBeside) != 0 || !space_.read(old_mark_key(id))) {
      owners_ = stored & ~kNoMarkBeside;
    }
  }

  std::uint64_t owners() const { return owners_; }
  void set(std::uint64_t owners) {
    if (owners_ == kUnknown) return;
    OpenClaims::mark(id_, OpenClaims::Change::kCount);
    const std::uint64_t stored = owners | kNoMarkBeside;
    try {
      pin_.assign(bytes_of(stored));
    } catch (const PoolFull&) {
      // Its object was made by version 0.1, or just before a crash, or as the pool filled.
      if (!OwnerMarks::of_heap(id_.heap).may_overdraw()) throw;
      unwrap(space_).resize(pin_, sizeof stored, bytes_of(stored), /*unpaid=*/true);
    }
  }
  /// It lets go of the count too.
  void erase() {
    pin_.erase();
    pin_.reset();
  }
  /// A freed object has no count, and neither has an old one with one owner.
  bool is_of_freed_object() const {
    return owners_ == 1 && !pin_.exists() &&
           (OwnerMarks::of_heap(id_.heap).unsettled().is_being_freed(id_.number) ||
            !space_.read(id_.key(), Access::kOnce));
  }

 private:
  ObjectId id_;
  ObjectSpace space_;
  WritePin pin_;
  std::uint64_t owners_ = kUnknown;
};

// False if the pool is out of reach. Another error leaves the owner to a lasting mark.
bool try_count_extra_owner(ObjectId id) try {
  UnsettledClaims& unsettled = OwnerMarks::of_heap(id.heap).unsettled();
  Count count(id);
  if (!unsettled.has_extra_to_count(id.number) || count.is_of_freed_object()) return true;
  count.set(count.owners() + 1);
  unsettled.remove_extras(id.number, 1);
  return true;
} catch (const Unavailable&) {
  return false;
}

// False if the pool is out of reach. After another error the count stays too high.
bool try_lower_count(ObjectId id, std::uint64_t by) try {
  Count count(id);
  if (count.owners() > by) count.set(count.owners() - by);
  return true;
} catch (const Unavailable&) {
  return false;
} catch (const std::exception&) {
  return true;
}

}  // namespace

DropOutlook foresee_drop(ObjectId id) {
  using enum DropOutlook;
  if (local_owners(id).count(id) != 0) return kDoneAtOnce;
  OwnerMarks& marks = OwnerMarks::of_heap(id.heap);
  if (!marks.knows_at_once(id.number)) return kNeedsPool;
  std::optional<ReadPin> count = unwrap(objects_of(id.heap)).read_if_resident(count_key(id));
  const std::uint64_t stored = count && *count ? Stored<std::uint64_t>::load(count->bytes()) : 0;
  count.reset();
  if ((stored & kNoMarkBeside) == 0) return kNeedsPool;
  if (stored == (kNoMarkBeside | 1)) return kFreesObject;
  return marks.can_mark_at_once(id.number) ? kDoneAtOnce : kNeedsPool;
}

void count_extra_owner_later(ObjectId id) {
  runtime::Catalog& catalog = unwrap(objects_of(id.heap)).heap().catalog();
  catalog.spawn_chore([&catalog, id] {
    while (!catalog.is_stopped() && !try_count_extra_owner(id)) yield();
  });
}

// One claim ends in the usual way, since it may be the last.
void drop_owners_later(const detail::Claim& claim, std::uint64_t owners) noexcept try {
  runtime::OpenHeap& heap = unwrap(objects_of(claim.id.heap)).heap();
  end_claims_after(heap, [&catalog = heap.catalog(), claim, owners] {
    while (!catalog.is_stopped() && !try_lower_count(claim.id, owners - 1)) yield();
    return std::vector{claim};
  });
} catch (const std::exception&) {  // NOLINT(bugprone-empty-catch)
  // The heap has closed, and the object stays.
}

void drop_owner(const detail::Claim& claim, FunctionRef<void()> free) {
  const ObjectId id = claim.id;
  LocalOwners& local = local_owners(id);
  if (local.try_remove(id)) return;
  OwnerMarks& marks = OwnerMarks::of_heap(id.heap);
  marks.expect_change(id.number);
  marks.is_in_doubt(id.number);  // Its fetches are made before the count is held.
  Count count(id);
  if (local.try_remove(id)) return;
  if (count.owners() != 1) return count.set(count.owners() - 1);
  marks.end_last_claim(claim, [&] {
    count.erase();
    free();
  });
}

}  // namespace farheap::containers

namespace farheap::detail {

using containers::Count;
using containers::local_owners;

void start_count(ObjectId id) {
  if (id.number == 0 || is_of_another_copy(id)) return;
  const ObjectSpace objects = objects_of(id);
  const std::string key = containers::count_key(id);
  const std::uint64_t one = containers::kNoMarkBeside | 1;
  // A write that was undone may have shared the object already.
  const bool may_have_count = containers::OwnerMarks::of_heap(id.heap).unsettled().has(id.number);
  const runtime::ErrorsUnheard by_the_caller;
  try {
    may_have_count ? void(objects.insert(key, containers::bytes_of(one)))
                   : objects.put(key, containers::bytes_of(one));
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch)
    // Failing would free the object, and the count can also be made when it first changes.
  }
}

// An object whose owners are unknown is never freed by one, and keeps its count.
void end_count(ObjectId id) {
  const std::uint64_t owners = count_owners(id);
  if (owners == containers::kUnknown) return;
  // A copy of the `SharedField` could be stored, and a unique owner does not look at the count.
  containers::name_in_waiting_runs(id);
  if (owners != 1 || containers::count_few_names(id) != 0) {
    throw UsageError(
        "this UniquePtr's object gained other owners or fields in an update that threw, so a "
        "UniqueField cannot take it; end those, or move it into a SharedPtr");
  }
  objects_of(id).erase(containers::count_key(id));
}

void add_owner(ObjectId id) {
  containers::OwnerMarks::of_heap(id.heap).expect_change(id.number);
  Count count(id);
  if (count.is_of_freed_object()) throw_no_object();
  count.set(count.owners() + 1);
  note_new_claim(id);
}

void add_local_owner(ObjectId id) {
  const Count count(id);
  if (count.is_of_freed_object()) throw_no_object();
  local_owners(id).add(id);
  note_new_claim(id);
}

// Even if the count already covers the caller, the field that it was counted for may still be
// saved.
void prepare_for_field(ObjectId id) {
  containers::OwnerMarks::of_heap(id.heap).expect_change(id.number);
  Count count(id);
  if (count.is_of_freed_object()) throw_no_object();  // By another owner of the heap.
  containers::OpenClaims::mark(id, containers::OpenClaims::Change::kCount);
  if (!local_owners(id).try_remove(id)) return;
  try {
    count.set(count.owners() + 1);
  } catch (...) {
    local_owners(id).add(id);
    throw;
  }
}

std::uint64_t count_owners(ObjectId id) {
  unwrap(objects_of(id.heap)).heap().catalog().await_pending_frees();
  containers::OwnerMarks& marks = containers::OwnerMarks::of_heap(id.heap);
  if (marks.is_in_doubt(id.number)) return containers::kUnknown;
  const Count count(id);
  if (count.owners() == containers::kUnknown) return count.owners();
  return count.owners() + local_owners(id).count(id) + marks.unsettled().extras(id.number);
}

}  // namespace farheap::detail
