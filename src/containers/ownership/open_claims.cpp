#include "containers/ownership/open_claims.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <deque>
#include <iterator>
#include <memory>
#include <ranges>
#include <span>
#include <utility>

#include "base/units.hpp"
#include "containers/ownership/owner_marks.hpp"
#include "containers/ownership/ownership.hpp"
#include "containers/ownership/shared_counts.hpp"
#include "farheap/ptr.hpp"
#include "runtime/api/open_heaps.hpp"
#include "runtime/catalog/catalog.hpp"
#include "runtime/interface/abandoned_calls.hpp"
#include "runtime/interface/caller.hpp"
#include "runtime/interface/errors_unheard.hpp"
#include "runtime/interface/open_heap.hpp"

namespace farheap::containers {

/// It lives in the pin table of a thread or task.
struct ClaimsOfHolder {
  explicit ClaimsOfHolder(runtime::Caller& table) : caller(table) {}

  runtime::Caller& caller;
  /// Whose lock the holder took last, and still has. No one else uses this.
  ClaimsOfHolder* stands_in_for = nullptr;

  Mutex mutex;
  std::atomic<const ClaimsOfHolder*> locked_by{nullptr};
  /// They stay in place, and keep their buffers.
  std::deque<OpenClaims> all;
  OpenClaims* open = nullptr;
  /// The first of those that finish once the lock is released.
  OpenClaims* due = nullptr;
};

namespace {

constexpr std::size_t kMostUnchargedReleases = 1024;
constexpr std::size_t kBudgetBytesPerWaitingRelease = 4 * sizeof(detail::Claim);

ClaimsOfHolder& claims_of_caller() {
  runtime::Caller& caller = runtime::Caller::current();
  if (!caller.open_claims()) caller.open_claims() = std::make_shared<ClaimsOfHolder>(caller);
  return *static_cast<ClaimsOfHolder*>(caller.open_claims().get());
}

ClaimsOfHolder& claims_in_use() {
  ClaimsOfHolder& own = claims_of_caller();
  return own.stands_in_for != nullptr ? *own.stands_in_for : own;
}

runtime::OpenHeap& heap_with_id(std::uint64_t heap) {
  return unwrap(detail::objects_of(heap)).heap();
}

void open_change_in_place(OwnerMarks& marks, std::uint64_t object) {
  try {
    return marks.open_change(object);
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch)
  }
  marks.open_change_surely(object);
}

template <class Item>
std::vector<Item> take_of_heap(std::vector<Item>& items, std::uint64_t heap) {
  const auto ours =
      std::ranges::stable_partition(items, [&](const Item& item) { return item.id.heap != heap; });
  std::vector<Item> taken(ours.begin(), ours.end());
  items.erase(ours.begin(), ours.end());
  return taken;
}

}  // namespace

OpenClaims::Locked::Locked(ClaimsOfHolder* holder, bool adds) : holder_(holder) {
  if (holder == nullptr) return;
  caller_ = &claims_of_caller();
  owns_lock_ = holder->locked_by.load(std::memory_order_relaxed) != caller_;
  if (owns_lock_) {
    runtime::AbandonedCalls::lock(holder->mutex).release();
    holder->locked_by.store(caller_, std::memory_order_relaxed);
  }
  stood_in_for_ = std::exchange(caller_->stands_in_for, holder);
  if (holder->open == nullptr && adds) {
    const auto spare = std::ranges::find_if(
        holder->all, [](const OpenClaims& each) { return each.is_spare_.load(); });
    holder->open = spare == holder->all.end() ? &holder->all.emplace_back(*holder) : &*spare;
    holder->open->is_spare_.store(false, std::memory_order_relaxed);
    holder->caller.expect_actions();
  }
  claims_ = holder->open;
}

OpenClaims::Locked::~Locked() {
  if (holder_ == nullptr) return;
  caller_->stands_in_for = stood_in_for_;
  if (!owns_lock_) return;
  OpenClaims* due = std::exchange(holder_->due, nullptr);
  holder_->locked_by.store(nullptr, std::memory_order_relaxed);
  holder_->mutex.unlock();
  while (due != nullptr) {
    OpenClaims* const next = due->next_due_;
    std::exchange(due, next)->finish();
  }
}

OpenClaims::Locked OpenClaims::find() {
  return {runtime::Caller::current().open_claims() ? &claims_in_use() : nullptr, false};
}

OpenClaims::Locked OpenClaims::find_or_add() { return {&claims_in_use(), true}; }

