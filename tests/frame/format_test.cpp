// The stored format: what an earlier version wrote, and the checksums that let a server skip
// columns.
#include <gmock/gmock.h>

#include <fstream>
#include <sstream>

#include "agents/query_agent.hpp"
#include "agents/row_group.hpp"
#include "base/crc32c.hpp"
#include "frame/model.hpp"
#include "frame/query/job.hpp"
#include "protocol/checksum.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing {
namespace {

using FormatTest = SmallHeapTest;

Row released_row(std::int64_t i) {
  return {i * i, i % 7 == 0 ? Cell{} : Cell(static_cast<double>(i) / 4),
          "name " + std::to_string(i % 50), Timestamp(std::chrono::minutes(i)), i % 3 == 0};
}

// The file has the keys and values of a frame that version 0.1.0 wrote: a group, an index page,
// and a header with a tail.
TEST_F(FormatTest, OpensQueriesAndExtendsAFrameOfTheFirstRelease) {
  std::ostringstream bytes;
  bytes << std::ifstream(FARHEAP_RELEASED_FRAME, std::ios::binary).rdbuf();
  const auto objects = protocol::decode<std::vector<agents::Piece>>(bytes.str()).value();
  ASSERT_EQ(objects.size(), 3);
  for (const auto& [key, value] : objects) heap().root<DataFrame>("old").space().put(key, value);

  Table rows;
  for (std::int64_t i = 0; i < 1101; ++i) rows.push_back(released_row(i));
  for (int round = 0; round < 2; ++round) {
    close_heap();
    auto frame = heap().root<DataFrame>("old");
    for (const Placement placement : {Placement::kServers, Placement::kLocal}) {
      const FrameView view = frame.with_options({placement});
      EXPECT_TRUE(same_rows_in_any_order(table_of(view.group_by({"s"}, all_aggregates("x"))),
                                         grouped(rows, {2}, 1)));
      EXPECT_TRUE(same_rows(table_of(view.select({"b", "n"})), projected(rows, {4, 0})));
      EXPECT_TRUE(same_rows(table_of(view), rows));
    }
    Table more;
    for (std::int64_t i = 0; i < 9000; ++i) more.push_back(released_row(std::ssize(rows) + i));
    frame.append(batch_of(frame.schema(), more));
    rows.insert(rows.end(), more.begin(), more.end());
  }
}

TEST(ChecksumTest, JoinsWithoutTheBytes) {
  const std::string first = pattern(1, 77);
  for (const std::uint32_t bytes : {0, 1, 255, 256, 32'768, 70'001, 20'000'000}) {
    const std::string second = pattern(2, bytes);
    EXPECT_EQ(crc32c_join(crc32c(first, 5), crc32c(second), bytes), crc32c(first + second, 5));
  }
}

class StoredGroupTest : public ::testing::Test {
 protected:
  static constexpr std::uint64_t kHash = 0x1234'5678'9ABC'DEF0;

  /// The sum of the prices in a group that lies in pieces, or nothing if it is found corrupt.
  std::optional<std::string> sum(std::string_view group, std::uint64_t hash = kHash) const {
    agents::Plan plan = frame::plain_job({.schema = sample_schema()}, {}).plan;
    plan.outputs = {kPrice};
    plan.reduction = agents::GroupBy{{agents::Fold::kSum}};
    const auto agent = agents::start_query_agent(protocol::encode(plan));
    agents::StoredValue value;
    value.reset(hash, checksum);
    for (std::size_t at = 0; at < group.size(); at += 333) value.extend(group.substr(at, 333));
    try {
      EXPECT_TRUE(dynamic_cast<agents::SelectiveAgent&>(*agent).feed_stored(
          "key", value, [](std::size_t) { return true; }));
    } catch (const agents::CorruptValue&) {
      return std::nullopt;
    }
    return agent->finish();
  }

  const Batch batch = batch_of(sample_schema(), sample_table(1, 0, 500));
  const std::string sound =
      agents::GroupEncoder().encode_all(agents::borrow(batch.columns))[0].bytes;
  std::uint32_t checksum = protocol::object_checksum(kHash, sound);
};

TEST_F(StoredGroupTest, ADamagedByteIsCaughtOrNeverRead) {
  const std::string right = sum(sound).value();
  std::size_t caught = 0;
  for (std::size_t at = 0; at < sound.size(); ++at) {
    std::string damaged = sound;
    damaged[at] = static_cast<char>(damaged[at] ^ (1 << (at % 8)));
    const std::optional<std::string> answer = sum(damaged);
    ASSERT_EQ(answer.value_or(right), right) << "byte " << at;
    caught += answer ? 0 : 1;
  }
  EXPECT_GT(caught, 200);
  EXPECT_LT(caught, sound.size() / 4);
}

TEST_F(StoredGroupTest, AnotherObjectsBytesNeverPass) {
  EXPECT_EQ(sum(sound, kHash + 1), std::nullopt);
  const Batch other = batch_of(sample_schema(), sample_table(2, 0, 500));
  EXPECT_EQ(sum(agents::GroupEncoder().encode_all(agents::borrow(other.columns))[0].bytes),
            std::nullopt);
}

// Otherwise the client would mend a sound copy, and ask again, until its deadline.
TEST_F(StoredGroupTest, AWrongColumnChecksumInASoundObjectIsNoCorruption) {
  std::string odd = sound;
  ++odd[odd.size() - (sample_schema().size() + 1 - kPrice) * sizeof(std::uint32_t)];
  const std::optional<std::string> right = sum(sound);
  checksum = protocol::object_checksum(kHash, odd);
  EXPECT_EQ(sum(odd), right);
}

}  // namespace
}  // namespace farheap::testing
