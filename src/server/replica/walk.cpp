#include "server/replica/walk.hpp"

#include <algorithm>

namespace farheap::server {

void Walk::list(const Table& table) {
  if (!unlisted_ || ended()) return;
  listed_from_ = *unlisted_;
  unlisted_ = table.scan(*unlisted_, listed_);
  if (until_) unlisted_ = std::min(unlisted_.value_or(*until_), *until_);
  pending_.clear();
  keys_.clear();
  next_ = prefetched_ = 0;
  for (const auto& [hash, object, stray] : listed_) {
    if (until_ && hash >= *until_) break;
    const std::string_view key = object->key();
    pending_.push_back({hash, static_cast<std::uint32_t>(keys_.size()),
                        static_cast<std::uint16_t>(key.size()), stray});
    keys_.append(key);
  }
}

void Walk::await_values(const Table& table, absl::FunctionRef<bool(const Object&)> needs_value) {
  awaits_value_ = true;
  for (prefetched_ = std::max(prefetched_, next_--); prefetched_ < pending_.size(); ++prefetched_) {
    const Pending& item = pending_[prefetched_];
    const Object* object =
        table.find(item.hash, std::string_view(keys_).substr(item.offset, item.key_bytes));
    if (object != nullptr && needs_value(*object) && !lane_->prefetch(*object, Access::kInWalk))
      return;
  }
}

bool Walk::awaits_record(const Object& stray) {
  awaits_value_ = stray.spilled() && lane_->read_record(stray, Access::kAlone).status ==
                                         RecordReader::Status::kAwaited;
  if (awaits_value_) --next_;
  return awaits_value_;
}

void Walk::list_again_from(std::uint64_t hash) {
  unlisted_ = std::max(hash, listed_from_);
  pending_.clear();
  next_ = 0;
}

}  // namespace farheap::server