void OpenClaims::mark(ObjectId id, Change change, bool is_from_home) {
  const detail::Opening opening = detail::opening_of(id.heap);
  OwnerMarks& marks = OwnerMarks::of_heap(id.heap);
  const bool is_move = change != Change::kCount;
  if (const Locked open = find(); !is_move && open && open->counted_.contains({id.heap, id.number}))
    return;
  change == Change::kMoveInPlace ? open_change_in_place(marks, id.number)
                                 : marks.open_change(id.number);
  if (is_move) marks.unsettled().open_move(id.number);
  const Locked open = find_or_add();
  open->marked_.push_back({id, is_move, opening});
  if (!is_move) open->counted_.insert({id.heap, id.number});
  open->has_moves_ |= is_move;
  if (is_move && !is_from_home && open->has_copied_holder_outside(id.heap))
    marks.put_in_doubt(id.number);
  open->finish_unless_open();
}

bool OpenClaims::try_add_extra_owner(const detail::Claim& claim) noexcept try {
  if (claim.opening != detail::opening_of(claim.id.heap)) return true;
  OwnerMarks& marks = OwnerMarks::of_heap(claim.id.heap);
  marks.open_change_surely(claim.id.number);
  marked_for_extras_.push_back({claim.id, false, claim.opening});
  if (!marks.unsettled().try_add_extra(claim)) return false;
  if (claim.sharing == detail::Sharing::kShared) count_extra_owner_later(claim.id);
  return true;
} catch (const std::exception&) {
  return true;  // The object's heap is not open.
}

void OpenClaims::note_holder(runtime::OpenHeap& heap) {
  if (std::ranges::find(holders_, heap.opening(), &Holder::opening) != holders_.end()) return;
  holders_.push_back({heap.id(), heap.opening(), heap.catalog().is_imported()});
}

bool OpenClaims::has_holder_outside(std::uint64_t heap) const {
  return std::ranges::any_of(
      holders_, [&](const Holder& holder) { return !runtime::is_same_heap(holder.heap, heap); });
}

bool OpenClaims::has_copied_holder_outside(std::uint64_t heap) const {
  return std::ranges::any_of(holders_, [&](const Holder& holder) {
    return holder.is_copy && !runtime::is_same_heap(holder.heap, heap);
  });
}

void OpenClaims::note_dropped_by(std::uint64_t heap, const detail::Claim& claim) {
  if (has_copied_holder_outside(claim.id.heap) && runtime::is_same_heap(heap, claim.id.heap))
    dropped_at_home_.insert(claim_key(claim));
}

void OpenClaims::keep_those_dropped_at_home(std::vector<detail::Claim>& releases) {
  std::erase_if(releases,
                [this](const detail::Claim& claim) { return !take_dropped_at_home(claim); });
}

bool OpenClaims::take_dropped_at_home(const detail::Claim& claim) {
  return !dropped_at_home_.extract(claim_key(claim)).empty();
}

void OpenClaims::extend_migrations_to(ObjectId id) {
  for (const Holder& holder : holders_) {
    if (runtime::is_same_heap(holder.heap, id.heap)) continue;
    OwnerMarks::of_heap(holder.heap).carried().extend_to(id.heap);
  }
}

void OpenClaims::save_for_other_heaps(ObjectId id) {
  if (has_holder_outside(id.heap)) heap_with_id(id.heap).save_queued();
}

void OpenClaims::save_to_move(ObjectId id) {
  if (!must_save_to_move(id)) return;
  save_for_other_heaps(id);
  saved_to_move_.insert(id);
}

bool OpenClaims::defer_if_moving(const detail::Claim& claim) {
  const Locked open = find();
  if (!open || !open->has_moves_) return false;
  open->put_off(claim);
  return true;
}

void OpenClaims::put_off(const detail::Claim& claim) {
  release_later(claim);
  note_dropped_by(claim.id.heap, claim);
}

void OpenClaims::make_room_to_release(std::size_t count, const runtime::OpenHeap& heap) {
  const std::size_t wanted = releases_.size() + count;
  if (releases_.size() < kMostUnchargedReleases || wanted <= releases_.capacity()) return;
  const std::size_t budget_bytes = heap.budget().limit_bytes();
  const std::size_t most = budget_bytes / kBudgetBytesPerWaitingRelease;
  if (wanted > most && waits_for_pins_) {
    throw BudgetExceeded(fmt::format(
        "{} objects are waiting to be freed when this thread's or task's write guards and updates "
        "end, and the local budget of {} has no room to list more; end those now and then",
        releases_.size(), format_bytes(budget_bytes)));
  }
  const std::size_t capacity = wanted > most ? 2 * wanted : std::min(2 * wanted, most);
  const auto bytes = static_cast<std::int64_t>(capacity * sizeof(detail::Claim));
  heap.budget().charge(bytes);
  std::shared_ptr<void> charge(
      this, [bytes, alive = heap.shared_from_this()](void*) { alive->budget().charge(-bytes); });
  releases_.reserve(capacity);
  charge_for_releases_ = std::move(charge);
}

bool OpenClaims::will_release(const detail::Claim& claim) const {
  return std::ranges::find(releases_, claim_key(claim), claim_key) != releases_.end();
}

