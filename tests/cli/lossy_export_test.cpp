// An export of a heap with lost shards, whose import must answer as the heap itself does.
#include <algorithm>
#include <iterator>
#include <map>

#include "cli/shell.hpp"
#include "farheap/farheap.hpp"
#include "runtime/interface/open_heap.hpp"

namespace farheap::testing::lossy_export {
namespace {

constexpr int kKeys = 600;
/// With this many of each kind, each way for their records to fall is all but sure to occur.
constexpr int kSmallRoots = 30;
constexpr std::string_view kLost = "lost";

using Numbers = HashMap<int, int>;
using Texts = OrderedMap<int, std::string>;
using Answers = std::map<std::string, std::string>;

class LossyExport : public ShellTest {
 protected:
  void store_and_lose_shards() {
    for (int key = 0; key < kKeys; ++key) {
      heap().root<Numbers>("map").put(key, key);
      heap().root<Texts>("tree").put(key, pattern(key, 200));
      heap().root<Vector<std::string>>("texts").push_back(std::to_string(key));
      heap().root<List<int>>("list").push_back(key);
      pointers_.push_back(heap().make<int>(key));
    }
    for (int root = 0; root < kSmallRoots; ++root) {
      const std::string name = std::to_string(root);
      heap().root<Vector<int>>("vector" + name).append({root, root});
      heap().root<Texts>("leaf" + name).put(1, name);
      heap().root<Texts>("empty" + name);
      heap().root<int>("object" + name).store(root);
      heap().root<DataFrame>("frame" + name, Schema{{"n", ColumnType::kInt64}}).append_row({root});
    }
    heap().root<Cache<int, int>>("cache", kMiB).put(1, 1);
    auto map = heap().root<Numbers>("map");
    heap().atomically([&](Group& group) {
      for (const int key : {0, 1, 2}) group.put(map, key, -key);
    });
    close_heap();
    lose_shards();
  }
  void lose_shards() {
    for (const std::size_t server : {0, 1}) pool().pause(NodeKind::kServer, server);
    for (const std::size_t server : {0, 1}) pool().kill(NodeKind::kServer, server);
    for (const std::size_t server : {0, 1}) pool().restart(NodeKind::kServer, server);
    pool().wait_until([](const auto& now) { return now.lost_shards != 0 && now.servers_up == 3; });
  }

