#include "runtime/groups/heap_groups.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <utility>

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

/// What the last owner's journal calls for.
struct Leftovers {
  client::WriteBatch writes;
  /// Whether lost shards could come back without their part of a group.
  bool is_in_doubt = false;
  std::size_t lost_shards = 0;
};

Leftovers read_leftovers(const OpenHeap& heap, const ObjectSpace& pieces,
                         const GroupJournal& journal) {
  std::set<protocol::ShardIndex> lost;
  const auto read_piece = [&](std::string_view key) -> std::optional<std::string> {
    try {
      if (const ReadPin pin = pieces.read(key, Access::kOnce)) return std::string(pin.bytes());
    } catch (const DataLost&) {
      lost.insert(heap.shard_of(unwrap(pieces).hash(key)));
    }
    return std::nullopt;
  };
  const client::Succession succession = heap.session().succession();
  const auto is_lost = [&](protocol::ShardIndex shard) { return lost.contains(shard); };
  const auto is_kept_after = [&](std::uint64_t owner) { return succession.is_kept_after(owner); };
  const GroupJournal::Remains remains{read_piece, is_lost, is_kept_after, succession.last_move};
  client::WriteBatch writes = journal.redo(remains);
  pause_point("groups.journal_read");
  if (lost.empty()) return {std::move(writes)};
  const auto may_return = [&](auto shard) { return heap.lost_shards().may_return(shard); };
  return {std::move(writes), std::ranges::any_of(journal.shards_in_doubt(remains), may_return),
          lost.size()};
}

// Reads from before and after a shard's return would not add up.
Leftovers read_steady_leftovers(const OpenHeap& heap, const ObjectSpace& pieces,
                                const GroupJournal& journal) {
  for (;;) {
    const std::uint64_t changes = heap.lost_shards().changes();
    Leftovers found = read_leftovers(heap, pieces, journal);
    if (heap.lost_shards().changes() == changes) return found;
  }
}

// This owner's writes would void the journal. A heap with no sound shard has nothing to offer
// anyway, so it opens, and its program can destroy it and start again.
void refuse_use(OpenHeap& heap, bool is_all_lost) {
  if (is_all_lost) {
    return heap.make_unusable(std::make_exception_ptr(DataLost(
        fmt::format("every copy of the data in heap \"{}\" is gone; destroy it, or open it again "
                    "once its servers are back",
                    heap.name()))));
  }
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
  const GroupJournal journal(heap_.id(), heap_.shard_count(), 0);
  auto [writes, is_in_doubt, lost_shards] = read_steady_leftovers(heap_, pieces, journal);
  if (is_in_doubt) return refuse_use(heap_, lost_shards == heap_.shard_count());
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
  if (!count || lost_shards != 0) return;
  try {
    pieces.clear();
  } catch (const DataLost&) {  // NOLINT(bugprone-empty-catch)
    // The pieces that are left can never again make a whole journal.
  }
  heap_.save_all();
}

std::size_t HeapGroups::most_bytes() const {
  return std::min(GroupJournal::kMostJournalBytes, heap_.budget().limit_bytes() / 8);
}

void HeapGroups::start() {
  const auto lock = heap_.lock_in_line(start_mutex_);
  if (is_started()) return;
  heap_.catalog().allow_format_3_records();
  const GroupJournal::Detours detours{
      .avoids = [&lost = heap_.lost_shards()](
                    auto shard) { return lost.leave_a_choice() && lost.contains(shard); },
      .spare_of = [&lost = heap_.lost_shards()](auto shard) { return lost.furthest_from(shard); }};
  const client::HeapSession& session = heap_.session();
  heap_.allow_groups(GroupJournal(heap_.id(), heap_.shard_count(), session.succession().own_epoch,
                                  detours, [&session] { return session.record_epoch(); }));
  started_.store(true, std::memory_order_release);
}

}  // namespace farheap::runtime
