// How a group makes its changes. Whatever can fail or wait comes first.
#include <absl/cleanup/cleanup.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "base/check.hpp"
#include "base/pause_point.hpp"
#include "farheap/codec.hpp"
#include "protocol/safety_rules.hpp"
#include "runtime/catalog/catalog.hpp"
#include "runtime/groups/open_group.hpp"
#include "runtime/interface/headroom.hpp"
#include "runtime/interface/open_heap.hpp"

namespace farheap::runtime {
namespace {

bool changes_size(const Member& member) {
  return member.change == Member::Change::kPut &&
         !(member.pin.exists() && member.pin.view().size() == member.value.size());
}

}  // namespace

struct OpenGroup::MirrorRoom {
  std::vector<Mirrors::Cost> paid;
  std::size_t journal_bytes = 0;
};

bool OpenGroup::try_admit() {
  may_wait_for_pool_ = false;
  is_admitted_ =
      is_admitted_ || !heap_.catalog().groups().is_started() || heap_.has_room_for_group();
  return is_admitted_;
}

void OpenGroup::commit() {
  for (Member& member : members_) {
    if (member.pin.is_held()) member.space->end_guard(member.pin);
  }
  if (lacks_pins_) pin_all();
  if (!heap_.catalog().groups().is_started()) [[unlikely]]
    wait_unpinned([this] { heap_.catalog().groups().start(); });
  // Once admitted, always admitted, or a group that waits could be overtaken for ever.
  if (!std::exchange(is_admitted_, true) && !heap_.has_room_for_group()) [[unlikely]] {
    wait_unpinned([this] { members_.begin()->space->wait_for_group_room(); });
  }
  const bool holds_frees = must_hold_frees();
  MirrorRoom mirrors;
  const absl::Cleanup refund = [&] {
    for (const auto [hash, bytes] : mirrors.paid)
      heap_.catalog().mirrors().space().refund(hash, bytes);
  };
  gather_mirror_room(mirrors);
  Headrooms headrooms;
  gather_headroom(headrooms);
  const JournalRoom::Admission admission =
      gather_journal_room(headrooms, changed_bytes_ + mirrors.journal_bytes);
  if (holds_frees) list_held_frees();
  enter_gates();
  const absl::Cleanup leave = [this] { leave_gates(used_spaces_.size()); };
  if (is_outdated() || !std::ranges::all_of(conditions_, [](const auto& holds) { return holds(); }))
    restart();
  if (heap_.change_watches().any()) [[unlikely]]
    announce_changes();
  if (heap_.catalog().groups().queries().any()) [[unlikely]]
    keep_old_values();
  caller_.set_applies_group(true);  // Until its pins have ended.
  apply(headrooms);
  // Only now, since a wait for other credit may settle deposits.
  for (const auto [hash, bytes] : std::exchange(mirrors.paid, {}))
    heap_.note_deposit(heap_.shard_of(hash), bytes);
  run_actions(/*committed=*/true);
}

// A tree's root has whole mirrors once it has children, and they go through the journal too.
void OpenGroup::gather_mirror_room(MirrorRoom& room) {
  for (const Member& member : members_) {
    if (member.change != Member::Change::kPut || !member.space->has_mirrors(member.key)) continue;
    const auto mirrored_bytes = [&](std::string_view value) {
      return member.space->mirrored()->is_mere_data(value) ? 0 : value.size();
    };
    const Mirrors& mirrors = heap_.catalog().mirrors();
    const std::size_t new_bytes = mirrored_bytes({member.value.data(), member.value.size()});
    room.journal_bytes += new_bytes * mirrors.format().count();
    if (is_unpaid(member)) continue;
    for (const Mirrors::Cost cost : mirrors.costs_of_growth(
             *member.space, member.key, mirrored_bytes(member.pin.view()), new_bytes)) {
      if (!mirrors.space().try_charge(cost.hash, cost.bytes)) {
        wait_unpinned([&] { mirrors.space().charge(cost.hash, cost.bytes); });
      }
      room.paid.push_back(cost);
    }
  }
}

JournalRoom::Admission OpenGroup::gather_journal_room(Headrooms& headrooms, std::size_t bytes) {
  JournalRoom& room = heap_.journal_room();
  std::optional<JournalRoom::Admission> admission = room.try_admit(bytes);
  if (!admission) [[unlikely]] {
    wait_unpinned([&] { admission.emplace(room.admit(bytes, may_wait_for_pool_)); });
    gather_headroom(headrooms);
  }
  return *std::move(admission);
}

// It waits in no gate, since whoever closes one waits for those inside.
void OpenGroup::enter_gates() {
  for (std::size_t entered = 0; entered < used_spaces_.size();) {
    Space& space = *used_spaces_[entered].space;
    if (space.try_begin_changes()) {
      ++entered;
      continue;
    }
    leave_gates(std::exchange(entered, 0));
    space.wait_to_begin_changes();
  }
}

void OpenGroup::leave_gates(std::size_t count) {
  for (std::size_t i = 0; i < count; ++i) used_spaces_[i].space->end_changes();
}

bool OpenGroup::is_free(const Member& member) const {
  return member.change == Member::Change::kErase && member.space == &heap_.catalog().objects() &&
         member.key.size() == sizeof(std::uint64_t) && member.pin.exists();
}

bool OpenGroup::must_hold_frees() {
  return std::ranges::any_of(members_, [this](const Member& member) { return is_free(member); }) &&
         (is_under_write_guard_ || heap_.has_unsaved_plain_writes());
}

void OpenGroup::list_held_frees() {
  for (Member& member : members_) {
    if (!is_free(member)) continue;
    Collector& collector = heap_.catalog().collector();
    held_frees_.push_back(
        {&member, may_note_frees_ ? collector.pin_freed_note(member.key) : std::nullopt});
    member.change = Member::Change::kNone;
  }
}

// The barrier takes these for the group's own, and not for plain writes.
void OpenGroup::hold_frees() {
  caller_.set_group(this);
  for (HeldFree& free : held_frees_) {
    if (is_under_write_guard_)
      heap_.note_plain_free(Stored<std::uint64_t>::load(free.object->key), PlainFree::kAlone);
    free.object->space->erase_last(free.object->pin);
    if (free.note) unwrap(*free.note).erase_last(*free.note);
  }
  caller_.set_group(nullptr);
}

// On return every changed member is pinned, and each that changes size has a headroom, in order.
void OpenGroup::gather_headroom(Headrooms& headrooms) {
  const auto lacking = [&]() -> Headroom* {
    auto previous = headrooms.before_begin();
    for (Member& member : members_) {
      member.change == Member::Change::kNone ? member.space->check_open()
                                             : member.space->check_writable(member.key);
      if (member.change == Member::Change::kErase && member.pin.is_held()) {
        member.space->check_no_reader(member.pin);
      }
      if (member.change != Member::Change::kPut) continue;
      if (!member.pin.is_held()) {
        FARHEAP_CHECK(member.is_new);
        member.pin = member.space->overwrite(member.key, std::nullopt, Access::kNormal);
      }
      const auto next = std::next(previous);
      const bool has_own =
          next != headrooms.end() && &next->space() == member.space && next->key() == member.key;
      if (!changes_size(member)) {
        if (has_own) headrooms.erase_after(previous);
        continue;
      }
      previous = has_own ? next
                         : headrooms.emplace_after(previous, *member.space, member.key,
                                                   member.value.size());
      if (!member.space->try_prepare_resize(member.pin, *previous, is_unpaid(member))) {
        return &*previous;
      }
    }
    return nullptr;
  };
  while (Headroom* headroom = lacking()) wait_unpinned([&] { headroom->wait(); });
}

// To readers that hold no pins, this is the instant at which the group happens.
void OpenGroup::announce_changes() {
  std::vector<LockedObject> changing;
  const auto add = [&](const Member& member) {
    changing.push_back({member.space, member.key, member.stored()});
  };
  for (const Member& member : members_) {
    if (member.change != Member::Change::kNone) add(member);
  }
  for (const HeldFree& free : held_frees_) add(*free.object);
  if (!heap_.change_watches().try_note_changes(changing, plain_.watch.get())) restart();
}

void OpenGroup::keep_old_values() {
  heap_.catalog().groups().queries().for_each([this](OldValues& old_values) {
    for (const Member& member : members_) {
      if (member.change != Member::Change::kNone)
        old_values.keep(*member.space, member.key, member.stored());
    }
  });
}

void OpenGroup::apply(Headrooms& headrooms) {
  absl::InlinedVector<WritePin*, 8> changed;
  auto headroom = headrooms.begin();
  for (Member& member : members_) {
    if (member.change == Member::Change::kNone || !member.pin.is_held()) continue;
    const std::string_view value(member.value.data(), member.value.size());
    if (member.change == Member::Change::kErase) {
      if (!member.pin.exists()) continue;
      member.space->erase(member.pin);
    } else if (changes_size(member)) {
      const bool resized =
          member.space->try_resize(member.pin, *headroom++, value, is_unpaid(member));
      FARHEAP_CHECK(resized);
    } else {
      value.copy(member.pin.bytes().data(), value.size());
    }
    changed.push_back(&member.pin);
    pause_point("group.applied_one");
  }
  for (auto& [object, note] : held_frees_) {
    if (note && heap_.catalog().collector().try_write_freed_note(*note, object->key)) {
      changed.push_back(&*note);
    }
  }
  if (protocol::needs_journal(changed.size())) heap_.save_together(changed);
  if (lowest_new_number_) heap_.note_new_objects(*lowest_new_number_);
  if (has_held_frees()) hold_frees();
}

}  // namespace farheap::runtime