  Answers answers_of(const std::string& heap_name) {
    Heap open = open_small_heap(heap_name);
    Answers answers;
    const auto ask = [&](const std::string& question, const auto& call) {
      try {
        answers[question] = ::testing::PrintToString(call());
      } catch (const DataLost&) {
        answers[question] = kLost;
      }
    };
    ask("roots", [&] { return open.root_names(); });
    ask("map size", [&] { return open.root<Numbers>("map").size(); });
    ask("texts size", [&] { return open.root<Vector<std::string>>("texts").size(); });
    ask("map sum", [&] {
      return view_of(open.root<Numbers>("map"), field<int>("n")).aggregate(col("n").sum()).index();
    });
    ask("map loop", [&] {
      for (const auto& [key, value] : open.root<Numbers>("map"))
        answers["seen " + std::to_string(key)] = std::to_string(value);
      return true;
    });
    ask("list loop", [&] {
      for (const int element : open.root<List<int>>("list"))
        answers["listed " + std::to_string(element)] = "";
      return true;
    });
    for (int key = 0; key < kKeys; ++key) {
      const std::string name = std::to_string(key);
      ask("map " + name, [&] { return open.root<Numbers>("map").get(key).value_or(-100); });
      ask("absent " + name, [&] { return open.root<Numbers>("map").contains(kKeys + key); });
      ask("tree " + name, [&] { return open.root<Texts>("tree").get(key) == pattern(key, 200); });
      ask("texts " + name, [&] { return open.root<Vector<std::string>>("texts").at(key) == name; });
      ask("pointer " + name, [&] { return pointers_[key].load(); });
    }
    for (int root = 0; root < kSmallRoots; ++root) {
      const std::string name = std::to_string(root);
      ask("size " + name, [&] { return open.root<Vector<int>>("vector" + name).size(); });
      ask("vector " + name, [&] { return open.root<Vector<int>>("vector" + name).at(1) == root; });
      ask("leaf " + name, [&] { return open.root<Texts>("leaf" + name).get(1) == name; });
      ask("empty " + name, [&] { return open.root<Texts>("empty" + name).contains(1); });
      ask("object " + name, [&] { return open.root<int>("object" + name).load(); });
      ask("frame " + name, [&] { return open.root<DataFrame>("frame" + name).head(1)["n"].ints; });
    }
    try {
      open.flush();
    } catch (const DataLost&) {  // NOLINT(bugprone-empty-catch): a recount wrote to a lost shard.
    }
    open.close();
    return answers;
  }
  static void expect_same(const Answers& found, const Answers& expected) {
    std::vector<std::pair<std::string, std::string>> different;
    std::ranges::set_symmetric_difference(found, expected, std::back_inserter(different));
    EXPECT_THAT(different, ::testing::IsEmpty());
  }
  /// Returns what the export printed.
  std::string copy(const std::string& from, const std::string& to, bool to_new_pool = false) {
    const std::string file = folder_.path() / to;
    const Outcome exported = farheap({"heap", "export", from, file, "--accept-loss"});
    EXPECT_EQ(exported.status, 0) << exported.output;
    if (to_new_pool) start_pool(pool_options());
    const Outcome imported = farheap({"heap", "import", file, to});
    EXPECT_EQ(imported.status, 0) << imported.output;
    return exported.output;
  }

