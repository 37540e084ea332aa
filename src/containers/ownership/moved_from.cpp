#include "containers/ownership/moved_from.hpp"

#include <algorithm>
#include <functional>
#include <mutex>

#include "base/fork.hpp"

namespace farheap::containers {

namespace {

// A `UniquePtr` may have become a `SharedPtr` on its way.
bool may_have_come_from(detail::MoveSource kind, detail::Sharing sharing) {
  using enum detail::MoveSource;
  return kind == kUniquePtr || (kind == kUniqueField) == (sharing != detail::Sharing::kShared);
}

/// How likely it is that a field came from a source, in rising order.
enum class Fit : std::uint8_t { kNone, kPossible, kAlike, kPointer, kCertain };

// A value may have many fields on a shared object. One that holds no claim, as its old ones do not,
// must not use up a source that held one.
Fit fit_of(const MovedFrom::Source& source, detail::Sharing sharing, const LocalClaim* local) {
  const bool is_held = local != nullptr && local->state() == LocalClaim::State::kHeld;
  const bool is_pointer = source.take_back.call != nullptr;
  if (!may_have_come_from(source.kind, sharing) || (is_pointer && !is_held)) return Fit::kNone;
  if (sharing != detail::Sharing::kShared) return Fit::kCertain;
  if (is_pointer) return Fit::kPointer;
  if (local != nullptr && local == source.origin) return Fit::kCertain;
  if (is_held == source.held_claim) return Fit::kAlike;
  return is_held ? Fit::kPossible : Fit::kNone;
}

}  // namespace

MovedFrom::Source MovedFrom::Source::of_field(ObjectId& field, detail::Sharing sharing,
                                              bool is_swapped) {
  using enum detail::MoveSource;
  const LocalField local = find_local_field(field).value_or(LocalField{nullptr, FieldAge::now()});
  return {.content = &field,
          .kind = sharing == detail::Sharing::kShared ? kSharedField : kUniqueField,
          .is_swapped = is_swapped,
          .origin = local.claim.get(),
          .held_claim = local.holds_claim(),
          .age = local.age};
}

MovedFrom::Update MovedFrom::begin(const Update* around) {
  const std::uint64_t now = ++time_;
  return {around != nullptr ? around->outermost : now, now};
}

void MovedFrom::end(const Update& update) {
  if (update.start != update.outermost) return;
  const std::lock_guard lock(lock_);
  auto at = sources_.lower_bound({update.outermost, ObjectId(), 0});
  while (at != sources_.end() && std::get<0>(at->first) == update.outermost) at = erase(at);
  new_claims_.erase(new_claims_.lower_bound({update.outermost, ObjectId()}),
                    new_claims_.lower_bound({update.outermost + 1, ObjectId()}));
}

void MovedFrom::note_new_claim(const Update& update, ObjectId id) {
  const std::lock_guard lock(lock_);
  new_claims_[{update.outermost, id}] = time_;
}

bool MovedFrom::is_new_in(const Update& update, const LocalClaim& local) {
  const std::lock_guard lock(lock_);
  const auto found = new_claims_.find({update.outermost, local.claim().id});
  return found != new_claims_.end() && std::min(found->second, local.made_at()) >= update.start;
}

void MovedFrom::note(const Update& update, const Source& source) {
  forget(*source.content);
  const Move move{update.outermost, detail::object_of(*source.content), ++time_};
  const std::lock_guard lock(lock_);
  sources_.emplace(move, source);
  moves_.emplace(source.content, move);
  ++count_near(source.content);
}

void MovedFrom::forget(const ObjectId& source) {
  if (count_near(&source) != 0) forget_all_in(std::as_bytes(std::span(&source, 1)));
}

void MovedFrom::forget_all_in(std::span<const std::byte> bytes) {
  if (bytes.empty()) return;
  const void* const end = bytes.data() + bytes.size();
  const std::lock_guard lock(lock_);
  for (auto at = moves_.lower_bound(bytes.data());
       at != moves_.end() && std::less()(at->first, end); at = moves_.lower_bound(bytes.data())) {
    erase(sources_.find(at->second));
  }
}

// Of those that fit best, it is the first that is null, or else the last that was swapped.
MovedFrom::Sources::iterator MovedFrom::find_source(const Update& update,
                                                    const detail::Claim& claim,
                                                    const LocalClaim* local) {
  auto best = sources_.end();
  Fit best_fit = Fit::kNone;
  const auto last = sources_.lower_bound({update.outermost, claim.id, UINT64_MAX});
  for (auto at = sources_.lower_bound({update.outermost, claim.id, update.start}); at != last;
       ++at) {
    const Source& source = at->second;
    const bool is_null = source.content->number == 0;
    if (!is_null && (!source.is_swapped || local == nullptr)) continue;
    const Fit fit = fit_of(source, claim.sharing, local);
    if (fit == Fit::kCertain && is_null) return at;
    if (fit == Fit::kNone || fit < best_fit) continue;
    if (fit == best_fit && best->second.content->number == 0) continue;
    best = at;
    best_fit = fit;
  }
  return best;
}

void MovedFrom::copy_to_shared_pointers(const Update& update, const detail::Claim& claim,
                                        const void* owner) {
  auto at = sources_.lower_bound({update.outermost, claim.id, update.start});
  while (at != sources_.end() && at->first < Move{update.outermost, claim.id, UINT64_MAX}) {
    const Source& source = at->second;
    if (source.kind != detail::MoveSource::kSharedPtr || source.content->number != 0) {
      ++at;
      continue;
    }
    source.take_back.call(source.take_back.pointer, claim, owner);
    at = erase(at);
  }
}

bool MovedFrom::give_back(const Update& update, const detail::Claim& claim,
                          const std::shared_ptr<LocalClaim>& local) {
  std::unique_lock lock(lock_);
  const auto found = find_source(update, claim, local.get());
  if (found == sources_.end()) return false;
  const Source source = found->second;
  erase(found);
  if (const auto [pointer, take_back] = source.take_back; take_back != nullptr) {
    if (!local->try_take(local->claim().opening)) return false;
    take_back(pointer, local->claim(), nullptr);
    if (source.kind == detail::MoveSource::kSharedPtr)
      copy_to_shared_pointers(update, claim, pointer);
    return true;
  }
  if (source.content->number == 0) {
    local ? attach_local_claim(local, *source.content, source.age)
          : attach_name(claim.id, *source.content, source.age);
    return true;
  }
  lock.unlock();
  ObjectId& swapped = *source.content;
  const std::shared_ptr<LocalClaim> displaced = find_local_claim(swapped);
  if (!displaced) return false;  // It has been stored since.
  detail::leave_claim(swapped);
  attach_local_claim(local, swapped, source.age);
  give_back(update, displaced->claim(), displaced);
  return true;
}

std::atomic<std::uint32_t>& MovedFrom::count_near(const ObjectId* source) {
  return counts_[std::hash<const ObjectId*>()(source) % counts_.size()];
}

MovedFrom::Sources::iterator MovedFrom::erase(Sources::iterator source) {
  --count_near(source->second.content);
  moves_.erase(source->second.content);
  return sources_.erase(source);
}

}  // namespace farheap::containers

namespace farheap::detail {

void forget_move_from(const ObjectId& source) noexcept {
  per_process<containers::MovedFrom>().forget(source);
}

void forget_moves_from(std::span<const std::byte> fields) noexcept {
  per_process<containers::MovedFrom>().forget_all_in(fields);
}

}  // namespace farheap::detail
