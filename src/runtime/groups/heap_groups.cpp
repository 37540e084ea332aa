#include "runtime/groups/heap_groups.hpp"

#include <mutex>
#include <string>
#include <vector>

#include "base/pause_point.hpp"
#include "base/random_id.hpp"
#include "runtime/heap/open_heap.hpp"
#include "runtime/tasks/pending.hpp"
#include "runtime/write_back/group_journal.hpp"

namespace farheap::runtime {
namespace {

bool is_surely_empty(const ObjectSpace& pieces) try {
  return pieces.count() == 0;
} catch (const DataLost&) {
  return false;
}

}  // namespace

// A task holds none of the caller's write guards, which may be on another heap, and so can flush.
void HeapGroups::recover() {
  TaskGroup task;
  task.spawn([this] { redo_journal(); });
  task.wait();
}

// The writes go straight to the pool, and spend no credit, because their first owner paid for them.
// A crash at any step leaves the journal whole, or else no longer needed.
void HeapGroups::redo_journal() {
  const ObjectSpace pieces = heap_.spaces().open(GroupJournal::kContainer, "");
  if (is_surely_empty(pieces)) return;
  std::vector<std::string> found;
  const auto read_piece = [&](std::string_view key) -> std::optional<std::string> {
    try {
      if (const ReadPin pin = pieces.read(key, Access::kOnce)) {
        found.emplace_back(key);
        return std::string(pin.bytes());
      }
    } catch (const DataLost&) {  // NOLINT(bugprone-empty-catch)
      // The piece may have taken a detour.
    }
    return std::nullopt;
  };
  client::WriteBatch writes = GroupJournal(heap_.id(), heap_.shard_count(), 0).redo(read_piece);
  if (!writes.empty()) {
    const Pending<> saved;
    heap_.session().write(std::move(writes), saved.callback());
    heap_.wait_for_pool([&] { return saved.ready(); });
    saved.take();
    pause_point("groups.redone");
  }
  for (const std::string& key : found) pieces.erase(key);
  try {
    if (!heap_.lost_shards().any()) pieces.clear();
  } catch (const DataLost&) {  // NOLINT(bugprone-empty-catch)
    // The pieces that are left can never again make a whole journal.
  }
  heap_.barrier().flush();
}

void HeapGroups::start() {
  const auto lock = heap_.lock_in_line(start_mutex_);
  if (is_started()) return;
  heap_.catalog().allow_groups();
  const GroupJournal::Detours detours{
      .avoids = [&lost = heap_.lost_shards()](
                    auto shard) { return lost.leave_a_choice() && lost.contains(shard); },
      .announce = [&catalog = heap_.catalog()](auto& batch) { catalog.add_latest_format(batch); }};
  heap_.outbox().allow_groups(heap_.engine().store().arena,
                              GroupJournal(heap_.id(), heap_.shard_count(), random_id(), detours));
  started_.store(true, std::memory_order_release);
}

}  // namespace farheap::runtime
