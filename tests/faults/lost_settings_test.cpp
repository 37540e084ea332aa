// A heap's own records outlast the shards that their keys lie in.
#include <map>
#include <vector>

#include "base/pause_point.hpp"
#include "faults/lost_shards_test.hpp"
#include "runtime/catalog/catalog.hpp"
#include "runtime/catalog/spare_copies.hpp"
#include "runtime/formats/group_journal.hpp"

namespace farheap::faults {
namespace {

class LostSettings : public LostShardsTest {
 protected:
  /// Enough that some heap is all but sure to lose any one record.
  static constexpr std::size_t kHeaps = 36;

  static runtime::OpenHeap& inside(const Heap& heap) { return unwrap(heap.objects()).heap(); }
  static ObjectSpace settings_of(const Heap& heap) { return inside(heap).open_space(0, ""); }

  static void erase_spare_pointer_ids(const Heap& heap) {
    const ObjectSpace copies = inside(heap).open_space(runtime::SpareCopies::kContainer, "");
    for (ObjectScan scan = copies.scan(); scan.next();) {
      if (scan.key().starts_with("pointer-id")) copies.erase(scan.key());
    }
  }

  Heap open_numbered(std::size_t number) {
    return Heap::open(std::to_string(number),
                      {.take_over = true, .runtime = runtime_, .wait_for_owner = Milliseconds(0)});
  }

  static constexpr protocol::ContainerId kValues = 100;
  static constexpr std::uint64_t kValueKeys = 8;
  static ObjectSpace values_of(const Heap& heap) { return inside(heap).open_space(kValues, ""); }

  static protocol::ShardIndex shard_of_value(const Heap& heap, std::uint64_t key) {
    return inside(heap).shard_of(unwrap(values_of(heap)).hash(number_key(key)));
  }

  /// As a crash does that comes before any copy is sent.
  static void leave_journal(const Heap& heap, std::string_view value, bool with_spares = false) {
    runtime::OpenHeap& open = inside(heap);
    open.catalog().allow_format_3_records();
    client::WriteBatch copies(open.id(), open.shard_count());
    for (std::uint64_t key = 0; key < kValueKeys; ++key)
      copies.put(shard_of_value(heap, key), kValues, number_key(key), value, 0);
    const std::vector<client::RecordRun> runs = copies.take_runs();
    const auto save = [&](client::WriteBatch batch) {
      const runtime::Pending<> saved;
      open.session().write(std::move(batch), saved.callback());
      saved.take();
    };
    const auto spare_of = [&](auto shard) { return open.lost_shards().furthest_from(shard); };
    runtime::GroupJournal journal(open.id(), open.shard_count(),
                                  open.session().succession().own_epoch,
                                  with_spares ? runtime::GroupJournal::Detours{.spare_of = spare_of}
                                              : runtime::GroupJournal::Detours{});
    save(journal.write(runs));
    if (with_spares) save(journal.write_shares(runs));
  }

