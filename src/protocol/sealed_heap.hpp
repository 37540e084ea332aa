// A heap is *sealed* once an operator has accepted copies from a disk that is known to be old. It
// can be cloned, exported and removed, but never has an owner again.
//
// The seal takes the place of the last owner's label, so it lasts as long as any copy of the
// record.
#pragma once

#include "protocol/owner_label.hpp"

namespace farheap::protocol {

inline constexpr std::string_view kSealersName = "an operator, who has sealed it";

inline bool is_sealed(const HeapRecord& record) { return owner_name(record) == kSealersName; }

/// It fences any owner.
inline void seal(HeapRecord& record) {
  const Epoch since = kept_since(record);
  if (record.owner_token != 0) ++record.owner_epoch;
  record.owner_token = 0;
  record.owner_label = keepers_label(kSealersName);
  set_kept_since(record, since);
}

}  // namespace farheap::protocol
