// Messages with numbered fields, between a release and a later one.
#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include <protozero/pbf_writer.hpp>

#include "protocol/control.hpp"
#include "protocol/numbered_codec.hpp"

namespace farheap::protocol {
namespace {

struct LaterOwnership {
  HeapId heap = 0;
  Epoch owner_epoch = 0;
  std::string site;
  FARHEAP_NUMBERED_FIELDS(field<1>(heap), field<2>(owner_epoch), field<900>(site))
};

struct LaterCloseHeap {
  std::uint64_t request = 0;
  LaterOwnership owner;
  bool destroy = false;
  std::map<HeapId, LaterOwnership> others;
  std::uint32_t patience_ms = 50;
  FARHEAP_MESSAGE(CloseHeap::kKind, field<1>(request), field<901>(others), field<2>(owner),
                  field<900>(patience_ms), field<3>(destroy))
};

struct Nothing {
  bool operator==(const Nothing&) const = default;
  FARHEAP_NUMBERED_FIELDS()
};

struct OfEveryType {
  bool flag = true;
  std::uint8_t small = 0;
  std::uint64_t large = 0;
  Verdict verdict = Verdict::kOk;
  std::string text;
  Version stored;
  std::optional<std::uint32_t> number;
  std::optional<Nothing> nothing;
  std::vector<std::string> texts;
  std::set<ServerId> servers;
  std::map<std::string, ShardUsage> usages;

  bool operator==(const OfEveryType&) const = default;
  FARHEAP_MESSAGE(900, field<1>(flag), field<2>(small), field<3>(large), field<4>(verdict),
                  field<5>(text), field<6>(stored), field<7>(number), field<8>(nothing),
                  field<9>(texts), field<10>(servers), field<11>(usages))
};

using LaterMessage = std::variant<LaterCloseHeap, OfEveryType, UnknownMessage>;

LaterCloseHeap later_close(std::uint64_t request) {
  LaterCloseHeap close;
  close.request = request;
  close.owner = {2, 3, "a"};
  close.destroy = true;
  return close;
}

std::string frame_of_kind(std::uint32_t kind, const std::string& fields) {
  std::string frame;
  protozero::pbf_writer(frame).add_bytes(kind, fields);
  return frame;
}

TEST(NumberedFields, AnOlderReaderSkipsAnAddedField) {
  LaterCloseHeap later = later_close(1);
  later.others[4] = later.owner;
  const auto read =
      std::get<CloseHeap>(decode_control(encode_numbered(LaterMessage(later))).value());
  EXPECT_EQ(read.request, 1U);
  EXPECT_EQ(read.owner.heap, 2U);
  EXPECT_EQ(read.owner.owner_epoch, 3U);
  EXPECT_TRUE(read.destroy);
}

TEST(NumberedFields, ALaterReaderHasTheDefaultOfAFieldThatWasNotSent) {
  const std::string frame = encode_control(CloseHeap{1, {2, 3}, true});
  const auto read = std::get<LaterCloseHeap>(decode_numbered<LaterMessage>(frame).value());
  EXPECT_TRUE(read.destroy);
  EXPECT_EQ(read.patience_ms, 50U);
}

TEST(NumberedFields, AnAddedKindOfMessageIsUnknownAndNotMalformed) {
  const std::string frame = encode_numbered(LaterMessage(OfEveryType{.text = "news"}));
  EXPECT_TRUE(std::holds_alternative<UnknownMessage>(decode_control(frame).value()));
}

TEST(NumberedFields, EveryTypeComesBackEvenIfZeroOrEmpty) {
  const OfEveryType full{
      false, 255,       UINT64_MAX,    Verdict::kLast, std::string("a\0\xff", 3), {1, 2},
      0,     Nothing{}, {"", "b", ""}, {0, 3},         {{"", {}}, {"c", {4, 5}}}};
  for (const OfEveryType& sent : {full, OfEveryType{}}) {
    const auto read = decode_numbered<LaterMessage>(encode_numbered(LaterMessage(sent)));
    EXPECT_EQ(std::get<OfEveryType>(read.value()), sent);
  }
}

TEST(NumberedFields, AVectorOfVectorsKeepsItsShape) {
  const StillReading sent{.holders = {{1, 2}, {}, {3}}};
  const auto read = std::get<StillReading>(decode_control(encode_control(sent)).value());
  EXPECT_EQ(read.holders, sent.holders);
}

// Later releases must go on reading these very bytes.
TEST(NumberedFields, AreInTheProtocolBuffersEncoding) {
  const LaterMessage message = later_close(300);
  EXPECT_EQ(absl::BytesToHexString(encode_numbered(message)),
            "da011208ac02120808021003a2380161a038321801");
}

TEST(NumberedFields, AStructsLengthTakesAsManyBytesAsItNeeds) {
  for (const std::size_t bytes : {0, 125, 126, 16'380, 16'381, 3'000'000}) {
    const KeyUpdate update{std::string(bytes, 'a')};
    std::string fields;
    protozero::pbf_writer(fields).add_bytes(1, update.news);
    EXPECT_TRUE(encode_control(update) == frame_of_kind(KeyUpdate::kKind, fields)) << bytes;
  }
}

TEST(NumberedFields, AMalformedFrameIsRefused) {
  const std::string whole = encode_control(HeapReply{1, Verdict::kOk, "text", HeapRecord{}});
  for (std::size_t size = 0; size < whole.size(); ++size) {
    EXPECT_FALSE(decode_control(whole.substr(0, size))) << size;
  }
  EXPECT_FALSE(decode_control(whole + whole));
  // A bool of 2, a byte of 256, a verdict past the last, the two wrong wire types, a short and a
  // long stored struct, the same item twice in a set, and field zero.
  for (const std::string& fields :
       {std::string("0802"), std::string("108002"), std::string("207f"), std::string("0a00"),
        std::string("2801"), std::string("320100"), "3211" + std::string(34, '0'),
        std::string("50015001"), std::string("0001")}) {
    const std::string frame = frame_of_kind(OfEveryType::kKind, absl::HexStringToBytes(fields));
    EXPECT_FALSE(decode_numbered<LaterMessage>(frame)) << fields;
  }
}

TEST(NumberedFields, AFrameCannotTakeFarMoreMemoryThanItsSize) {
  std::string empty_heaps;
  for (int i = 0; i < 100'000; ++i) protozero::pbf_writer(empty_heaps).add_bytes(7, "");
  EXPECT_FALSE(decode_control(frame_of_kind(Heartbeat::kKind, empty_heaps)));

  Heartbeat least{.heaps = std::vector<HeapReport>(100'000),
                  .fills = std::vector<FillReport>(100'000)};
  for (ShardIndex shard = 0; shard < 10'000; ++shard) least.copies[{0, shard}];
  EXPECT_TRUE(decode_control(encode_control(least)));
}

TEST(ThisRelease, IsTheProjectsVersion) {
  EXPECT_EQ(format_release(kThisRelease), FARHEAP_VERSION);
}

}  // namespace
}  // namespace farheap::protocol
