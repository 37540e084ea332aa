#include "runtime/groups/heap_groups.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/pause_point.hpp"
#include "runtime/catalog/catalog.hpp"
#include "runtime/formats/group_journal.hpp"
#include "runtime/interface/open_heap.hpp"
#include "runtime/interface/pending.hpp"

namespace farheap::runtime {
namespace {

// Nothing if a shard is lost.
std::optional<std::uint64_t> count_pieces(const ObjectSpace& pieces) try {
  return pieces.count();
} catch (const DataLost&) {
  return std::nullopt;
}

// They would come back without their part of the group, and this owner's writes void the journal.
void refuse_if_any_may_return(const OpenHeap& heap,
                              const std::vector<protocol::ShardIndex>& shards) {
  const auto may_return = [&](auto shard) { return heap.lost_shards().may_return(shard); };
  if (std::ranges::none_of(shards, may_return)) return;
  throw DataLost(fmt::format(
      "heap \"{0}\" has lost shards that may hold part of an unfinished group; bring their servers "
      "back, or give those shards up for good with `farheap heap accept-loss {0}`",
      heap.name()));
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
  const ObjectSpace pieces = heap_.open_space(GroupJournal::kContainer, "");
  const std::optional<std::uint64_t> count = count_pieces(pieces);
  if (count == 0) return;
  std::set<protocol::ShardIndex> lost;
  const auto read_piece = [&](std::string_view key) -> std::optional<std::string> {
    try {
      if (const ReadPin pin = pieces.read(key, Access::kOnce)) return std::string(pin.bytes());
    } catch (const DataLost&) {
      lost.insert(heap_.shard_of(unwrap(pieces).hash(key)));
    }
    return std::nullopt;
  };
  const GroupJournal journal(heap_.id(), heap_.shard_count(), 0);
  const client::Succession succession = heap_.session().succession();
  const auto is_lost = [&](protocol::ShardIndex shard) { return lost.contains(shard); };
  const auto is_kept_after = [&](std::uint64_t owner) { return succession.is_kept_after(owner); };
  const GroupJournal::Remains remains{read_piece, is_lost, is_kept_after, succession.last_move};
  client::WriteBatch writes = journal.redo(remains);
  if (!lost.empty()) refuse_if_any_may_return(heap_, journal.shards_in_doubt(remains));
  if (!writes.empty()) {
    const Pending<> saved;
    writes.is_meant_for_lost_shards = true;  // They are an earlier owner's writes.
    heap_.session().write(std::move(writes), saved.callback());
    heap_.wait_for_pool([&] { return saved.ready(); });
    saved.take();
    pause_point("groups.redone");
  }
  // Until this owner saves something, a journal that comes back is still right to finish.
  heap_.precede_all_with(journal.cancel_all());
  if (!count || !lost.empty()) return;
  try {
    pieces.clear();
  } catch (const DataLost&) {  // NOLINT(bugprone-empty-catch)
    // The pieces that are left can never again make a whole journal.
  }
  heap_.save_all();
}

void HeapGroups::start() {
  const auto lock = heap_.lock_in_line(start_mutex_);
  if (is_started()) return;
  heap_.catalog().allow_format_3_records();
  const GroupJournal::Detours detours{
      .avoids = [&lost = heap_.lost_shards()](
                    auto shard) { return lost.leave_a_choice() && lost.contains(shard); },
      .twin_of = [&lost = heap_.lost_shards()](auto shard) { return lost.furthest_from(shard); }};
  const client::HeapSession& session = heap_.session();
  heap_.allow_groups(GroupJournal(heap_.id(), heap_.shard_count(), session.succession().own_epoch,
                                  detours, [&session] { return session.record_epoch(); }));
  started_.store(true, std::memory_order_release);
}

}  // namespace farheap::runtime
