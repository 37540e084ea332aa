// What a server has to say of one of its copies, besides its size. Of most it says nothing.
#pragma once

#include <compare>
#include <map>
#include <optional>

#include "protocol/heap_record.hpp"
#include "protocol/numbered_fields.hpp"

namespace farheap::protocol {

/// A copy that is set aside or recalled is still there, and has taken back its writes above the
/// cutoff. A server that reports the record without this cannot roll back.
struct RollbackReport {
  bool is_whole = false;    // Otherwise some earlier values had not been kept.
  Epoch level_through = 0;  // No owner up to this one needs to level the copy.

  bool operator==(const RollbackReport&) const = default;
  FARHEAP_NUMBERED_FIELDS(field<1>(is_whole), field<2>(level_through))
};

/// A copy on a disk was damaged or is old, and will never pass its check (restart.hpp). An old one
/// stays for others to be compared with, until a record starts its span later.
struct MissingCopy {
  Epoch since = 0;        // Where its span starts.
  bool may_load = false;  // Its checkpoint did not load. The disk keeps it, and a later start may.

  bool operator==(const MissingCopy&) const = default;
  FARHEAP_NUMBERED_FIELDS(field<1>(since), field<2>(may_load))
};

struct CopyReport {
  /// Unless zero: the shard is not settled, and this member has taken no write and been asked for
  /// no tail since that shard epoch. A write needs every member within one shard epoch, so nothing
  /// was saved from then up to the member's present one. This outlasts the owner's `SavedNothing`.
  Epoch idle_since = 0;
  std::optional<RollbackReport> rollback;
  /// A member holds corrupt objects that an ousted copy may yet mend: one that it has yet to ask,
  /// or that is silent or unchecked. Meanwhile the leader keeps the shard's ousted copies.
  bool awaits_mend = false;
  /// A member of a lost shard has no room for more tombstones.
  bool is_out_of_room = false;
  /// How far back a fill that is done has taken the span on the disk. Zero with no disk, or if the
  /// copy is complete. Idle epochs may join spans while the fill's report is on its way, so the
  /// leader could otherwise find more in the fill than the disk has recorded.
  Epoch recorded_since = 0;
  /// It came from the disk, and serves nothing until it has been compared (restart.hpp).
  bool is_unchecked = false;
  /// It is unchecked, its check is waived, and it seems to lack a saved write. Nothing could refill
  /// it, so it counts as one from an old disk.
  bool is_behind = false;
  std::optional<MissingCopy> missing;

  bool operator==(const CopyReport&) const = default;
  FARHEAP_NUMBERED_FIELDS(field<1>(idle_since), field<2>(rollback), field<3>(awaits_mend),
                          field<4>(is_out_of_room), field<5>(recorded_since),
                          field<6>(is_unchecked), field<7>(missing), field<8>(is_behind))
};

struct ShardName {
  HeapId heap = 0;
  ShardIndex shard = 0;

  auto operator<=>(const ShardName&) const = default;
  FARHEAP_NUMBERED_FIELDS(field<1>(heap), field<2>(shard))
};

using CopyReports = std::map<ShardName, CopyReport>;

}  // namespace farheap::protocol
