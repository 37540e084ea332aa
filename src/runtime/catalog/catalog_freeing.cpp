// How removed roots and temporaries are freed, with the objects that their values own.
//
// Finding those objects runs the program's `Codec`s, which may throw anything. That never stops the
// container from going: the objects stay in the pool, and the next flush says so.
#include <absl/cleanup/cleanup.h>

#include <utility>

#include "base/pause_point.hpp"
#include "farheap/errors.hpp"
#include "runtime/interface/errors_unheard.hpp"

#include "runtime/catalog/catalog.hpp"
#include "runtime/interface/caller.hpp"
#include "runtime/interface/open_heap.hpp"
#include "runtime/interface/pending.hpp"

namespace farheap::runtime {
namespace {

void reach_pool(OpenHeap& heap, const Space& space) try {
  const Pending<std::uint64_t> counted;
  heap.session().count(space.id(), counted.callback());
  counted.take();
} catch (const DataLost&) {  // NOLINT(bugprone-empty-catch): that is an answer too.
}

}  // namespace

// Its name is gone, as the next flush makes sure. So whatever fails, the next owner frees what is
// left of it, though not the objects that it owns.
void Catalog::free_container(Space& space) noexcept try {
  const ErrorsUnheard by_the_caller;
  owning_stores_.set_refused(space.id(), true);
  const auto close = [this, &space] {
    if (owned_freer(space.id())) leak_owned(space.id(), "the pool was out of reach");
    space.detach();
    space.close();
    owning_stores_.set_refused(space.id(), false);
  };
  absl::Cleanup close_now = close;
  try {
    return empty_container(space);
  } catch (const Unavailable&) {
    if (!owned_freer(space.id())) throw;
  }
  ObjectSpace known = heap_.open_space(space.id(), "");
  pending_frees_.add_temporary(space);
  std::move(close_now).Cancel();
  std::shared_ptr<void> listed(nullptr, [this, close, known = std::move(known)](void*) {
    close();
    pending_frees_.remove_temporary(unwrap(known));
  });
  spawn_chore([this, &space, listed = std::move(listed)]() mutable {
    const std::shared_ptr<void> until_done = std::move(listed);
    outlast_outages([&] { empty_container(space); });
  });
} catch (...) {  // NOLINT(bugprone-empty-catch)
}

void Catalog::empty_container(Space& space) {
  heap_.wait_for_pool([&] { return !owning_stores_.has_any(space.id()); });
  heap_.save_all();
  pause_point("root.freeing");
  space.set_remover(&Caller::current());
  const absl::Cleanup leave = [&] { space.set_remover(nullptr); };
  space.begin_ending();
  free_owned_or_leak(space.id(), space);
  pause_point("root.freed_owned");
  space.detach();
  space.clear_for_good();
  pause_point("root.emptied");
  layouts_.erase(space.id());
  unmark(space.id());
}

void Catalog::before_freeing(std::uint64_t id, FreeOwned free_owned) {
  const std::lock_guard lock(mutex_);
  owned_freers_.insert_or_assign(id, std::move(free_owned));
}

Catalog::FreeOwned Catalog::owned_freer(std::uint64_t id) {
  const std::lock_guard lock(mutex_);
  const auto found = owned_freers_.find(id);
  return found == owned_freers_.end() ? nullptr : found->second;
}

void Catalog::free_owned(std::uint64_t id, Space& space) {
  if (const auto free = owned_freer(id)) free(space.unowned_handle());
  forget_owned(id);
}

void Catalog::free_owned_or_leak(std::uint64_t id, Space& space) {
  try {
    free_owned(id, space);
  } catch (const Unavailable&) {
    throw;
  } catch (const DataLost&) {
    forget_owned(id);
  } catch (...) {
    if (stopped_) throw;
    leak_owned(id, what_is_thrown());
  }
}

void Catalog::leak_owned(std::uint64_t id, std::string_view cause) {
  pending_frees_.note_failure(
      {heap_.id(), id},
      std::string("it is a root or a temporary whose values could not be read: ").append(cause));
  forget_owned(id);
}

void Catalog::forget_owned(std::uint64_t id) {
  const std::lock_guard lock(mutex_);
  owned_freers_.erase(id);
}

ObjectSpace Catalog::make_temporary() {
  objects_.check_open();
  if (lender_) return lender_->lend_temporary();
  Space* space = recycler_.take();
  const auto add = [&] {
    const std::uint64_t id = garbage_.new_id();
    mark_as_garbage(id, "");
    space = &heap_.temporary_space(id);
  };
  if (space == nullptr) {
    GroupHooks* const group = Caller::current().group();
    group != nullptr ? group->step_out(add) : add();
  }
  space->note_empty();
  // The space's weak pointer outlasts the handles, and with it this deleter.
  std::shared_ptr<Space> handle(space, [heap = heap_.shared_from_this()](Space* released) mutable {
    std::exchange(heap, nullptr)->catalog().recycle(*released);
  });
  space->note_temporary_handle(handle);
  return ObjectSpace(std::move(handle));
}

void Catalog::recycle(Space& temporary) {
  if (stopped_) return;
  if (const auto attachment = temporary.attachment()) attachment->after_last_handle();
  const bool owns_objects = owned_freer(temporary.id()) != nullptr;
  if (owns_objects) pending_frees_.add_temporary(temporary);
  recycler_.add(temporary, owns_objects);
}

void Catalog::disown_temporary(Space& temporary) {
  temporary.scan_only_used_shards(true);
  const absl::Cleanup counted = [&] {
    temporary.scan_only_used_shards(false);
    pending_frees_.remove_temporary(temporary);
  };
  outlast_outages([&] { free_owned_or_leak(temporary.id(), temporary); });
}

void Catalog::empty_temporary(Space& temporary) {
  temporary.detach();
  outlast_outages([&] {
    temporary.clear_abandoned();
    temporary.save_all();
  });
}

void Catalog::outlast_outages(FunctionRef<void()> work) const {
  for (;; yield()) {
    try {
      return work();
    } catch (const Unavailable&) {
      if (stopped_) throw;
    }
  }
}

std::vector<std::shared_ptr<Space>> Catalog::live_owning_temporaries() {
  std::vector<std::shared_ptr<Space>> owning;
  heap_.for_each_space([&](Space& space) {
    std::shared_ptr<Space> held = space.temporary_handle();
    if (held && owned_freer(held->id())) owning.push_back(std::move(held));
  });
  return owning;
}

void Catalog::finish() {
  collector_.stop_pass();
  is_finishing_ = true;
  const absl::Cleanup stop_waiting = [this] { is_finishing_ = false; };
  heap_.wait_for_pool([this] { return is_idle(); });
  for (const Space* space : recycler_.take_all()) {
    garbage_.erase(ObjectId{heap_.id(), space->id()}.key());
  }
  // With nothing to save, a flush would not notice an outage, and their objects would be left.
  if (!live_owning_temporaries().empty()) reach_pool(heap_, objects_);
}

// The next owner frees the temporaries themselves, but does not know their types. What only
// iterators have kept goes too.
void Catalog::end_live_temporaries() noexcept {
  const ErrorsUnheard by_the_caller;
  const std::vector<std::shared_ptr<Space>> owning = live_owning_temporaries();
  if (owning.empty() && end_names_ == nullptr) return;
  objects_.begin_ending();
  for (const std::shared_ptr<Space>& space : owning) space->begin_ending();
  const auto await_frees = [this] {
    unfinished_clears_.await_all();
    await_pending_frees();
    // A handover is itself a chore.
    if (!Caller::is_on_background_thread()) heap_.wait_for_pool([this] { return is_idle(); });
  };
  try {
    for (const std::shared_ptr<Space>& space : owning) {
      pause_point("temporary.freeing");
      free_owned_or_leak(space->id(), *space);
      await_frees();
    }
    if (const EndNames end_names = end_names_) {
      end_names(heap_.id());
      await_frees();
    }
    heap_.save_all();
  } catch (...) {
    owning.empty() ? pending_frees_.note_failure({}, what_is_thrown())
                   : leak_owned(owning.back()->id(), what_is_thrown());
  }
}

}  // namespace farheap::runtime
