// The state behind `detail::ValueChange`: where each claim of one value's old and new fields goes.
//
// - Unless the change is committed, every claim goes back to where it was.
// - An update that fails ends only the claims that it made. Any other that cannot go back is
//   *spared*: it never ends, and so its object stays until `Heap::collect`. So does the object of a
//   copy that may have been all that kept it (update_copies.hpp).
#pragma once

#include <algorithm>
#include <exception>
#include <map>
#include <memory>
#include <optional>
#include <ranges>
#include <span>
#include <utility>
#include <vector>

#include "base/fork.hpp"
#include "base/pause_point.hpp"
#include "containers/ownership/guarded_values.hpp"
#include "containers/ownership/local_claims.hpp"
#include "containers/ownership/moved_from.hpp"
#include "containers/ownership/open_build.hpp"
#include "containers/ownership/open_claims.hpp"
#include "containers/ownership/owner_marks.hpp"
#include "containers/ownership/shared_counts.hpp"
#include "containers/ownership/shown_values.hpp"
#include "containers/ownership/update_copies.hpp"
#include "farheap/detail/claims.hpp"
#include "farheap/detail/whole_call.hpp"
#include "farheap/errors.hpp"
#include "farheap/ptr.hpp"
#include "runtime/api/open_heaps.hpp"
#include "runtime/catalog/catalog.hpp"
#include "runtime/formats/object_keys.hpp"
#include "runtime/interface/errors_unheard.hpp"
#include "runtime/interface/open_heap.hpp"
#include "runtime/interface/unseen_failures.hpp"

namespace farheap::containers {

/// For a field whose claim has been found a place. False unless it had only borrowed that.
inline bool try_end_loan(LocalClaim* local) {
  if (local == nullptr || local->state() != LocalClaim::State::kBorrowed) return false;
  local->set(LocalClaim::State::kSpent);
  return true;
}

inline void leave_to_collect(LocalClaim* local) {
  if (local == nullptr) return;
  if (local->state() != LocalClaim::State::kBorrowed) return local->set(LocalClaim::State::kSpent);
  const ObjectId id = local->claim().id;  // The lender may yet drop it.
  OwnerMarks::of_heap(id.heap).put_in_doubt_surely(id.number);
}

/// One stored value that is being changed.
class OpenValue {
  using Claim = detail::Claim;
  using Sharing = detail::Sharing;

 public:
  enum class Fate : std::uint8_t {
    kDropped,
    kKept,
    /// By a local owner, or by another value.
    kTaken,
  };
  /// Where a new field's claim came from. A copy has none.
  enum class Source : std::uint8_t { kOwn, kOtherWrite, kNone };

  explicit OpenValue(OpenClaims& open) : open_(open) {
    if (!open_.values().empty()) holder_ = open_.values().back()->holder_;
    open_.values().push_back(this);
  }
  OpenValue(const OpenValue&) = delete;
  OpenValue& operator=(const OpenValue&) = delete;
  ~OpenValue() {
    const auto locked = lock();
    set_bytes({});
    undo();
    if (update_) per_process<MovedFrom>().end(*update_);
    std::erase(open_.values(), this);
    open_.finish_unless_open();
  }

  /// Hold it around any other call.
  OpenClaims::Locked lock() const { return OpenClaims::Locked(open_); }

