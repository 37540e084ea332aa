// What a restart makes of a journal when some shards are lost.
#include "runtime/write_back/group_journal.hpp"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <map>
#include <set>

namespace farheap::runtime::group_journal {
namespace {

constexpr protocol::HeapId kHeap = 9;
constexpr std::uint32_t kShards = 4;

bool is_finished_without(const std::set<protocol::ShardIndex>& lost) {
  client::WriteBatch copies(kHeap, kShards);
  for (const char* key : {"a", "b", "c"}) copies.put(0, 1, key, std::string(100'000, 'v'), 0);
  GroupJournal journal(kHeap, kShards, 1, {.twin_of = [](auto shard) { return shard ^ 1U; }});
  std::map<std::string, std::string, std::less<>> pieces;
  for (const client::RecordRun& run : journal.write(copies.take_runs()).take_runs()) {
    if (lost.contains(run.shard)) continue;
    std::string bytes;
    for (const transport::SharedBytes& part : run.pieces) bytes += part.bytes;
    protocol::WriteRecord record;
    for (std::string_view rest = bytes; record.decode_from(rest);) {
      pieces.emplace(record.key, record.value);
    }
  }
  const auto read_piece = [&](std::string_view key) -> std::optional<std::string> {
    const auto found = pieces.find(key);
    return found == pieces.end() ? std::nullopt : std::optional(found->second);
  };
  return !journal.redo(read_piece).empty();
}

TEST(GroupJournalTest, EitherTwinOfEachPieceWillDo) {
  EXPECT_TRUE(is_finished_without({0, 2}));
  EXPECT_TRUE(is_finished_without({1, 3}));
}

// It shows an open bug, and is expected to fail.
TEST(KnownBugOfGroupJournal, APieceThatIsLostWithItsTwinLeavesTheGroupUnfinished) {
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_finished_without({0, 1})), "is_finished_without");
}

}  // namespace
}  // namespace farheap::runtime::group_journal
