#include "server/replica/table_map.hpp"

#include <bit>
#include <utility>

#include "base/check.hpp"

namespace farheap::server {
namespace {

constexpr std::size_t kSparseCellsPerTable = 8;

}  // namespace

const TableMap::Cell TableMap::kNone;

Table& TableMap::add(Lane& lane, protocol::ContainerId container, std::unique_ptr<Table> table) {
  Table& added = *(tables_[container] = std::move(table));
  if (Cells& now = *cells_; (now.taken + 1) * 4 <= now.cells.size() * 3) {
    now.set(container, &added);
  } else {
    rebuild(lane);
  }
  return added;
}

std::unique_ptr<Table> TableMap::take(Lane& lane, protocol::ContainerId container) {
  auto entry = tables_.extract(container);
  FARHEAP_CHECK(!entry.empty());
  Cells& now = *cells_;
  now.set(container, nullptr);
  if (now.cells.size() > kSparseCellsPerTable * (tables_.size() + kFirstCells)) rebuild(lane);
  return std::move(entry.mapped());
}

void TableMap::rebuild(Lane& lane) {
  auto fresh = std::make_unique<Cells>(std::bit_ceil((tables_.size() + 1) * 2), lane.metadata());
  for (const auto& [id, each] : tables_) fresh->set(id, each.get());
  cells_.store(fresh.get(), std::memory_order_release);
  lane.retire(std::exchange(later_cells_, std::move(fresh)));
}

void TableMap::discard_all(Lane& lane, std::unique_ptr<TableMap> map) {
  for (auto& [container, table] : map->tables_) lane.discard(std::move(table));
  lane.retire(std::move(map));
}

std::optional<protocol::ContainerId> TableMap::first_from(protocol::ContainerId container) const {
  const auto found = tables_.lower_bound(container);
  if (found == tables_.end()) return std::nullopt;
  return found->first;
}

void TableMap::Cells::set(protocol::ContainerId container, Table* table) {
  std::size_t at = home(container);
  while (cells[at].mark.load() != 0 && cells[at].name(cells[at].mark.load()) != container)
    at = (at + 1) & (cells.size() - 1);
  Cell& cell = cells[at];
  cell.table.store(table);
  if (cell.mark.load() != 0) return;
  cell.container = container;
  cell.mark.store(mark_of(container));
  ++taken;
}

}  // namespace farheap::server
