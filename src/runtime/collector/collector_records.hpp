// What the collector keeps in a heap. docs/heap-format.md gives the layout.
#pragma once

#include <cstdint>
#include <string>

#include "farheap/object_id.hpp"
#include "runtime/heap/id_runs.hpp"
#include "runtime/heap/object_keys.hpp"

namespace farheap::runtime {

/// A heap that lacks this record has nothing that may be collected.
struct CollectorRecord {
  /// Tells this record's notes from those of any that was erased before it.
  std::uint64_t serial = 0;
  /// In a lower ID, `kOwnedIdBit` means nothing.
  std::uint64_t first_owned_id = UINT64_MAX;
  /// One pass takes one in this many runs of IDs, so that its table fits the budget.
  std::uint64_t parts = 1;

  /// The note that a group has freed the object.
  std::string freed_key(std::uint64_t object) const {
    return std::string(ObjectId{0, object}.key()).append(ObjectId{0, serial}.key());
  }
  /// The note that no object of this one's run counts as owned any more.
  static std::string kept_key(std::uint64_t object) {
    return std::string(ObjectId{0, object - (object % IdRuns::kRunIds)}.key());
  }
};

inline bool was_made_as_owned(std::uint64_t object, std::uint64_t first_owned_id) {
  return (object & kOwnedIdBit) != 0 && object >= first_owned_id;
}

}  // namespace farheap::runtime
