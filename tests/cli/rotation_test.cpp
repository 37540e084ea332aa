// Rotates the keys of a real pool with disks, while a program checks every answer.
#include <gtest/gtest-spi.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include <array>
#include <fstream>
#include <future>
#include <limits>
#include <set>

#include "cli/shell.hpp"
#include "transport/connection.hpp"
#include "transport/pool_keys.hpp"

namespace farheap::testing {
namespace {

namespace fs = std::filesystem;

/// Rewrites and reads more than its budget holds, until it is destroyed.
class CheckedLoad {
 public:
  using Map = HashMap<std::uint64_t, std::string>;
  static constexpr std::uint64_t kKeys = 3000;

  CheckedLoad(Heap& heap, std::vector<std::uint64_t>& seeds) : map_(heap.root<Map>("load")) {
    for (; seeds.size() < kKeys; seeds.push_back(0)) map_.put(seeds.size(), value(0));
    thread_ = std::jthread(
        [&](const std::stop_token& stop) { EXPECT_NO_THROW(work(heap, seeds, stop)); });
  }

  static std::string value(std::uint64_t seed) { return pattern(seed, 4000); }

 private:
  void work(Heap& heap, std::vector<std::uint64_t>& seeds, const std::stop_token& stop) {
    Dice dice(1);
    // The last round starts after the last step.
    for (bool is_last = false; !is_last; std::this_thread::sleep_for(5ms)) {
      is_last = stop.stop_requested();
      for (int i = 0; i < 20; ++i) {
        const std::uint64_t key = dice.below(kKeys);
        ASSERT_TRUE(map_.get(key) == value(seeds[key])) << key;
        map_.put(key, value(seeds[key] = dice()));
      }
      heap.flush();
    }
  }

  Map map_;
  std::jthread thread_;
};

/// Each node has its own copy of the secret file, as on a machine of its own.
class Rotation : public ShellTest {
 protected:
  cluster::ClusterOptions pool_options() const override {
    const auto give_own_copy = [this](cluster::Launch& launch) {
      constexpr std::string_view kFlag = "--secret-file=";
      for (std::string& word : launch.command) {
        if (!word.starts_with(kFlag)) continue;
        const fs::path own = file_of(launch.kind, launch.index);
        if (!fs::exists(own)) fs::copy_file(word.substr(kFlag.size()), own);
        word = std::string(kFlag) + own.string();
      }
    };
    return {.coordinators = 2, .server = {.disk = true}, .before_launch = give_own_copy};
  }

  std::string scratch(const std::string& name) const { return folder_.path() / name; }
  fs::path file_of(NodeKind kind, std::size_t index) const {
    return scratch((kind == NodeKind::kServer ? "server" : "coordinator") + std::to_string(index));
  }
  void for_each_node(auto action) {
    for (const NodeKind kind : {NodeKind::kCoordinator, NodeKind::kServer}) {
      for (std::size_t index = 0; index < pool().count(kind); ++index) action(kind, index);
    }
  }
  static void copy(const fs::path& from, const fs::path& to) {
    fs::copy_file(from, to, fs::copy_options::overwrite_existing);
  }

