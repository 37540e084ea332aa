// `farheap heap export` and `import`.
#include <fcntl.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <numeric>

#include "base/file_descriptor.hpp"
#include "cli/shell.hpp"
#include "farheap/farheap.hpp"
#include "support/as_named.hpp"

namespace farheap::testing::backup {

struct Node {
  int number = 0;
  Ptr<Node> next;
  UniqueField<std::string> own;
  SharedField<std::string> common;
};

namespace {

namespace fs = std::filesystem;
using ::testing::ThrowsMessage;

constexpr int kCount = 3000;
constexpr std::size_t kLargeBytes = 2 * kMiB;

void store_every_kind(Heap& heap) {
  const SharedPtr<std::string> common = make_shared<std::string>(heap, "common");
  auto by_pointer = heap.root<HashMap<Ptr<Node>, int>>("by pointer");
  auto vector = heap.root<Vector<int>>("vector");
  auto queue = heap.root<Queue<std::string>>("queue");
  auto list = heap.root<List<int>>("list");
  auto cache = heap.root<Cache<int, int>>("cache", kMiB);
  auto frame = heap.root<DataFrame>("frame", Schema{{"n", ColumnType::kInt64}});
  Ptr<Node> last;
  for (int i = 0; i < kCount; ++i) {
    last = heap.make<Node>(i, last, make_unique<std::string>(heap, pattern(i, 300)), common);
    by_pointer.put(last, i);
    vector.push_back(i);
    queue.push_back(pattern(i, 20));
    list.push_back(i);
    cache.put(i, i);
    if (i < 100) frame.append_row({i});
  }
  heap.root<Ptr<Node>>("head").store(last);
  heap.root<std::string>("large").store(pattern(1, kLargeBytes));
}

void expect_every_kind(Heap& heap) {
  const auto by_pointer = heap.root<HashMap<Ptr<Node>, int>>("by pointer");
  const auto vector = heap.root<Vector<int>>("vector");
  const auto queue = heap.root<Queue<std::string>>("queue");
  auto cache = heap.root<Cache<int, int>>("cache", kMiB);
  int i = kCount;
  for (Ptr<Node> at = heap.root<Ptr<Node>>("head").load(); at; at = at.load().next) {
    const Node node = at.load();
    ASSERT_EQ(node.number, --i);
    ASSERT_EQ(node.own.load(), pattern(i, 300));
    ASSERT_EQ(node.common.load(), "common");
    ASSERT_EQ(by_pointer.get(at), i);
    ASSERT_EQ(vector.at(i), i);
    ASSERT_EQ(cache.get(i), i);
  }
  EXPECT_EQ(i, 0);
  for (const std::string& text : queue) ASSERT_EQ(text, pattern(i++, 20));
  EXPECT_EQ(i, kCount);
  const auto list = heap.root<List<int>>("list");
  EXPECT_EQ(std::accumulate(list.begin(), list.end(), 0), kCount * (kCount - 1) / 2);
  EXPECT_EQ(cache.size(), std::size_t{kCount});
  EXPECT_TRUE(heap.root<DataFrame>("frame").aggregate(col("n").sum()) == Cell(4950));
  EXPECT_TRUE(heap.root<std::string>("large").load() == pattern(1, kLargeBytes));
}

class Backup : public ShellTest {
 protected:
  std::string path(const char* name = "export") const { return folder_.path() / name; }
  void succeed(Words arguments) {
    const Outcome outcome = farheap(std::move(arguments));
    ASSERT_EQ(outcome.status, 0) << outcome.output;
  }
  void fail_with(const std::string& message, Words arguments) {
    const Outcome outcome = farheap(std::move(arguments));
    EXPECT_EQ(outcome.status, 3);
    EXPECT_THAT(outcome.output, HasSubstr(message));
  }
  void export_test_heap() {
    close_heap();
    succeed({"heap", "export", "test", path()});
  }
  std::size_t heap_count() { return farheap({"heap", "list", "--json"}).json().size(); }

  /// An import from a pipe, which has been sent all but the end of the export.
  class StalledImport {
   public:
    StalledImport(Backup& test, const std::string& name) : rest_(contents_of(test.path())) {
      std::array<int, 2> ends{};
      EXPECT_EQ(pipe2(ends.data(), O_CLOEXEC), 0);
      const FileDescriptor source(ends[0]);
      sink_.reset(ends[1]);
      process.emplace(cluster::ChildOptions{
          .command = farheap_with({"heap", "import", "-", name, "--pool", test.pool().pool(),
                                   "--secret-file", test.pool().secret_file()}),
          .log_file = test.path("log"),
          .input_fd = source.get()});
      send(rest_.size() - 4);
    }
    int finish() {
      send(rest_.size());
      sink_.reset();
      return process->wait();
    }