  void replaces(std::string_view old_value, detail::ListClaims list) {
    old_.clear();
    list(old_value, old_);
    if (!old_.empty()) name_in_own_guards(old_value);
    std::ranges::sort(old_, {}, claim_key);
    fates_.assign(old_.size(), Fate::kDropped);
    if (holder_ != nullptr) open_.make_room_to_release(old_.size(), *holder_);
  }
  void note_holder(runtime::OpenHeap& heap) {
    holder_ = &heap;
    heap_id_ = heap.id();
    opening_ = heap.opening();
    open_.note_holder(heap);
  }
  /// Whether its heap has been opened again, so that the change will never be saved.
  bool is_in_earlier_opening() const { return detail::opening_of(heap_id_) != opening_; }
  bool is_home_of(ObjectId id) const {
    return heap_id_ != 0 && runtime::is_same_heap(heap_id_, id.heap);
  }
  void set_space(const runtime::Space& space) { space_ = &space; }
  /// Its frees then follow the pin, which may end on another thread.
  void note_pinned() { with_its_frees_.reset(); }
  void set_bytes(std::span<const char> bytes) {
    if (bytes.data() == bytes_.data() && bytes.size() == bytes_.size()) return;
    detail::forget_moves_from(std::as_bytes(bytes_));
    per_process<GuardedValues>().remove(std::exchange(bytes_, bytes));
    per_process<GuardedValues>().add(bytes, *this);
  }
  static OpenValue* guarded_around(const ObjectId& field) {
    return per_process<GuardedValues>().around(&field);
  }
  /// One of the caller's open updates or builds, which all have the same outermost. Otherwise null.
  static const MovedFrom::Update* open_update() {
    if (const OpenBuild* const build = OpenBuild::find()) return &build->moves();
    const auto open = OpenClaims::find();
    if (!open) return nullptr;
    for (const OpenValue* value : open->values() | std::views::reverse) {
      if (value->update_) return &*value->update_;
    }
    return nullptr;
  }
  void begin_update() {
    if (update_) return;
    update_ = per_process<MovedFrom>().begin(open_update());
    update_copies_.emplace(open_, update_->start);
  }
  /// For a field that the update's callback has left in the value.
  void note_left_in_value(const detail::AnyOwningField& field) {
    const std::optional<LocalField> local = find_local_field(*field.content);
    if (!update_copies_ || !local || field.is_left_to_collect) return;
    if (!local->holds_claim()) {
      update_copies_->add(field.claim, local->age, has_old_field_on(field.claim.id));
    } else if (field.claim.list_held != nullptr && !wraps_older_) {
      wraps_older_ = update_copies_->has_wrapped_last_copy();
    }
  }
  /// For a field that this value is about to adopt.
  void note_if_wrapped(const detail::AnyOwningField& field) const {
    if (open_.values().size() == 1 || !may_be_new_object()) return;
    const std::optional<LocalField> local = find_local_field(*field.content);
    if (!local || local->holds_claim() || has_old_field_on(field.claim.id)) return;
    for (OpenValue* const outer : open_.values()) {
      if (outer != this && outer->update_copies_ && !outer->has_old_field_on(field.claim.id))
        outer->update_copies_->note_wrapped(field.claim.id, local->age);
    }
  }
  void give_back(const Claim& claim, const std::shared_ptr<LocalClaim>& local) {
    if (update_ && per_process<MovedFrom>().give_back(*update_, claim, local) && update_copies_)
      update_copies_->note_given_back(claim.id);
  }
  /// For what a field of a failed update had, once that has been given back if it can be.
  void spare_if_older(const std::shared_ptr<LocalClaim>& local) {
    if (!update_ || local.use_count() != 1 || !has_claim_from_outside(*local)) return;
    leave_to_collect(local.get());
    spared_.push_back(local->claim().id);
  }
  /// Undoes the change now, and returns the objects that it leaves with no owner.
  std::vector<ObjectId> fail() {
    undo();
    if (update_copies_) update_copies_->spare_lost(spared_);
    return std::move(spared_);
  }
  /// For a field of the old value, which may leave it.
  void lend(const Claim& like, ObjectId& field) {
    const auto same = std::ranges::equal_range(old_, claim_key(like), {}, claim_key);
    if (same.empty()) return;
    auto local = std::make_shared<LocalClaim>(same.front(), LocalClaim::State::kBorrowed);
    if (loans_.size() == loans_.capacity()) {
      std::erase_if(loans_, [](const auto& loan) { return loan.expired(); });
      loans_.reserve(2 * loans_.size());
    }
    loans_.push_back(local);
    attach_local_claim(std::move(local), field);
  }