  void succeeds(const Words& command) {
    const Outcome outcome = farheap(command);
    EXPECT_EQ(outcome.status, 0) << outcome.output;
  }
  void is_refused(const Words& command, const std::string& reason) {
    const std::string before = contents_of(pool().secret_file());
    const Outcome outcome = farheap(command);
    EXPECT_NE(outcome.status, 0);
    EXPECT_THAT(outcome.output, HasSubstr(reason));
    EXPECT_EQ(contents_of(pool().secret_file()), before);
  }
  void spread() {
    for_each_node([&](NodeKind kind, auto i) { copy(pool().secret_file(), file_of(kind, i)); });
    succeeds({"key", "reload"});
  }
  void step(const Words& command) {
    succeeds(command);
    spread();
  }
  void give_program_its_new_key() {
    copy(pool().key_file(), scratch("old.key"));
    succeeds({"tenant", "key", "default", scratch("new.key")});
    fs::rename(scratch("new.key"), pool().key_file());
  }
  static bool opens(const std::string& key_file) try {
    Heap::open("probe", {.key_file = key_file}).close();
    return true;
  } catch (const AccessDenied&) {
    return false;
  }
  bool accepts(NodeKind kind, std::size_t index, const std::string& key_file) {
    transport::EventLoop loop;
    std::optional<bool> is_accepted;
    const auto connection = transport::Connection::connect(
        loop, transport::Endpoint::parse(pool().address(kind, index)),
        transport::Credentials::load(key_file),
        {.on_open = [&] { is_accepted = true; }, .on_close = [&](auto&) { is_accepted = false; }});
    while (!is_accepted) loop.run_once(10ms);
    return *is_accepted;
  }
  void expect_only_the_new_key_at(NodeKind kind, std::size_t index) {
    EXPECT_TRUE(eventually([&] {
      return accepts(kind, index, pool().key_file()) && !accepts(kind, index, scratch("old.key"));
    }));
  }
  void wait_for_health() {
    EXPECT_TRUE(eventually([&] {
      const Outcome status = farheap({"status", "--json"});
      return status.status == 0 && status.json()["healthy"] == true &&
             farheap({"key", "reload"}).status == 0;
    }));
  }
  void restart_every_node() {
    for_each_node([&](NodeKind kind, auto index) { pool().kill(kind, index); });
    for_each_node([&](NodeKind kind, auto index) { pool().restart(kind, index); });
    wait_for_health();
  }
  void expect_load_saved() {
    close_heap();
    const auto map = heap().root<CheckedLoad::Map>("load");
    for (std::uint64_t key = 0; key < CheckedLoad::kKeys; ++key) {
      ASSERT_TRUE(map.get(key) == CheckedLoad::value(seeds[key])) << key;
    }
  }
  std::set<fs::path> notes_of_servers() const {
    std::set<fs::path> notes;
    for (const fs::path& file : fs::directory_iterator(folder_.path())) {
      if (file.extension() == ".servers") notes.insert(file.stem().string().substr(0, 24));
    }
    return notes;
  }

  std::vector<std::uint64_t> seeds;

