#include "farheap/detail/owning_writes.hpp"

#include <string>
#include <vector>

#include "base/pause_point.hpp"

namespace farheap::detail {

void erase_owner(WritePin& pin, std::string_view value, ListClaims list) {
  ValueChange change(pin);
  change.replaces(value, list);
  pin.erase();
  change.commit();
}

// Each value is read again under its pin, since another thread may have changed it since the scan.
void erase_each_owner(const ObjectSpace& space, ListClaims list) {
  ObjectScan scan = space.scan(/*keys_only=*/true);
  for (bool more = true; more;) {
    std::vector<std::string> keys;
    while (keys.size() < kDropsPerBatch && (more = scan.next())) keys.emplace_back(scan.key());
    space.prefetch(std::vector<std::string_view>(keys.begin(), keys.end()), Access::kOnce);
    const ValueChange frees_come_together;
    for (const std::string& key : keys) {
      WritePin pin = space.write(key, Access::kOnce);
      if (pin.exists()) erase_owner(pin, pin.view(), list);
    }
    pause_point("owners.cleared_batch");
  }
}

}  // namespace farheap::detail