  /// `local` is what the field had, if anything.
  Source adopt(const Claim& claim, const std::shared_ptr<LocalClaim>& local) {
    if (update_) adopted_.emplace_back(claim, local);
    if (local && local->try_take(claim.opening)) {
      // A unique object has one claim, even if the program has wrapped it in a new field.
      if (claim.sharing == Sharing::kShared || !decide(claim, Fate::kKept)) {
        gained_.push_back({claim, local});
      }
      return Source::kOwn;
    }
    if (decide(claim, Fate::kKept)) {
      if (try_end_loan(local.get()) && local.use_count() > 1) kept_through_.push_back(local);
      return Source::kOwn;
    }
    // A field that is moved or copied between open writes leaves its claim behind.
    OpenValue* const holder = holder_of(claim);
    if (holder != nullptr ? !holder->decide(claim, Fate::kTaken) : !open_.cancel_release(claim)) {
      if (update_) copies_.push_back(local);
      return Source::kNone;
    }
    const bool is_from_home =
        holder != nullptr ? holder->is_home_of(claim.id) : open_.take_dropped_at_home(claim);
    gained_.push_back({claim, nullptr, is_from_home, /*was_dropped=*/holder == nullptr});
    return Source::kOtherWrite;
  }
  /// For a gain from another write.
  void mark_last_gain(OpenClaims::Change change) const {
    OpenClaims::mark(gained_.back().claim.id, change, gained_.back().is_from_home);
  }
  /// The last gain came through this field, which gets it if the change is undone.
  void note_gained_through(const std::shared_ptr<LocalClaim>& local) {
    if (try_end_loan(local.get())) gained_.back().local = local;
  }
  bool has_gained(ObjectId id) const { return !gained_.empty() && gained_.back().claim.id == id; }
  /// Call it before the value is stored with a claim that it had not.
  void prepare_to_hold(ObjectId id) {
    OwnerMarks::of_heap(id.heap).carried().note_holder(id, space_);
    record_holder_of(id);
    open_.save_for_other_heaps(id);
  }
  /// The same for a value that has the field already. It waits out an outage. If another heap will
  /// never save the object, it throws `NotFound`, and the next flush tells of the loss.
  void prepare_to_hold_surely(ObjectId id) {
    if (holder_ == nullptr || runtime::is_same_heap(holder_->id(), id.heap))
      return prepare_to_hold(id);
    for (;; yield()) {
      try {
        return prepare_to_hold(id);
      } catch (const Unavailable&) {
        pause_point("owners.guard_timed_out");
      } catch (const Fenced&) {
        runtime::report_unseen_failure("a write guard that stored another heap's object",
                                       std::current_exception());
        detail::throw_no_object();
      }
    }
  }
  void record_holder_of(ObjectId id) const {
    if (holder_ == nullptr || runtime::is_same_heap(holder_->id(), id.heap)) return;
    unwrap(detail::objects_of(id.heap)).heap().catalog().collector().record_owning_heap(*holder_);
  }
  /// For a copy. One value may be stored any number of times, so past a few they are only counted.
  void note_gain(const Claim& claim) {
    if (claim.sharing == Sharing::kShared && gained_.size() >= kMostListedCopies) {
      ++repeats_.try_emplace(claim.id, Repeats{claim}).first->second.count;
    } else {
      gained_.push_back({claim, nullptr});
    }
  }
  void check_may_disown() const {
    if (space_ != nullptr && space_->id() == runtime::kObjectsContainer &&
        std::ranges::any_of(fates_, [](Fate fate) { return fate != Fate::kKept; })) {
      space_->heap().catalog().check_objects_may_disown();
    }
  }
  bool has_open_loans() const {
    return std::ranges::any_of(loans_, [](const auto& loan) {
      const std::shared_ptr<LocalClaim> local = loan.lock();
      return local && local->state() == LocalClaim::State::kBorrowed;
    });
  }
  void commit() {
    if (may_be_new_object()) note_wrapped_gains();
    settle_loans();
    for (std::size_t i = 0; i < old_.size(); ++i) {
      if (fates_[i] != Fate::kDropped) continue;
      open_.release_later(old_[i]);
      open_.note_dropped_by(heap_id_, old_[i]);
    }
    forget_change();
  }

