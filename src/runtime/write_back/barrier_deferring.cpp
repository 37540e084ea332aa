// How a barrier shortens its list of erasures while a plain free is too young to be saved.
//
// Once the earlier writes are saved, erasures may go in any order, but for two rules. What can be
// reached from a freed object stays while that does, since the program may still have a stored
// pointer to it. And `released_last_` follows all others. So objects wait as `DeferredFrees`, and
// the rest can go, unless an object's owning fields may need their marks.
#include <algorithm>
#include <utility>

#include "farheap/codec.hpp"
#include "runtime/tasks/scheduler.hpp"
#include "runtime/write_back/barrier.hpp"

namespace farheap::runtime {
namespace {

bool any_with_owned(const std::deque<ObjectList>& erasures) {
  return std::ranges::any_of(erasures, [](const ObjectList& list) {
    return std::ranges::any_of(list.objects(), [](const ListedObject& erasure) {
      return erasure.free == PlainFree::kWithOwned;
    });
  });
}

}  // namespace

std::int64_t Barrier::shorten(std::deque<ObjectList>& young, ObjectList& going) {
  const bool others_may_go =
      !deferred_.any_with_owned() && !any_with_owned(young) && !any_with_owned(set_aside_);
  std::size_t seen = 0;
  std::size_t kept = 0;
  const auto sift = [&](ObjectList& list, DeferredFrees::Age age) {
    for (std::size_t left = list.objects().size(); left != 0; --left) {
      if (++seen % kEntriesPerTurn == 0) yield();
      ListedObject erasure = list.pop();
      const bool is_object = host_.is_of_objects(*erasure.container);
      if (is_object && try_defer(erasure, age)) continue;
      const bool goes = others_may_go && !is_object && erasure.container != released_last_;
      (goes ? going : list).push(std::move(erasure));
    }
    kept += list.objects().size();
  };
  for (ObjectList& list : set_aside_) sift(list, DeferredFrees::Age::kSetAside);
  for (ObjectList& list : young) sift(list, DeferredFrees::Age::kYoung);
  return static_cast<std::int64_t>(kept * sizeof(ListedObject)) + deferred_.bytes();
}

// Their container counts all that are deferred as one held erasure.
bool Barrier::try_defer(const ListedObject& erasure, DeferredFrees::Age age) {
  if (erasure.key.size() != sizeof(std::uint64_t)) return false;
  bool is_deferred = false;
  try_drop_erasure(erasure, [&] {
    deferred_.add(age, Stored<std::uint64_t>::load(erasure.key), erasure.free);
    is_deferred = true;
  });
  if (is_deferred && std::exchange(deferred_from_, erasure.container) != nullptr)
    erasure.container->on_erasure_released();
  return is_deferred;
}

void Barrier::check_deferred_may_go(DeferredFrees::Age age) {
  if (!deferred_.any_with_owned() || !host_.must_keep_any()) return;
  deferred_.for_each(age, [this](std::uint64_t number, PlainFree kind) {
    if (kind == PlainFree::kWithOwned && host_.must_keep(number)) host_.refuse_free();
  });
}

// A few at a time, they become erasures with entries again.
void Barrier::release_deferred(DeferredFrees::Age age, ObjectList& batch) {
  if (!deferred_.any(age)) return;
  const auto release_batch = [&] {
    drop_those_to_keep(batch);
    save_listed(batch, State::kHeld);
  };
  deferred_.for_each(age, [&](std::uint64_t number, PlainFree kind) {
    ListedObject erasure{deferred_from_,
                         std::string(reinterpret_cast<const char*>(&number), sizeof number),
                         held_.next_serial(0), kind};
    if (deferred_.contains(erasure.key) && host_.try_hold_again(erasure))
      batch.push(std::move(erasure));
    if (batch.objects().size() == kEntriesPerTurn) release_batch();
  });
  release_batch();
  wait_until_saved();
  deferred_.clear(age);
  if (!deferred_.any()) std::exchange(deferred_from_, nullptr)->on_erasure_released();
}

}  // namespace farheap::runtime
