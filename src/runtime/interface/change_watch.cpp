#include "runtime/interface/change_watch.hpp"

#include <cstddef>
#include <mutex>

namespace farheap::runtime {

void ChangeWatch::add_read(std::uint64_t hash) {
  const std::lock_guard lock(lock_);
  reads_.insert(hash);
}

bool ChangeWatch::may_be_changed(std::uint64_t hash) const {
  const std::lock_guard lock(lock_);
  return may_all_be_changed_ || changed_.contains(hash);
}

void ChangeWatch::forget_changes() {
  const std::lock_guard lock(lock_);
  if (is_any_read_changed_) return;
  changed_.clear();
  may_all_be_changed_ = false;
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

std::shared_ptr<ChangeWatch> ChangeWatches::start() {
  auto watch = std::make_shared<ChangeWatch>();
  const std::lock_guard lock(lock_);
  std::erase_if(watches_, [](const auto& each) { return each.expired(); });
  watches_.push_back(watch);
  any_ = true;
  return watch;
}

bool ChangeWatches::try_note_changes(std::span<const std::uint64_t> hashes,
                                     const ChangeWatch* own) {
  constexpr std::size_t kMostListedChanges = 50'000;
  const std::lock_guard lock(lock_);
  if (own != nullptr && own->is_any_read_changed()) return false;
  for_each([hashes](ChangeWatch& watch) {
    for (const std::uint64_t hash : hashes) {
      if (watch.changed_.size() == kMostListedChanges) watch.may_all_be_changed_ = true;
      if (!watch.may_all_be_changed_) watch.changed_.insert(hash);
      if (watch.reads_.contains(hash)) watch.is_any_read_changed_ = true;
    }
  });
  return true;
}

void ChangeWatches::note_clear() {
  const std::lock_guard lock(lock_);
  for_each([](ChangeWatch& watch) { watch.may_all_be_changed_ = true; });
}

}  // namespace farheap::runtime