  /// The value that the caller is changing and that has such a claim to spare, or null.
  static OpenValue* holder_of(const Claim& claim) {
    const auto open = OpenClaims::find();
    if (!open) return nullptr;
    const auto values = open->values() | std::views::reverse;
    const auto holder =
        std::ranges::find_if(values, [&](OpenValue* value) { return value->undecided(claim); });
    return holder == values.end() ? nullptr : *holder;
  }
  /// False if the old value has no such claim to spare.
  bool decide(const Claim& claim, Fate fate) {
    Fate* const place = undecided(claim);
    if (place != nullptr) *place = fate;
    return place != nullptr;
  }

 private:
  static constexpr std::size_t kMostListedCopies = 1024;

  /// A claim that the new value has and the old one had not.
  struct Gain {
    Claim claim;
    /// Null unless it came from a local field.
    std::shared_ptr<LocalClaim> local;
    /// It left a value in its object's own heap.
    bool is_from_home = false;
    /// The write that it left has ended, and had given it up.
    bool was_dropped = false;
  };

  struct Repeats {
    Claim claim;
    std::uint64_t count = 0;
  };

  Fate* undecided(const Claim& claim) {
    const auto same = std::ranges::equal_range(old_, claim_key(claim), {}, claim_key);
    const auto first = fates_.begin() + (same.begin() - old_.begin());
    const auto last = first + std::ssize(same);
    const auto found =
        std::partition_point(first, last, [](Fate fate) { return fate != Fate::kDropped; });
    return found == last ? nullptr : &*found;
  }

  bool was_taken_from_here(ObjectId id) const {
    const auto same = std::ranges::equal_range(old_, id, {}, &Claim::id);
    const auto first = fates_.begin() + (same.begin() - old_.begin());
    return std::find(first, first + std::ssize(same), Fate::kTaken) != first + std::ssize(same);
  }
  /// Whether ending it could free an object that this update neither made nor found in its value.
  bool has_claim_from_outside(const LocalClaim& local) {
    const Claim& claim = local.claim();
    if (local.state() == LocalClaim::State::kBorrowed)
      return !has_old_field_on(claim.id) && holder_of(claim);
    return local.state() == LocalClaim::State::kHeld && is_from_outside(local);
  }
  bool is_from_outside(const LocalClaim& local) const {
    if (!update_ || was_taken_from_here(local.claim().id)) return false;
    return local.was_inherited() || !per_process<MovedFrom>().is_new_in(*update_, local) ||
           (wraps_older_ && local.claim().list_held != nullptr);
  }
  bool has_old_field_on(ObjectId id) const {
    return std::ranges::binary_search(old_, id, {}, &Claim::id);
  }
  /// For a gain of a failed change, once all has been given back that can be.
  bool must_spare(const Gain& gain) {
    if (!update_copies_ || gain.local.use_count() != 1) return false;
    return has_claim_from_outside(*gain.local) &&
           !(gain.local->was_inherited() && update_copies_->is_named_elsewhere(gain.claim.id));
  }
  bool may_be_new_object() const {
    return space_ == nullptr || space_->id() == runtime::kObjectsContainer;
  }
  // If an update has made this object, what it has gained would go with it.
  void note_wrapped_gains() {
    for (OpenValue* const outer : open_.values()) {
      if (outer == this || !outer->update_) continue;
      outer->wraps_older_ |= std::ranges::any_of(gained_, [&](const Gain& gain) {
        return gain.was_dropped || (gain.local && outer->is_from_outside(*gain.local));
      });
    }
  }