 private:
  std::vector<Ptr<int>> pointers_;
  cluster::ScratchFolder folder_;
};

TEST_F(LossyExport, IsRefusedUnlessTheLossIsAccepted) {
  store_and_lose_shards();
  const cluster::ScratchFolder folder;
  const Outcome refused = farheap({"heap", "export", "test", folder.path() / "backup"});
  EXPECT_NE(refused.status, 0);
  EXPECT_THAT(refused.output, HasSubstr("--accept-loss"));
  EXPECT_TRUE(std::filesystem::is_empty(folder.path()));
}

TEST_F(LossyExport, ItsImportGivesTheSameAnswersAndTheSameLosses) {
  store_and_lose_shards();
  EXPECT_THAT(copy("test", "copy"), HasSubstr("not whole"));
  const Answers expected = answers_of("test");
  ASSERT_EQ(expected.at("map size"), kLost);
  ASSERT_NE(expected.at("roots"), kLost);
  expect_same(answers_of("copy"), expected);
  EXPECT_THROW(Heap::collect("copy", {}, kNoPointersElsewhere), DataLost);
  EXPECT_THROW(Heap::clone("test", "clone"), DataLost);

  Heap::clone("copy", "clone");
  expect_same(answers_of("clone"), expected);
}

// Release 0.6 would leave a list's end node stale, so it must keep out of every copy too.
TEST_F(LossyExport, CopiesKeepTheFormatThatAListNeeds) {
  const auto format_of = [](const std::string& name, bool pushes_at_front = false) {
    Heap open = open_small_heap(name);
    if (pushes_at_front) open.root<List<int>>("front").push_front(1);
    return std::string(unwrap(open.objects()).heap().open_space(0, "").read("format").bytes());
  };
  ASSERT_EQ(format_of("whole", /*pushes_at_front=*/true), "7");
  Heap::clone("whole", "clone");
  EXPECT_EQ(format_of("clone"), "7");

  store_and_lose_shards();
  copy("test", "copy");
  EXPECT_EQ(format_of("copy"), "6");
  EXPECT_EQ(format_of("copy", /*pushes_at_front=*/true), "8");
  EXPECT_THROW(open_small_heap("copy").root<Numbers>("map").size(), DataLost);
  copy("clone", "lossy");
  EXPECT_EQ(format_of("lossy"), "8");
}

TEST_F(LossyExport, ASecondLossAddsToTheFirst) {
  store_and_lose_shards();
  copy("test", "first", /*to_new_pool=*/true);
  lose_shards();
  copy("first", "second");
  expect_same(answers_of("second"), answers_of("first"));
}

TEST_F(LossyExport, WhatItsImportWritesIsSound) {
  store_and_lose_shards();
  copy("test", "copy");
  Heap open = open_small_heap("copy");
  std::vector<int> cached;
  const Ptr<int> freed = open.make<int>(0);
  for (int key = 0; key < kKeys; ++key) {
    open.root<Numbers>("map").put(key, 7);
    open.root<Numbers>("new").put(key, 7);
    try {
      open.root<Cache<int, int>>("cache", kMiB).put(key, 7);
      cached.push_back(key);
    } catch (const DataLost&) {  // NOLINT(bugprone-empty-catch): as in the original.
    }
  }
  freed.free();
  open.close();

  open = open_small_heap("copy");
  EXPECT_FALSE(freed.exists());
  EXPECT_EQ(open.root<Numbers>("new").size(), kKeys);
  for (int key = 0; key < kKeys; ++key) {
    ASSERT_EQ(open.root<Numbers>("map").get(key), 7);
    ASSERT_FALSE(open.root<Numbers>("new").contains(kKeys + key));
  }
  EXPECT_GT(cached.size(), kKeys / 3);
  for (const int key : cached) ASSERT_EQ((open.root<Cache<int, int>>("cache", kMiB).get(key)), 7);
  for (const std::string& name : open.root_names()) open.remove_root(name);
  open.close();
  EXPECT_THAT(open_small_heap("copy").root_names(), ::testing::IsEmpty());
}

TEST_F(LossyExport, ItsImportServesWhatIsWrittenAgain) {
  store_and_lose_shards();
  copy("test", "copy");
  Heap open = open_small_heap("copy");
  for (int key = 0; key < kKeys; ++key) open.root<Numbers>("map").put(key, 7);
  open.close();

  open = open_small_heap("copy");
  const auto map = open.root<Numbers>("map");
  for (int key = 0; key < kKeys; ++key) ASSERT_EQ(read_part(map, key, 0, 1), "\x07");
  const auto read_absent_parts = [&] {
    for (int key = kKeys; key < 2 * kKeys; ++key) EXPECT_FALSE(read_part(map, key, 0, 1));
  };
  EXPECT_THROW(read_absent_parts(), DataLost);

  const auto if_readable = [](const auto& read, const auto& write) {
    try {
      read();
    } catch (const DataLost&) {
      return;
    }
    EXPECT_NO_THROW(write());
  };
  const std::vector<std::int64_t> numbers(1000, 7);
  for (int root = 0; root < kSmallRoots; ++root) {
    const auto frame = [&] { return open.root<DataFrame>("frame" + std::to_string(root)); };
    const auto append = [&] {
      auto more = open.temporary<DataFrame>(frame().schema());
      for (const std::int64_t number : numbers) more.append_row({number});
      frame().append(more);
      EXPECT_EQ(frame().to_batch().size(), numbers.size() + 1);
    };
    if_readable([&] { frame().head(1); }, append);
  }
  EXPECT_NO_THROW(open.flush());

  const auto clear = [&]<class Root>(Root root) {
    SCOPED_TRACE(typeid(Root).name());
    if_readable([&] { root.clear(); }, [&] { open.flush(); });
  };
  clear(open.root<Numbers>("map"));
  clear(open.root<Texts>("tree"));
  clear(open.root<Vector<std::string>>("texts"));
  clear(open.root<List<int>>("list"));
  clear(open.root<Cache<int, int>>("cache", kMiB));
}

}  // namespace
}  // namespace farheap::testing::lossy_export