 private:
  cluster::ScratchFolder folder_;
};

TEST_F(Rotation, ATenantsKeyChangesUnderAnOpenHeap) {
  const std::string others = pool().tenant_key_file("other");
  {
    const CheckedLoad load(heap(), seeds);
    step({"tenant", "rotate", "default"});
    const nlohmann::json users = farheap({"key", "status", "--json"}).json()["old_key_users"];
    ASSERT_EQ(users.size(), 1U);
    EXPECT_EQ(users[0]["tenant"], "default");
    give_program_its_new_key();
    EXPECT_TRUE(opens(pool().key_file()));
    EXPECT_TRUE(opens(scratch("old.key")));
    step({"tenant", "retire", "default"});
    EXPECT_FALSE(opens(scratch("old.key")));
    EXPECT_TRUE(opens(others));
  }
  expect_load_saved();
  succeeds({"heap", "export", "test", scratch("export")});
}

TEST_F(Rotation, AReadOnlyKeyRotatesAndIsRevokedApartFromItsTenants) {
  Heap draft = Heap::open("draft");
  for (const std::uint64_t key : {1, 2}) draft.root<Map>("map").put(key, "published");
  draft.publish("table");
  const std::string file = scratch("analyst.key");
  succeeds({"tenant", "key", "default", file, "--read-only"});
  copy(file, scratch("old.key"));
  Heap reader = Heap::open_published("table", {.key_file = file});
  const Map map = reader.root<Map>("map");

  step({"tenant", "rotate", "default", "--read-only"});
  const nlohmann::json users = farheap({"key", "status", "--json"}).json()["old_key_users"];
  ASSERT_EQ(users.size(), 1U);
  EXPECT_EQ(users[0]["tenant"], "default+read-only");
  is_refused({"tenant", "retire", "default"}, "is not being rotated");
  is_refused({"tenant", "retire", "default", "--read-only"}, "-" + std::to_string(getpid()));
  EXPECT_EQ(map.get(1), "published");
  step({"tenant", "retire", "default", "--read-only", "--force"});
  EXPECT_TRUE(eventually(
      [&] { return farheap({"key", "status", "--json"}).json()["old_key_users"].empty(); }));
  for_each_node([&](NodeKind kind, auto index) {
    EXPECT_FALSE(accepts(kind, index, scratch("old.key")));
    EXPECT_TRUE(accepts(kind, index, pool().key_file()));
  });

  succeeds({"tenant", "key", "default", scratch("new.key"), "--read-only"});
  fs::rename(scratch("new.key"), file);
  EXPECT_EQ(map.get(2), "published");
}

TEST_F(Rotation, AKeyInUseIsRetiredOnlyByForceWhichEndsItsConnections) {
  Heap held = Heap::open("test", {.timeout = 10s});
  Map map = held.root<Map>("map");
  step({"tenant", "rotate", "default"});
  // A wrong key in its file must leave the program with the one that works.
  std::ofstream(pool().key_file()) << "farheap-key-1 tenant default " << std::string(64, '0');
  is_refused({"tenant", "retire", "default"}, "-" + std::to_string(getpid()));
  map.put(1, "saved");
  map.put(2, "an older value");
  held.flush();
  step({"tenant", "retire", "default", "--force"});
  EXPECT_TRUE(eventually(
      [&] { return farheap({"key", "status", "--json"}).json()["old_key_users"].empty(); }));
  map.put(2, "unsaved");
  EXPECT_THAT([&] { held.flush(); },
              ::testing::ThrowsMessage<Unavailable>(HasSubstr("this program's key")));
  give_program_its_new_key();
  held.close();
  EXPECT_EQ(heap().root<Map>("map").get(1), "saved");
  EXPECT_EQ(heap().root<Map>("map").get(2), "unsaved");
}

class RotationWithABareUser : public Rotation {
 protected:
  /// It has the old key, and never dials again.
  void connect_user() {
    step({"tenant", "rotate", "default"});
    user_ = transport::Connection::connect(
        loop, transport::Endpoint::parse(pool().address(NodeKind::kServer, 0)),
        transport::Credentials::load(pool().key_file()), {.on_open = [this] { is_open_ = true; }});
    ASSERT_TRUE(eventually([&] {
      loop.run_once(10ms);
      return is_open_ && is_listed();
    }));
  }
  bool is_listed() { return !farheap({"key", "status", "--json"}).json()["old_key_users"].empty(); }

  transport::EventLoop loop;

