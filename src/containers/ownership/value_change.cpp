// How claims pass into and out of stored values.
#include <fmt/format.h>

#include <algorithm>
#include <exception>
#include <memory>
#include <optional>
#include <ranges>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "base/fork.hpp"
#include "containers/ownership/local_claims.hpp"
#include "containers/ownership/moved_from.hpp"
#include "containers/ownership/open_build.hpp"
#include "containers/ownership/open_claims.hpp"
#include "containers/ownership/open_value.hpp"
#include "containers/ownership/owner_marks.hpp"
#include "farheap/detail/claims.hpp"
#include "farheap/errors.hpp"
#include "farheap/ptr.hpp"
#include "runtime/catalog/catalog.hpp"
#include "runtime/interface/errors_unheard.hpp"
#include "runtime/interface/open_heap.hpp"
#include "runtime/interface/unseen_failures.hpp"

namespace farheap::detail {
namespace {

using containers::leave_to_collect;
using containers::LocalClaim;
using containers::OpenClaims;
using containers::OpenValue;
using containers::OwnerMarks;

UsageError copy_error() {
  return UsageError(
      "this value has a copy of an owning field, whose unique object has another owner; move that "
      "with exchange(), swap(), take() or a pop, store a Ptr from get(), or reorder a sequence "
      "with sort() or inside rearrange()");
}

UsageError spared_error(std::span<const ObjectId> spared) {
  constexpr std::size_t kMostNamed = 16;
  std::vector<std::string> names;
  for (const ObjectId id : spared.first(std::min(spared.size(), kMostNamed)))
    names.push_back(fmt::format("ObjectId{{{}, {}}}", id.heap, id.number));
  return UsageError(fmt::format(
      "an update failed and could not give back {} of the objects that were moved into its value, "
      "so do not repeat it; they stay allocated until Heap::collect, and a Ptr can reach them: {}. "
      "Copy a whole vector or struct into the value instead. The update failed with {}",
      spared.size(), fmt::join(names, ", "), runtime::what_is_thrown()));
}

// The old root may have several fields on an object that has an extra owner, or is in doubt.
bool try_carry_over(OwnerMarks& marks, ObjectId id) {
  if (marks.carried().try_add(id)) return true;
  if (marks.unsettled().extras(id.number) == 0) return marks.is_in_doubt(id.number);
  marks.put_in_doubt(id.number);
  return true;
}

// A copy inherits when its object's holder is freed, and the background frees a remote one. So a
// copy that would be refused waits for that, or the answer would depend on eviction.
bool inherits(const ObjectId& field, const Claim& claim) {
  if (containers::has_inherited(claim)) return true;
  if (claim.sharing == Sharing::kShared || claim.opening == kNotOpen) return false;
  const std::optional<containers::LocalField> local = containers::find_local_field(field);
  if (!local || local->holds_claim() || OpenValue::holder_of(claim) != nullptr) return false;
  if (const auto open = OpenClaims::find(); open && open->will_release(claim)) return false;
  if (is_of_another_copy(claim.id) || OwnerMarks::of_heap(claim.id.heap).carried().is_migrating())
    return false;
  unwrap(objects_of(claim.id.heap)).heap().catalog().await_pending_frees_until([&] {
    return containers::has_inherited(claim);
  });
  return containers::has_inherited(claim);
}

// Gives the field the claim that it has inherited, unless it can have another. That claim has left
// a value whose erasure may not be saved yet, so this is a move.
void take_inheritance(const AnyOwningField& field, OpenClaims::Change change) {
  const Claim& claim = field.claim;
  if (!may_have_claim(*field.content) || !inherits(*field.content, claim)) return;
  const auto own = containers::find_local_claim(*field.content);
  if ((own && own->state() == LocalClaim::State::kHeld) || OpenValue::holder_of(claim)) return;
  OpenClaims::mark(claim.id, change, /*is_from_home=*/true);
  if (!containers::try_take_inherited(claim)) return;
  containers::attach_local_claim(
      std::make_shared<LocalClaim>(claim, LocalClaim::State::kHeld, /*was_inherited=*/true),
      *field.content);
}

// Finds a claim for a copy, if it is one that may be stored.
bool try_claim_for_copy(const AnyOwningField& field) {
  const ObjectId id = field.claim.id;
  if (is_of_another_copy(id)) return true;  // It dangles, and so owns nothing.
  OpenClaims::find_or_add()->extend_migrations_to(id);
  if (field.claim.sharing == Sharing::kShared) return add_owner(id), true;
  OwnerMarks& marks = OwnerMarks::of_heap(id.heap);
  return marks.carried().is_migrating() && try_carry_over(marks, id);
}

void report_of_guard(const auto& error) {
  runtime::report_unseen_failure("a write guard", std::make_exception_ptr(error));
}

// A copy has been written in place, beside the field that owns its object. A unique one gets its
// owner before the object is looked for, so that no free can come in between.
void keep_for_copy(const AnyOwningField& field) {
  const ObjectId id = field.claim.id;
  if (try_claim_for_copy(field)) return;
  report_of_guard(copy_error());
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
  if (sharing == Sharing::kShared) return;
  const Claim claim{object_of(field), sharing, opening_of(field.heap)};
  const auto local = containers::find_local_claim(field);
  if (local && local->state() == LocalClaim::State::kHeld) return check_not_void(local->claim());
  if (inherits(field, claim)) return;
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
  if (containers::move_local_field(from, to)) return;
  if (OpenValue* const guarded = OpenValue::guarded_around(from)) {
    const auto locked = guarded->lock();
    guarded->lend({object_of(to), sharing}, to);
  }
}

const OpenValue* innermost_value() { return OpenClaims::find()->values().back(); }

}  // namespace

void note_move_from(ObjectId& source, MoveSource kind, TakeBack take_back) noexcept {
  if (const auto* const update = OpenValue::open_update())
    per_process<containers::MovedFrom>().note(*update, {&source, kind, take_back});
}

void note_new_claim(ObjectId id) noexcept {
  if (const auto* const update = OpenValue::open_update())
    per_process<containers::MovedFrom>().note_new_claim(*update, id);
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
  const containers::KeptName name(field.claim.id);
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
  take_inheritance(field, OpenClaims::Change::kMove);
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

void ValueChange::note_left_in_value(const AnyOwningField& field) noexcept {
  forget_move_from(*field.content);
  if (!may_have_claim(*field.content)) return;
  const auto locked = value_->lock();
  value_->note_left_in_value(field);
}

void ValueChange::give_back(const AnyOwningField& field) noexcept {
  // One that has been adopted goes back as the change is undone.
  if (!may_have_claim(*field.content) && !field.is_left_to_collect) return;
  const containers::KeptName name(field.claim.id);
  const std::shared_ptr<LocalClaim> local = containers::detach_local_claim(*field.content);
  value_->give_back(field.claim, local);
  const auto locked = value_->lock();
  try {
    value_->spare_if_older(local);
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch)
    // The object's heap is not open, so the object stays.
  }
}

void ValueChange::fail_update() {
  const auto locked = value_->lock();
  const std::vector<ObjectId> spared = value_->fail();
  if (spared.empty() || !std::current_exception()) return;  // A cancellation must go on.
  try {
    throw;
  } catch (const Fenced&) {  // NOLINT(bugprone-empty-catch): no owner frees anything now.
  } catch (...) {
    std::throw_with_nested(spared_error(spared));
  }
}

void ValueChange::lend(const AnyOwningField& field) {
  leave_claim(*field.content);
  const auto locked = value_->lock();
  value_->lend(field.claim, *field.content);
}

void ValueChange::adopt(const AnyOwningField& field) {
  std::shared_ptr<LocalClaim> local;
  const auto locked = value_->lock();
  value_->note_if_wrapped(field);
  take_inheritance(field, OpenClaims::Change::kMove);
  local = containers::detach_local_claim(*field.content);
  if (field.is_left_to_collect) return leave_to_collect(local.get());
  const OpenValue::Source source = value_->adopt(field.claim, local);
  if (source == OpenValue::Source::kOtherWrite) {
    value_->mark_last_gain(OpenClaims::Change::kMove);
    value_->note_gained_through(local);
  }
  if (source == OpenValue::Source::kNone) {
    if (!try_claim_for_copy(field)) throw copy_error();
    value_->note_gain(field.claim);
  }
  if (source == OpenValue::Source::kNone || value_->has_gained(field.claim.id)) {
    value_->prepare_to_hold(field.claim.id);
  }
}

void ValueChange::check(const AnyOwningField& field) const {
  check_can_adopt(*field.content, field.claim.sharing, *value_->lock());
}

void ValueChange::check_may_disown() const {
  const auto locked = value_->lock();
  value_->check_may_disown();
}

void ValueChange::is_changed_in(std::span<const char> bytes) {
  const auto locked = value_->lock();
  value_->set_bytes(bytes);
}

// It writes to the field only if the guard's holder has, since the object may otherwise be clean.
void ValueChange::adopt_in_place(const AnyOwningField& field) noexcept {
  const runtime::ErrorsUnheard by_the_caller;
  std::optional<containers::KeptName> name;
  std::shared_ptr<LocalClaim> local;
  const auto locked = value_->lock();
  if (may_have_claim(*field.content)) {
    name.emplace(field.claim.id);
    value_->note_if_wrapped(field);
    try {
      take_inheritance(field, OpenClaims::Change::kMoveInPlace);
    } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): it is then a mere copy.
    }
    local = containers::detach_local_claim(*field.content);
  }
  const auto clear = [&] {  // It would dangle.
    if (field.claim.sharing == Sharing::kShared && !local)
      report_of_guard(NotFound("a copy of an owning field became null, since its object is freed"));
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
    if (source == OpenValue::Source::kNone) keep_for_copy(field);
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