    std::optional<cluster::ChildProcess> process;

   private:
    void send(std::size_t bytes) {
      EXPECT_EQ(write(sink_.get(), rest_.data(), bytes), static_cast<ssize_t>(bytes));
      rest_.erase(0, bytes);
    }

    std::string rest_;
    FileDescriptor sink_;
  };

 private:
  cluster::ScratchFolder folder_;
};

TEST_F(Backup, CollectingAnImportedHeapFreesOnlyWhatNoRootReaches) {
  store_every_kind(heap());
  heap().make<int>();
  export_test_heap();
  succeed({"heap", "import", path(), "copy"});
  EXPECT_EQ(Heap::collect("copy", {}, kNoPointersElsewhere), 1U);
  Heap copy = open_small_heap("copy");
  expect_every_kind(copy);
}

TEST_F(Backup, EveryKindOfContainerAndPointerIsWholeInAnotherPool) {
  store_every_kind(heap());
  export_test_heap();
  start_pool({.servers = 2, .coordinator_flags = {"--shards=5"}});
  succeed({"heap", "import", path()});
  expect_every_kind(heap());

  struct Other {
    char text[sizeof(Node)];
  };
  EXPECT_THROW(heap().root<Ptr<Other>>("head"), TypeMismatch);
  const Ptr<Node> head = heap().root<Ptr<Node>>("head").load();
  EXPECT_EQ(as_named(head.read())->common.share().owners(), kCount + 1U);
  heap().root<Ptr<Node>>("new").store(heap().make<Node>(-1, head));

  // And so is a copy of the copy, with what was made in it.
  fs::remove(path());
  export_test_heap();
  succeed({"heap", "remove", "test"});
  succeed({"heap", "import", path()});
  expect_every_kind(heap());
  EXPECT_EQ(heap().root<Ptr<Node>>("new").load().load().next, head);
  const Ptr<std::string> owned = head.load().own.get();
  head.free();
  EXPECT_FALSE(owned.exists());
  close_heap();
  succeed({"verify", "test"});
}

TEST_F(Backup, ACopyLivesBesideItsSourceButNotInOneProcess) {
  store_every_kind(heap());
  export_test_heap();
  fail_with("has a heap 'test' already", {"heap", "import", path()});
  succeed({"heap", "import", path(), "copy"});
  {
    Heap copy = open_small_heap("copy");
    EXPECT_THAT([&] { heap(); }, ThrowsMessage<UsageError>(HasSubstr("same pointers")));
    expect_every_kind(copy);
    as_named(copy.root<Ptr<Node>>("head").load().write())->number = -1;
  }
  expect_every_kind(heap());
}

TEST_F(Backup, EveryKindIsWholeInACloneAndAnExportOfAHeapInUse) {
  store_every_kind(heap());
  auto scratch = heap().temporary<Map>();
  scratch.put(0, "only in a temporary");
  scratch.ref(0).evict();
  heap().flush();
  succeed({"heap", "clone", "test", "clone"});
  succeed({"heap", "export", "test", path()});
  EXPECT_EQ(contents_of(path()).find("only in a temporary"), std::string::npos);
  heap().root<Ptr<Node>>("head").load().free();
  close_heap();
  succeed({"heap", "import", path(), "imported"});
  Heap::clone("clone", "second");
  for (const char* name : {"clone", "imported", "second"}) {
    Heap copy = open_small_heap(name);
    expect_every_kind(copy);
  }
}

TEST_F(Backup, AnEmptyHeapGoesToAnotherTenant) {
  heap();
  export_test_heap();
  succeed({"heap", "import", path(), "--tenant", "other"});
  Heap copy = Heap::open("test", {.key_file = pool().tenant_key_file("other"), .create = false});
  EXPECT_TRUE(copy.root_names().empty());
  EXPECT_EQ(copy.make<int>(1).load() + heap().make<int>(2).load(), 3);
}

TEST_F(Backup, AnExportThatFailsLeavesNoFileAndReplacesNone) {
  fill(100);
  fail_with("no heap", {"heap", "export", "absent", path()});
  EXPECT_FALSE(fs::exists(path()) || fs::exists(path("export.farheap-partial")));
  std::ofstream(path("export.farheap-partial"))
      << std::string(kMiB, 'x');  // From one that was killed.
  export_test_heap();
  fail_with("exists already", {"heap", "export", "test", path()});
  succeed({"heap", "import", path(), "copy"});

  fs::remove(path());
  for (const std::size_t index : {0, 1, 2}) pool().kill(NodeKind::kServer, index);
  for (int added = 0; added < 2; ++added) pool().add_server();
  fail_with("is gone", {"heap", "export", "test", path()});
  EXPECT_FALSE(fs::exists(path()) || fs::exists(path("export.farheap-partial")));
}

TEST_F(Backup, ADamagedOrCutFileIsRefusedAndLeavesNothing) {
  fill(1000);
  export_test_heap();
  const std::string whole = contents_of(path());
  const auto refuse = [&](const std::string& bytes, const std::string& message) {
    std::ofstream(path("bad")) << bytes;
    fail_with(message, {"heap", "import", path("bad"), "copy"});
    EXPECT_EQ(heap_count(), 1U);
  };
  const auto flipped = [&](std::size_t at) {
    std::string bytes = whole;
    bytes[at] ^= 1;
    return bytes;
  };
  refuse(flipped(0), "was not written by");
  refuse(flipped(17), "has version 258");
  for (const std::size_t at :
       {std::size_t{20}, std::size_t{30}, whole.size() / 2, whole.size() - 1}) {
    refuse(flipped(at), "damaged");
    refuse(whole.substr(0, at), "ends early");
  }
  constexpr std::size_t kEndBlockBytes = 4 + 9 + 8;
  refuse(whole.substr(0, whole.size() - kEndBlockBytes), "ends early");
  refuse(whole + whole, "should be the last");
}

TEST_F(Backup, AnImportThatDoesNotFitLeavesNothing) {
  fill(30'000);
  export_test_heap();
  succeed({"tenant", "quota", "small", "8MiB"});
  fail_with("quota", {"heap", "import", path(), "--tenant", "small"});
  EXPECT_EQ(heap_count(), 1U);
}

TEST_F(Backup, OfAHeapThatFilledItsQuotaFitsThatQuota) {
  succeed({"tenant", "quota", "default", "32MiB"});
  int count = 0;
  // One run stops a little short.
  for (int run = 0; run < 3; ++run) {
    Heap heap = Heap::open("test");
    auto orders = heap.root<HashMap<int, std::string>>("orders");
    EXPECT_THROW(for (;; ++count) orders.put(count, pattern(count, 3000)), PoolFull);
    heap.close();
  }
  export_test_heap();
  succeed({"heap", "remove", "test"});
  succeed({"heap", "import", path()});
  Heap heap = Heap::open("test");
  const auto orders = heap.root<HashMap<int, std::string>>("orders");
  EXPECT_GT(count, 5000);
  for (int key = 0; key < count; ++key) ASSERT_EQ(orders.get(key), pattern(key, 3000));
}

TEST_F(Backup, AnImportThatIsKilledOrHangsLeavesNothing) {
  fill(3000);
  export_test_heap();
  for (const int signal : {SIGKILL, SIGSTOP}) {
    StalledImport import(*this, "copy");
    EXPECT_EQ(heap_count(), 2U);
    EXPECT_THROW(Heap::open("copy", {.create = false}), NotFound);
    import.process->signal(signal);
    EXPECT_TRUE(eventually([&] { return heap_count() == 1; }));
  }
}

TEST_F(Backup, AnImportOutlivesItsCoordinatorAndAServer) {
  fill(3000);
  export_test_heap();
  succeed({"heap", "remove", "test"});
  StalledImport import(*this, "test");
  pool().restart(NodeKind::kCoordinator, 0);
  pool().kill(NodeKind::kServer, 0);
  ASSERT_TRUE(eventually([&] { return farheap({"status"}).status == 0; }));
  ASSERT_EQ(import.finish(), 0) << contents_of(path("log"));
  pool().restart(NodeKind::kCoordinator, 0);
  expect_filled(3000);
}

TEST_F(Backup, AnImportThatWaitsForInputOutlivesAStallOfEtcd) {
  fill(3000);
  export_test_heap();
  succeed({"heap", "remove", "test"});
  StalledImport import(*this, "test");
  pool().pause(NodeKind::kEtcd, 0);
  std::this_thread::sleep_for(8s);
  pool().resume(NodeKind::kEtcd, 0);
  pool().wait_until_healthy();
  ASSERT_EQ(import.finish(), 0) << contents_of(path("log"));
  expect_filled(3000);
}

TEST_F(Backup, AnImportGivesWayToAHeapThatTookItsNameMeanwhile) {
  fill(3000);
  export_test_heap();
  StalledImport import(*this, "copy");
  open_small_heap("copy").root<int>("mine").store(7);
  EXPECT_EQ(import.finish(), 3);
  EXPECT_EQ(heap_count(), 2U);
  EXPECT_EQ(open_small_heap("copy").root<int>("mine").load(), 7);
}

}  // namespace
}  // namespace farheap::testing::backup