bool OpenClaims::may_free(ObjectId id) const {
  return std::ranges::any_of(releases_, [&](const detail::Claim& claim) {
    return claim.id == id || claim.list_held != nullptr;
  });
}

bool OpenClaims::cancel_release(const detail::Claim& claim) {
  const auto found =
      std::ranges::find(releases_.rbegin(), releases_.rend(), claim_key(claim), claim_key);
  if (found == releases_.rend()) return false;
  releases_.erase(std::prev(found.base()));
  return true;
}

void OpenClaims::finish_unless_open() noexcept {
  if (!values_.empty() || waits_for_pins_) return;
  if (holder_.caller.write_pins() == 0) {
    holder_.open = nullptr;
    next_due_ = std::exchange(holder_.due, this);
    return holder_.caller.stop_expecting_actions();
  }
  waits_for_pins_ = true;
  holder_.caller.after_writes([this] {
    const Locked locked(*this);
    waits_for_pins_ = false;
    finish_unless_open();
  });
}

// The frees take write pins of their own, and so start another of these.
void OpenClaims::finish() noexcept {
  const runtime::ErrorsUnheard by_the_caller;
  has_moves_ = false;
  counted_.clear();
  for (const detail::Claim& claim : doubled_) {
    // An object that was taken and then dropped in a write that was undone is back as it was.
    if (!cancel_release(claim)) try_add_extra_owner(claim);
  }
  const auto leave_foreign = [this](const auto& items) {
    for (std::size_t i = 0; i < items.size();) {
      has_holder_outside(items[i].id.heap) ? leave_until_holders_are_saved(items[i].id.heap)
                                           : void(++i);
    }
  };
  leave_foreign(marked_);
  leave_foreign(marked_for_extras_);
  leave_foreign(releases_);
  close_marks(marked_, releases_);
  // In pieces, since each is copied.
  for (std::span left(releases_); !left.empty();) {
    const std::size_t count = std::min(left.size(), kMostUnchargedReleases);
    detail::give_up_quietly(std::exchange(left, left.subspan(count)).first(count));
  }
  close_marks(marked_for_extras_, releases_);
  holders_.clear();
  saved_to_move_.clear();
  doubled_.clear();
  dropped_at_home_.clear();
  releases_.clear();
  if (releases_.capacity() > kMostUnchargedReleases) releases_.shrink_to_fit();
  charge_for_releases_.reset();
  is_spare_.store(true, std::memory_order_release);
}

std::vector<BackgroundFlush::Result> OpenClaims::flush_holders_outside(std::uint64_t heap) {
  std::vector<BackgroundFlush::Result> flushes;
  for (const Holder& holder : holders_) {
    if (runtime::is_same_heap(holder.heap, heap)) continue;
    if (detail::opening_of(holder.heap) != holder.opening)
      throw Fenced("the heap was opened again");
    flushes.push_back(OwnerMarks::of_heap(holder.heap).background_flush().request());
  }
  return flushes;
}

void OpenClaims::leave_until_holders_are_saved(std::uint64_t heap) noexcept try {
  using enum BackgroundFlush::Outcome;
  std::vector<Marked> marked = take_of_heap(marked_, heap);
  std::ranges::copy(take_of_heap(marked_for_extras_, heap), std::back_inserter(marked));
  std::vector<detail::Claim> releases = take_of_heap(releases_, heap);
  if (has_copied_holder_outside(heap)) keep_those_dropped_at_home(releases);
  const std::vector<BackgroundFlush::Result> flushes = flush_holders_outside(heap);
  const auto none_is = [flushes](BackgroundFlush::Outcome outcome) {
    return std::ranges::none_of(flushes, [&](const auto& flush) { return *flush == outcome; });
  };
  postpone_claims(
      heap_with_id(heap), [none_is] { return none_is(kPending); },
      [none_is, marked = std::move(marked), releases = std::move(releases)]() mutable {
        if (!none_is(kFailed)) return std::vector<detail::Claim>();
        close_marks(marked, releases);
        return std::move(releases);
      });
} catch (const std::exception&) {  // NOLINT(bugprone-empty-catch)
  // One of the heaps is not open, and a saved value may still own these objects. They stay.
}

void OpenClaims::close_marks(std::vector<Marked>& marked,
                             std::vector<detail::Claim>& releases) noexcept {
  for (const Marked& each : marked) {
    if (each.opening != detail::opening_of(each.id.heap)) continue;
    try {
      OwnerMarks& marks = OwnerMarks::of_heap(each.id.heap);
      if (each.is_move) marks.unsettled().close_move(each.id.number, releases);
      marks.close_change(each.id.number);
      if (&each == &marked.back() || each.id.heap != marked.back().id.heap) marks.hasten_barrier();
    } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch)
      // The mark stays, which can only leak the object.
    }
  }
  marked.clear();
}

}  // namespace farheap::containers
