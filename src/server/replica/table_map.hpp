// One shard's tables, by container. One writer at a time; readers inside a lane take no lock.
#pragma once

#include <absl/container/fixed_array.h>

#include <atomic>
#include <map>
#include <memory>
#include <optional>

#include "server/store/table.hpp"

namespace farheap::server {

class TableMap {
 public:
  Table* find(protocol::ContainerId container) const {
    return cells_.load(std::memory_order_acquire)
        ->cell_for(container)
        .table.load(std::memory_order_acquire);
  }

  // The rest is for the writer.
  Table& add(Lane& lane, protocol::ContainerId container, std::unique_ptr<Table> table);
  void discard(Lane& lane, protocol::ContainerId container);
  /// Readers that already have the map go on seeing every object.
  static void discard_all(Lane& lane, std::unique_ptr<TableMap> map);
  std::optional<protocol::ContainerId> first_from(protocol::ContainerId container) const;

 private:
  static constexpr std::size_t kFirstCells = 4;

  /// A cell keeps its container for good, so a reader never finds another one's table in it.
  struct Cell {
    std::atomic<bool> taken{false};
    protocol::ContainerId container = 0;
    std::atomic<Table*> table{nullptr};
  };

  struct Cells {
    explicit Cells(std::size_t count) : cells(count) {}

    /// The container's cell, or else `kNone`.
    const Cell& cell_for(protocol::ContainerId container) const {
      for (std::size_t at = home(container);; at = (at + 1) & (cells.size() - 1)) {
        if (!cells[at].taken.load(std::memory_order_acquire)) return kNone;
        if (cells[at].container == container) return cells[at];
      }
    }
    void set(protocol::ContainerId container, Table* table);
    std::size_t home(protocol::ContainerId container) const {
      return (protocol::container_seed(0, container) >> 32) & (cells.size() - 1);
    }

    absl::FixedArray<Cell, kFirstCells> cells;
    std::size_t taken = 0;
  };

  static const Cell kNone;

  // Most shards have few containers, and their reads find the table without leaving this object.
  std::atomic<Cells*> cells_{&first_cells_};
  Cells first_cells_{kFirstCells};
  std::unique_ptr<Cells> later_cells_;
  std::map<protocol::ContainerId, std::unique_ptr<Table>> tables_;
};

}  // namespace farheap::server
