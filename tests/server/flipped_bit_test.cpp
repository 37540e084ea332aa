// One flipped bit in what describes or locates a stored object changes no answer.
#include <climits>
#include <map>
#include <tuple>

#include "server/replica/table_map.hpp"
#include "server/replica_fixture.hpp"
#include "server/store_fixture.hpp"

namespace farheap::server {
namespace {

/// Runs the check once for each bit, with that bit flipped.
template <class Check>
void with_each_bit_flipped(const void* start, std::size_t bytes, Check check) {
  char* const at = static_cast<char*>(const_cast<void*>(start));  // NOLINT(*-const-cast)
  const std::string sound(at, bytes);
  for (std::size_t bit = 0; bit < bytes * CHAR_BIT && !testing::Test::HasFailure(); ++bit) {
    SCOPED_TRACE(testing::Message() << "bit " << bit);
    at[bit / CHAR_BIT] = static_cast<char>(at[bit / CHAR_BIT] ^ (1 << (bit % CHAR_BIT)));
    check();
    sound.copy(at, bytes);
  }
}

class FlippedBit : public testing::Test {
 protected:
  /// Past the slot's label and the checksum.
  static constexpr std::size_t kHeaderAt = 8;

  const Object& put(const std::string& key, const std::string& value) {
    stored_.put(key, value);
    model_[key] = {value, stored_.number};
    return *table().find(table().hash_of(key), key);
  }
  Table& table() const { return *stored_.table; }

  void expect_everything() const {
    for (const auto& [key, wanted] : model_) {
      const Object* object = table().find(table().hash_of(key), key);
      ASSERT_NE(object, nullptr) << key;
      ASSERT_EQ(object->version(), (protocol::Version{1, wanted.second}));
      ASSERT_EQ(object->value_bytes(), wanted.first.size());
      ASSERT_TRUE(stored_.get(key) == wanted.first);
    }
    std::size_t count = 0;
    std::vector<HashedObject> listed;
    for (std::optional<std::uint64_t> from = 0; from; count += listed.size()) {
      from = table().scan(*from, listed);
    }
    ASSERT_EQ(count, model_.size());
  }

