// The wire codec, write records, datagram reads and the checksum.
#include <gtest/gtest.h>

#include "protocol/checksum.hpp"
#include "protocol/data_messages.hpp"
#include "protocol/datagram_read.hpp"
#include "protocol/heap_record.hpp"
#include "protocol/write_record.hpp"

namespace farheap::protocol {
namespace {

using namespace std::string_view_literals;

struct Everything {
  std::int16_t number = 0;
  std::vector<std::string> texts;
  std::map<std::uint8_t, bool> flags;
  std::optional<DataStatus> status;
  std::variant<std::uint8_t, std::array<char, 2>> either;
  FARHEAP_FIELDS(number, texts, flags, status, either)
  bool operator==(const Everything&) const = default;
};

const Everything kSample{-2, {"ab"}, {{3, true}}, DataStatus::kStale, std::array{'x', 'y'}};
constexpr auto kEncoded = "\xfe\xff\1\0\0\0\2\0\0\0ab\1\0\0\0\3\1\1\2\1xy"sv;

TEST(Wire, HasAFixedLayout) {
  EXPECT_EQ(encode(kSample), kEncoded);
  EXPECT_EQ(decode<Everything>(kEncoded), kSample);
}

TEST(Wire, AnOustedCopysStateFitsTheLayoutOfEarlierReleases) {
  using OldCopies = std::vector<std::array<std::uint64_t, 3>>;
  OustedCopies copies{{7, 0, 4}, {8, 4, 6}};
  EXPECT_EQ(encode(copies), encode(OldCopies{{7, 0, 4}, {8, 4, 6}}));
  copies.front().phase = CopyPhase::kRollingBack;
  copies.front().cutoff = {2, 9};
  constexpr std::uint64_t kMarked = (std::uint64_t{1} << 62) + 2;
  EXPECT_EQ(encode(copies), encode(OldCopies{{7, 0, 4}, {7, kMarked, 9}, {8, 4, 6}}));
  EXPECT_EQ(decode<OustedCopies>(encode(copies)), copies);
  EXPECT_FALSE(decode<OustedCopies>(encode(OldCopies{{8, 4, 6}, {7, kMarked, 9}})));
}

TEST(Wire, EachPhaseOfACopyKeepsTheBytesOfEarlierReleases) {
  using OldCopies = std::vector<std::array<std::uint64_t, 3>>;
  const auto expect_entry = [](CopyPhase phase, std::optional<Version> cutoff, std::uint64_t since,
                               std::uint64_t until) {
    const OustedCopies copies{{7, 0, 4, phase, cutoff}};
    const std::string bytes = encode(OldCopies{{7, 0, 4}, {7, since, until}});
    EXPECT_EQ(encode(copies), bytes) << name_of(phase);
    EXPECT_EQ(decode<OustedCopies>(bytes), copies) << name_of(phase);
  };
  expect_entry(CopyPhase::kRollingBack, Version{}, 0x4000'0000'0000'0000, 0);
  expect_entry(CopyPhase::kRecalled, std::nullopt, 0x6000'0000'0000'0000, 0);
  expect_entry(CopyPhase::kReleased, std::nullopt, 0x6000'0000'0000'0000, 1);
  expect_entry(CopyPhase::kRolledBack, Version{2, 9}, 0x8000'0000'0000'0002, 9);
  expect_entry(CopyPhase::kRolledBack, std::nullopt, 0xA000'0000'0000'0000, 0);
  expect_entry(CopyPhase::kReturned, std::nullopt, 0xA000'0000'0000'0000, 2);
  expect_entry(CopyPhase::kRolledBack, Version{std::uint64_t{1} << 61, 1}, 0xA000'0000'0000'0000,
               1);
  EXPECT_FALSE(decode<OustedCopies>(encode(OldCopies{{7, 0, 4}, {7, 0x6000'0000'0000'0000, 2}})));
  EXPECT_FALSE(decode<OustedCopies>(encode(OldCopies{{7, 0, 4}, {7, 0xC000'0000'0000'0000, 0}})));
}

TEST(Wire, RefusesTooFewBytesOrTooMany) {
  for (std::size_t size = 0; size < kEncoded.size(); ++size) {
    EXPECT_FALSE(decode<Everything>(kEncoded.substr(0, size))) << size;
  }
  EXPECT_FALSE(decode<Everything>(std::string(kEncoded) + '\0'));
}

TEST(Wire, RefusesValuesOutOfRange) {
  // A vector's count, a string's length, a bool, an optional's flag, an enum and a variant's index.
  for (const std::size_t offset : {5, 9, 17, 18, 19, 20}) {
    std::string bytes(kEncoded);
    bytes[offset] = 99;
    EXPECT_FALSE(decode<Everything>(bytes)) << offset;
  }
}

TEST(WriteRecord, RefusesATruncatedRecordOrALongKey) {
  const std::string long_key(kMaxKeyBytes + 1, 'k');
  for (const WriteRecord& record : {WriteRecord{.key = "k", .value = "v"}, {.key = long_key}}) {
    std::string bytes(record.encoded_bytes(), '\0');
    record.encode(bytes.data());
    std::string_view whole = bytes;
    std::string_view cut = whole.substr(0, whole.size() - 1);
    EXPECT_FALSE(WriteRecord{}.decode_from(cut));
    EXPECT_EQ(WriteRecord{}.decode_from(whole), record.key == "k");
  }
}

TEST(DatagramRead, ARequestTakesKeysUntilItIsFull) {
  std::array<char, kMaxReadRequestBytes> buffer{};
  ReadRequestBuilder builder(buffer);
  const std::string key(kMaxKeyBytes, 'k');
  ASSERT_TRUE(builder.add(4, key));
  EXPECT_FALSE(builder.add(4, key));
  ReadRequestParser parser(builder.finish(77));
  ReadKey item;
  ASSERT_TRUE(parser.valid() && parser.next(item));
  EXPECT_EQ(std::tuple(parser.id(), parser.count(), item.container, item.key),
            std::tuple(77, 1, 4, key));
  EXPECT_FALSE(parser.next(item));
}

TEST(DatagramRead, AFullReplyStillHasAStatusForEveryKey) {
  const std::string value(100, 'v');
  // One byte short of room for a second value and the last status.
  std::string buffer(kReadReplyHeaderBytes + (2 * (kFoundHeaderBytes + value.size())) + 1, '\0');
  ReadReplyBuilder builder(buffer, 4);
  builder.add_found(1, std::string(kMaxDatagramValueBytes + 1, 'v'));
  builder.add_found(2, value);
  builder.add_found(3, value);
  builder.add_status(ReadStatus::kAbsent);

  ReadReplyParser parser(builder.finish(77, {.window = 8, .load = 9}));
  ASSERT_TRUE(parser.valid());
  EXPECT_EQ(parser.signal().window, 8);
  for (const ReadStatus status :
       {ReadStatus::kUseStream, ReadStatus::kFound, ReadStatus::kDeferred, ReadStatus::kAbsent}) {
    ReadItem item;
    ASSERT_TRUE(parser.next(item));
    EXPECT_EQ(item.status, status);
    EXPECT_EQ(item.value, status == ReadStatus::kFound ? value : "");
  }
}

TEST(Checksum, CoversTheHeapTheContainerTheKeyAndTheValue) {
  const std::uint32_t checksum = object_checksum(1, 2, "key", "value");
  EXPECT_NE(object_checksum(9, 2, "key", "value"), checksum);
  EXPECT_NE(object_checksum(1, 9, "key", "value"), checksum);
  EXPECT_NE(object_checksum(1, 2, "kez", "value"), checksum);
  EXPECT_NE(object_checksum(1, 2, "key", "valuf"), checksum);
}

}  // namespace
}  // namespace farheap::protocol
