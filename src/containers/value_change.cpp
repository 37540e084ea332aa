// How claims pass into and out of stored values.
#include <algorithm>
#include <exception>
#include <map>
#include <optional>
#include <ranges>
#include <utility>
#include <vector>

#include "base/pause_point.hpp"
#include "containers/loose_claims.hpp"
#include "containers/open_claims.hpp"
#include "containers/owner_marks.hpp"
#include "containers/shared_counts.hpp"
#include "farheap/detail/claims.hpp"
#include "farheap/detail/whole_call.hpp"
#include "farheap/errors.hpp"
#include "farheap/ptr.hpp"
#include "runtime/api/open_heaps.hpp"
#include "runtime/catalog/catalog.hpp"
#include "runtime/interface/errors_unheard.hpp"
#include "runtime/interface/open_heap.hpp"
#include "runtime/interface/unseen_failures.hpp"

namespace farheap::containers {

using detail::AnyOwningField;
using detail::Claim;
using detail::Sharing;

namespace {

constexpr std::size_t kMostListedCopies = 1024;

// For a claim that is about to end, where nothing may wait. If the ticket may have been spilled,
// the claim carries it, and ending the claim redeems it. False if the ticket is void.
bool redeem_or_keep_ticket(ObjectId field, Claim& claim) {
  const Redemption redemption = redeem_ticket_locally(field);
  if (redemption == Redemption::kMaybeSpilled) claim.id = field;
  return redemption != Redemption::kVoid;
}

}  // namespace

/// One stored value that is being changed.
class OpenValue {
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
    undo();
    std::erase(open_.values(), this);
    open_.finish_unless_open();
  }

  /// Hold it around any other call.
  OpenClaims::Locked lock() const { return OpenClaims::Locked(open_); }

