#include "runtime/heap/foreign_objects.hpp"

#include <fmt/core.h>
#include <string.h>  // NOLINT(modernize-deprecated-headers)

#include <algorithm>
#include <cstring>
#include <ranges>
#include <string_view>
#include <utility>

#include "base/check.hpp"
#include "base/pause_point.hpp"
#include "farheap/errors.hpp"

namespace farheap::runtime {
namespace {

// Tickets wrap, but those that are compared here lie close together.
bool is_older_ticket(Ticket one, Ticket other) {
  return static_cast<std::int32_t>(one - other) < 0;
}

void raise_ticket(std::atomic<Ticket>& newest, Ticket ticket) {
  Ticket seen = newest;
  while (is_older_ticket(seen, ticket) && !newest.compare_exchange_weak(seen, ticket)) {
  }
}

// A pointer is its heap's ID, and then its object's number.
template <class Visit>
void for_each_number_named(std::string_view bytes, protocol::HeapId heap, Visit visit) {
  std::uint64_t number = 0;
  while (bytes.size() >= sizeof heap + sizeof number) {
    const auto* found = static_cast<const char*>(
        memmem(bytes.data(), bytes.size() - sizeof number, &heap, sizeof heap));
    if (found == nullptr) return;
    bytes.remove_prefix(static_cast<std::size_t>(found - bytes.data()) + sizeof heap);
    std::memcpy(&number, bytes.data(), sizeof number);
    visit(number);
  }
}

}  // namespace

ForeignObjects::ForeignObjects(protocol::HeapId heap, std::string name, Outbox& outbox, Ports ports)
    : heap_(heap),
      name_(std::move(name)),
      outbox_(outbox),
      ports_(std::move(ports)),
      process_(per_process<Process>()) {
  const std::lock_guard lock(process_.mutex);
  for (const Member* member = process_.first; member != nullptr; member = member->next) {
    const ForeignObjects* other = member->owner;
    if (other != nullptr && other->own_loss_ && !other->ports_.has_told())
      learn_of(*other->own_loss_);
  }
  own_ = &take_member();
}

ForeignObjects::~ForeignObjects() {
  if (mark_.is_inherited()) return;
  leave(/*is_destroyed=*/true);
  own_->is_taken = false;
}

ForeignObjects::Member& ForeignObjects::take_member() {
  Member* member = process_.first;
  while (member != nullptr && member->is_taken) member = member->next;
  if (member == nullptr) {
    member = new Member;
    member->next = process_.first;
    process_.first = member;
  }
  member->is_taken = true;
  member->heap = heap_;
  member->made = outbox_.saved_ticket();
  member->saved = outbox_.saved_ticket();
  member->owner = this;
  return *member;
}

void ForeignObjects::leave(bool is_destroyed) {
  const std::lock_guard lock(process_.mutex);
  if (own_->owner == nullptr) return;
  if (is_destroyed) unsaved_.clear();
  tell_others_of_failure();
  own_->owner = nullptr;
  waits_.clear();
}

// A lower number of a later batch covers these too, since that batch is saved no sooner.
void ForeignObjects::note_new_objects(std::uint64_t lowest_number) {
  const Ticket batch = outbox_.used_ticket();
  if (own_->made == batch && own_->lowest_number <= lowest_number && !outbox_.has_failed()) return;
  const std::lock_guard lock(process_.mutex);
  if (own_->owner == nullptr) return;
  list_new_objects(batch, lowest_number);
  if (outbox_.has_failed()) tell_others_of_failure();
}

void ForeignObjects::list_new_objects(Ticket batch, std::uint64_t lowest_number) {
  if (unsaved_.empty() || outbox_.is_saved(unsaved_.back().batch)) {
    unsaved_.assign(1, {batch, lowest_number});
  } else if (is_older_ticket(unsaved_.back().batch, batch)) {
    unsaved_.push_back({batch, lowest_number});
  } else {
    unsaved_.back().lowest_number = std::min(unsaved_.back().lowest_number, lowest_number);
  }
  while (unsaved_.size() > 1 && outbox_.is_saved(unsaved_.front().batch)) unsaved_.pop_front();
  own_->lowest_number = unsaved_.back().lowest_number;
  raise_ticket(own_->made, batch);
}

void ForeignObjects::note_progress() {
  if (due_error_) ports_.fence(std::exchange(due_error_, nullptr));
  if (outbox_.has_failed()) {
    if (has_told_others_) return;
    const std::lock_guard lock(process_.mutex);
    return tell_others_of_failure();
  }
  const Ticket saved = outbox_.saved_ticket();
  if (own_->saved == saved) return;
  raise_ticket(own_->made, saved);
  own_->saved = saved;
}

void ForeignObjects::tell_others_of_failure() {
  std::erase_if(unsaved_, [this](const NewObjects& made) { return outbox_.is_saved(made.batch); });
  if (!unsaved_.empty()) {
    own_loss_ =
        Loss{heap_, name_, std::ranges::min(unsaved_, {}, &NewObjects::lowest_number).lowest_number,
             ports_.next_id() - 1};
  }
  for (const Member* member = process_.first; member != nullptr; member = member->next) {
    ForeignObjects* other = member->owner;
    if (other == nullptr) continue;
    if (!unsaved_.empty()) other->learn_of(*own_loss_);
    std::erase_if(other->waits_, [&](const Wait& wait) {
      if (wait.maker != own_) return false;
      if (!unsaved_.empty() && !outbox_.is_saved(wait.makers_batch) &&
          wait.highest_number >= own_loss_->lowest_number) {
        other->refuse(wait.batch, *own_loss_);
      }
      return true;
    });
  }
  has_told_others_ = true;
  own_->heap = 0;  // Last, so that a copier who passes this heap by finds its loss.
}

void ForeignObjects::learn_of(const Loss& loss) {
  if (loss.heap == heap_) return;
  losses_.emplace_back(loss).earlier = latest_loss_;
  latest_loss_ = &losses_.back();
}

void ForeignObjects::refuse(Ticket batch, const Loss& loss) {
  if (refusal_ && !is_older_ticket(batch, refusal_->batch)) return;
  refusal_ = Refusal{
      batch,
      std::make_exception_ptr(Fenced(fmt::format(
          "heap \"{}\" saves nothing more, since it may point to new objects that heap \"{}\" "
          "lost when that was taken over or closed; close both, open them again, and repeat "
          "what was not flushed",
          name_, loss.heap_name)))};
  has_waits_ = true;
}

std::optional<std::uint64_t> ForeignObjects::highest_named(std::span<const Outbox::Copy> copies,
                                                           protocol::HeapId heap,
                                                           std::uint64_t most) const {
  if (may_hide_pointers_) return most;
  std::optional<std::uint64_t> highest;
  const auto note = [&](std::uint64_t number) {
    if (number <= most) highest = std::max(highest.value_or(0), number);
  };
  for (const Outbox::Copy& copy : copies) {
    for_each_number_named(copy.entry->key(), heap, note);
    for_each_number_named(copy.content().value, heap, note);
  }
  return highest;
}

// A copy then joins the open batch or a later one, and batches are sent in order.
void ForeignObjects::look_through(std::span<const Outbox::Copy> copies) {
  for (Member* other = process_.first; other != nullptr; other = other->next) {
    if (other == own_) continue;
    const Ticket made = other->made;
    const protocol::HeapId heap = other->heap;
    if (heap == 0 || heap == heap_ || !is_older_ticket(other->saved, made)) continue;
    if (const auto highest = highest_named(copies, heap, UINT64_MAX)) wait_for(*other, *highest);
  }
  for (const Loss* loss = latest_loss_; loss != nullptr; loss = loss->earlier) {
    const auto highest = highest_named(copies, loss->heap, loss->highest_number);
    if (!highest || *highest < loss->lowest_number) continue;
    const std::lock_guard lock(process_.mutex);
    refuse(outbox_.open_ticket(), *loss);
  }
}

void ForeignObjects::wait_for(Member& maker, std::uint64_t highest_number) {
  const std::lock_guard lock(process_.mutex);
  if (own_->owner == nullptr || maker.heap == 0) return;
  const Ticket made = maker.made;
  if (maker.owner->outbox_.is_saved(made)) return;
  const auto newest_first = std::views::reverse(waits_);
  const auto last = std::ranges::find(newest_first, &maker, &Wait::maker);
  const bool has_last = last != newest_first.end();
  if (!has_last || last->makers_batch != made) {
    if (awaited_ == outbox_.open_ticket()) outbox_.seal();
    const Ticket batch = outbox_.open_ticket();
    FARHEAP_CHECK(awaited_ != batch);
    maker.owner->awaited_ = made;
    has_waits_ = true;
    if (!has_last || last->batch != batch)
      return waits_.push_back({batch, &maker, made, highest_number});
  }
  last->makers_batch = made;
  last->highest_number = std::max(last->highest_number, highest_number);
}

// A maker that has failed soon says so, and that ends the waits for it.
bool ForeignObjects::may_send(Ticket batch) {
  if (!has_waits_) return true;
  const std::lock_guard lock(process_.mutex);
  if (refusal_ && !is_older_ticket(batch, refusal_->batch)) {
    if (outbox_.is_saved(batch - 1)) due_error_ = refusal_->error;
    return false;
  }
  while (!waits_.empty() && !is_older_ticket(batch, waits_.front().batch)) {
    const Wait& wait = waits_.front();
    Outbox& other = wait.maker->owner->outbox_;
    if (!other.is_saved(wait.makers_batch)) {
      if (other.open_ticket() == wait.makers_batch) other.seal();
      pause_point("outbox.awaits_other_heap");
      return false;
    }
    waits_.pop_front();
  }
  has_waits_ = !waits_.empty() || refusal_.has_value();
  return true;
}

}  // namespace farheap::runtime
