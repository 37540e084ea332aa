// One shard's tables, by container. One writer at a time; readers inside a lane take no lock.
#pragma once

#include <absl/container/fixed_array.h>

#include <atomic>
#include <map>
#include <memory>
#include <memory_resource>
#include <optional>

#include "protocol/table_footprint.hpp"
#include "server/store/table.hpp"

namespace farheap::server {

class TableMap {
 public:
  explicit TableMap(std::pmr::memory_resource& memory)
      : first_cells_(kFirstCells, memory), tables_(&memory) {}

  Table* find(protocol::ContainerId container) const {
    return cells_.load(std::memory_order_acquire)->cell_for(container).table.load();
  }

  // The rest is for the writer.
  /// What the tables themselves count for, apart from their objects.
  std::uint64_t footprint() const { return protocol::tables_footprint(tables_.size()); }
  Table& add(Lane& lane, protocol::ContainerId container, std::unique_ptr<Table> table);
  /// Readers may still have the table, so it must end in `Lane::discard`.
  std::unique_ptr<Table> take(Lane& lane, protocol::ContainerId container);
  /// Readers that already have the map go on seeing every object.
  static void discard_all(Lane& lane, std::unique_ptr<TableMap> map);
  std::optional<protocol::ContainerId> first_from(protocol::ContainerId container) const;

 private:
  static constexpr std::size_t kFirstCells = 4;

  /// A cell keeps its container for good, so a reader never finds another one's table in it.
  struct Cell {
    protocol::ContainerId name(std::uint32_t taken_mark) const {
      return corrected_by(static_cast<std::uint8_t>(taken_mark), container);
    }

    /// Zero until it is taken. It then has the checks of `container`.
    Corrected<std::uint32_t> mark;
    protocol::ContainerId container = 0;
    CorrectedPointer<Table> table;
  };

  struct Cells {
    Cells(std::size_t count, std::pmr::memory_resource& memory) : cells(count, &memory) {}

    /// The container's cell, or else `kNone`.
    const Cell& cell_for(protocol::ContainerId container) const {
      for (std::size_t at = home(container);; at = (at + 1) & (cells.size() - 1)) {
        const std::uint32_t mark = cells[at].mark.load();
        if (mark == 0) return kNone;
        if (cells[at].name(mark) == container) return cells[at];
      }
    }
    void set(protocol::ContainerId container, Table* table);
    std::size_t home(protocol::ContainerId container) const {
      return (protocol::container_seed(0, container) >> 32) & (cells.size() - 1);
    }

    absl::FixedArray<Cell, kFirstCells, std::pmr::polymorphic_allocator<Cell>> cells;
    std::size_t taken = 0;
  };

  static const Cell kNone;

  static std::uint32_t mark_of(protocol::ContainerId name) { return 0x100U | checks_of(name); }

  void rebuild(Lane& lane);

  // Most shards have few containers, and their reads find the table without leaving this object.
  std::atomic<Cells*> cells_{&first_cells_};
  Cells first_cells_;
  std::unique_ptr<Cells> later_cells_;
  std::pmr::map<protocol::ContainerId, std::unique_ptr<Table>> tables_;
};

}  // namespace farheap::server
