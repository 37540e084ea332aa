// A Codec that throws while the library frees what a root or a temporary owns.
#include <gmock/gmock.h>

#include "farheap/hash_map.hpp"
#include "farheap/migrate.hpp"
#include "farheap/unique_ptr.hpp"
#include "farheap/vector.hpp"
#include "support/small_heap.hpp"

namespace farheap::testing::freeing_codecs {

struct Record {
  UniqueField<std::int64_t> payload;
  std::string amount;
};
struct NotStandard {};

}  // namespace farheap::testing::freeing_codecs

template <>
struct farheap::Codec<farheap::testing::freeing_codecs::Record> {
  using Record = testing::freeing_codecs::Record;
  static constexpr bool kShowsPointers = true;
  static void encode(const Record& record, std::string& out) {
    FieldCodec<Record>::encode(record, out);
  }
  static Record decode(std::string_view bytes) {
    Record record = FieldCodec<Record>::decode(bytes);
    if (record.amount == "standard") throw std::invalid_argument("not a number");
    // NOLINTNEXTLINE(*-exception-baseclass)
    if (record.amount == "other") throw testing::freeing_codecs::NotStandard{};
    return record;
  }
};

namespace farheap::testing::freeing_codecs {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;
using Records = HashMap<int, Record>;
using Fields = HashMap<int, UniqueField<std::int64_t>>;

constexpr int kSoundRecords = 20;

class FreeingCodecTest : public SmallHeapTest, public ::testing::WithParamInterface<std::string> {
 protected:
  void fill(Records records) {
    for (int key = 0; key <= kSoundRecords; ++key) {
      records.put(key, Record{make_unique<std::int64_t>(heap(), key),
                              key == kSoundRecords ? GetParam() : "1"});
    }
  }
  void expect_one_report() {
    EXPECT_THAT([&] { heap().flush(); }, ThrowsMessage<Error>(HasSubstr("could not free")));
    close_heap();
  }
};

INSTANTIATE_TEST_SUITE_P(Exceptions, FreeingCodecTest, ::testing::Values("standard", "other"),
                         [](const auto& kind) { return kind.param; });

TEST_P(FreeingCodecTest, AMigrationThatSkipsTheRecordKeepsItsSuccessor) {
  fill(heap().root<Records>("records"));
  const auto convert = [](Records& old, Fields& fresh) {
    for (int key = 0; key < kSoundRecords; ++key) fresh.put(key, old.get(key)->payload);
  };
  EXPECT_NO_THROW((migrate_root<Records, Fields>(heap(), "records", 1, convert)));
  expect_one_report();
  const auto fields = heap().root<Fields>("records");
  ASSERT_EQ(fields.size(), kSoundRecords);
  for (const auto& [key, field] : fields) EXPECT_EQ(field.load(), key);
}

TEST_P(FreeingCodecTest, ARootIsRemoved) {
  fill(heap().root<Records>("records"));
  EXPECT_NO_THROW(heap().remove_root("records"));
  expect_one_report();
  EXPECT_TRUE(heap().root_names().empty());
}

TEST_P(FreeingCodecTest, ATemporaryEnds) {
  fill(heap().temporary<Records>());
  expect_one_report();
}

TEST_P(FreeingCodecTest, AnOwnedObjectIsFreed) {
  auto owners = heap().root<HashMap<int, UniqueField<Record>>>("owners");
  owners.put(1, make_unique<Record>(heap(), Record{{}, GetParam()}));
  owners.erase(1);
  expect_one_report();
}

TEST_P(FreeingCodecTest, AVectorIsCleared) {
  auto records = heap().root<Vector<Record>>("records");
  records.push_back(Record{make_unique<std::int64_t>(heap(), 1), GetParam()});
  EXPECT_NO_THROW(records.clear());
  expect_one_report();
}

}  // namespace
}  // namespace farheap::testing::freeing_codecs