 private:
  Runtime runtime_{{.budget_bytes = 64 * kMiB}};
};

TEST_F(LostSettings, NewIdsKeepClearOfThoseOfManyOwnersOfAnEarlierRelease) {
  constexpr std::uint64_t kOldOwners = 300;
  for (std::size_t number = 0; number < kHeaps; ++number) {
    Heap heap = open_numbered(number);
    heap.make<int>(0);
    settings_of(heap).put("id-block", number_key(kOldOwners));
  }
  lose_shards();
  int lost_id_blocks = 0;
  for (std::size_t number = 0; number < kHeaps; ++number) {
    Heap heap = open_numbered(number);
    const std::uint64_t id = heap.make<int>(1).id().number;
    EXPECT_TRUE(id >> 32 > kOldOwners || static_cast<std::uint32_t>(id) >= 1U << 31) << id;
    lost_id_blocks += is_lost(settings_of(heap), "id-block") ? 1 : 0;
  }
  EXPECT_GT(lost_id_blocks, 0);
}

TEST_F(LostSettings, AnImportedHeapKeepsItsPointersAndIssuesNewIds) {
  constexpr int kObjects = 20;
  std::vector<std::vector<ObjectId>> ids(kHeaps);
  for (std::size_t number = 0; number < kHeaps; ++number) {
    Heap heap = open_numbered(number);
    const std::uint64_t pointer_id = number + 1;
    for (int i = 0; i < kObjects; ++i)
      ids[number].push_back({pointer_id, heap.make<int>(i).id().number});
    if (number % 2 == 0) {
      inside(heap).catalog().adopt_pointers(pointer_id);
      continue;
    }
    // As release 0.3 left it, and then opened once.
    settings_of(heap).put("pointer-id", number_key(pointer_id));
    settings_of(heap).put("format", "3");
    erase_spare_pointer_ids(heap);
    heap.close();
    open_numbered(number).close();
  }
  lose_shards();

  int lost_pointer_ids = 0;
  int lost_id_blocks = 0;
  for (std::size_t number = 0; number < kHeaps; ++number) {
    std::uint64_t highest = ids[number].back().number;
    for (int opening = 0; opening < 2; ++opening) {
      Heap heap = open_numbered(number);
      for (int i = 0; i < kObjects; ++i) {
        const ObjectId id = ids[number][i];
        EXPECT_EQ(meets_loss([&] { EXPECT_EQ(Ptr<int>(id).load(), i); }),
                  is_lost(heap.objects(), id.key()));
      }
      const Ptr<int> made = heap.make<int>(7);
      EXPECT_GT(made.id().number, std::exchange(highest, made.id().number));
      made.evict();
      EXPECT_EQ(made.load(), 7);
      lost_pointer_ids += is_lost(settings_of(heap), "pointer-id") ? 1 : 0;
      lost_id_blocks += is_lost(settings_of(heap), "id-block") ? 1 : 0;
      heap.close();
    }
  }
  EXPECT_GT(lost_pointer_ids, 0);
  EXPECT_GT(lost_id_blocks, 0);
}

// The crash is a takeover, which comes when the journal is saved and none of its copies is.
TEST_F(LostSettings, TheJournalOfGroupsKeepsOutOfLostShards) {
  using Texts = HashMap<std::uint64_t, std::string>;
  constexpr std::uint64_t kEntries = 100;
  const std::string value(30'000, 'v');  // About one piece for each.
  Heap heap = open_numbered(0);
  const ObjectSpace space = heap.root_space("texts", Texts::type_tag());
  Texts texts(space);
  heap.atomically([&](Group& group) { group.put(texts, 0, "first"); });
  heap.flush();
  lose_shards();
  learn_of_loss(heap);
  std::vector<std::uint64_t> sound;
  for (std::uint64_t key = 0; key < kEntries; ++key) {
    if (!is_lost(space, number_key(key))) sound.push_back(key);
  }

  const protocol::ContainerId id = unwrap(space).id();
  std::optional<Heap> next;
  {
    PauseGate journaled("groups.journaled");
    heap.atomically([&](Group& group) {
      for (const std::uint64_t key : sound) group.put(texts, key, value);
    });
    unwrap(space).heap().start_flush();
    journaled.wait_until_reached();
    next = open_heap({.take_over = true, .wait_for_owner = Milliseconds(0)}, "0");
  }
  const Texts recovered(inside(*next).open_space(id, "texts"));
  for (const std::uint64_t key : sound) ASSERT_EQ(recovered.get(key), value);
}

// Release 0.2 knows no journal, and must keep out.
TEST_F(LostSettings, AFirstGroupBesideALostShardRaisesTheFormat) {
  using Numbers = HashMap<std::uint64_t, int>;
  std::vector<Heap> heaps;
  std::vector<ObjectSpace> spaces;
  for (std::size_t number = 0; number < kHeaps; ++number) {
    Heap& heap = heaps.emplace_back(open_numbered(number));
    spaces.push_back(heap.root_space("numbers", Numbers::type_tag()));
    heap.flush();
    ASSERT_EQ(settings_of(heap).read("format").bytes(), "2");
  }
  lose_shards();
  int tried = 0;
  for (std::size_t number = 0; number < kHeaps; ++number) {
    Heap& heap = heaps[number];
    learn_of_loss(heap);
    if (is_lost(settings_of(heap), "format")) continue;
    std::uint64_t key = 0;
    while (is_lost(spaces[number], number_key(key))) ++key;
    Numbers numbers(spaces[number]);
    heap.atomically([&](Group& group) { group.put(numbers, key, 1); });
    heap.flush();
    EXPECT_EQ(settings_of(open_numbered(number)).read("format").bytes(), "3");
    ++tried;
  }
  EXPECT_GT(tried, 0);
}

// The owner of release 0.3 ends before it has looked for a journal. Three servers are left, since
// on two the journal would be shares alone, which no owner of 0.3 can follow.
TEST_F(LostSettings, AGroupThatFollowsARepairIsFinishedAfterAFailedOpenOfAnEarlierRelease) {
  using Texts = HashMap<std::uint64_t, std::string>;
  start(4);
  Heap heap = open_numbered(0);
  const ObjectSpace space = heap.root_space("texts", Texts::type_tag());
  Texts texts(space);
  heap.atomically([&](Group& group) { group.put(texts, 0, "first"); });
  heap.flush();
  stage().kill(server(0));
  wait_for_servers(3);
  pool().wait_until_healthy();
  // Writes to every shard bring this owner the new record.
  for (std::uint64_t key = 1; key < 2000; ++key) texts.put(key, "");
  heap.flush();
  const protocol::ShardIndex other_shard = shard_of_value(heap, 0);

  const PauseGate journaled("groups.journaled");
  heap.atomically([&](Group& group) { group.put(texts, 0, "second"); });
  unwrap(space).heap().start_flush();
  ASSERT_TRUE(eventually([&] { return journaled.reached(); }));
  write_as_earlier_release(
      "0", [&](client::WriteBatch& batch) { batch.erase(other_shard, kValues, number_key(0)); });
  Heap next = open_heap({.take_over = true, .wait_for_owner = Milliseconds(0)}, "0");
  EXPECT_EQ(Texts(inside(next).open_space(unwrap(space).id(), "texts")).get(0), "second");
}

TEST_F(LostSettings, AGroupIsFinishedThoughAShardWithItsJournalIsLostAfterTheCrash) {
  using Texts = HashMap<std::uint64_t, std::string>;
  constexpr std::uint64_t kEntries = 100;
  const std::string value(30'000, 'v');  // About one piece for each.
  Heap heap = open_numbered(0);
  const ObjectSpace space = heap.root_space("texts", Texts::type_tag());
  Texts texts(space);
  const PauseGate journaled("groups.journaled");
  heap.atomically([&](Group& group) {
    for (std::uint64_t key = 0; key < kEntries; ++key) group.put(texts, key, value);
  });
  unwrap(space).heap().start_flush();
  ASSERT_TRUE(eventually([&] { return journaled.reached(); }));
  lose_shards();

  Heap next = open_heap({.take_over = true, .wait_for_owner = Milliseconds(0)}, "0");
  const ObjectSpace recovered = inside(next).open_space(unwrap(space).id(), "texts");
  for (std::uint64_t key = 0; key < kEntries; ++key) {
    if (is_lost(recovered, number_key(key))) continue;
    ASSERT_TRUE(Texts(recovered).get(key) == value) << key;
  }
  EXPECT_NO_THROW(next.flush()) << "the writes that it finished are not this owner's";
}

TEST_F(LostSettings, ALaterFormatIsRefusedThoughItsRecordIsLost) {
  for (std::size_t number = 0; number < kHeaps; ++number) {
    Heap heap = open_numbered(number);
    heap.make<int>(0);
    settings_of(heap).put("format", "99");
  }
  lose_shards();
  for (std::size_t number = 0; number < kHeaps; ++number) {
    EXPECT_THROW(open_numbered(number), InvalidArgument);
  }
}

// Every other heap is only opened meanwhile, so its journal is still to be finished.
TEST_F(LostSettings, AJournalThatComesBackUndoesNoLaterWrite) {
  constexpr std::size_t kTwiceTheHeaps = 2 * kHeaps;
  for (std::size_t number = 0; number < kTwiceTheHeaps; ++number) {
    Heap heap = open_numbered(number);
    leave_journal(heap, "journaled");
    heap.close();
  }
  forget_two_servers();

  std::vector<std::vector<std::uint64_t>> written(kTwiceTheHeaps);
  int lost_journals = 0;
  for (std::size_t number = 0; number < kTwiceTheHeaps; ++number) {
    Heap heap = open_numbered(number);
    learn_of_loss(heap);
    const bool is_out_of_sight =
        is_lost(inside(heap).open_space(runtime::GroupJournal::kContainer, ""), number_key(0));
    if (!is_out_of_sight)
      meets_loss([&] { heap.flush(); });  // Some of the group's own keys are lost.
    for (std::uint64_t key = 0; key < kValueKeys && number % 2 == 0; ++key) {
      if (is_lost(values_of(heap), number_key(key))) continue;
      values_of(heap).put(number_key(key), "flushed");
      written[number].push_back(key);
    }
    lost_journals += is_out_of_sight && !written[number].empty() ? 1 : 0;
    heap.close();
  }
  EXPECT_GT(lost_journals, 0);

  stage().heal();
  wait_until_whole();
  for (std::size_t number = 0; number < kTwiceTheHeaps; ++number) {
    Heap heap = open_numbered(number);
    for (const std::uint64_t key : written[number]) {
      ASSERT_EQ(values_of(heap).read(number_key(key)).bytes(), "flushed") << number;
    }
    if (number % 2 != 0) {
      ASSERT_EQ(values_of(heap).count(), kValueKeys) << number;
    }
    heap.close();
  }
}

// Release 0.3 finishes and erases a journal that it can see, so only the other heaps are tried.
TEST_F(LostSettings, AJournalUndoesNoWriteOfAnEarlierRelease) {
  std::vector<Heap> heaps;
  for (std::size_t number = 0; number < kHeaps; ++number) {
    leave_journal(heaps.emplace_back(open_numbered(number)), "journaled", /*with_spares=*/true);
    heaps.back().flush();
  }
  lose_shards();
  int tried = 0;
  for (std::size_t number = 0; number < kHeaps; ++number) {
    const Heap& crashed = heaps[number];
    learn_of_loss(crashed);
    if (!is_lost(inside(crashed).open_space(runtime::GroupJournal::kContainer, ""), number_key(0)))
      continue;
    std::map<std::string, protocol::ShardIndex> sound;
    for (std::uint64_t key = 0; key < kValueKeys; ++key) {
      if (!is_lost(values_of(crashed), number_key(key)))
        sound[number_key(key)] = shard_of_value(crashed, key);
    }
    write_as_earlier_release(std::to_string(number), [&](client::WriteBatch& batch) {
      for (const auto& [key, shard] : sound) batch.put(shard, kValues, key, "flushed", 0);
    });
    for (int opening = 0; opening < 2; ++opening) {
      const Heap heap = open_numbered(number);
      for (const auto& [key, shard] : sound)
        ASSERT_EQ(values_of(heap).read(key).bytes(), "flushed");
    }
    ++tried;
  }
  EXPECT_GT(tried, 0);
}

// Release 0.3 made no spare copies.
TEST_F(LostSettings, AnImportThatHasLostEveryCopyOfItsPointersIdsSaysSo) {
  std::vector<Ptr<int>> pointers;
  for (std::size_t number = 0; number < kHeaps; ++number) {
    Heap heap = open_numbered(number);
    pointers.emplace_back(ObjectId{number + 1, heap.make<int>(7).id().number});
    settings_of(heap).put("pointer-id", number_key(number + 1));
    settings_of(heap).put("format", "3");
    erase_spare_pointer_ids(heap);
  }
  lose_shards();
  int without_pointers = 0;
  for (std::size_t number = 0; number < kHeaps; ++number) {
    Heap heap = open_numbered(number);
    learn_of_loss(heap);
    const bool are_ids_lost = is_lost(settings_of(heap), "pointer-id");
    const Ptr<int> pointer = pointers[number];
    EXPECT_EQ(meets_loss([&] { EXPECT_EQ(pointer.load(), 7); }),
              are_ids_lost || is_lost(heap.objects(), pointer.key()));
    EXPECT_EQ(meets_loss([&] { heap.make<int>(0); }), are_ids_lost);
    without_pointers += are_ids_lost ? 1 : 0;
  }
  EXPECT_GT(without_pointers, 0);
}

// Release 0.4 made spare copies only for imports, so nothing shows that this heap is not one.
TEST_F(LostSettings, AHeapWithoutItsPointersIdsKeepsItsOwnPointersAndMakesContainers) {
  std::vector<Ptr<int>> roots;
  for (std::size_t number = 0; number < kHeaps; ++number) {
    Heap heap = open_numbered(number);
    roots.emplace_back(heap.root<int>("object")).store(7);
    inside(heap).catalog().allow_format_3_records();
    erase_spare_pointer_ids(heap);
  }
  lose_shards();
  int without_ids = 0;
  for (std::size_t number = 0; number < kHeaps; ++number) {
    Heap heap = open_numbered(number);
    learn_of_loss(heap);
    if (!is_lost(settings_of(heap), "pointer-id")) continue;
    ++without_ids;
    EXPECT_THROW(heap.root<int>("object"), DataLost);
    EXPECT_EQ(meets_loss([&] { EXPECT_EQ(roots[number].load(), 7); }),
              is_lost(heap.objects(), roots[number].key()));
    EXPECT_TRUE(heap.temporary<Vector<int>>().empty());
  }
  EXPECT_GT(without_ids, 0);
}

TEST_F(LostSettings, AHeapThatWasNeverImportedKeepsItsPointersThoughThatRecordIsLost) {
  for (std::size_t number = 0; number < kHeaps; ++number) {
    Heap heap = open_numbered(number);
    heap.make<int>(0);
    inside(heap).catalog().allow_format_3_records();
    if (number % 2 == 0) continue;
    // As release 0.4 left it, and then opened once.
    erase_spare_pointer_ids(heap);
    heap.close();
    open_numbered(number).close();
  }
  lose_shards();
  int lost_records = 0;
  for (std::size_t number = 0; number < kHeaps; ++number) {
    Heap heap = open_numbered(number);
    EXPECT_EQ(heap.make<int>(1).load(), 1);
    lost_records += is_lost(settings_of(heap), "pointer-id") ? 1 : 0;
  }
  EXPECT_GT(lost_records, 0);
}

}  // namespace
}  // namespace farheap::faults
