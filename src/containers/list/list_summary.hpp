// A list's summary, and the seal by which it says where a `clear` may have left nodes.
//
// Release 0.6 can clear a list without saying so, and keeps whatever it does not know. So a claim
// about remains counts only beside the very summary that it was made for. The seal is a checksum
// of both. It lies in the stored `next_middle_id`, which may be any ID that is high enough.
//
// Release 0.6 cannot come back to a sealed summary. It refills a list only with new IDs, unless it
// has rebuilt the summary, and that leaves `next_middle_id` 2³² insertions short of the seal.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/crc32c.hpp"
#include "containers/common/bytes_of.hpp"
#include "farheap/prefetcher.hpp"

namespace farheap::containers {

struct ListSummary {
  using Id = std::uint64_t;
  static constexpr Id kFirstEndId = Id{1} << 61;
  static constexpr Id kFirstMiddleId = Id{1} << 62;
  static constexpr Id kSealStep = Id{1} << 32;

  std::uint64_t size = 0;
  ItemRange end_ids{kFirstEndId, kFirstEndId};
  Id next_middle_id = kFirstMiddleId;

  bool has_used(Id id) const {
    return id >= kFirstMiddleId ? id < next_middle_id : end_ids.contains(id);
  }
  void add(Id id) {
    ++size;
    if (id >= kFirstMiddleId) {
      next_middle_id = std::max(next_middle_id, id + 1);
    } else {
      end_ids = {std::min(end_ids.begin, id), std::max(end_ids.end, id + 1)};
    }
  }

  /// Says that no cleared node has an ID of the ends outside `remains`.
  ListSummary sealed(ItemRange remains) const {
    ListSummary stored = *this;
    stored.next_middle_id = ((next_middle_id + kSealStep - 1) / kSealStep + 1) * kSealStep;
    stored.next_middle_id += crc32c(bytes_of(remains), crc32c(bytes_of(stored)));
    return stored;
  }
  bool is_sealed_with(ItemRange remains) const {
    return next_middle_id >= kFirstMiddleId + kSealStep &&
           unsealed().sealed(remains).next_middle_id == next_middle_id;
  }
  /// Only for a sealed one.
  ListSummary unsealed() const {
    return {size, end_ids, (next_middle_id / kSealStep - 1) * kSealStep};
  }
};

}  // namespace farheap::containers
