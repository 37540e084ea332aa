// What a shard's copy keeps so that readers can see it as it was. protocol/snapshot.hpp has the
// rules.
//
// A snapshot is the objects up to a version, its *cut*. Each is either still in its table, or has
// been copied aside by the write that replaced it. A dropped table is kept whole, unless it was
// made after the cut. An unsaved write up to the cut that the copy lacked is *late*, and counts as
// one after the cut. None of this is logged or repaired. Every call needs the copy's lock.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "server/store/table.hpp"

namespace farheap::server {

struct ContainerWrite;

enum class SnapshotRead : std::uint8_t {
  kOk,
  kGone,
  kNoRoom,             // There was no memory to copy an object aside.
  kBlocked,            // By a corrupt key at the cursor.
  kUnsavedAndCorrupt,  // The object at the cursor is.
};

class ShardSnapshots {
 public:
  using Tables = std::vector<Table*>;
  /// `add` returns whether it wants more. Nothing is offered from an object that `ends_before`.
  struct Take {
    absl::FunctionRef<bool(const HashedObject&)> ends_before;
    absl::FunctionRef<bool(const Object&)> add;
    /// If not, it may be given stubs.
    bool needs_values = true;
  };

  struct TableName {
    SnapshotId snapshot = 0;
    protocol::ContainerId container = 0;
    bool is_dropped = false;
  };

  ShardSnapshots(Store& store, protocol::HeapId heap, HashRange range)
      : store_(store), heap_(heap), range_(range) {}

  /// It starts frozen. False if there are too many.
  bool begin(SnapshotId id, protocol::Version cut, protocol::Version saved);
  void thaw(SnapshotId id);
  void end(Lane& lane, SnapshotId id);
  void end_all(Lane& lane);
  bool empty() const { return snapshots_.empty(); }
  bool contains(SnapshotId id) const { return snapshots_.contains(id); }
  /// Whether that write came before the snapshot.
  bool shows(SnapshotId id, protocol::Version version) const {
    return snapshots_.at(id).shows(version);
  }
  bool is_frozen() const;

  /// For whoever spills the tables that are kept. A name may have no table.
  std::optional<TableName> table_after(const TableName& name) const;
  Table* find_table(const TableName& name) const;

  /// Lets the cache misses of `before_write` overlap.
  void prefetch(std::span<const ContainerWrite> writes) const;
  /// Call these two before the table changes. `drop` is the one that has taken the table, if any.
  void before_write(Lane& lane, protocol::ContainerId container, const Table& table,
                    const Write& write, std::optional<protocol::Version> drop = {});
  void before_removal(Lane& lane, protocol::ContainerId container, const HashedObject& found);
  /// Returns the table unless it is needed.
  std::unique_ptr<Table> offer_dropped(protocol::ContainerId container, protocol::Version drop,
                                       std::unique_ptr<Table> table);

  /// Offers objects from `cursor` on, for a few microseconds or until `take` returns false, and
  /// updates the cursor. `tables` are the copy's own for the container, as of the cut or later.
  SnapshotRead read(Lane& lane, SnapshotId id, protocol::ContainerId container, Tables tables,
                    std::optional<std::uint64_t>& cursor, Take take);

 private:
  struct Part {
    std::unique_ptr<Table> replaced;
    /// The first to go after the cut. Snapshots may share it.
    std::shared_ptr<std::unique_ptr<Table>> dropped;
  };

  struct Snapshot {
    SnapshotId id = 0;
    protocol::Version cut;
    protocol::Version saved;  // The watermark at the cut.
    bool is_frozen = true;
    std::pmr::map<protocol::ContainerId, Part> parts;
    std::pmr::set<const Table*> later_tables;
    std::pmr::set<protocol::Version> late_writes;
    std::int64_t borrowed_bytes = 0;
    bool lacked_room = false;  // Then it keeps nothing.

    bool shows(protocol::Version version) const {
      return version <= cut && !late_writes.contains(version);
    }
    /// `old` is what the table has of the write's key.
    bool is_late(protocol::ContainerId container, const Write& write, const Object* old) const;
  };

  void keep(Lane& lane, Snapshot& snapshot, protocol::ContainerId container, std::uint64_t hash,
            const Object& object);
  void borrow(Snapshot& snapshot, std::int64_t bytes);
  void discard_parts(Lane& lane, Snapshot& snapshot);
  void discard(Lane& lane, std::unique_ptr<Table> table);

  Store& store_;
  const protocol::HeapId heap_;
  const HashRange range_;
  std::map<SnapshotId, Snapshot> snapshots_;
};

}  // namespace farheap::server
