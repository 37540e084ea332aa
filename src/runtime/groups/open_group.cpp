// How a group runs its body, and pins what that uses.
#include "runtime/groups/open_group.hpp"

#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>

#include <algorithm>
#include <cstring>

#include "base/pause_point.hpp"
#include "base/units.hpp"
#include "farheap/codec.hpp"
#include "protocol/write_record.hpp"
#include "runtime/catalog/catalog.hpp"
#include "runtime/interface/abandoned_calls.hpp"
#include "runtime/interface/caller.hpp"
#include "runtime/interface/dropped_writes.hpp"
#include "runtime/interface/open_heap.hpp"

namespace farheap::runtime {
namespace {

// Pinning everything again after each miss takes time in proportion to the square of this.
constexpr std::size_t kMostJuniorMembers = 64;
constexpr int kMostJuniorRestarts = 8;

// Or else eviction could take its objects as fast as a slow link brings them.
constexpr int kMostReleasesForSlowMisses = 8;
constexpr Duration kPlainReadPatience = std::chrono::microseconds(200);

}  // namespace

OpenGroup::OpenGroup(OpenHeap& heap)
    : heap_(heap),
      caller_(Caller::current()),
      seniority_(heap.catalog().groups().seniority(), std::defer_lock) {
  if (caller_.group() != nullptr) {
    throw UsageError("groups do not nest; pass the Group that is open to the code that needs one");
  }
  is_under_write_guard_ = caller_.write_pins() != 0;
  caller_.begin_unpinned_write();
}

OpenGroup::~OpenGroup() {
  for (Space* space : kept_spaces_) space->count_references(-1);
  if (seniority_) seniority_.unlock();
  caller_.end_unpinned_write();
}

void OpenGroup::run(FunctionRef<void()> body) {
  while (!try_once(body)) {
    has_lost_upgrade_ |= plain_.has_upgraded;
    if (plain_.has_unpinned_reads) ++lost_unpinned_reads_;
    plain_ = {};
    members_.clear();
    member_room_.forget_members();
    used_spaces_.clear();
    held_frees_.clear();
    changed_bytes_ = 0;
    has_changes_ = is_overtaken_ = false;
    failure_ = nullptr;
    ++restarts_;
    become_senior_if_due();
    lacks_pins_ = false;
  }
}

bool OpenGroup::try_once(FunctionRef<void()> body) {
  bool committed = false;
  const absl::Cleanup finish = [&] { settle(committed); };
  try {
    caller_.set_group(this);
    is_in_body_ = true;
    body();
    is_in_body_ = false;
    caller_.set_group(nullptr);
    if (is_overtaken_) return false;
    if (failure_) std::rethrow_exception(failure_);
    // A read that kept no pin may have lost its value's objects before it could name them.
    if (plain_.has_unpinned_reads && plain_.has_named_object && is_outdated()) return false;
    if (has_changes_) commit();
  } catch (...) {
    if (!is_overtaken_) throw;
    return false;
  }
  return committed = true;
}

void OpenGroup::settle(bool committed) {
  is_in_body_ = false;
  caller_.set_group(nullptr);
  run_actions(committed);
  for (Member& member : members_) {
    member.pin.reset();
    member.shared.pin.reset();
  }
  shared_pins_ = 0;
  for (HeldFree& free : held_frees_) free.note.reset();
  caller_.set_applies_group(false);
  conditions_.clear();
  when_settled_.clear();
  has_run_actions_ = false;
}

void OpenGroup::run_actions(bool committed) {
  if (std::exchange(has_run_actions_, true)) return;
  for (const auto& action : when_settled_) action(committed);
}

void OpenGroup::restart() {
  is_overtaken_ = true;
  plain_.is_behind = false;
  throw Overtaken{};  // NOLINT(*-exception-baseclass)
}

// The holder may be a group whose body is reading one of this group's objects in the same way.
void OpenGroup::wait_for_holder(FunctionRef<bool()> ready) {
  const bool gives_way =
      !seniority_ && (std::ranges::any_of(members_, &Member::is_held) || body_holds_pins());
  if (!wait_no_later_than(gives_way ? Clock::now() + kPlainReadPatience : Instant::max(), ready)) {
    restart();
  }
}

bool OpenGroup::body_holds_pins() const {
  return is_in_body_ && caller_.read_pins() > outer_read_pins_ + shared_pins_;
}

// Unwinding the body is the only way to release its guards.
void OpenGroup::give_way_if_body_holds_pins() {
  if (!body_holds_pins()) return;
  restarts_ = std::max(restarts_, kMostJuniorRestarts);
  restart();
}

void OpenGroup::step_out(FunctionRef<void()> step) {
  wait_unpinned([&] {
    caller_.end_unpinned_write();
    const absl::Cleanup resume = [this] { caller_.begin_unpinned_write(); };
    step();
  });
}

OpenGroup::UsedSpace& OpenGroup::note_use_of(Space& space) {
  auto* const known = std::ranges::find(used_spaces_, &space, &UsedSpace::space);
  if (known != used_spaces_.end()) return *known;
  if (auto handle = space.temporary_handle()) temporaries_.push_back(std::move(handle));
  return used_spaces_.emplace_back(UsedSpace{&space, space.drop_gate().stamp()});
}

bool OpenGroup::is_cleared() const {
  return std::ranges::any_of(used_spaces_, [](const UsedSpace& used) {
    return !used.space->drop_gate().is_undropped_since(used.stamp);
  });
}

void OpenGroup::check_usable(const Space& space) {
  if (is_overtaken_) [[unlikely]]
    restart();
  if (&space.heap() != &heap_) [[unlikely]]
    throw UsageError("a group can use only the objects of its own heap");
  if (&caller_ != &Caller::current()) [[unlikely]]
    throw UsageError("a group can be used only by the thread or task that runs its body");
  if (lacks_pins_) [[unlikely]]
    pin_all();  // The body has caught the error of a wait.
}

Member& OpenGroup::try_member(Space& space, std::string_view key) {
  check_usable(space);
  if (Member* known = members_.find(space, key)) {
    if (known->is_shared && !plain_.is_reading) [[unlikely]]
      upgrade(*known);
    return *known;
  }
  check_sizes(key, 0);
  note_use_of(space);
  space.check_open();
  Member& added = add_member(space, key);
  added.is_shared = plain_.is_reading && !has_lost_upgrade_;
  const auto try_pin = [&] { return pin(added, /*waits=*/false); };
  lacks_pins_ = true;
  if (try_pin() || (plain_.is_reading && wait_briefly(space, key, try_pin))) {
    lacks_pins_ = awaits_eviction_;
  }
  if (is_outdated()) [[unlikely]]
    restart();
  return added;
}

Member& OpenGroup::add_member(Space& space, std::string_view key) {
  if (member_room_.add_member(key.size())) [[unlikely]]
    awaits_eviction_ = heap_.budget().room() < 0;
  return members_.add(space, key);
}

bool OpenGroup::pin(Member& member, bool waits) {
  Space& space = *member.space;
  if (DroppedWrites::precede({.space = &space, .key = member.key})) [[unlikely]] {
    if (!waits) return false;
    DroppedWrites::await(space, member.key);
  }
  if (member.is_shared) {
    member.shared = space.share(member.key, waits);
    if (member.is_held()) ++shared_pins_;
  } else {
    std::optional<OwnChanges> perhaps_to_read;  // The commit refuses what is frozen.
    if (space.has_frozen_keys()) [[unlikely]]
      perhaps_to_read.emplace();
    member.pin = waits ? space.write(member.key, Access::kNormal) : space.try_write(member.key);
    // The body changes only copies, so an exit may save the object however long that takes.
    if (member.is_held() && is_in_body_) member.pin.become_guard();
  }
  return member.is_held();
}

void OpenGroup::release(Member& member) {
  if (!member.is_held()) return;
  if (member.was_read && !std::exchange(member.was_released, true)) member.seen = member.digest();
  if (member.is_shared) --shared_pins_;
  member.pin.reset();
  member.shared.pin.reset();
}

Member& OpenGroup::member(Space& space, std::string_view key) {
  Member& used = try_member(space, key);
  if (lacks_pins_) [[unlikely]]
    pin_all();
  return used;
}

std::optional<std::string_view> OpenGroup::read(Space& space, std::string_view key) {
  return plain_.is_reading ? read_plainly(space, key) : read_member(space, key);
}

std::optional<std::string_view> OpenGroup::read_member(Space& space, std::string_view key) {
  Member& used = member(space, key);
  used.was_read = used.was_read || used.change == Member::Change::kNone;
  return used.current();
}

std::optional<std::span<char>> OpenGroup::change(Space& space, std::string_view key) {
  Member& used = member(space, key);
  if (used.change == Member::Change::kNone) {
    used.was_read = true;
    if (used.pin.exists()) set_value(used, used.pin.view());
  }
  return used.change == Member::Change::kPut ? std::optional(used.value) : std::nullopt;
}

void OpenGroup::put(Space& space, std::string_view key, std::string_view value, bool unpaid) {
  Member& used = try_member(space, key);
  note_use_of(space).spends_credit |= !unpaid;
  if (!lacks_pins_) return set_value(used, value);
  const std::string kept(value);  // It may lie in an object that the group now lets go of.
  pin_all();
  set_value(used, kept);
}

void OpenGroup::create(Space& space, std::string_view key, std::string_view value, bool unpaid) {
  check_usable(space);
  space.check_open();
  check_sizes(key, value.size());
  note_use_of(space).spends_credit |= !unpaid;
  Member& added = add_member(space, key);
  added.is_new = true;
  set_value(added, value);
}

bool OpenGroup::erase(Space& space, std::string_view key) {
  if (!read(space, key)) return false;
  Member& erased = member(space, key);
  count_change(erased, 0);
  erased.change = Member::Change::kErase;
  has_changes_ = true;
  return true;
}

bool OpenGroup::peek(Space& space, std::string_view key,
                     FunctionRef<void(std::string_view)> visit) {
  if (plain_.is_reading && plain_.is_behind) [[unlikely]] {
    const auto found = read_behind(space, key);
    if (found) visit(*found);
    return found.has_value();
  }
  check_usable(space);
  std::string copy;
  std::optional<ReadPin> pin;
  std::optional<std::string_view> bytes;
  const auto try_pin = [&] { return (pin = space.try_read(key)).has_value(); };
  if (const Member* known = members_.find(space, key)) {
    bytes = known->is_shared ? known->current() : read(space, key);
  } else if (try_pin() || (plain_.is_reading && wait_briefly(space, key, try_pin))) {
    if (*pin) bytes = pin->bytes();
  } else {
    const auto read_waiting = [&] {
      const OutsideBody outside(*this);
      if (const ReadPin found = space.read(key, Access::kNormal)) bytes = copy = found.bytes();
    };
    if (become_senior_if_due()) {
      let_go_if_miss_is_slow(space, key);
      read_waiting();
      pin_all();
    } else {
      wait_unpinned(read_waiting);
    }
  }
  if (is_outdated()) [[unlikely]]
    restart();
  if (bytes) visit(*bytes);
  return bytes.has_value();
}

Catalog& OpenGroup::catalog_with_ids() {
  Catalog& catalog = heap_.catalog();
  check_usable(catalog.objects());
  if (awaits_eviction_) pin_all();
  if (!catalog.has_ids()) wait_unpinned([&] { catalog.new_id(); });
  return catalog;
}

std::uint64_t OpenGroup::new_id() {
  const OutsideBody outside(*this);
  return catalog_with_ids().new_id();
}

ObjectId OpenGroup::make_object(std::string_view bytes) {
  const OutsideBody outside(*this);
  Catalog& catalog = catalog_with_ids();
  const ObjectId id = catalog.new_object_id(bytes);
  create(catalog.objects(), id.key(), bytes);
  lowest_new_number_ = std::min(lowest_new_number_.value_or(id.number), id.number);
  return id;
}

// Under a write guard that wait might never end, so the free is held, and its barrier waits.
// It leaves no note then, since the opening that reads one sees no other heap's pointers.
bool OpenGroup::prepare_to_erase(Space& space, std::string_view key) {
  if (&space != &heap_.catalog().objects()) return true;
  heap_.catalog().check_may_free();
  if (is_under_write_guard_) may_note_frees_ = !heap_.has_other_holders();
  while (!is_under_write_guard_ && !has_saved_unlinks_) {
    const std::function<Unlinks()> unlinks = heap_.save_other_holders();
    const auto has_answer = [&] { return unlinks() != Unlinks::kUnsaved; };
    const auto await = [&] {
      heap_.wait_for_pool(has_answer);
      has_saved_unlinks_ = unlinks() == Unlinks::kSaved;
    };
    has_answer() ? await() : step_out(await);
  }
  return !heap_.must_keep(Stored<std::uint64_t>::load(key));
}

void OpenGroup::count_change(Member& member, std::size_t value_bytes) {
  const std::size_t bytes = protocol::WriteRecord::kHeaderBytes + member.key.size() + value_bytes;
  const std::size_t total = changed_bytes_ + bytes - member.counted_bytes;
  const std::size_t most = heap_.catalog().groups().most_bytes();
  if (total > most && total > changed_bytes_) [[unlikely]] {
    throw InvalidArgument(fmt::format(
        "a group may write {} at most, which is the lesser of {} and an eighth of the budget; "
        "split it up",
        format_bytes(most), format_bytes(GroupJournal::kMostJournalBytes)));
  }
  changed_bytes_ = total;
  member.counted_bytes = bytes;
}

// Copies last until the group ends, so one that is outgrown is followed by one of twice its size.
void OpenGroup::set_value(Member& member, std::string_view value) {
  count_change(member, value.size());
  if (member.room.data() == nullptr || member.room.size() < value.size()) {
    member.room = members_.allocate(std::max(value.size(), 2 * member.room.size()));
  }
  member.value = member.room.first(value.size());
  if (!value.empty()) std::memmove(member.value.data(), value.data(), value.size());
  member.change = Member::Change::kPut;
  has_changes_ = true;
}

bool OpenGroup::become_senior_if_due() {
  const bool is_due = members_.size() > kMostJuniorMembers || restarts_ >= kMostJuniorRestarts;
  if (is_due && !AbandonedCalls::try_lock(seniority_)) {
    give_way_if_body_holds_pins();
    release_all();
    wait_until([this] { return AbandonedCalls::try_lock(seniority_); });
  }
  return seniority_.owns_lock();
}

void OpenGroup::keep_known(Space& space) {
  if (std::ranges::find(kept_spaces_, &space) != kept_spaces_.end()) return;
  kept_spaces_.push_back(&space);
  space.count_references(1);
}

void OpenGroup::release_all() {
  lacks_pins_ = true;
  for (Member& member : members_) {
    keep_known(*member.space);
    if (plain_.is_reading && member.was_read) watch().add_read(member.space->hash(member.key));
    release(member);
  }
  pause_point("group.released");
}

bool OpenGroup::let_go_if_miss_is_slow(Space& space, std::string_view key) {
  if (space.is_local(key)) return false;
  space.await_local(key, Clock::now() + kLongestHeldMiss);
  if (space.is_local(key)) return false;
  release_all();
  return true;
}

// A junior waits for one object with no other pinned, and then tries the rest without waiting.
void OpenGroup::pin_all() {
  const OutsideBody outside(*this);
  if (std::exchange(awaits_eviction_, false)) [[unlikely]] {
    release_all();
    heap_.catalog().objects().unowned_handle().reserve_local(0);
  }
  become_senior_if_due();
  std::size_t waits = 0;
  int slow_misses = 0;
  for (Member* member = members_.begin(); member != members_.end();) {
    if (member->is_held() || member->is_new) {
      ++member;
      continue;
    }
    bool lets_go = !pin(*member, /*waits=*/false) && !seniority_;
    if (lets_go) {
      give_way_if_body_holds_pins();
      release_all();
      if (++waits > members_.size()) ++restarts_;
      become_senior_if_due();
    } else if (!member->is_held() && slow_misses < kMostReleasesForSlowMisses) {
      lets_go = let_go_if_miss_is_slow(*member->space, member->key);
      if (lets_go) ++slow_misses;
    }
    if (!member->is_held()) pin(*member, /*waits=*/true);
    if (member->was_released && member->digest() != member->seen) restart();
    if (lets_go) member = members_.begin();
  }
  lacks_pins_ = false;
  if (is_outdated()) restart();
}

void OpenGroup::wait_unpinned(FunctionRef<void()> step) {
  release_all();
  if (seniority_) seniority_.unlock();
  {
    const OutsideBody outside(*this);
    step();
  }
  pin_all();
}

}  // namespace farheap::runtime
