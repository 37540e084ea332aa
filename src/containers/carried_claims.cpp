#include "containers/carried_claims.hpp"

#include "farheap/codec.hpp"

namespace farheap::containers {

void CarriedClaims::start(const ObjectSpace& objects) {
  const std::lock_guard lock(mutex_);
  if (!list_) list_ = objects.make_temporary();
  ++migrations_;
}

// If it throws, the list stays in force, so its objects are still not freed twice.
void CarriedClaims::end(FunctionRef<void(std::uint64_t)> left_over) {
  const std::lock_guard lock(mutex_);
  if (migrations_ == 1) {
    for (ObjectScan scan = list_->scan(/*keys_only=*/true); scan.next();) {
      left_over(Stored<std::uint64_t>::load(scan.key()));
    }
    list_.reset();
  }
  --migrations_;
}

std::optional<ObjectSpace> CarriedClaims::list() {
  const std::lock_guard lock(mutex_);
  return list_;
}

bool CarriedClaims::try_add(ObjectId id) {
  const std::optional<ObjectSpace> listed = list();
  return listed && listed->insert(id.key(), {});
}

bool CarriedClaims::try_take_listed(ObjectId id) {
  const std::optional<ObjectSpace> listed = list();
  if (!listed) return false;
  WritePin entry = listed->write(id.key(), Access::kOnce);
  if (!entry.exists()) return false;
  entry.erase();
  return true;
}

}  // namespace farheap::containers
