// An object is never freed while a saved value, or one that an open write may go back to, owns it,
// or while a local field names it.
#include "containers/ownership/ownership.hpp"

#include <algorithm>
#include <functional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "base/pause_point.hpp"
#include "containers/common/at_hand.hpp"
#include "containers/ownership/carried_claims.hpp"
#include "containers/ownership/local_claims.hpp"
#include "containers/ownership/open_claims.hpp"
#include "containers/ownership/owner_marks.hpp"
#include "containers/ownership/shared_counts.hpp"
#include "farheap/detail/owning_writes.hpp"
#include "farheap/detail/whole_call.hpp"
#include "farheap/ptr.hpp"
#include "runtime/api/open_heaps.hpp"
#include "runtime/catalog/catalog.hpp"
#include "runtime/interface/caller.hpp"
#include "runtime/interface/errors_unheard.hpp"
#include "runtime/interface/open_heap.hpp"

namespace farheap::detail {
namespace {

using containers::count_key;
using containers::OpenClaims;
using containers::OwnerMarks;

// Takes away the claims on other heaps' objects, from `first` on. They end once the holder's
// erasure is saved.
void release_foreign(const ObjectSpace& holder, std::uint64_t heap, std::vector<Claim>& claims,
                     std::size_t first) {
  const auto foreign = std::ranges::partition(
      std::span(claims).subspan(first),
      [&](const Claim& claim) { return runtime::is_same_heap(claim.id.heap, heap); });
  if (foreign.empty()) return;
  const auto open = OpenClaims::find_or_add();
  open->note_holder(unwrap(holder).heap());
  for (const Claim& claim : foreign) open->release_later(claim);
  claims.resize(claims.size() - foreign.size());
  open->finish_unless_open();
}

// It runs the program's `Codec`, and those who free in the background need a cause to report.
void list_with_standard_errors(ListClaims list, std::string_view value, std::vector<Claim>& held) {
  try {
    list(value, held);
  } catch (const std::exception&) {
    throw;
  } catch (...) {
    throw Error("its Codec threw " + runtime::what_is_thrown());
  }
}

// Adds the claims that the object held to `held`, unless it throws.
void free_object(const ObjectSpace& objects, ObjectId id, ListClaims list_held,
                 std::vector<Claim>& held) {
  pause_point("owned.freeing");
  if (list_held == nullptr) return objects.erase_last(id.key());
  if (!objects.read(id.key(), Access::kOnce)) return;  // Reads are what the prefetcher follows.
  unwrap(objects).wait_to_erase_last();
  WritePin pin = objects.write(id.key(), Access::kOnce);
  if (!pin.exists()) return;
  const std::size_t held_before = held.size();
  try {
    list_with_standard_errors(list_held, pin.view(), held);
    pin.erase_last();
  } catch (...) {
    held.resize(held_before);
    throw;
  }
  release_foreign(objects, id.heap, held, held_before);
}

runtime::OpenHeap& heap_of(const Claim& claim) { return unwrap(objects_of(claim.id.heap)).heap(); }

// False if the caller has no write open. A free must not be saved before the write that removes a
// pointer to its object.
bool try_end_after_writes(const Claim& claim) {
  if (runtime::Caller::current().write_pins() == 0) return false;
  const auto open = OpenClaims::find_or_add();
  open->put_off(claim);
  open->finish_unless_open();
  return true;
}

// If it throws, it can be called again with what `claim` has become.
void end_claim(Claim& claim, std::vector<Claim>& held) {
  if (OpenClaims::defer_if_moving(claim)) return;
  const ObjectSpace objects = objects_of(claim.id.heap);
  if (unwrap(objects).heap().opening() != claim.opening) return;
  if (is_of_another_copy(claim.id)) return;
  OwnerMarks& marks = OwnerMarks::of_heap(claim.id.heap);
  if (marks.unsettled().has(claim.id.number) && try_end_after_writes(claim)) return;
  const auto free = [&] { free_object(objects, claim.id, claim.list_held, held); };
  if (claim.sharing == Sharing::kShared) return containers::drop_owner(claim, free);
  marks.end_last_claim(claim, [&] {
    if (claim.sharing == Sharing::kAlone) objects.erase(count_key(claim.id));
    free();
  });
}

bool can_end_at_once(const Claim& claim) {
  using containers::DropOutlook;
  runtime::Space& objects = unwrap(objects_of(claim.id.heap));
  if (objects.heap().opening() != claim.opening) return true;
  if (claim.sharing == Sharing::kShared) {
    const DropOutlook outlook = containers::foresee_drop(claim.id);
    if (outlook != DropOutlook::kFreesObject) return outlook == DropOutlook::kDoneAtOnce;
  } else if (!OwnerMarks::of_heap(claim.id.heap).knows_at_once(claim.id.number) ||
             (claim.sharing == Sharing::kAlone &&
              !containers::can_erase_at_once(objects, count_key(claim.id)))) {
    return false;
  }
  return claim.list_held != nullptr ? containers::is_resident(objects, claim.id.key())
                                    : containers::can_erase_at_once(objects, claim.id.key());
}

void end_claims_patiently(std::vector<Claim>& waiting, const runtime::Catalog& catalog);

// False if the caller must end the claim itself, and wait. A migration's claims must end while it
// lasts.
bool try_hand_over(const Claim& claim) {
  OwnerMarks& marks = OwnerMarks::of_heap(claim.id.heap);
  if (marks.carried().is_migrating()) return false;
  if (try_end_after_writes(claim)) return true;
  // The caller may store its copy next, which must not depend on the background's speed.
  if (claim.sharing == Sharing::kUnique && !marks.unsettled().has(claim.id.number) &&
      containers::try_leave_to_heirs(claim))
    return true;
  runtime::OpenHeap& heap = heap_of(claim);
  return heap.catalog().pending_frees().try_add(claim, heap.budget(), &end_claims_patiently);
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
  unwrap(objects_of(heap))
      .prefetch(std::vector<std::string_view>(keys.begin(), keys.end()), Access::kOnce);
}

// A list of work and not recursion, so that a long chain of owners cannot overflow the stack. If it
// throws, the claim that failed is the last in the list.
void end_claims(std::vector<Claim>& waiting) {
  std::size_t prefetched_from = SIZE_MAX;
  while (!waiting.empty()) {
    if (waiting.size() <= prefetched_from) {
      prefetched_from = waiting.size() - std::min(waiting.size(), kDropsPerBatch);
      prefetch_for(std::span(waiting).subspan(prefetched_from));
    }
    Claim claim = waiting.back();
    waiting.pop_back();
    const std::size_t first_held = waiting.size();
    try {
      end_claim(claim, waiting);
    } catch (...) {
      waiting.push_back(claim);
      throw;
    }
    const std::size_t held = waiting.size() - first_held;
    prefetch_for(std::span(waiting).last(std::min(held, kDropsPerBatch)));
  }
}

// The next flush reports it.
void note_failed_free(const Claim& claim, const std::exception& error) noexcept try {
  runtime::OpenHeap& heap = heap_of(claim);
  if (dynamic_cast<const DataLost*>(&error) != nullptr) return heap.note_lost_write();
  heap.catalog().pending_frees().note_failure(claim.id, error.what());
} catch (const std::exception&) {  // NOLINT(bugprone-empty-catch)
  // The heap has closed.
}

void end_claims_patiently(std::vector<Claim>& waiting, const runtime::Catalog& catalog) {
  while (!waiting.empty() && !catalog.is_stopped()) {
    try {
      end_claims(waiting);
    } catch (const Unavailable&) {
      yield();
    } catch (const std::exception& error) {
      if (catalog.is_stopped()) return;  // After a handover or a takeover, owners free nothing.
      note_failed_free(waiting.back(), error);
      waiting.pop_back();  // A leak is the safe way to fail.
    }
  }
}

// Like `end_claims`, but it stops at the first that needs the pool and cannot be handed over.
void end_claims_without_waiting(std::vector<Claim>& waiting) {
  while (!waiting.empty()) {
    Claim claim = waiting.back();
    const bool at_once = can_end_at_once(claim);
    if (!at_once && !OpenClaims::defer_if_moving(claim) && !try_hand_over(claim)) return;
    waiting.pop_back();
    try {
      if (at_once) end_claim(claim, waiting);
    } catch (...) {
      waiting.push_back(claim);
      throw;
    }
  }
}

// If the pool was out of reach, these join the
// frees that a flush waits for. Otherwise the caller has a read guard on an object, and they get a
// task of their own, which only `Heap::close` waits for.
void leave_to_background(std::vector<Claim> waiting, const std::exception& error) noexcept try {
  runtime::OpenHeap& heap = heap_of(waiting.back());
  if (dynamic_cast<const UsageError*>(&error) == nullptr) {
    return containers::end_claims_after(heap, [waiting = std::move(waiting)] { return waiting; });
  }
  runtime::Caller::count_background_free();
  heap.catalog().spawn_chore([&catalog = heap.catalog(), waiting = std::move(waiting)]() mutable {
    end_claims_patiently(waiting, catalog);
  });
} catch (const std::exception&) {  // NOLINT(bugprone-empty-catch)
  // The heap has closed. `Heap::for_each_object` can find what is left.
}

void end_claims_now_or_later(std::vector<Claim> waiting) noexcept {
  const runtime::ErrorsUnheard by_the_caller;
  try {
    const WholeCall whole;
    end_claims_without_waiting(waiting);
    end_claims(waiting);
  } catch (const std::exception& error) {
    leave_to_background(std::move(waiting), error);
  }
}

}  // namespace

void give_up(Claim claim) {
  if (claim.id.number == 0) return;
  const WholeCall whole;
  std::vector<Claim> held;
  end_claim(claim, held);
  if (!held.empty()) end_claims_now_or_later(std::move(held));
}

void give_up_quietly(Claim claim) noexcept {
  if (claim.id.number == 0) return;
  const runtime::ErrorsUnheard by_the_caller;
  try {
    can_end_at_once(claim) ? give_up(claim) : end_claims_now_or_later({claim});
  } catch (const std::exception& error) {
    leave_to_background({claim}, error);
  }
}

void give_up_quietly(std::span<const Claim> claims) noexcept {
  if (claims.size() == 1) return give_up_quietly(claims.front());
  if (!claims.empty()) end_claims_now_or_later({claims.rbegin(), claims.rend()});
}

void free_with_owned(ObjectId id, ListClaims list_held) {
  const WholeCall whole;
  const ObjectSpace objects = objects_of(id);
  runtime::OpenHeap& heap = unwrap(objects).heap();
  if (heap.must_keep(id.number)) return heap.check_owned();
  heap.note_plain_free(id.number, runtime::PlainFree::kWithOwned);
  std::vector<Claim> held;
  free_object(objects, id, list_held, held);
  end_claims_now_or_later(std::move(held));
}

bool can_start_move_at_once(ObjectId id) {
  const auto open = OpenClaims::find();
  if (open && open->must_save_to_move(id)) return false;
  return OwnerMarks::of_heap(id.heap).can_mark_at_once(id.number);
}

void prepare_move(ObjectId id) {
  OpenClaims::mark(id, OpenClaims::Change::kCount);
  if (const auto open = OpenClaims::find()) open->save_to_move(id);
}

}  // namespace farheap::detail

void farheap::containers::postpone_claims(runtime::OpenHeap& heap, std::function<bool()> is_due,
                                          runtime::PendingFrees::AwaitClaims await) {
  heap.catalog().pending_frees().postpone(std::move(is_due), std::move(await), heap,
                                          &detail::end_claims_patiently);
}

void farheap::containers::end_claims_after(runtime::OpenHeap& heap,
                                           runtime::PendingFrees::AwaitClaims await) {
  heap.catalog().pending_frees().add_awaited(std::move(await), heap.budget(),
                                             &detail::end_claims_patiently);
}
