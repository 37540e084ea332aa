// Batches, the runs that they are cut into, and the frames that carry those.
#include "client/write_frame.hpp"

#include <gtest/gtest.h>

#include "client/write_batch.hpp"
#include "protocol/checksum.hpp"
#include "transport/send_queue.hpp"

namespace farheap::client {
namespace {

constexpr protocol::HeapId kHeap = 9;

TEST(WriteFrame, CarriesEachShardsRecordsInOrderWhateverTheirSizes) {
  const std::vector<std::size_t> sizes{0, 10, 100'000, 5, 20'000, 20'000, 20'000, 400'000, 7};
  WriteBatch batch(kHeap, 3);
  for (const std::size_t bytes : sizes) {
    batch.put(2, 1, "key", std::string(bytes, 'v'), 10);
    batch.erase(0, 1, "another shard's");
  }
  std::vector<RecordRun> runs = batch.take_runs();
  std::erase_if(runs, [](const RecordRun& run) { return run.shard != 2; });
  std::vector<PlannedSection> sections{{}};
  std::uint64_t charged_bytes = 0;
  for (const RecordRun& run : runs) {
    EXPECT_TRUE(run.record_count == 1 || run.bytes <= RecordRun::kMostBytes);
    sections.push_back({{.shard = 2}, std::make_shared<RecordRun>(run)});
    charged_bytes += run.charged_bytes;
  }
  EXPECT_EQ(charged_bytes, 10 * sizes.size());

  std::string frame;
  for (const transport::SharedBytes& part : encode_write(5, sections)) frame += part.bytes;
  const auto request = protocol::decode<protocol::DataRequest>(frame).value();
  EXPECT_EQ(request.id, 5);
  std::vector<std::size_t> carried;
  for (protocol::WriteSection section : std::get<protocol::Write>(request.body).sections) {
    for (protocol::WriteRecord record; record.decode_from(section.records);) {
      EXPECT_EQ(record.checksum, protocol::object_checksum(kHeap, 1, "key", record.value));
      carried.push_back(record.value.size());
    }
    EXPECT_EQ(section.records, "");
  }
  EXPECT_EQ(carried, sizes);
}

TEST(WriteFrame, KeepsItsRecordsAliveUntilItsLastByteHasGone) {
  WriteBatch batch(kHeap, 2);
  for (int index = 0; index < 100; ++index) {
    batch.put(0, 1, "tiny", "v", 0);
    batch.put(1, 1, "usual", std::string(300, static_cast<char>(index)), 0);
  }
  std::vector<RecordRun> runs = batch.take_runs();
  auto parts = encode_write(5, {{{.shard = 0}, std::make_shared<RecordRun>(runs.at(0))},
                                {{.shard = 1}, std::make_shared<RecordRun>(runs.at(1))}});
  std::string expected;
  for (const transport::SharedBytes& part : parts) expected += part.bytes;
  transport::SendQueue queue;
  queue.push_frame(parts);

  const std::weak_ptr<const void> watched = runs.back().pieces.back().owner;
  runs.clear();
  parts.clear();
  std::string sent;
  for (; !queue.empty(); queue.drop_spent()) {
    ASSERT_FALSE(watched.expired());
    sent += queue.pop(100);
  }
  EXPECT_TRUE(watched.expired());
  EXPECT_TRUE(sent.substr(sizeof(transport::FrameLength)) == expected);
}

}  // namespace
}  // namespace farheap::client