  TestTable stored_;
  std::map<std::string, std::pair<std::string, std::uint64_t>> model_;
};

TEST_F(FlippedBit, InAVersionOrASizeIsCorrected) {
  for (const std::size_t bytes : {0, 100, 200'000}) {
    const Object& object = put("key" + std::to_string(bytes), patterned(1, bytes));
    with_each_bit_flipped(reinterpret_cast<const char*>(&object) + kHeaderAt,
                          sizeof(Object) - kHeaderAt, [this] { expect_everything(); });
  }
}

TEST_F(FlippedBit, BetweenTheValuesPiecesIsCorrected) {
  const Object& object = put("large", patterned(1, 100'000));
  const auto check = [this] { expect_everything(); };
  with_each_bit_flipped(&object.pieces()->size, sizeof(std::uint32_t), check);
  with_each_bit_flipped(&object.pieces()->next, sizeof(void*), check);
  with_each_bit_flipped(&object + 1, sizeof(void*), check);
}

/// Flips a bit in the first word of `record` that holds `word`.
template <class Record>
[[gnu::no_sanitize_address]] void flip_bit_of(Record& record, std::uint64_t word, int bit) {
  std::atomic_signal_fence(std::memory_order_seq_cst);
  auto* const words = reinterpret_cast<volatile std::uint64_t*>(&record);
  for (std::size_t i = 0; i < sizeof record / sizeof word; ++i) {
    if (words[i] != word) continue;
    words[i] = word ^ (std::uint64_t{1} << bit);
    std::atomic_signal_fence(std::memory_order_seq_cst);
    return;
  }
  ADD_FAILURE() << "no such word";
}

/// Runs the check once for each bit of the first word of `record` that holds `word`.
template <class Record, class Check>
void with_each_bit_of(Record& record, std::uint64_t word, Check check) {
  for (int bit = 0; bit < 64 && !testing::Test::HasFailure(); ++bit) {
    SCOPED_TRACE(testing::Message() << "bit " << bit);
    flip_bit_of(record, word, bit);
    check();
    flip_bit_of(record, word ^ (std::uint64_t{1} << bit), bit);
  }
}

TEST_F(FlippedBit, InWhatPlacesATablesKeysIsCorrected) {
  for (int key = 0; key < 20; ++key) put(std::to_string(key), "value");
  const auto check = [this] { expect_everything(); };
  // A table starts with its range, and an index ends with the format of its entries.
  with_each_bit_flipped(&table(), 2 * sizeof(std::uint64_t), check);
  const auto* const index_end = reinterpret_cast<const char*>(&table().index() + 1);
  with_each_bit_flipped(index_end - sizeof(std::uint32_t), sizeof(std::uint32_t), check);
  const auto base = std::bit_cast<std::uintptr_t>(stored_.store.pages().base());
  with_each_bit_of(table(), Hamming<std::uintptr_t>::encode(base), check);
  constexpr std::uint64_t kSeedOfTheFixture = 7;
  with_each_bit_of(table(), kSeedOfTheFixture, check);
}

TEST_F(FlippedBit, InAContainersNameIsCorrected) {
  constexpr protocol::ContainerId kName = 0x1234'5678'9abc;
  TableMap tables(stored_.store.metadata());
  const Table& added = tables.add(stored_.lane(), kName, Table::make(stored_.store, 1, {}));
  with_each_bit_of(tables, kName, [&] { EXPECT_EQ(tables.find(kName), &added); });
}

using FlippedBitDeathTest = FlippedBit;

TEST_F(FlippedBit, InATailIsCorrected) {
  for (const bool erased : {false, true}) {
    const KeyLog::Entry entry{{3, 9}, 1, erased, "key"};
    KeyLog tail(*std::pmr::new_delete_resource());
    tail.push(entry);
    const auto expect_entry = [&](const KeyLog::Entry& read) {
      EXPECT_EQ(std::tie(read.version, read.container, read.erased, read.key, read.replaced),
                std::tie(entry.version, entry.container, entry.erased, entry.key, entry.replaced));
      return false;
    };
    const std::string_view key = tail.front().key;
    const char* const start = key.data() + key.size() - entry.bytes();
    with_each_bit_flipped(start, entry.bytes(),
                          [&] { EXPECT_EQ(tail.read_from(0, expect_entry), 0U); });
    if (erased) with_each_bit_flipped(start, entry.bytes(), [&] { expect_entry(tail.front()); });
  }
}

TEST_F(FlippedBitDeathTest, TwiceInATailEndsTheServerBeforeAKeyEscapesLevelling) {
  const KeyLog::Entry entry{{3, 9}, 1, false, "key"};
  for (std::size_t byte = 0; byte < entry.bytes(); ++byte) {
    const auto read = [&] {
      KeyLog tail(*std::pmr::new_delete_resource());
      tail.push(entry);
      const std::string_view key = tail.front().key;
      const_cast<char*>(key.data() + key.size() - entry.bytes())[byte] ^=
          static_cast<char>(3 << (byte % 7));
      tail.read_from(0, [](const KeyLog::Entry&) { return true; });
    };
    EXPECT_DEATH(read(), "check_or_correct") << byte;
  }
}

TEST_F(FlippedBitDeathTest, TwiceInASavedKeyEndsTheServerOnlyIfItNamesATombstone) {
  const auto retire = [](bool erased) {
    KeyLog tail(*std::pmr::new_delete_resource());
    tail.push({{3, 9}, 1, erased, "key"});
    *const_cast<char*>(tail.front().key.data()) ^= 3;
    return tail.front().version.number;
  };
  EXPECT_EQ(retire(false), 9U);
  EXPECT_DEATH(retire(true), "check_or_correct");
}

class FlippedRecordBit : public ReplicaTest {
 protected:
  static constexpr std::uint64_t kSaved = 0x1234;
  static constexpr std::uint64_t kOwner = 0x4320;

  HeapCopy& heap() { return *server(1).holdings.find(kHeap); }
  void flip_in_record(protocol::ServerId bits) {
    const_cast<protocol::HeapRecord&>(*heap().record()).shards[0].members[1].server ^= bits;
  }
};

TEST_F(FlippedRecordBit, InTheStateOfALastCopyIsCorrected) {
  owner_at(1).write(kSaved + 1, {{"key", "value"}}, kSaved);
  set_members({{1}, filling(3, 0)});
  publish();
  ASSERT_EQ(owner_at(1).read("key"), "value");
  for (int bit = 0; bit < 64; ++bit) {
    flip_bit_of(heap().shard(0), kSaved, bit);
    ASSERT_EQ(heap().shard(0).progress().saved.number, kSaved);
  }
  EXPECT_EQ(owner_at(1).read("key"), "value");
}

TEST_F(FlippedRecordBit, InAWatermarkMakesTheServerIgnoreNoWrite) {
  owner_at(1).write(kSaved + 1, {}, kSaved);
  flip_bit_of(heap().shard(0), kSaved, 20);
  owner_at(1).write(kSaved + 1, {{"key", "value"}}, kSaved);
  EXPECT_EQ(owner_at(1).read("key"), "value");
}

TEST_F(FlippedRecordBit, InAHeapsRecordIsCorrected) {
  const protocol::HeapRecord sound = *heap().record();
  flip_in_record(1);
  EXPECT_EQ(*heap().record(), sound);
}

TEST_F(FlippedRecordBit, InASaveNoticeIsCorrected) {
  heap().keep({.closed_by = kOwner});
  flip_bit_of(heap(), kOwner, 0);
  EXPECT_EQ(heap().save_notice().closed_by, kOwner);
}

using FlippedRecordBitDeathTest = FlippedRecordBit;

TEST_F(FlippedRecordBitDeathTest, TwiceInAWatermarkEndsTheServerBeforeItIgnoresAWrite) {
  owner_at(1).write(kSaved + 1, {}, kSaved);
  ShardCopy& copy = heap().shard(0);
  const auto write = [&] {
    flip_bit_of(copy, kSaved, 20);
    flip_bit_of(copy, kSaved ^ (1U << 20), 28);
    copy.write(server(1).holdings.store().lane(0), {1, shard().epoch}, {}, {}, {}, 0, false);
  };
  EXPECT_DEATH(write(), "seal_");
}

TEST_F(FlippedRecordBitDeathTest, TwiceInAHeapsRecordEndsTheServerBeforeItIsPassedOn) {
  const auto pass_on = [this] {
    flip_in_record(3);
    heap().record();
  };
  EXPECT_DEATH(pass_on(), "check_or_correct");
}

TEST_F(FlippedRecordBitDeathTest, TwiceInASaveNoticeEndsTheServerBeforeAnOwnerSkipsLevelling) {
  heap().keep({.closed_by = kOwner});
  const auto pass_on = [&copy = heap()] {
    flip_bit_of(copy, kOwner, 0);
    flip_bit_of(copy, kOwner ^ 1, 1);
    copy.save_notice();
  };
  EXPECT_DEATH(pass_on(), "check_or_correct");
}

TEST_F(FlippedBit, InATablesCountIsCorrected) {
  for (int key = 0; key < 37; ++key) put(std::to_string(key), "");
  flip_bit_of(table(), Hamming<std::uint64_t>::encode(37), 5);
  EXPECT_EQ(table().live_count(), 37U);
}

/// An index of its own, whose memory the test can find.
class FlippedIndexBit : public FlippedBit {
 protected:
  void add(std::uint64_t count) {
    for (std::uint64_t i = 0; i < count; ++i) {
      const std::string key = std::to_string(i);
      const Object& object = put(key, "v");
      const auto position_of = [this](const Index::Placed& placed) {
        return table().hash_of(placed.object->key());
      };
      const auto place = index_.make_room(stored_.lane(), table().hash_of(key), position_of);
      index_.insert(place.value_or(Index::Place{}), &object);
    }
  }
  void expect_each_found() const {
    for (const auto& [key, wanted] : model_) {
      const Object* object = table().find(table().hash_of(key), key);
      const auto is_it = [object](const Object* other) { return other == object; };
      ASSERT_NE(index_.probe(index_.place_of(table().hash_of(key)), is_it), nullptr) << key;
    }
    Index::Objects objects;
    for (std::optional<std::uint64_t> from = 0; from;) from = index_.list(*from, objects);
    ASSERT_EQ(objects.size(), model_.size());
  }

  Index index_{0, stored_.store.pages()};
};

TEST_F(FlippedIndexBit, InAnEntryIsCorrected) {
  add(20);
  const Index::Place place = index_.place_of(0);
  with_each_bit_flipped(place.leaf->entries(), place.capacity * sizeof(Leaf::Entry),
                        [this] { expect_each_found(); });
}

TEST_F(FlippedIndexBit, InALinkIsCorrected) {
  add(20);
  // It starts with the links to its root, and from there to its one leaf.
  with_each_bit_flipped(&index_, 2 * sizeof(std::uint64_t), [this] { expect_each_found(); });
}

TEST_F(FlippedIndexBit, IsNotPassedOnWhenItsLeafIsRebuilt) {
  add(3);
  *index_.place_of(table().hash_of("0")).home() ^= std::uint64_t{1} << 50;
  index_.rebuild(stored_.lane(), 0);
  expect_each_found();
}

}  // namespace
}  // namespace farheap::server