 private:
  bool is_open_ = false;
  std::unique_ptr<transport::Connection> user_;
};

TEST_F(RotationWithABareUser, OneThatIsSlowToReturnIsNamed) {
  connect_user();
  auto retirement = std::async(std::launch::async, [this] {
    is_refused({"tenant", "retire", "default"}, "-" + std::to_string(getpid()));
  });
  while (retirement.wait_for(0s) != std::future_status::ready) loop.run_once(10ms);
  step({"tenant", "retire", "default"});
  EXPECT_FALSE(opens(pool().key_file()));
}

TEST_F(RotationWithABareUser, OneThatIsPausedKeepsItsConnectionUntilItResumes) {
  connect_user();
  is_refused({"tenant", "retire", "default"}, "-" + std::to_string(getpid()));
  EXPECT_TRUE(is_listed());
  EXPECT_TRUE(eventually([&] {
    loop.run_once(10ms);
    return !is_listed();
  }));
}

TEST_F(Rotation, ThePoolsSecretChangesUnderAnOpenHeap) {
  copy(pool().secret_file(), scratch("old.secret"));
  {
    const CheckedLoad load(heap(), seeds);
    step({"key", "rotate"});
    give_program_its_new_key();
    step({"key", "switch"});
    succeeds({"heap", "list", "--secret-file", scratch("old.secret")});
    EXPECT_TRUE(opens(scratch("old.key")));
    step({"key", "retire"});
  }
  is_refused({"heap", "list", "--secret-file", scratch("old.secret")}, "retired");
  EXPECT_FALSE(opens(scratch("old.key")));
  expect_load_saved();
}

TEST_F(Rotation, EveryNodeCanCrashWithAStepHalfCopied) {
  fill(1000);
  close_heap();
  succeeds({"heap", "export", "test", scratch("export")});
  ASSERT_TRUE(eventually([&] { return !notes_of_servers().empty(); }));
  const auto notes = notes_of_servers();
  for (const char* name : {"rotate", "switch", "retire"}) {
    succeeds({"key", name});
    copy(pool().secret_file(), file_of(NodeKind::kServer, 0));
    copy(pool().secret_file(), file_of(NodeKind::kCoordinator, 0));
    for_each_node([&](NodeKind kind, auto index) { pool().kill(kind, index); });
    for_each_node([&](NodeKind kind, auto index) { pool().restart(kind, index); });
    expect_filled(1000);
    close_heap();
    for_each_node([&](NodeKind kind, auto i) { copy(pool().secret_file(), file_of(kind, i)); });
    wait_for_health();
    if (name == std::string_view("rotate")) give_program_its_new_key();
  }
  restart_every_node();
  EXPECT_FALSE(opens(scratch("old.key")));
  EXPECT_EQ(notes_of_servers(), notes);
  succeeds({"heap", "remove", "test"});
  succeeds({"heap", "import", scratch("export")});
  expect_filled(1000);
}

TEST_F(Rotation, NodesThatStartWithAnOldFileRefuseARetiredKey) {
  copy(pool().secret_file(), scratch("old.secret"));
  step({"tenant", "rotate", "default"});
  give_program_its_new_key();
  step({"tenant", "retire", "default"});
  for (const NodeKind kind : {NodeKind::kServer, NodeKind::kCoordinator}) {
    pool().kill(kind, 1);
    copy(scratch("old.secret"), file_of(kind, 1));
    pool().restart(kind, 1);
    expect_only_the_new_key_at(kind, 1);
  }
}

TEST_F(Rotation, CoordinatorsWithOldFilesFollowMostServersAfterEveryNodeHasRestarted) {
  copy(pool().secret_file(), scratch("old.secret"));
  step({"tenant", "rotate", "default"});
  give_program_its_new_key();
  step({"tenant", "retire", "default"});
  for_each_node([&](NodeKind kind, auto index) { pool().kill(kind, index); });
  for_each_node([&](NodeKind kind, auto index) {
    if (kind == NodeKind::kCoordinator) copy(scratch("old.secret"), file_of(kind, index));
    pool().restart(kind, index);
  });
  for (const std::size_t index : {0, 1}) expect_only_the_new_key_at(NodeKind::kCoordinator, index);
}

class RotationAfterAPowerCut : public Rotation {
 protected:
  /// Only one server and one coordinator return, each with that file.
  void return_with(const fs::path& servers_file, const fs::path& coordinators_file) {
    for_each_node([&](NodeKind kind, auto index) { pool().kill(kind, index); });
    copy(servers_file, file_of(NodeKind::kServer, 0));
    copy(coordinators_file, file_of(NodeKind::kCoordinator, 0));
    for (const NodeKind kind : {NodeKind::kCoordinator, NodeKind::kServer}) pool().restart(kind, 0);
  }
};

TEST_F(RotationAfterAPowerCut, ACoordinatorWithAnOldFileFollowsTheOnlyServer) {
  copy(pool().secret_file(), scratch("old.secret"));
  step({"tenant", "rotate", "default"});
  give_program_its_new_key();
  step({"tenant", "retire", "default"});
  return_with(pool().secret_file(), scratch("old.secret"));
  expect_only_the_new_key_at(NodeKind::kCoordinator, 0);
}

// Expected to fail: journal/bugs/moved-server-retires-this-pools-keys.md.
TEST_F(RotationAfterAPowerCut,
       KnownBugACoordinatorFollowsTheOnlyServerThoughItsFileIsAnotherPools) {
  copy(pool().secret_file(), scratch("other.secret"));
  const auto others =
      transport::PoolKeys::load(pool().secret_file()).rotated("default").retired("default");
  others.replace(scratch("other.secret"));
  std::ofstream(scratch("other.key")) << others.newest_key("default").to_text();
  return_with(scratch("other.secret"), pool().secret_file());
  ASSERT_TRUE(eventually([&] { return accepts(NodeKind::kCoordinator, 0, scratch("other.key")); }));
  const bool is_accepted = accepts(NodeKind::kCoordinator, 0, pool().key_file());
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_accepted), "is_accepted");
}