  bool try_claim_for_borrower(const Claim& claim) {
    const bool is_own = decide(claim, Fate::kTaken);
    // A store that failed may have taken it and let it go.
    if (is_own || open_.cancel_release(claim)) {
      OpenClaims::mark(claim.id, OpenClaims::Change::kMoveInPlace, is_own && is_home_of(claim.id));
      return true;
    }
    if (claim.sharing != Sharing::kShared) return false;
    try {  // A copy of another field has taken its place.
      detail::add_owner(claim.id);
      return true;
    } catch (const Error&) {
      return open_.try_add_extra_owner(claim);
    }
  }
  void settle_loans() {
    for (const auto& loan : std::exchange(loans_, {})) {
      const std::shared_ptr<LocalClaim> local = loan.lock();
      if (!local || local->state() != LocalClaim::State::kBorrowed) continue;
      const runtime::ErrorsUnheard by_the_caller;
      try {
        if (!is_in_earlier_opening() && try_claim_for_borrower(local->claim()))
          local->set(LocalClaim::State::kHeld);
      } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch)
        // The object's heap is not open, so the object stays.
      }
    }
  }

  void undo() {
    for (const auto& local : kept_through_) local->set(LocalClaim::State::kBorrowed);
    for (const auto& [id, repeats] : repeats_) drop_owners_later(repeats.claim, repeats.count);
    for (const Gain& gain : gained_) {
      if (gain.local) gain.local->set(LocalClaim::State::kHeld);
    }
    for (const auto& [claim, local] : adopted_) give_back(claim, local.lock());
    copies_.clear();
    for (const Gain& gain : gained_) {
      const auto& local = gain.local;
      if (must_spare(gain)) {
        local->set(LocalClaim::State::kSpent);
        spared_.push_back(gain.claim.id);
      } else if (!local || (local.use_count() == 1 && local->try_take(local->claim().opening))) {
        open_.release_later(gain.claim);
      }
    }
    for (std::size_t i = 0; i < old_.size(); ++i) {
      if (fates_[i] == Fate::kTaken) open_.note_doubled(old_[i]);
    }
    forget_change();
  }
  void forget_change() {
    old_.clear();
    gained_.clear();
    adopted_.clear();
    copies_.clear();
    kept_through_.clear();
    repeats_.clear();
  }

  std::optional<detail::WholeCall> with_its_frees_{std::in_place};
  OpenClaims& open_;
  /// If none is given, it is that of the change around this one.
  const runtime::OpenHeap* holder_ = nullptr;
  std::uint64_t heap_id_ = 0;
  detail::Opening opening_ = detail::kNotOpen;
  /// Null if it is not known.
  const runtime::Space* space_ = nullptr;
  /// Empty unless a write guard has shown them.
  std::span<const char> bytes_;
  /// The old value's claims in order of key, and what has become of each.
  std::vector<Claim> old_;
  std::vector<Fate> fates_;
  std::vector<Gain> gained_;
  /// Empty unless the program changes a copy of the value.
  std::optional<MovedFrom::Update> update_;
  /// The fields of that copy.
  std::vector<std::pair<Claim, std::weak_ptr<LocalClaim>>> adopted_;
  /// Those that brought no claim. They go back as they came, so that they can be stored again.
  std::vector<std::shared_ptr<LocalClaim>> copies_;
  std::optional<UpdateCopies> update_copies_;
  /// The update has put an older object in one that it made.
  bool wraps_older_ = false;
  /// The older objects that it could not give back.
  std::vector<ObjectId> spared_;
  std::map<ObjectId, Repeats> repeats_;
  std::vector<std::weak_ptr<LocalClaim>> loans_;
  /// Borrowers that have stood in for one of the old fields.
  std::vector<std::shared_ptr<LocalClaim>> kept_through_;
};

}  // namespace farheap::containers
