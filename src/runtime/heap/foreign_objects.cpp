#include "runtime/heap/foreign_objects.hpp"

#include <string.h>  // NOLINT(modernize-deprecated-headers)

#include <algorithm>
#include <ranges>
#include <string_view>

#include "base/check.hpp"
#include "base/pause_point.hpp"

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

bool names_heap(std::string_view bytes, protocol::HeapId heap) {
  return bytes.size() >= sizeof heap &&
         memmem(bytes.data(), bytes.size(), &heap, sizeof heap) != nullptr;
}

}  // namespace

ForeignObjects::ForeignObjects(protocol::HeapId heap, Outbox& outbox)
    : outbox_(outbox), process_(per_process<Process>()), own_(join(heap)) {}

ForeignObjects::~ForeignObjects() {
  if (mark_.is_inherited()) return;
  leave();
  own_.is_taken = false;
}

ForeignObjects::Member& ForeignObjects::join(protocol::HeapId heap) {
  const std::lock_guard lock(process_.mutex);
  Member* member = process_.first;
  while (member != nullptr && member->is_taken) member = member->next;
  if (member == nullptr) {
    member = new Member;
    member->next = process_.first;
    process_.first = member;
  }
  member->is_taken = true;
  member->heap = heap;
  member->made = outbox_.saved_ticket();
  member->saved = outbox_.saved_ticket();
  member->outbox = &outbox_;
  member->awaited.reset();
  return *member;
}

void ForeignObjects::leave() {
  const std::lock_guard lock(process_.mutex);
  own_.outbox = nullptr;
  own_.heap = 0;
  for (Member* member = process_.first; member != nullptr; member = member->next) {
    std::erase_if(member->waits, [this](const Wait& wait) { return wait.maker == &own_; });
  }
  own_.waits.clear();
}

void ForeignObjects::note_new_object() { raise_ticket(own_.made, outbox_.used_ticket()); }

void ForeignObjects::note_progress() {
  const Ticket saved = outbox_.has_failed() ? own_.made.load() : outbox_.saved_ticket();
  if (own_.saved == saved) return;
  raise_ticket(own_.made, saved);
  own_.saved = saved;
}

void ForeignObjects::look_through(std::span<const Outbox::Copy> copies) {
  for (Member* other = process_.first; other != nullptr; other = other->next) {
    if (other == &own_) continue;
    const Ticket made = other->made;
    const protocol::HeapId heap = other->heap;
    if (heap == 0 || !is_older_ticket(other->saved, made)) continue;
    const auto may_point_there = [heap](const Outbox::Copy& copy) {
      return names_heap(copy.entry->key(), heap) || names_heap(copy.content().value, heap);
    };
    if (may_hide_pointers_ || std::ranges::any_of(copies, may_point_there)) wait_for(*other);
  }
}

// The copy then joins the open batch or a later one, and batches are sent in order.
void ForeignObjects::wait_for(Member& maker) {
  const std::lock_guard lock(process_.mutex);
  if (own_.outbox == nullptr || maker.outbox == nullptr) return;
  const Ticket made = maker.made;
  const auto newest_first = std::views::reverse(own_.waits);
  const auto last = std::ranges::find(newest_first, &maker, &Wait::maker);
  const bool has_last = last != newest_first.end();
  if (maker.outbox->is_saved(made) || (has_last && last->makers_batch == made)) return;
  if (own_.awaited == outbox_.open_ticket()) outbox_.seal();
  const Ticket batch = outbox_.open_ticket();
  FARHEAP_CHECK(own_.awaited != batch);
  maker.awaited = made;
  if (has_last && last->batch == batch) {
    last->makers_batch = made;
  } else {
    own_.waits.push_back({batch, &maker, made});
  }
  has_waits_ = true;
}

bool ForeignObjects::may_send(Ticket batch) {
  if (!has_waits_) return true;
  const std::lock_guard lock(process_.mutex);
  while (!own_.waits.empty() && !is_older_ticket(batch, own_.waits.front().batch)) {
    const Wait& wait = own_.waits.front();
    Outbox& other = *wait.maker->outbox;
    if (!other.is_saved(wait.makers_batch) && !other.has_failed()) {
      if (other.open_ticket() == wait.makers_batch) other.seal();
      pause_point("outbox.awaits_other_heap");
      return false;
    }
    own_.waits.pop_front();
  }
  has_waits_ = !own_.waits.empty();
  return true;
}

}  // namespace farheap::runtime
