#include "server/replica/walk.hpp"

#include <algorithm>

namespace farheap::server {

void Walk::list(const Table& table) {
  if (!unlisted_ || ended()) return;
  unlisted_ = table.scan(*unlisted_, listed_);
  if (until_) unlisted_ = std::min(unlisted_.value_or(*until_), *until_);
  pending_.clear();
  keys_.clear();
  next_ = 0;
  for (const auto& [hash, object] : listed_) {
    if (until_ && hash >= *until_) break;
    pending_.push_back({hash, static_cast<std::uint32_t>(keys_.size()),
                        static_cast<std::uint32_t>(object->key().size())});
    keys_.append(object->key());
    if (pending_.size() <= kAhead) prefetch_bytes(object, kAheadBytes);
  }
}

}  // namespace farheap::server
