// How claims pass into and out of stored values.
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

using detail::Claim;
using detail::Sharing;

namespace {

constexpr std::size_t kMostListedCopies = 1024;

// For a field whose claim has been found a place. False unless it had only borrowed that.
bool try_end_loan(LocalClaim* local) {
  if (local == nullptr || local->state() != LocalClaim::State::kBorrowed) return false;
  local->set(LocalClaim::State::kSpent);
  return true;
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
    if (!update_) update_ = per_process<MovedFrom>().begin(open_update());
  }
  /// It needs no lock.
  void give_back(const Claim& claim, const std::shared_ptr<LocalClaim>& local) const {
    if (update_) per_process<MovedFrom>().give_back(*update_, claim, local);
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
    gained_.push_back({claim, nullptr, is_from_home});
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
  bool has_open_loans() const {
    return std::ranges::any_of(loans_, [](const auto& loan) {
      const std::shared_ptr<LocalClaim> local = loan.lock();
      return local && local->state() == LocalClaim::State::kBorrowed;
    });
  }
  void commit() {
    settle_loans();
    for (std::size_t i = 0; i < old_.size(); ++i) {
      if (fates_[i] != Fate::kDropped) continue;
      open_.release_later(old_[i]);
      open_.note_dropped_by(heap_id_, old_[i]);
    }
    old_.clear();
    gained_.clear();
    adopted_.clear();
    copies_.clear();
    kept_through_.clear();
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
    /// Null unless it came from a local field.
    std::shared_ptr<LocalClaim> local;
    /// It left a value in its object's own heap.
    bool is_from_home = false;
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
      if (!local || (local.use_count() == 1 && local->try_take(local->claim().opening)))
        open_.release_later(gain.claim);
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
  std::map<ObjectId, Repeats> repeats_;
  std::vector<std::weak_ptr<LocalClaim>> loans_;
  /// Borrowers that have stood in for one of the old fields.
  std::vector<std::shared_ptr<LocalClaim>> kept_through_;
};

}  // namespace farheap::containers

namespace farheap::detail {
namespace {

using containers::LocalClaim;
using containers::OpenClaims;
using containers::OpenValue;
using containers::OwnerMarks;

UsageError copy_error() {
  return UsageError(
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

// Such a shared field may be stored in several places.
bool was_new(const LocalClaim* local) {
  return local != nullptr && local->state() != LocalClaim::State::kBorrowed;
}

// Finds a claim for a copy, if it is one that may be stored.
bool try_claim_for_copy(const AnyOwningField& field, const LocalClaim* local) {
  const ObjectId id = field.claim.id;
  if (is_of_another_copy(id)) return true;  // It dangles, and so owns nothing.
  OpenClaims::find_or_add()->extend_migrations_to(id);
  OwnerMarks& marks = OwnerMarks::of_heap(id.heap);
  const bool is_migrating = marks.carried().is_migrating();
  if (field.claim.sharing == Sharing::kUnique) return is_migrating && try_carry_over(marks, id);
  if (!was_new(local) && !is_migrating) return false;
  add_owner(id);
  return true;
}

void report_copy_in_place() {
  runtime::report_unseen_failure("a write guard", std::make_exception_ptr(copy_error()));
}

// A copy has been written in place, beside the field that owns its object. A unique one gets its
// owner before the object is looked for, so that no free can come in between.
void keep_for_copy(const AnyOwningField& field, const LocalClaim* local) {
  const ObjectId id = field.claim.id;
  if (try_claim_for_copy(field, local)) return;
  if (field.claim.sharing == Sharing::kShared) return add_owner(id);
  report_copy_in_place();
  if (!OpenClaims::find_or_add()->try_add_extra_owner(field.claim)) throw_no_object();
  try {
    if (read_object(id, Access::kOnce)) return;
  } catch (const Error&) {
    return;  // The object may well be there.
  }
  OwnerMarks::of_heap(id.heap).unsettled().remove_extras(id.number, 1);
  throw_no_object();
}

void check_can_adopt(const ObjectId& field, Sharing sharing, OpenClaims& open) {
  const Claim claim{object_of(field), sharing};
  const auto local = containers::find_local_claim(field);
  if (local && local->state() == LocalClaim::State::kHeld && sharing == Sharing::kUnique)
    return check_not_void(local->claim());
  if (sharing == Sharing::kShared && was_new(local.get())) return;
  if (OpenValue::holder_of(claim) != nullptr || open.will_release(claim)) return;
  if (is_of_another_copy(claim.id)) return;
  open.extend_migrations_to(claim.id);
  if (!OwnerMarks::of_heap(claim.id.heap).carried().is_migrating()) throw copy_error();
}

void mark_and_save_move(ObjectId id, bool is_from_home) {
  OpenClaims::mark(id, OpenClaims::Change::kMove, is_from_home);
  const auto open = OpenClaims::find();
  if (open && open->must_save_to_move(id)) open->save_for_other_heaps(id);
}

void note_move_from_field(ObjectId& field, Sharing sharing, bool is_swapped) {
  using containers::MovedFrom;
  if (const auto* const update = OpenValue::open_update())
    per_process<MovedFrom>().note(*update, MovedFrom::Source::of_field(field, sharing, is_swapped));
}

void transfer_claim(ObjectId& from, ObjectId& to, Sharing sharing) {
  std::shared_ptr<LocalClaim> local = containers::detach_local_claim(from);
  to = std::exchange(from, {});
  if (local) return containers::attach_local_claim(std::move(local), to);
  if (OpenValue* const guarded = OpenValue::guarded_around(from)) {
    const auto locked = guarded->lock();
    guarded->lend({to, sharing}, to);
  }
}

const OpenValue* innermost_value() { return OpenClaims::find()->values().back(); }

void leave_to_collect(LocalClaim* local) {
  if (local == nullptr) return;
  if (local->state() != LocalClaim::State::kBorrowed) return local->set(LocalClaim::State::kSpent);
  const ObjectId id = local->claim().id;  // The lender may yet drop it.
  OwnerMarks& marks = OwnerMarks::of_heap(id.heap);
  marks.open_change_surely(id.number);
  marks.close_change(id.number, /*in_doubt=*/true);
}

}  // namespace

void note_move_from(ObjectId& source, MoveSource kind, TakeBack take_back) noexcept {
  if (const auto* const update = OpenValue::open_update())
    per_process<containers::MovedFrom>().note(*update, {&source, kind, take_back});
}

void move_claim(ObjectId& from, ObjectId& to, Sharing sharing) noexcept {
  note_move_from_field(from, sharing, /*is_swapped=*/false);
  transfer_claim(from, to, sharing);
}

void swap_claims(ObjectId& a, ObjectId& b, Sharing sharing) noexcept {
  if (&a == &b) return;
  for (ObjectId* const field : {&a, &b}) {
    if (field->number != 0) note_move_from_field(*field, sharing, /*is_swapped=*/true);
  }
  ObjectId of_a;
  transfer_claim(a, of_a, sharing);
  transfer_claim(b, a, sharing);
  transfer_claim(of_a, b, sharing);
}

ValueBuild::ValueBuild()
    : build_(std::make_unique<containers::OpenBuild>(OpenValue::open_update())) {}
ValueBuild::~ValueBuild() = default;

void ValueBuild::note_built() noexcept { build_->note_built(); }

void ValueBuild::give_back(const AnyOwningField& field) noexcept {
  per_process<containers::MovedFrom>().give_back(build_->moves(), field.claim,
                                                 containers::detach_local_claim(*field.content));
}

void check_assignment(const ObjectId& from, const ObjectId& to, Sharing sharing) {
  if (const OpenValue* const guarded = OpenValue::guarded_around(to))
    check_can_adopt(from, sharing, *guarded->lock());
}

void start_move(ObjectId id, std::size_t innermost) {
  const bool is_from_home =
      std::ranges::all_of(std::span(OpenClaims::find()->values()).last(innermost),
                          [&](const OpenValue* value) { return value->is_home_of(id); });
  mark_and_save_move(id, is_from_home);
}

void hold_removed_claim(const AnyOwningField& field) {
  Claim claim = field.claim;
  if (innermost_value()->is_in_earlier_opening()) claim.opening = kNotOpen;
  leave_claim(*field.content);
  hold_claim(claim, *field.content);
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
  if (id.number == 0) return;
  if (const auto local = containers::find_local_claim(*field.content);
      local && local->try_take(field.claim.opening))
    return leave_claim(*field.content);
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
  mark_and_save_move(id, holder->is_home_of(id));
  holder->decide(field.claim, OpenValue::Fate::kTaken);
  containers::try_end_loan(containers::detach_local_claim(*field.content).get());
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

void ValueChange::begin_update() {
  const auto locked = value_->lock();
  value_->begin_update();
}

void ValueChange::give_back(const AnyOwningField& field) noexcept {
  value_->give_back(field.claim, containers::detach_local_claim(*field.content));
}

void ValueChange::lend(const AnyOwningField& field) {
  leave_claim(*field.content);
  const auto locked = value_->lock();
  value_->lend(field.claim, *field.content);
}

void ValueChange::adopt(const AnyOwningField& field) {
  const std::shared_ptr<LocalClaim> local = containers::detach_local_claim(*field.content);
  if (field.is_left_to_collect) return leave_to_collect(local.get());
  const auto locked = value_->lock();
  const OpenValue::Source source = value_->adopt(field.claim, local);
  if (source == OpenValue::Source::kOtherWrite) {
    value_->mark_last_gain(OpenClaims::Change::kMove);
    value_->note_gained_through(local);
  }
  if (source == OpenValue::Source::kNone) {
    if (!try_claim_for_copy(field, local.get())) throw copy_error();
    value_->note_gain(field.claim);
  }
  if (source == OpenValue::Source::kNone || value_->has_gained(field.claim.id)) {
    value_->prepare_to_hold(field.claim.id);
  }
}

void ValueChange::check(const AnyOwningField& field) const {
  check_can_adopt(*field.content, field.claim.sharing, *value_->lock());
}

void ValueChange::is_changed_in(std::span<const char> bytes) {
  const auto locked = value_->lock();
  value_->set_bytes(bytes);
}

// It writes to the field only if the guard's holder has, since the object may otherwise be clean.
void ValueChange::adopt_in_place(const AnyOwningField& field) noexcept {
  const runtime::ErrorsUnheard by_the_caller;
  const std::shared_ptr<LocalClaim> local = containers::detach_local_claim(*field.content);
  const auto locked = value_->lock();
  const auto clear = [&] {  // It would dangle.
    if (field.claim.sharing == Sharing::kShared && !local) report_copy_in_place();
    *field.content = {};
  };
  bool is_accounted = false;
  try {
    if (field.is_left_to_collect) return leave_to_collect(local.get());
    const OpenValue::Source source = value_->adopt(field.claim, local);
    if (source == OpenValue::Source::kOtherWrite) {
      containers::try_end_loan(local.get());
      value_->mark_last_gain(OpenClaims::Change::kMoveInPlace);
    }
    if (source == OpenValue::Source::kNone) keep_for_copy(field, local.get());
    is_accounted = true;
    if (source == OpenValue::Source::kNone || value_->has_gained(field.claim.id)) {
      value_->prepare_to_hold_surely(field.claim.id);
    }
  } catch (const NotFound&) {
    return clear();
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch)
    // The object may well be there, so the field stays.
  }
  if (!is_accounted && !OpenClaims::find_or_add()->try_add_extra_owner(field.claim)) clear();
}

bool ValueChange::may_wait_to_commit() const {
  const auto locked = value_->lock();
  return value_->has_open_loans();
}

void ValueChange::commit() noexcept {
  const auto locked = value_->lock();
  value_->commit();
}

}  // namespace farheap::detail
