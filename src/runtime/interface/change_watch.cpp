#include "runtime/interface/change_watch.hpp"

#include <algorithm>
#include <cstddef>
#include <mutex>

#include "runtime/interface/space.hpp"

namespace farheap::runtime {

void ChangeWatch::add_read(std::uint64_t hash) {
  const std::lock_guard lock(lock_);
  reads_.insert(hash);
}

bool ChangeWatch::may_be_changed(const Space& space, std::string_view key) const {
  const std::lock_guard lock(lock_);
  return has_change(space, space.hash(key));
}

bool ChangeWatch::has_change(const Space& space, std::uint64_t hash) const {
  return may_all_be_changed_ || changed_.contains(hash) || cleared_.contains(&space);
}

std::optional<ChangeWatch::Value> ChangeWatch::old_value(const Space& space,
                                                         std::string_view key) const {
  const std::lock_guard lock(lock_);
  const auto found = old_values_.find(std::pair(&space, std::string(key)));
  if (found == old_values_.end()) return std::nullopt;
  return std::optional<Value>(std::in_place, found->second);
}

void ChangeWatch::keep(const LockedObject& object) {
  constexpr std::size_t kBytesPerOldValue = 128;
  const std::uint64_t hash = object.space->hash(object.key);
  if (!is_any_read_changed_ && !reads_.contains(hash)) return;
  const std::size_t bytes =
      kBytesPerOldValue + object.key.size() + object.value.value_or("").size();
  if (has_change(*object.space, hash)) return;
  if (!loan_.try_grow_to(old_bytes_ + bytes)) return;
  if (old_values_.try_emplace({object.space, std::string(object.key)}, object.value).second)
    old_bytes_ += bytes;
}

void ChangeWatch::note_if_read(std::span<const std::uint64_t> hashes) {
  if (std::ranges::any_of(hashes, [this](auto hash) { return reads_.contains(hash); }))
    is_any_read_changed_ = true;
}

void ChangeWatch::note_changes(std::span<const std::uint64_t> hashes) {
  constexpr std::size_t kMostChangesWithoutOldValues = 50'000;
  note_if_read(hashes);
  if (!is_any_read_changed_) return;
  if (changed_.size() + hashes.size() > old_values_.size() + kMostChangesWithoutOldValues)
    may_all_be_changed_ = true;
  if (!may_all_be_changed_) changed_.insert(hashes.begin(), hashes.end());
}

void ChangeWatches::for_each(auto visit) {
  std::erase_if(watches_, [&](const std::weak_ptr<ChangeWatch>& each) {
    const std::shared_ptr<ChangeWatch> watch = each.lock();
    if (!watch) return true;
    const std::lock_guard its_lock(watch->lock_);
    visit(*watch);
    return false;
  });
  any_ = !watches_.empty();
}

std::shared_ptr<ChangeWatch> ChangeWatches::start(BufferShare& for_old_values) {
  auto watch = std::make_shared<ChangeWatch>(for_old_values);
  const std::lock_guard lock(lock_);
  std::erase_if(watches_, [](const auto& each) { return each.expired(); });
  watches_.push_back(watch);
  any_ = true;
  return watch;
}

void ChangeWatches::note_locked(const LockedObject& object) {
  const std::lock_guard lock(lock_);
  for_each([&](ChangeWatch& watch) { watch.keep(object); });
}

void ChangeWatches::note_change(std::uint64_t hash) {
  const std::lock_guard lock(lock_);
  for_each([hash](ChangeWatch& watch) { watch.note_changes({&hash, 1}); });
}

bool ChangeWatches::try_note_changes(std::span<const LockedObject> objects,
                                     const ChangeWatch* own) {
  std::vector<std::uint64_t> hashes;
  for (const LockedObject& object : objects) hashes.push_back(object.space->hash(object.key));
  const std::lock_guard lock(lock_);
  if (own != nullptr && own->is_any_read_changed()) return false;
  for_each([&](ChangeWatch& watch) {
    watch.note_if_read(hashes);
    for (const LockedObject& object : objects) watch.keep(object);
    watch.note_changes(hashes);
  });
  return true;
}

void ChangeWatches::note_clear(const Space& space) {
  const std::lock_guard lock(lock_);
  for_each([&](ChangeWatch& watch) { watch.cleared_.insert(&space); });
}

}  // namespace farheap::runtime
