#include "server/replica/walk.hpp"

namespace farheap::server {

void Walk::list(const Table& table) {
  if (!unlisted_) return;
  unlisted_ = table.scan(*unlisted_, listed_);
  pending_.clear();
  keys_.clear();
  next_ = 0;
  for (const auto& [hash, object] : listed_) {
    pending_.push_back({hash, static_cast<std::uint32_t>(keys_.size()),
                        static_cast<std::uint32_t>(object->key().size())});
    keys_.append(object->key());
    if (pending_.size() <= kAhead) prefetch_bytes(object, kAheadBytes);
  }
}

}  // namespace farheap::server
