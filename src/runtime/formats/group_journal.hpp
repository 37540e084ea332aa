// The journal that makes one batch of grouped copies atomic. docs/internals/heap-format.md gives
// its layout.
//
// It is written before any of the copies is sent, and erased before any later batch is. So if a
// restart finds all of it, nothing in the pool is newer, and writing the copies again is right. If
// it finds only a part, either none of the copies was sent or all were saved.
//
// Each piece has a spare on other servers, so that it outlasts the loss of its shard.
// A piece whose own key lies in a lost shard takes a detour to a sound one. A lost shard may come
// back, so an owner that could not look in one must `cancel_all` before it saves anything.
//
// Once that is saved, every shard gets its *share*: its own copies, if any, and the list of shards
// that have some. So however many are lost, the rest can be finished, and show what cannot. An
// owner of release 0.3 sees and cancels only the pieces' own keys, so nothing else counts once it
// has opened the heap. Nor do those, if a shard may have been lost since they were written, and
// hidden them from it.
//
// A heap on one pair of servers has no place for spares, and room for only one copy of a journal.
// It writes the shares alone, since its shards may spread before the next owner comes.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/units.hpp"
#include "client/write_batch.hpp"
#include "farheap/function_ref.hpp"
#include "protocol/journal_footprint.hpp"
#include "protocol/object.hpp"

namespace farheap::runtime {

class GroupJournal {
 public:
  static constexpr protocol::ContainerId kContainer = protocol::kJournalContainer;
  static constexpr std::size_t kMostJournalBytes = 4 * kMiB;
  /// Of a journal of records of this size in all.
  static protocol::JournalFootprint footprint(std::size_t record_bytes);

  struct Detours {
    /// It must be false for some shard.
    std::function<bool(protocol::ShardIndex)> avoids;
    /// Where the spare of a piece in that shard goes, if anywhere.
    std::function<std::optional<protocol::ShardIndex>(protocol::ShardIndex)> spare_of;
  };

  /// `owner` is the epoch of the one that writes, and `record_epoch` gives that of its present
  /// record.
  GroupJournal(protocol::HeapId heap, std::uint32_t shard_count, std::uint64_t owner,
               Detours detours = {}, std::function<std::uint64_t()> record_epoch = {})
      : heap_(heap),
        shard_count_(shard_count),
        owner_(owner),
        record_epoch_(std::move(record_epoch)),
        detours_(std::move(detours)) {}

  /// The writes that store a journal of these runs.
  client::WriteBatch write(std::span<const client::RecordRun> runs);
  /// Whether a piece of the last one has turned out to be in a lost shard.
  bool must_write_again() const;
  /// The writes that store each shard's share of the same runs, unless `write` gave those.
  client::WriteBatch write_shares(std::span<const client::RecordRun> runs);
  /// The writes that erase all that have been written.
  client::WriteBatch erase();
  /// The writes after which no earlier journal is whole, wherever it lies.
  client::WriteBatch cancel_all() const;

  /// What a restart finds.
  struct Remains {
    /// Gives a piece's bytes, or nothing if it does not exist or is lost.
    FunctionRef<std::optional<std::string>(std::string_view key)> read_piece;
    /// Whether a read has met a loss there.
    FunctionRef<bool(protocol::ShardIndex)> is_lost;
    /// Whether every later owner than this one would have cancelled its journal before saving.
    FunctionRef<bool(std::uint64_t owner)> is_kept_after;
    /// The record's epoch when any shard's members last changed, as they do when it is lost.
    std::uint64_t last_move = 0;
  };
  /// The writes that the stored journal holds, or else its shares in the sound shards. Empty unless
  /// all of either is there.
  client::WriteBatch redo(const Remains& remains) const;
  /// The same as a stream of records, and a way through that.
  std::string records(const Remains& remains) const;
  static void for_each_write(std::string_view records,
                             FunctionRef<void(const protocol::WriteRecord&)> visit);
  /// The lost shards whose copies that leaves out, though some of them may have been saved.
  std::vector<protocol::ShardIndex> shards_in_doubt(const Remains& remains) const;

 private:
  struct Shares {
    std::string records;
    std::vector<protocol::ShardIndex> lost;
  };

  protocol::ShardIndex shard_of(protocol::ContainerId container, std::string_view key) const;
  bool avoids(protocol::ShardIndex shard) const;
  /// Step 0 is the piece's own key, and each further one lies in the next shard.
  std::string key_of(std::uint64_t piece, std::uint32_t step) const;
  std::string share_key(std::uint64_t piece, protocol::ShardIndex shard) const;
  std::uint64_t serial() const;
  std::optional<std::string> read_journal(const Remains& remains) const;
  std::optional<std::string> read_share(const Remains& remains, protocol::ShardIndex shard,
                                        std::string_view serial) const;
  Shares read_shares(const Remains& remains) const;

  protocol::HeapId heap_;
  std::uint32_t shard_count_;
  std::uint64_t owner_;
  std::function<std::uint64_t()> record_epoch_;
  std::uint32_t journals_ = 0;
  bool has_shares_ = false;  // Of the last one.
  Detours detours_;
  std::vector<std::string> first_share_keys_;  // By shard. Each takes a search.
  std::vector<std::string> written_keys_;
  /// How many of those are the last journal's.
  std::size_t last_keys_ = 0;
};

}  // namespace farheap::runtime