  void replaces(std::string_view old_value, detail::ListClaims list) {
    old_.clear();
    list(old_value, old_);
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
  void set_space(const runtime::Space& space) { space_ = &space; }
  /// Its frees then follow the pin, which may end on another thread.
  void note_pinned() { with_its_frees_.reset(); }
  void note_made_loose(ObjectId field) { made_loose_.push_back(field); }
  bool was_made_here(ObjectId field) {
    if (sorted_ != made_loose_.size()) std::ranges::sort(made_loose_);
    sorted_ = made_loose_.size();
    return std::ranges::binary_search(made_loose_, field);
  }

  Source adopt(const AnyOwningField& field) {
    const Claim& claim = field.claim;
    if (redeem_ticket(*field.content)) {
      // A unique object has one claim, even if a `Codec` has wrapped it in a new field.
      if (claim.sharing == Sharing::kShared || !decide(claim, Fate::kKept)) {
        gained_.push_back({claim, *field.content});
      }
      return Source::kOwn;
    }
    if (decide(claim, Fate::kKept)) return Source::kOwn;
    // `std::swap` and `=` between open writes move a claim with no call to the library.
    OpenValue* const holder = holder_of(claim);
    if (holder != nullptr ? !holder->decide(claim, Fate::kTaken) : !open_.cancel_release(claim)) {
      return Source::kNone;
    }
    gained_.push_back({claim, std::nullopt});
    return Source::kOtherWrite;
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
      gained_.push_back({claim, std::nullopt});
    }
  }
  void discard(const AnyOwningField& field) {
    if (!was_made_here(*field.content)) return;
    Claim claim = field.claim;
    if (redeem_or_keep_ticket(*field.content, claim)) open_.release_later(claim);
  }
  void commit() {
    for (std::size_t i = 0; i < old_.size(); ++i) {
      if (fates_[i] != Fate::kDropped) continue;
      open_.release_later(old_[i]);
      open_.note_dropped_by(heap_id_, old_[i]);
    }
    old_.clear();
    gained_.clear();
    repeats_.clear();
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
  /// A claim that the new value has and the old one had not.
  struct Gain {
    Claim claim;
    /// The field as it was, if its claim was loose.
    std::optional<ObjectId> ticket;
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

  void undo() {
    for (const auto& [id, repeats] : repeats_) drop_owners_later(repeats.claim, repeats.count);
    for (const auto& [claim, ticket] : gained_) {
      if (ticket && !was_made_here(*ticket)) {
        restore_ticket(*ticket, claim.opening);
      } else {
        open_.release_later(claim);
      }
    }
    for (std::size_t i = 0; i < old_.size(); ++i) {
      if (fates_[i] == Fate::kTaken) open_.note_doubled(old_[i]);
    }
  }

  std::optional<detail::WholeCall> with_its_frees_{std::in_place};
  OpenClaims& open_;
  /// If none is given, it is that of the change around this one.
  const runtime::OpenHeap* holder_ = nullptr;
  std::uint64_t heap_id_ = 0;
  detail::Opening opening_ = detail::kNotOpen;
  /// Null if it is not known.
  const runtime::Space* space_ = nullptr;
  /// The old value's claims in order of key, and what has become of each.
  std::vector<Claim> old_;
  std::vector<Fate> fates_;
  std::vector<Gain> gained_;
  std::map<ObjectId, Repeats> repeats_;
  std::vector<ObjectId> made_loose_;
  std::size_t sorted_ = 0;
};

}  // namespace farheap::containers

namespace farheap::detail {
namespace {

using containers::OpenClaims;
using containers::OpenValue;
using containers::OwnerMarks;

[[noreturn]] void throw_copy() {
  throw UsageError(
      "this value has a copy of an owning field, and a copy owns nothing; move the object with "
      "exchange(), swap(), take() or a pop, add an owner with share(), store a Ptr from get(), or "
      "reorder a sequence with sort() or inside rearrange()");
}

// The old root may have several fields on an object that has an extra owner, or is in doubt.
bool try_carry_over(OwnerMarks& marks, ObjectId id) {
  if (marks.carried().try_add(id)) return true;
  if (marks.unsettled().extras(id.number) == 0) return marks.is_in_doubt(id.number);
  marks.put_in_doubt(id.number);
  return true;
}

// Finds a claim for a copy, if it is one that may be stored.
bool try_claim_for_copy(const AnyOwningField& field) {
  const ObjectId id = field.claim.id;
  if (is_of_another_copy(id)) return true;  // It dangles, and so owns nothing.
  OpenClaims::find_or_add()->extend_migrations_to(id);
  OwnerMarks& marks = OwnerMarks::of_heap(id.heap);
  const bool is_migrating = marks.carried().is_migrating();
  if (field.claim.sharing == Sharing::kUnique) return is_migrating && try_carry_over(marks, id);
  // A ticket shows that this is one new value, which is being stored in several places.
  if (!has_ticket(*field.content) && !is_migrating) return false;
  add_owner(id);
  return true;
}

// A copy has been written in place, beside the field that owns its object. A unique one gets its
// owner before the object is looked for, so that no free can come in between.
void keep_for_copy(const AnyOwningField& field) {
  const ObjectId id = field.claim.id;
  if (try_claim_for_copy(field)) return;
  if (field.claim.sharing == Sharing::kShared) return add_owner(id);
  if (!OpenClaims::find_or_add()->try_add_extra_owner(field.claim)) throw_no_object();
  try {
    if (read_object(id, Access::kOnce)) return;
  } catch (const Error&) {
    return;  // The object may well be there.
  }
  OwnerMarks::of_heap(id.heap).unsettled().remove_extras(id.number, 1);
  throw_no_object();
}

void note_made_loose(ObjectId field) {
  if (const auto open = OpenClaims::find()) {
    for (OpenValue* value : open->values()) value->note_made_loose(field);
  }
}

bool was_made_in_open_write(ObjectId field) {
  const auto open = OpenClaims::find();
  return open && std::ranges::any_of(open->values(),
                                     [&](OpenValue* value) { return value->was_made_here(field); });
}

}  // namespace

ObjectId make_loose(const Claim& claim) {
  if (claim.id.number == 0) return claim.id;
  const ObjectId field = containers::issue_ticket(claim);
  note_made_loose(field);
  return field;
}

void drop_if_loose_quietly(const AnyOwningField& field) noexcept {
  Claim claim = field.claim;
  if (containers::redeem_or_keep_ticket(*field.content, claim)) give_up_quietly(claim);
}

void drop_if_surely_loose(const AnyOwningField& field) noexcept {
  if (containers::has_one_off_ticket(*field.content)) drop_if_loose_quietly(field);
}

WatchedField make_watched(const AnyOwningField& field) {
  AnyOwningField taken = field;
  if (const auto open = OpenClaims::find();
      open && !open->values().empty() && open->values().back()->is_in_earlier_opening())
    taken.claim.opening = kNotOpen;
  const WatchedField watched = containers::issue_watched_ticket(taken);
  *field.content = watched.ticket;
  note_made_loose(watched.ticket);
  return watched;
}

WatchedField watch(const AnyOwningField& field) {
  const bool has_claim =
      containers::has_one_off_ticket(*field.content) && containers::redeem_ticket(*field.content);
  if (has_claim && field.claim.sharing != Sharing::kUnique) return make_watched(field);
  const WatchedField watched{*field.content, field.content};
  containers::start_watch(watched, has_claim, field.claim.opening);
  return watched;
}

bool try_drop_watched(WatchedField watched, const Claim& claim) noexcept {
  const auto has_claim = containers::end_watch(watched, containers::InDoubt::kTakeNone);
  if (has_claim == true) give_up_quietly(claim);
  return has_claim.has_value();
}

bool try_hand_over(WatchedField watched, const AnyOwningField& field) noexcept {
  const auto has_claim = containers::end_watch(watched, containers::InDoubt::kTakeClaim);
  if (has_claim != true) return has_claim.has_value();
  if (field.claim.sharing == Sharing::kUnique) {
    containers::add_claim_to_ticket(watched.ticket, field.claim.opening);
  } else {
    *field.content = make_loose(field.claim);
  }
  return true;
}

void stop_watching(WatchedField watched) noexcept {
  const Opening opening = opening_of(watched.ticket.heap);
  if (containers::end_watch(watched, containers::InDoubt::kTakeClaim) == true)
    containers::add_claim_to_ticket(watched.ticket, opening);
}

bool has_claim_to_reset(const AnyOwningField& field) {
  const ObjectId ticket = *field.content;
  if (!has_ticket(ticket)) return false;
  const containers::Watcher watcher = containers::watcher_of({ticket, field.content});
  if (watcher == containers::Watcher::kThisField) return true;
  if (watcher == containers::Watcher::kNone && was_made_in_open_write(ticket)) return true;
  if (!containers::is_good_ticket(ticket)) return false;
  throw UsageError(
      "reset() cannot tell this unstored field from a copy of it; give an unstored value to a "
      "farheap::Owned, which frees what it owns, or clear a copy with `field = {}`");
}

void prepare_to_store(ObjectId id) {
  if (id.number == 0) return;
  const auto open = OpenClaims::find();
  if (!open || open->values().empty()) return;
  open->values().back()->record_holder_of(id);
  open->save_for_other_heaps(id);
}

void take_claim(const AnyOwningField& field) {
  const ObjectId id = field.claim.id;
  if (id.number == 0 || containers::redeem_ticket(*field.content)) return;
  const auto locked = OpenClaims::find();
  OpenValue* const holder = OpenValue::holder_of(field.claim);
  if (holder == nullptr) {
    throw UsageError(
        "this field is a copy, so it has no object to hand over; use the stored field, under its "
        "holder's write guard or in its update()");
  }
  if (holder->is_in_earlier_opening()) {
    throw Fenced(
        "this write began before its heap was opened again, so it cannot give up an object");
  }
  start_move(id);
  holder->decide(field.claim, OpenValue::Fate::kTaken);
}

Succession::Succession(const ObjectSpace& objects, const ObjectSpace* successor)
    : heap_(unwrap(objects).heap().id()),
      successor_(successor != nullptr ? &unwrap(*successor) : nullptr) {
  OwnerMarks::of_heap(heap_).carried().start(objects, successor_);
}

void Succession::prepare_to_rename() const { OwnerMarks::of_heap(heap_).carried().mark_all(); }

Succession::~Succession() {
  const runtime::ErrorsUnheard by_the_caller;
  containers::CarriedClaims::end(heap_, successor_);
}

ValueChange::ValueChange() : value_(std::make_unique<OpenValue>(*OpenClaims::find_or_add())) {}
ValueChange::ValueChange(runtime::OpenHeap& holder) : ValueChange() {
  const auto locked = value_->lock();
  value_->note_holder(holder);
}
ValueChange::ValueChange(const ObjectSpace& holder) : ValueChange(unwrap(holder).heap()) {
  value_->set_space(unwrap(holder));
}
ValueChange::ValueChange(const WritePin& holder) : ValueChange(unwrap(holder).heap()) {
  value_->note_pinned();
  value_->set_space(unwrap(holder));
}
ValueChange::ValueChange(ValueChange&& other) noexcept = default;
ValueChange& ValueChange::operator=(ValueChange&& other) noexcept = default;
ValueChange::~ValueChange() = default;

void ValueChange::record_holder_of(ObjectId id) const { value_->record_holder_of(id); }

void ValueChange::replaces(std::string_view old_value, ListClaims list) {
  const auto locked = value_->lock();
  value_->replaces(old_value, list);
}

void ValueChange::adopt(const AnyOwningField& field) {
  const auto locked = value_->lock();
  const OpenValue::Source source = value_->adopt(field);
  if (source == OpenValue::Source::kOtherWrite) {
    OpenClaims::mark(field.claim.id, OpenClaims::Change::kMove);
  }
  if (source == OpenValue::Source::kNone) {
    if (!try_claim_for_copy(field)) throw_copy();
    value_->note_gain(field.claim);
  }
  if (source == OpenValue::Source::kNone || value_->has_gained(field.claim.id)) {
    value_->prepare_to_hold(field.claim.id);
  }
  *field.content = field.claim.id;
}

// It writes to the field only if the guard's holder has, since the object may otherwise be clean.
void ValueChange::adopt_in_place(const AnyOwningField& field) noexcept {
  const runtime::ErrorsUnheard by_the_caller;
  const auto locked = value_->lock();
  bool is_accounted = false;
  try {
    const OpenValue::Source source = value_->adopt(field);
    if (source == OpenValue::Source::kOtherWrite) {
      OpenClaims::mark(field.claim.id, OpenClaims::Change::kMoveInPlace);
    }
    if (source == OpenValue::Source::kNone) keep_for_copy(field);
    is_accounted = true;
    if (source == OpenValue::Source::kNone || value_->has_gained(field.claim.id)) {
      value_->prepare_to_hold_surely(field.claim.id);
    }
  } catch (const NotFound&) {
    *field.content = {};  // It would dangle.
    return;
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch)
    // The object may well be there, so the field stays.
  }
  if (!is_accounted && !OpenClaims::find_or_add()->try_add_extra_owner(field.claim)) {
    *field.content = {};
  }
  if (has_ticket(*field.content)) *field.content = field.claim.id;
}

void ValueChange::discard(const AnyOwningField& field) noexcept {
  const auto locked = value_->lock();
  value_->discard(field);
}

void ValueChange::commit() noexcept {
  const auto locked = value_->lock();
  value_->commit();
}

}  // namespace farheap::detail
