#include "runtime/heap/resident_keys.hpp"

#include <algorithm>
#include <functional>
#include <utility>

#include "runtime/heap/core_heap.hpp"

namespace farheap::runtime {

ResidentKeys::ResidentKeys(CoreSpace& space)
    : space_(space), index_(space.heap().engine().store().index), hashes_(space.roster().hashes()) {
  if (!hashes_) return;
  std::ranges::sort(*hashes_, std::greater(), [this](std::uint64_t hash) {
    return std::pair(index_.partition_of(hash), hash);
  });
  hashes_->erase(std::ranges::unique(*hashes_).begin(), hashes_->end());
}

const std::string* ResidentKeys::current() {
  while (position_ == keys_.size()) {
    if (!collect_next()) return nullptr;
  }
  return &keys_[position_];
}

bool ResidentKeys::has_given(std::string_view key) const {
  return next_partition_ != 0 && index_.partition_of(space_.hash(key)) < next_partition_;
}

bool ResidentKeys::collect_next() {
  keys_.clear();
  position_ = 0;
  if (has_given_all()) return false;
  std::size_t partition = next_partition_;
  if (!hashes_) {
    index_.for_each(partition, [this](const Entry& entry) { collect(entry); });
  } else {
    partition = hashes_->empty() ? index_.partitions() - 1 : index_.partition_of(hashes_->back());
    for (; !hashes_->empty() && index_.partition_of(hashes_->back()) == partition;
         hashes_->pop_back()) {
      const std::uint64_t hash = hashes_->back();
      Index::Locked(index_, hash).find([&](std::uint64_t content) {
        const Entry* entry = Index::is_fetch(content) ? nullptr : index_.entry_of(content);
        if (entry != nullptr && space_.hash(entry->key()) == hash) collect(*entry);
        return false;
      });
    }
  }
  // An object is noted as leaving before its slot is erased.
  if (!space_.is_wholly_resident()) {
    keys_.clear();
    return false;
  }
  next_partition_ = partition + 1;
  return true;
}

void ResidentKeys::collect(const Entry& entry) {
  if (entry.space() == space_.index() && !entry.has(State::kAbsent))
    keys_.emplace_back(entry.key());
}

}  // namespace farheap::runtime