TEST_F(Rotation, AServerWithAnotherPoolsLaterFileRetiresNothing) {
  const std::size_t moved = pool().count(NodeKind::kServer);
  const auto others = transport::PoolKeys::load(pool().secret_file()).rotated("default");
  copy(pool().secret_file(), file_of(NodeKind::kServer, moved));
  others.retired("default").replace(file_of(NodeKind::kServer, moved));
  pool().add_server();
  for (int life = 0; life < 2; ++life) {
    if (life > 0) pool().restart(NodeKind::kServer, moved);
    pool().wait_until([&](const cluster::ClusterStatus& now) { return now.servers_up > moved; });
    std::this_thread::sleep_for(500ms);
    pool().kill(NodeKind::kServer, moved);
    pool().wait_until([&](const cluster::ClusterStatus& now) { return now.servers_up == moved; });
  }
  for_each_node([&](NodeKind kind, std::size_t index) {
    if (kind == NodeKind::kServer && index == moved) return;
    EXPECT_TRUE(accepts(kind, index, pool().key_file()));
  });
}

TEST_F(Rotation, AServerThatStartsWithAnOldFileRefusesARetiredSecret) {
  step({"key", "rotate"});
  give_program_its_new_key();
  step({"key", "switch"});
  copy(pool().secret_file(), scratch("old.secret"));
  step({"key", "retire", "--force"});
  pool().kill(NodeKind::kServer, 1);
  copy(scratch("old.secret"), file_of(NodeKind::kServer, 1));
  pool().restart(NodeKind::kServer, 1);
  expect_only_the_new_key_at(NodeKind::kServer, 1);
}

TEST_F(Rotation, AServerThatLacksTheSecretInUseCountsForNothingUntilItsFileIsCopied) {
  copy(pool().secret_file(), scratch("old.secret"));
  step({"key", "rotate"});
  step({"key", "switch"});
  pool().kill(NodeKind::kServer, 1);
  copy(scratch("old.secret"), file_of(NodeKind::kServer, 1));
  pool().restart(NodeKind::kServer, 1);
  ASSERT_TRUE(eventually([&] {
    return contents_of(pool().log_file(NodeKind::kServer, 1))
               .find("a secret that this server lacks") != std::string::npos;
  }));
  const auto servers_up = [&] { return farheap({"status", "--json"}).json()["servers_up"]; };
  EXPECT_TRUE(eventually([&] { return servers_up() == pool().count(NodeKind::kServer) - 1; }));
  copy(pool().secret_file(), file_of(NodeKind::kServer, 1));
  wait_for_health();
  EXPECT_EQ(servers_up(), pool().count(NodeKind::kServer));
}

