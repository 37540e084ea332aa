// A heap is *sealed* once an operator has accepted copies from a disk that is known to be old. It
// can be cloned, exported and removed, but never has an owner again.
//
// The seal uses up the heap's owner epochs. They only rise, so every later record is sealed too,
// whoever writes it. A leader of 0.6 may still name an owner. No server serves that one, and a
// server of 0.6 does not even take the record.
#pragma once

#include <algorithm>
#include <cstdint>

#include "protocol/owner_label.hpp"

namespace farheap::protocol {

/// The last that a server of 0.6 takes.
inline constexpr Epoch kSealedOwnerEpoch = UINT32_MAX;

inline bool is_sealed(const HeapRecord& record) { return record.owner_epoch >= kSealedOwnerEpoch; }

/// It fences any owner.
inline void seal(HeapRecord& record) {
  const Epoch since = kept_since(record);
  record.owner_epoch = std::max(record.owner_epoch, kSealedOwnerEpoch);
  record.owner_token = 0;
  record.owner_label = keepers_label("an operator, who has sealed it");
  set_kept_since(record, since);
}

}  // namespace farheap::protocol
