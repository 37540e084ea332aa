// The records that lead to a container's data outlast the shards that their keys lie in.
#include <algorithm>
#include <iterator>
#include <map>
#include <nlohmann/json.hpp>
#include <ranges>
#include <set>
#include <vector>

#include "base/pause_point.hpp"
#include "farheap/dataframe.hpp"
#include "farheap/migrate.hpp"
#include "faults/lost_shards_test.hpp"
#include "protocol/wire.hpp"
#include "support/small_heap.hpp"

namespace farheap::faults::lost_records {

struct Order {
  std::int64_t id, cents;
};
struct Swapped {
  std::int64_t cents, id;
};

namespace {

using Longs = Vector<std::int64_t>;
using Orders = HashMap<int, Order>;
using Tall = OrderedMap<std::string, std::string>;
using runtime::MirrorFormat;

constexpr int kTallEntries = 3000;

std::string tall_key(int number) { return std::to_string(10'000 + number) + std::string(500, 'k'); }
std::string tall_value(int number) {
  return ("<value " + std::to_string(number) + "        ").substr(0, 15);
}

/// The tag that a program has whose `Order` has become `Swapped`, under its old name.
std::string tag_of_changed_orders() {
  std::string tag = HashMap<int, Swapped>::type_tag();
  for (std::size_t at = 0; (at = tag.find("7Swapped")) != std::string::npos;) {
    tag.replace(at, 8, "5Order");
  }
  return tag;
}

class LostRecords : public LostShardsTest {
 protected:
  runtime::OpenHeap& inside() { return unwrap(own_heap().objects()).heap(); }
  ObjectSpace settings() { return inside().open_space(0, ""); }
  ObjectSpace roots() { return inside().open_space(2, ""); }
  ObjectSpace mirrors() { return inside().open_space(MirrorFormat::kContainer, ""); }
  static std::string layout_key(const ObjectSpace& root) {
    return "layout" + number_key(unwrap(root).id());
  }

  static void for_each_name(FunctionRef<void(const std::string&)> visit) {
    for (int i = 0; i < kContainers; ++i) visit(std::to_string(i));
  }
  void lose_shards_and_restart() {
    own_heap().flush();
    lose_shards();
    reopen();
  }
  /// Writes a record in its own shard alone, as release 0.3 does and a crash may.
  void write_own_only(const ObjectSpace& space, std::string_view key,
                      std::optional<std::string_view> value) {
    const MirrorFormat& format = inside().catalog().mirrors().format();
    client::WriteBatch batch = format.new_batch();
    format.write_own(batch, {unwrap(space).id(), key, value}, 0);
    const runtime::Pending<> saved;
    inside().session().write(std::move(batch), saved.callback());
    saved.take();
  }
  void write_header_only(const std::string& name, ItemRange positions) {
    write_own_only(space_of<Longs>(name), "h",
                   number_key(positions.begin) + number_key(positions.end));
  }
  /// The next owner finds the mirrors as if all had been moved to that shard's servers.
  void mark_as_only_mirror(protocol::ShardIndex only) {
    for (ObjectScan scan = mirrors().scan(); scan.next();) {
      if (!scan.key().starts_with("mark")) continue;
      mirrors().put(scan.key(), number_key(inside().session().succession().own_epoch) +
                                    protocol::encode(std::vector{only}));
    }
  }
  /// As release 0.3 does when it opens a heap.
  void free_all_garbage() {
    own_heap().flush();
    const ObjectSpace garbage = inside().open_space(3, "");
    for (ObjectScan scan = garbage.scan(); scan.next();) {
      inside().open_space(Stored<std::uint64_t>::load(scan.key()), "").clear();
      garbage.erase(scan.key());
    }
    own_heap().flush();
  }
  /// Each vector must have `size` elements, and only a lost chunk may keep one from being read.
  void expect_vectors_of(std::uint64_t size) {
    int lost_records = 0;
    int lost_headers = 0;
    for_each_name([&](const std::string& name) {
      const Longs vector = own_heap().root<Longs>(name);
      ASSERT_EQ(vector.size(), size);
      EXPECT_EQ(meets_loss([&] { EXPECT_EQ(vector.at(1), std::stoi(name)); }),
                is_lost(vector.space(), number_key(0)));
      lost_records += is_lost(roots(), name) ? 1 : 0;
      lost_headers += is_lost(vector.space(), "h") ? 1 : 0;
    });
    EXPECT_GT(lost_records, 0);
    EXPECT_GT(lost_headers, 0);
  }
  /// Of a heap that has no mirrors. No vector may pass for a new one.
  void expect_each_vector_right_or_lost() {
    int read = 0;
    for_each_name([&](const std::string& name) {
      const bool is_lost_vector = meets_loss([&] {
        const Longs vector = own_heap().root<Longs>(name);
        ASSERT_EQ(vector.size(), 2U);
        EXPECT_EQ(vector.at(1), std::stoi(name));
      });
      EXPECT_TRUE(is_lost_vector || !is_lost(roots(), name)) << name;
      read += is_lost_vector ? 0 : 1;
    });
    EXPECT_GT(read, 0);
    EXPECT_LT(read, kContainers);
    EXPECT_THROW(own_heap().root_names(), DataLost);
  }
  /// Its long keys give it many inner nodes.
  Tall make_tall_tree_and_lose_shards() {
    for (int number = 0; number < kTallEntries; ++number) {
      own_heap().root<Tall>("tree").put(tall_key(number), tall_value(number));
    }
    lose_shards_and_restart();
    return own_heap().root<Tall>("tree");
  }
  static std::vector<int> readable_numbers(const Tall& tree) {
    std::vector<int> numbers;
    for (int number = 0; number < kTallEntries; ++number) {
      if (!meets_loss([&] { EXPECT_TRUE(tree.contains(tall_key(number))); }))
        numbers.push_back(number);
    }
    return numbers;
  }
  void make_vectors() {
    for_each_name([&](const std::string& name) {
      own_heap().root<Longs>(name).append({0, std::stoi(name)});
    });
  }
  void leave_vectors_without_mirrors_on_one_server() {
    make_vectors();
    free_all_garbage();
    close_own_heap();
    stage().kill(server(0));
    pool().wait_until([](const auto& status) { return status.servers_up == 2 && status.healthy; });
    stage().kill(server(1));
    wait_for_servers(1);
  }
};

TEST_F(LostRecords, EveryVectorIsListedOpenedAndGrown) {
  make_vectors();
  lose_shards_and_restart();
  EXPECT_EQ(own_heap().root_names().size(), kContainers);
  expect_vectors_of(2);
  const auto grows = [](const Longs& vector) { return !is_lost(vector.space(), number_key(0)); };
  for_each_name([&](const std::string& name) {
    if (Longs vector = own_heap().root<Longs>(name); grows(vector)) vector.push_back(7);
  });
  own_heap().flush();
  reopen();
  for_each_name([&](const std::string& name) {
    const Longs vector = own_heap().root<Longs>(name);
    EXPECT_EQ(vector.size(), grows(vector) ? 3 : 2);
  });
}

TEST_F(LostRecords, RootsAreMadeAndRemovedUnderAnyName) {
  for_each_name([&](const std::string& name) { own_heap().root<int>("old" + name); });
  lose_shards_and_restart();
  for_each_name(
      [&](const std::string& name) { own_heap().root<int>(name).store(std::stoi(name)); });
  own_heap().flush();
  for_each_name([&](const std::string& name) { own_heap().remove_root("old" + name); });
  meets_loss([&] { own_heap().flush(); });  // Some of those objects are lost.
  reopen();
  EXPECT_EQ(own_heap().root_names().size(), kContainers);
  for_each_name([&](const std::string& name) {
    EXPECT_EQ(own_heap().root<int>(name).load(), std::stoi(name));
  });
}

TEST_F(LostRecords, AListAndAFrameOutlastTheirFirstRecords) {
  constexpr std::uint64_t kFirstNode = std::uint64_t{1} << 61;
  const Schema schema{{"n", ColumnType::kInt64}};
  Batch row(schema);
  row.push_back({std::int64_t{7}});
  for_each_name([&](const std::string& name) {
    own_heap().root<List<int>>(name).push_back(7);
    own_heap().root<DataFrame>("frame" + name, schema).append(row);
  });
  lose_shards_and_restart();
  for_each_name([&](const std::string& name) {
    const ObjectSpace list = space_of<List<int>>(name);
    EXPECT_EQ(meets_loss([&] { EXPECT_EQ(*List<int>(list).cbegin(), 7); }),
              is_lost(list, number_key(kFirstNode)));
    EXPECT_EQ(own_heap().root<DataFrame>("frame" + name).head(1)["n"].ints.at(0), 7);
  });
}

TEST_F(LostRecords, ATreeOutlastsItsRoot) {
  using Texts = OrderedMap<int, std::string>;
  constexpr int kEntries = 100;
  const auto value = [](int key) { return "<" + std::to_string(key) + std::string(500, '>'); };
  for_each_name([&](const std::string& name) {
    Texts tree = own_heap().root<Texts>(name);
    for (int key = 0; key < kEntries; ++key) tree.put(key, value(key));
  });
  lose_shards_and_restart();
  int lost_roots = 0;
  for_each_name([&](const std::string& name) {
    const ObjectSpace space = space_of<Texts>(name);
    if (!is_lost(space, number_key(0))) return;
    ++lost_roots;
    std::string sound;
    meets_loss([&] {
      for (ObjectScan scan = space.scan(); scan.next();) sound += scan.value();
    });
    Texts tree(space);
    for (int key = 0; key < kEntries; ++key) {
      const bool is_sound = sound.find(value(key)) != std::string::npos;
      ASSERT_NE(meets_loss([&] { EXPECT_EQ(tree.get(key), value(key)); }), is_sound);
      if (is_sound) tree.put(key, value(key) + value(key));  // So that leaves split.
    }
  });
  EXPECT_GT(lost_roots, 0);
  own_heap().flush();
}

TEST_F(LostRecords, LeavesBelowALostInnerNodeAreReadAndWritten) {
  Tall tree = make_tall_tree_and_lose_shards();
  std::set<int> sound;
  meets_loss([&] {
    for (ObjectScan scan = space_of<Tall>("tree").scan(); scan.next();) {
      const std::string_view node = scan.value();
      for (std::size_t at = 0; (at = node.find("<value ", at)) != std::string::npos;) {
        sound.insert(std::stoi(std::string(node.substr(at += 7, 8))));
      }
    }
  });
  for (int number = 0; number < kTallEntries; ++number) {
    const std::string key = tall_key(number);
    ASSERT_EQ(meets_loss([&] { EXPECT_EQ(tree.get(key), tall_value(number)); }),
              !sound.contains(number));
    if (!sound.contains(number)) continue;
    EXPECT_EQ(tree.range().through(key).back()->first, key);
    tree.put(key, tall_value(number + 1));
  }
  own_heap().flush();
  reopen();
  tree = own_heap().root<Tall>("tree");
  for (const int number : sound) ASSERT_EQ(tree.get(tall_key(number)), tall_value(number + 1));
}

TEST_F(LostRecords, LeavesBelowALostInnerNodeGrow) {
  Tall tree = make_tall_tree_and_lose_shards();
  const auto large = [](int number) { return tall_value(number) + std::string(2000, 'v'); };
  const std::vector<int> sound = readable_numbers(tree);
  for (const int number : sound) {
    tree.put(tall_key(number), large(number));
    tree.put(tall_key(number) + "+", large(-number));
  }
  own_heap().flush();
  reopen();
  tree = own_heap().root<Tall>("tree");
  for (const int number : sound) {
    ASSERT_EQ(tree.get(tall_key(number)), large(number));
    ASSERT_EQ(tree.get(tall_key(number) + "+"), large(-number));
  }
}

TEST_F(LostRecords, GroupsFillAndEmptyEverySoundLeaf) {
  const std::vector<int> sound = readable_numbers(make_tall_tree_and_lose_shards());
  reopen();  // So that a group is the first to look for them.
  Tall tree = own_heap().root<Tall>("tree");
  const auto move_all = [&](const std::string& from, const std::string& to) {
    for (const int number : sound) {
      own_heap().atomically([&](Group& group) {
        const std::optional<std::string> value = group.get(tree, tall_key(number) + from);
        ASSERT_EQ(value, tall_value(number));
        EXPECT_TRUE(group.erase(tree, tall_key(number) + from));
        if (!to.empty()) group.put(tree, tall_key(number) + to, *value);
      });
    }
  };
  move_all("", "+");
  move_all("+", "");
  own_heap().flush();
  reopen();
  tree = own_heap().root<Tall>("tree");
  for (const int number : sound) {
    ASSERT_FALSE(tree.contains(tall_key(number)) || tree.contains(tall_key(number) + "+"));
  }
}

TEST_F(LostRecords, GroupsThatHaveWrittenFindLeavesBesideEachOther) {
  constexpr int kThreads = 4;
  constexpr std::size_t kStep = 40;
  const std::vector<int> sound = readable_numbers(make_tall_tree_and_lose_shards());
  reopen();
  Tall tree = own_heap().root<Tall>("tree");
  Tall other = own_heap().root<Tall>("other");
  testing::on_threads(kThreads, [&](unsigned thread) {
    own_heap().atomically([&](Group& group) {
      group.put(other, std::to_string(thread), "");
      for (std::size_t i = 0; i < sound.size(); i += kStep) {
        const std::string key = tall_key(sound[i]) + "+";
        group.put(tree, key, group.get(tree, key).value_or("") + "x");
      }
    });
  });
  own_heap().flush();
  for (std::size_t i = 0; i < sound.size(); i += kStep) {
    ASSERT_EQ(tree.get(tall_key(sound[i]) + "+"), std::string(kThreads, 'x'));
  }
}

TEST_F(LostRecords, LeavesThatGrewBelowALostNodeSplitWhenItReturns) {
  std::map<std::string, std::string> model;
  const auto put = [&](int number, const std::string& value) {
    own_heap().root<Tall>("tree").put(tall_key(number), value);
    model[tall_key(number)] = value;
  };
  for (int number = 0; number < kTallEntries; ++number) put(number, tall_value(number));
  own_heap().flush();
  forget_two_servers();
  reopen();
  learn_of_loss(own_heap());
  for (const int number : readable_numbers(own_heap().root<Tall>("tree"))) {
    put(number, std::string(2000, 'v'));
  }
  own_heap().flush();
  stage().heal();
  wait_until_whole();
  reopen();
  Tall tree = own_heap().root<Tall>("tree");
  for (int number = 0; number < kTallEntries; ++number) {
    if (number % 20 == 0) put(number, std::string(kMaxOrderedValueBytes, 'w'));
    if (number % 20 <= 10) continue;
    EXPECT_EQ(tree.erase(tall_key(number)), model.erase(tall_key(number)) != 0);
  }
  EXPECT_EQ(tree.size(), model.size());
  std::map<std::string, std::string> found;
  for (const auto& [key, value] : tree) found.emplace(key, value);
  EXPECT_TRUE(found == model);
}

TEST_F(LostRecords, AChangedTypeIsRefused) {
  for_each_name([&](const std::string& name) { own_heap().root<Orders>(name); });
  lose_shards_and_restart();
  int lost_layouts = 0;
  for_each_name([&](const std::string& name) {
    EXPECT_THROW(own_heap().root_space(name, tag_of_changed_orders()), TypeMismatch);
    lost_layouts += is_lost(settings(), layout_key(space_of<Orders>(name))) ? 1 : 0;
  });
  EXPECT_GT(lost_layouts, 0);
}

TEST_F(LostRecords, AMigrationKnowsThatItIsDone) {
  using Ints = Vector<std::int32_t>;
  const auto migrate = [&](const std::string& name) {
    return migrate_root<Ints, Longs>(
        own_heap(), name, 1, [&](Ints&, Longs& fresh) { fresh.append({0, std::stoi(name)}); });
  };
  for_each_name([&](const std::string& name) {
    own_heap().root<Ints>(name);
    EXPECT_TRUE(migrate(name));
  });
  lose_shards_and_restart();
  for_each_name([&](const std::string& name) { EXPECT_FALSE(migrate(name)); });
  expect_vectors_of(2);
}

TEST_F(LostRecords, RemovedRootsLeaveNoMirrors) {
  own_heap().make<int>(0);
  own_heap().flush();
  const std::uint64_t before = mirrors().count();
  for (const int elements : {1, 20'000}) {
    auto texts = own_heap().root<Vector<std::string>>("texts");
    auto tree = own_heap().root<OrderedMap<int, Order>>("tree");
    for (int i = 0; i < elements; ++i) {
      texts.push_back("text");
      tree.put(i, {});
    }
    own_heap().flush();
    EXPECT_GT(mirrors().count(), before);
    for (const char* name : {"texts", "tree"}) own_heap().remove_root(name);
    own_heap().flush();
    EXPECT_EQ(mirrors().count(), before);
  }
}

TEST_F(LostRecords, MirrorsThatACrashLeftBehindAreMendedByTheNextOwnerThatReads) {
  make_vectors();
  for_each_name([&](const std::string& name) { own_heap().root<int>("removed" + name); });
  own_heap().flush();
  for_each_name([&](const std::string& name) {
    write_header_only(name, {0, 3});
    write_own_only(roots(), "removed" + name, std::nullopt);
  });
  reopen();
  EXPECT_EQ(own_heap().root_names().size(), kContainers);
  for_each_name(
      [&](const std::string& name) { EXPECT_EQ(own_heap().root<Longs>(name).size(), 3); });
  lose_shards_and_restart();
  EXPECT_EQ(own_heap().root_names().size(), kContainers);
  expect_vectors_of(3);
}

TEST_F(LostRecords, ARecordThatComesBackHidesNoLaterWrite) {
  using Numbers = HashMap<int, int>;
  for_each_name([&](const std::string& name) { own_heap().root<Numbers>(name); });
  own_heap().flush();
  for_each_name([&](const std::string& name) { write_own_only(roots(), name, std::nullopt); });
  forget_two_servers();
  reopen();
  std::vector<std::string> written;
  for_each_name([&](const std::string& name) {
    if (!is_lost(roots(), name)) return;
    own_heap().root<Numbers>(name).put(1, 2);
    written.push_back(name);
  });
  meets_loss([&] { own_heap().flush(); });
  EXPECT_FALSE(written.empty());
  stage().heal();
  wait_until_whole();
  reopen();
  for (const std::string& name : written) EXPECT_EQ(own_heap().root<Numbers>(name).get(1), 2);
}

TEST_F(LostRecords, AHeapThatAnEarlierReleaseOpenedGetsItsMirrorsBack) {
  make_vectors();
  free_all_garbage();
  ASSERT_EQ(mirrors().count(), 0);
  reopen();
  own_heap().close();
  reopen();
  lose_shards_and_restart();
  expect_vectors_of(2);
}

TEST_F(LostRecords, MirrorsThatAnEarlierReleaseFailedToFreeAreNotBelieved) {
  make_vectors();
  own_heap().flush();
  const MirrorFormat format = inside().catalog().mirrors().format();
  std::vector<protocol::ContainerId> vectors;
  for_each_name([&](const auto& name) { vectors.push_back(unwrap(space_of<Longs>(name)).id()); });
  lose_shards();
  write_as_earlier_release(inside().name(), [&](client::WriteBatch& batch) {
    for (const auto id : vectors)
      format.write_own(batch, {id, "h", number_key(0) + number_key(3)}, 0);
  });
  reopen();
  reopen();
  int read = 0;
  for_each_name([&](const auto& name) {
    read += meets_loss([&] { EXPECT_EQ(own_heap().root<Longs>(name).size(), 3); }) ? 0 : 1;
  });
  EXPECT_GT(read, 0);
}

TEST_F(LostRecords, MirrorsThatAnEarlierReleaseFailedToFreeAreMadeAgain) {
  make_vectors();
  own_heap().flush();
  for_each_name([&](const std::string& name) { write_header_only(name, {0, 3}); });
  write_as_earlier_release(inside().name(), [](client::WriteBatch&) {});
  reopen();
  own_heap().close();
  reopen();
  lose_shards_and_restart();
  reopen();
  expect_vectors_of(3);
}

TEST_F(LostRecords, MirrorsThatHaveComeToShareTheirServersAreMoved) {
  make_vectors();
  own_heap().flush();
  const std::uint64_t before = mirrors().count();
  mark_as_only_mirror(inside().catalog().mirrors().format().shards().front());
  for (int opening = 0; opening < 2; ++opening) {
    own_heap().close();
    reopen();
  }
  EXPECT_EQ(inside().lost_shards().count_servers(inside().catalog().mirrors().format().shards()),
            3);
  EXPECT_EQ(mirrors().count(), before);
  lose_shards_and_restart();
  expect_vectors_of(2);
}

TEST(MirrorShards, StayOnEveryServerWhenThePoolEvensOutInRuns) {
  constexpr std::size_t kShards = 64;
  const auto routes_with = [](FunctionRef<protocol::ServerId(std::size_t shard)> pair_of) {
    client::ReadRoutes routes{.shards = std::vector<client::ShardRoute>(kShards)};
    for (std::size_t shard = 0; shard < kShards; ++shard) {
      routes.holders.push_back({1 + pair_of(shard), 1 + ((pair_of(shard) + 1) % 3)});
    }
    return routes;
  };
  runtime::LostShards places;
  places.follow(routes_with([](std::size_t shard) { return shard % 3; }));
  const std::vector shards = places.choose_scattered(MirrorFormat::kMostMirrors);
  places.follow(routes_with([](std::size_t shard) { return shard * 3 / kShards; }));
  EXPECT_EQ(places.count_servers(shards), 3);
}

// The pool keeps partners on different pairs of servers, even while the heap is closed.
TEST(MirrorShards, ArePartnersOfEachOther) {
  constexpr std::size_t kShards = 64;
  for (std::size_t servers = 2; servers <= 8; ++servers) {
    client::ReadRoutes routes{.shards = std::vector<client::ShardRoute>(kShards)};
    for (std::size_t shard = 0; shard < kShards; ++shard)
      routes.holders.push_back({1 + (shard % servers), 1 + ((shard + 1) % servers)});
    runtime::LostShards places;
    places.follow(routes);
    const std::vector shards = places.choose_scattered(MirrorFormat::kMostMirrors);
    EXPECT_EQ(std::set(shards.begin(), shards.end()).size(), MirrorFormat::kMostMirrors);
    EXPECT_GE(places.count_servers(shards), std::min<std::size_t>(servers, 5));
    for (const protocol::ShardIndex shard : shards)
      EXPECT_EQ(std::ranges::count(shards, protocol::partner_of(shard, kShards)), 1) << servers;
  }
}

TEST_F(LostRecords, AReaderOfAHeapWithoutMirrorsClosesInAPoolThatCannotSave) {
  leave_vectors_without_mirrors_on_one_server();
  for (int opening = 0; opening < 2; ++opening) {
    Heap reader = open_heap({.timeout = 15s});
    EXPECT_EQ(reader.root<Longs>("7").at(1), 7);
    EXPECT_NO_THROW(reader.close());
  }
}

TEST_F(LostRecords, AnOwnerThatOpensInAnOutageMakesTheMirrorsAfterIt) {
  leave_vectors_without_mirrors_on_one_server();
  reopen();
  std::this_thread::sleep_for(4s);  // Longer than a close would wait for the servers.
  stage().heal();
  EXPECT_TRUE(eventually([&] { return inside().catalog().mirrors().are_complete(); }));
}

TEST_F(LostRecords, WithoutMirrorsALostRecordIsNeitherAbsentNorIgnored) {
  for_each_name([&](const std::string& name) { own_heap().root<Orders>(name); });
  free_all_garbage();
  lose_shards_and_restart();
  EXPECT_THROW(own_heap().root_names(), DataLost);
  int refused = 0;
  for_each_name([&](const std::string& name) {
    try {
      own_heap().root_space(name, tag_of_changed_orders());
      ADD_FAILURE() << name;
    } catch (const TypeMismatch&) {
      ++refused;
    } catch (const DataLost&) {  // NOLINT(bugprone-empty-catch)
    }
  });
  EXPECT_GT(refused, 0);
}

TEST_F(LostRecords, ANewSharedObjectCanBeCounted) {
  own_heap().make<int>(0);
  lose_shards_and_restart();
  for (int i = 0; i < kContainers; ++i) {
    const auto shared = make_shared<int>(own_heap(), i);
    own_heap().flush();
  }
}

TEST_F(LostRecords, AHeapThatAnEarlierReleaseOpenedLastLosesRootsWithTheirRecords) {
  make_vectors();
  free_all_garbage();
  lose_shards_and_restart();
  expect_each_vector_right_or_lost();
}

TEST_F(LostRecords, ALeafBelowALostInnerNodeCannotPass64KiB) {
  Tall tree = make_tall_tree_and_lose_shards();
  int refused = 0;
  for (int number = 0; number < kTallEntries; number += 10) {
    if (meets_loss([&] { static_cast<void>(tree.get(tall_key(number))); })) continue;
    const std::string largest(kMaxOrderedValueBytes, 'v');
    tree.put(tall_key(number) + "+", largest);
    const bool is_refused = meets_loss([&] { tree.put(tall_key(number), largest); });
    refused += is_refused ? 1 : 0;
    EXPECT_EQ(tree.get(tall_key(number)), is_refused ? tall_value(number) : largest);
    EXPECT_EQ(tree.get(tall_key(number) + "+"), largest);
    tree.erase(tall_key(number) + "+");
  }
  EXPECT_GT(refused, 0);
}

TEST_F(LostRecords, ALeafBelowALostInnerNodeIsNotCalledLostUnderAWriteGuard) {
  const std::vector<int> sound = readable_numbers(make_tall_tree_and_lose_shards());
  reopen();
  const auto tree = [&] { return own_heap().root<Tall>("tree"); };
  const Ptr<int> other = own_heap().make<int>(0);
  int refused = 0;
  {
    const WriteGuard<int> guard = other.write();
    for (const int number : sound) {
      try {
        EXPECT_EQ(tree().get(tall_key(number)), tall_value(number));
      } catch (const UsageError&) {
        ++refused;
      }
    }
  }
  EXPECT_EQ(readable_numbers(tree()), sound);
  EXPECT_GT(refused, 0);
}

// See journal/bugs/rolling-restart-puts-all-mirrors-on-two-servers.md.
TEST_F(LostRecords, LimitMirrorsThatHaveComeToShareTheirServersAreLostTogether) {
  make_vectors();
  own_heap().flush();
  const std::string survivor = summary_of(2).address;
  const auto shards =
      nlohmann::json::parse(pool().call("heap.show", R"({"heap": "test"})")).at("shards");
  protocol::ShardIndex doomed = 0;
  while (shards.at(doomed).dump().find('"' + survivor + '"') != std::string::npos) ++doomed;
  mark_as_only_mirror(doomed);
  lose_shards_and_restart();
  ASSERT_TRUE(inside().lost_shards().contains(doomed));
  expect_each_vector_right_or_lost();
}

class LostListNodes : public LostShardsTest {
 protected:
  static constexpr int kElements = 300;
  static constexpr std::uint64_t kFirstNode = std::uint64_t{1} << 61;

  List<int> list() { return own_heap().root<List<int>>("list"); }
  std::vector<int> sound_elements_after_loss(bool reopens = false) {
    own_heap().flush();
    const ObjectSpace nodes = list().space();
    for (const int element : list()) model_.push_back(element);
    for (ObjectScan scan = nodes.scan(/*keys_only=*/true); scan.next();) {
      if (scan.key().size() == sizeof kFirstNode) nodes.evict(scan.key());
    }
    lose_shards();
    if (reopens) reopen();
    std::vector<int> found;
    EXPECT_THROW(list().for_each_sound([&](int element) { found.push_back(element); }), DataLost);
    EXPECT_TRUE(std::ranges::is_sorted(found) && std::ranges::includes(model_, found));
    return found;
  }
  /// Of a list whose pushes at the back were 0, 1, 2 and so on, times `step`.
  std::vector<int> sound_pushed(int step) {
    std::vector<int> sound;
    std::ranges::copy_if(model_, std::back_inserter(sound), [&](int element) {
      return element % step == 0 &&
             !is_lost(list().space(), number_key(kFirstNode + (element / step)));
    });
    return sound;
  }

 private:
  std::vector<int> model_;
};

TEST_F(LostListNodes, EverySoundElementThatWasPushedAtTheBackIsFound) {
  for (int i = 0; i < kElements; ++i) list().push_back(i);
  list().remove_if([](int element) { return element % 7 == 3; });
  const std::vector<int> found = sound_elements_after_loss();
  EXPECT_EQ(found, sound_pushed(1));
}

TEST_F(LostListNodes, InsertedElementsComeInTheirPlaces) {
  for (int i = 0; i < kElements; ++i) {
    const auto pushed = list().push_back(3 * i);
    if (i != 0) list().insert(pushed, {(3 * i) - 2, (3 * i) - 1});
  }
  const std::vector<int> found = sound_elements_after_loss();
  EXPECT_TRUE(std::ranges::includes(found, sound_pushed(3)));
  EXPECT_GT(found.size(), sound_pushed(3).size() + (kElements / 2));
}

TEST_F(LostListNodes, AListThatWasOpenBeforeTheLossMayStartInAnyWay) {
  list().push_back(0);
  for (int i = 1; i < kElements; ++i) list().push_back(100 * i), list().push_front(-100 * i);
  const auto first = list().begin();
  for (int i = 50; i > 0; --i) list().insert(std::next(first), (-100 * (kElements - 1)) + i);
  list().pop_front();
  const std::vector<int> found = sound_elements_after_loss();
  EXPECT_TRUE(std::ranges::includes(found, sound_pushed(100)));
}

// Only their neighbours' links say where they belong.
TEST_F(LostListNodes, LimitElementsThatWereInsertedBetweenTwoLossesAreNotFound) {
  constexpr std::uint64_t kFirstInsertedNode = std::uint64_t{1} << 62;
  list().push_back(0);
  const auto last = list().push_back(kElements + 1);
  for (int i = 1; i <= kElements; ++i) list().insert(last, i);
  const std::size_t found = sound_elements_after_loss().size();
  const auto sound = std::ranges::count_if(std::views::iota(0, kElements), [&](int i) {
    return !is_lost(list().space(), number_key(kFirstInsertedNode + i));
  });
  EXPECT_LT(found, static_cast<std::size_t>(sound));
}

TEST_F(LostListNodes, ALaterOpeningFindsEverySoundElementOfTheFront) {
  for (int i = kElements; i > 0; --i) list().push_front(i);
  const std::vector<int> found = sound_elements_after_loss(/*reopens=*/true);
  std::vector<int> sound;
  for (int i = 1; i <= kElements; ++i) {
    if (!is_lost(list().space(), number_key(kFirstNode - (kElements - i)))) sound.push_back(i);
  }
  EXPECT_EQ(found, sound);
}

}  // namespace
}  // namespace farheap::faults::lost_records