TEST_F(Rotation, ACoordinatorThatIsNotListedHoldsUpTheNextStep) {
  wait_for_health();
  const std::string name = nlohmann::json::parse(pool().status().json)["leader"];
  const std::size_t leader =
      name.starts_with(pool().address(NodeKind::kCoordinator, 0) + "@") ? 0 : 1;
  const std::size_t standby = 1 - leader;
  const std::string only_leader = "--pool=" + pool().address(NodeKind::kCoordinator, leader);
  succeeds({"tenant", "rotate", "default", only_leader});
  for_each_node([&](NodeKind kind, auto index) {
    if (kind == NodeKind::kServer || index == leader)
      copy(pool().secret_file(), file_of(kind, index));
  });
  const std::string reason = pool().address(NodeKind::kCoordinator, standby) + " is at step 0";
  is_refused({"tenant", "retire", "default", only_leader}, reason);
}

TEST_F(Rotation, ARunningExportHoldsUpARetirementAndEndsWell) {
  fill(20'000);
  const std::string pipe = scratch("pipe");
  ASSERT_EQ(::mkfifo(pipe.c_str(), S_IRWXU), 0);
  Outcome exported;
  std::jthread exporter([&] {
    exported =
        run({"/bin/sh", "-c", R"(exec "$0" heap export test - >"$1")",
             cluster::sibling_program("farheap"), pipe},
            {"FARHEAP_POOL=" + pool().pool(), "FARHEAP_SECRET_FILE=" + pool().secret_file()});
  });
  std::ifstream reader(pipe);
  reader.ignore(kMiB);
  step({"tenant", "rotate", "default"});
  give_program_its_new_key();
  is_refused({"tenant", "retire", "default"}, "farheap-");
  reader.ignore(std::numeric_limits<std::streamsize>::max());
  exporter.join();
  EXPECT_EQ(exported.status, 0) << exported.output;
}

TEST_F(Rotation, KeepsTheAccessListOfTheSecretFile) {
  constexpr const char* kList = "system.posix_acl_access";
  // The owner may read and write, and user 4001 may read. The group may do nothing.
  constexpr std::array<std::uint32_t, 11> kEntries{2,   0x60001, ~0U, 0x40002, 4001, 0x4,
                                                   ~0U, 0x40010, ~0U, 0x20,    ~0U};
  const std::string file = pool().secret_file();
  if (::setxattr(file.c_str(), kList, kEntries.data(), sizeof kEntries, 0) != 0)
    GTEST_SKIP() << "this file system has no access lists";
  succeeds({"key", "rotate"});
  std::array<std::uint32_t, kEntries.size()> kept{};
  ::getxattr(file.c_str(), kList, kept.data(), sizeof kept);
  EXPECT_EQ(kept, kEntries);
}

TEST_F(Rotation, AWrongStepIsExplainedAndChangesNothing) {
  is_refused({"key", "switch"}, "`farheap key rotate` first");
  is_refused({"key", "retire"}, "not being rotated");
  is_refused({"tenant", "retire", "default"}, "not being rotated");
  is_refused({"tenant", "rotate", "a b"}, "not a tenant's name");
  is_refused({"tenant", "rotate", ""}, "empty");
  copy(pool().secret_file(), scratch("old.secret"));
  succeeds({"key", "rotate"});
  is_refused({"key", "rotate"}, "already");
  is_refused({"key", "retire"}, "`farheap key switch` first");
  is_refused({"key", "switch"}, "is at step 0");
  spread();

  const fs::path servers = file_of(NodeKind::kServer, 0);
  fs::resize_file(servers, contents_of(servers).find("old-in-use"));
  is_refused({"key", "switch"}, "cut short");
  copy(scratch("old.secret"), servers);
  is_refused({"key", "reload", "--secret-file", scratch("old.secret")}, "does not go back");
  spread();

  pool().kill(NodeKind::kCoordinator, 1);
  pool().status();
  is_refused({"key", "switch"}, "--skip-silent");
  succeeds({"key", "switch", "--skip-silent"});
}

}  // namespace
}  // namespace farheap::testing
