// What a restart makes of a journal when some shards are lost.
#include "runtime/formats/group_journal.hpp"

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "protocol/wire.hpp"

namespace farheap::runtime::group_journal {
namespace {

constexpr protocol::HeapId kHeap = 9;
constexpr std::uint32_t kShards = 4;

constexpr std::uint64_t kOwner = 7;
constexpr std::uint64_t kWrittenAt = 30;
constexpr int kKeys = 20;

protocol::ShardIndex shard_of_key(const std::string& key) {
  return protocol::shard_of(protocol::key_hash(protocol::container_seed(kHeap, 1), key), kShards);
}

using Shards = std::set<protocol::ShardIndex>;

struct Restart {
  Shards finished;
  Shards in_doubt;
};

/// After a group that writes to the first `written` shards. Owners after `kOwner` are keepers from
/// `kept_since` on.
Restart restart_without(const Shards& lost, std::uint32_t written = kShards,
                        std::uint64_t kept_since = 1, std::uint64_t last_move = kWrittenAt,
                        const GroupJournal::Detours& detours = {
                            .spare_of = [](auto shard) { return shard ^ 1U; }}) {
  client::WriteBatch copies(kHeap, kShards);
  for (int number = 0; number < kKeys; ++number) {
    const std::string key = std::to_string(number);
    if (shard_of_key(key) >= written) continue;
    copies.put(shard_of_key(key), 1, key, std::string(20'000, 'v'), 0);
  }
  const std::vector<client::RecordRun> runs = copies.take_runs();
  GroupJournal journal(kHeap, kShards, kOwner, detours, [] { return kWrittenAt; });
  std::map<std::string, std::string, std::less<>> pieces;
  const auto store = [&](client::WriteBatch batch) {
    for (const client::RecordRun& run : batch.take_runs()) {
      if (lost.contains(run.shard)) continue;
      std::string bytes;
      for (const transport::SharedBytes& part : run.pieces) bytes += part.bytes;
      protocol::WriteRecord record;
      for (std::string_view rest = bytes; record.decode_from(rest);) {
        pieces.emplace(record.key, record.value);
      }
    }
  };
  store(journal.write(runs));
  store(journal.write_shares(runs));
  const auto read_piece = [&](std::string_view key) -> std::optional<std::string> {
    const auto found = pieces.find(key);
    return found == pieces.end() ? std::nullopt : std::optional(found->second);
  };
  const auto is_lost = [&](protocol::ShardIndex shard) { return lost.contains(shard); };
  const auto is_kept_after = [&](std::uint64_t owner) { return owner + 1 >= kept_since; };
  const GroupJournal::Remains remains{read_piece, is_lost, is_kept_after, last_move};
  Restart restart;
  for (const client::RecordRun& run : journal.redo(remains).take_runs()) {
    restart.finished.insert(run.shard);
  }
  for (const auto shard : journal.shards_in_doubt(remains)) restart.in_doubt.insert(shard);
  return restart;
}

/// The shards that a restart writes to.
Shards finished_without(const Shards& lost, std::uint64_t kept_since = 1,
                        std::uint64_t last_move = kWrittenAt) {
  return restart_without(lost, kShards, kept_since, last_move).finished;
}

TEST(GroupJournalTest, EitherSpareOfEachPieceWillDo) {
  EXPECT_EQ(finished_without({0, 2}).size(), kShards);
  EXPECT_EQ(finished_without({1, 3}).size(), kShards);
}

TEST(GroupJournalTest, TheSoundShardsAreFinishedThoughAPieceIsLostWithItsSpare) {
  EXPECT_EQ(finished_without({0, 1}), (Shards{2, 3}));
  EXPECT_EQ(finished_without({0, 1, 2}), Shards{3});
}

TEST(GroupJournalTest, AfterAnOwnerOfAnEarlierReleaseOnlyWhatItCouldSeeCounts) {
  EXPECT_EQ(finished_without({}, kOwner + 2).size(), kShards);
  for (protocol::ShardIndex lost = 0; lost < kShards; ++lost) {
    EXPECT_EQ(finished_without({lost}, kOwner + 1).size(), kShards);
    EXPECT_EQ(finished_without({lost}, kOwner + 2).size(), 0);
  }
}

TEST(GroupJournalTest, AJournalThatALossMayHaveHiddenFromAnEarlierReleaseIsVoid) {
  EXPECT_EQ(finished_without({}, kOwner + 2, kWrittenAt + 1).size(), 0);
  EXPECT_EQ(finished_without({}, kOwner + 1, kWrittenAt + 1).size(), kShards);
}

/// Whether a restart finishes a journal as release 0.3 writes it, after other such owners and
/// moves.
bool finishes_journal_of_earlier_release() {
  client::WriteBatch copies(kHeap, kShards);
  copies.put(0, 1, "key", "value", 0);
  std::string piece(2 * sizeof(std::uint64_t), '\0');
  protocol::store(protocol::store(piece.data(), std::uint64_t{1}), std::uint64_t{1});
  for (const client::RecordRun& run : copies.take_runs()) {
    for (const transport::SharedBytes& part : run.pieces) piece += part.bytes;
  }
  const auto read_piece = [&](std::string_view key) {
    return key == std::string(sizeof(std::uint64_t), '\0') ? std::optional(piece) : std::nullopt;
  };
  const auto never = [](auto) { return false; };
  return !GroupJournal(kHeap, kShards, 0).redo({read_piece, never, never, kWrittenAt}).empty();
}

TEST(GroupJournalTest, AJournalOfAnEarlierReleaseIsFinished) {
  EXPECT_TRUE(finishes_journal_of_earlier_release());
}

TEST(GroupJournalTest, AHeapOnOnePairOfServersSpendsRoomOnOneCopy) {
  client::WriteBatch copies(kHeap, kShards);
  copies.put(0, 1, "key", std::string(10'000, 'v'), 0);
  const std::vector<client::RecordRun> runs = copies.take_runs();
  GroupJournal journal(kHeap, kShards, kOwner, {.spare_of = [](auto) { return std::nullopt; }});
  std::size_t bytes = 0;
  for (const client::RecordRun& run : journal.write(runs).take_runs()) bytes += run.bytes;
  EXPECT_LT(bytes, 10'000 + (100 * kShards));
  EXPECT_TRUE(journal.write_shares(runs).empty());
}

// The shards may have spread over more servers since the crash.
TEST(GroupJournalTest, AGroupFromOnePairOfServersIsFinishedInTheSoundShards) {
  const GroupJournal::Detours one_pair{.spare_of = [](auto) { return std::nullopt; }};
  const Restart restart = restart_without({1}, kShards, 1, kWrittenAt, one_pair);
  EXPECT_EQ(restart.finished, (Shards{0, 2, 3}));
  EXPECT_EQ(restart.in_doubt, Shards{1});
  EXPECT_EQ(restart_without({}, kShards, 1, kWrittenAt, one_pair).in_doubt, Shards{});
}

TEST(GroupJournalTest, TheEmptySharesOfRelease06PutEveryLostShardInDoubt) {
  std::string share(2 * sizeof(std::uint64_t) + 1, '\0');
  protocol::store(protocol::store(share.data(), kOwner << 32), std::uint64_t{1});
  const auto read_piece = [&](std::string_view key) {
    return key.starts_with('s') ? std::optional(share) : std::nullopt;
  };
  const auto is_lost = [](protocol::ShardIndex shard) { return shard == 1; };
  const auto always = [](auto) { return true; };
  EXPECT_EQ(GroupJournal(kHeap, kShards, 0).shards_in_doubt({read_piece, is_lost, always}),
            std::vector<protocol::ShardIndex>{1});
}

TEST(GroupJournalTest, LostShardsAreInDoubtOnlyIfAPieceIsLostWithItsSpare) {
  EXPECT_EQ(restart_without({0, 1}).in_doubt, (Shards{0, 1}));
  EXPECT_EQ(restart_without({0, 2}).in_doubt, Shards{});
  EXPECT_EQ(restart_without({2, 3}, /*written=*/2).in_doubt, Shards{});
}

TEST(GroupJournalTest, AGroupThatLiesWhollyInLostShardsIsInDoubt) {
  EXPECT_EQ(restart_without({0, 1}, /*written=*/2).in_doubt, (Shards{0, 1}));
  EXPECT_EQ(restart_without({0, 1, 2, 3}).in_doubt.size(), kShards);
}

}  // namespace
}  // namespace farheap::runtime::group_journal
