#include "runtime/heap/space_table.hpp"

#include <algorithm>
#include <string>
#include <utility>

#include "base/fork.hpp"
#include "base/pause_point.hpp"
#include "runtime/formats/object_keys.hpp"
#include "runtime/heap/core_heap.hpp"

namespace farheap::runtime {
namespace {

// A program with few containers keeps their statistics, and what it knows of their keys.
constexpr std::size_t kUnusedToKeep = 256;
constexpr int kLooksAtOnce = 8;
// With its name, its row here and in the store, and the allocator's own bytes.
constexpr std::int64_t kBytesPerSpace = sizeof(CoreSpace) + 320;

}  // namespace

ObjectSpace SpaceTable::open(protocol::ContainerId id, std::string_view name) {
  retire_idle();
  return ObjectSpace({&hold(id, name, false), [heap = heap_.shared()](CoreSpace* space) {
                        heap->spaces().release(space->id());
                      }});
}

CoreSpace& SpaceTable::hold(protocol::ContainerId id, std::string_view name, bool temporary) {
  const NoFork no_fork;
  const std::lock_guard lock(mutex_);
  auto row = rows_.find(id);
  if (row == rows_.end()) {
    row =
        rows_.emplace(id, Row{std::make_shared<CoreSpace>(heap_, id, std::string(name), temporary)})
            .first;
    if (id > highest_id_) highest_id_ = id;
    if (temporary || is_bookkeeping(id))
      row->second.space->source().tell_own_writes_by(is_any_write);
    heap_.engine().store().arena.charge(kBytesPerSpace);
    if (refusing_) row->second.space->refuse_calls();
  }
  ++row->second.handles;
  return *row->second.space;
}

void SpaceTable::release(protocol::ContainerId id) {
  if (heap_.is_inherited()) return;
  const std::lock_guard lock(mutex_);
  Row& row = rows_.at(id);
  if (--row.handles != 0 || std::exchange(row.is_listed, true)) return;
  unused_.push_back(id);
  has_many_unused_ = unused_.size() > kUnusedToKeep;
}

void SpaceTable::retire_idle() {
  if (!has_many_unused_.load(std::memory_order_relaxed)) return;
  const NoFork no_fork;
  const std::lock_guard lock(mutex_);
  for (int looks = 0; looks < kLooksAtOnce && !closed_ && unused_.size() > kUnusedToKeep; ++looks) {
    const auto found = rows_.find(unused_.front());
    unused_.pop_front();
    Row& row = found->second;
    if (row.handles != 0) {
      row.is_listed = false;
    } else if (!row.space->is_idle()) {
      unused_.push_back(found->first);
    } else {
      forgotten_ += row.space->stats();
      row.space->close();
      active_.remove(found->first, row.space->active_flag());
      heap_.engine().store().remove_space(row.space->index());
      heap_.engine().store().arena.charge(-kBytesPerSpace);
      heap_.barrier().keep_through_round(std::move(row.space));
      rows_.erase(found);
    }
  }
  has_many_unused_ = unused_.size() > kUnusedToKeep;
}

SpaceTable::Spaces SpaceTable::all(ContainerStats* forgotten) const {
  Spaces spaces;
  {
    const std::lock_guard lock(mutex_);
    if (forgotten != nullptr) *forgotten = forgotten_;
    spaces.reserve(rows_.size());
    for (const auto& [id, row] : rows_) spaces.push_back(row.space);
  }
  std::ranges::sort(spaces, {}, [](const auto& space) { return space->id(); });
  return spaces;
}

std::shared_ptr<CoreSpace> SpaceTable::find(protocol::ContainerId id) const {
  const std::lock_guard lock(mutex_);
  const auto row = rows_.find(id);
  return row == rows_.end() ? nullptr : row->second.space;
}

// It ends even while the program keeps making containers.
void SpaceTable::for_each_active(FunctionRef<void(CoreSpace&)> visit) const {
  const protocol::ContainerId last = highest_id_;
  for (auto id = active_.first_after({}); id && *id <= last; id = active_.first_after(id)) {
    pause_point("spaces.visiting");
    if (const std::shared_ptr<CoreSpace> space = find(*id)) visit(*space);
  }
}

void SpaceTable::refuse_calls() {
  const std::lock_guard lock(mutex_);
  refusing_ = closed_ = true;
  for (const auto& [id, row] : rows_) row.space->refuse_calls();
}

void SpaceTable::refuse_calls_in_child() {
  for (const auto& [id, row] : rows_) row.space->refuse_calls_in_child();
}

SpaceTable::Spaces SpaceTable::close() {
  {
    const std::lock_guard lock(mutex_);
    closed_ = true;
  }
  return all();
}

void SpaceTable::leave_runtime() {
  std::vector<SpaceIndex> indexes;
  for (const auto& space : all()) indexes.push_back(space->index());
  heap_.engine().abandon(&heap_, indexes);
  heap_.engine().store().arena.charge(-kBytesPerSpace * std::ssize(indexes));
}

}  // namespace farheap::runtime
