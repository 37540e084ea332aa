// The operator's commands, on a real pool with real heaps.
#include "cli/shell.hpp"
#include "farheap/copy_comparison.hpp"

namespace farheap::testing {
namespace {

using Operator = ShellTest;

TEST_F(Operator, StatusAndItsExitCodeFollowThePoolsHealth) {
  start_pool({.servers = 2});
  fill(100);
  close_heap();
  const auto shows = [&](int status, const std::string& text) {
    return eventually([&] {
      const Outcome outcome = farheap({"status", "--timeout=1s"});
      return outcome.status == status && outcome.output.find(text) != std::string::npos;
    });
  };
  EXPECT_TRUE(shows(0, "everything is on two copies"));
  pool().kill(NodeKind::kServer, 0);
  EXPECT_TRUE(shows(1, "DEGRADED"));
  EXPECT_EQ(farheap({"status", "--json"}).json()["degraded_shards"], 64);
  pool().kill(NodeKind::kServer, 1);
  EXPECT_TRUE(shows(2, "DATA LOST"));
  pool().kill(NodeKind::kEtcd, 0);
  EXPECT_TRUE(shows(3, "cannot reach etcd"));
}

TEST_F(Operator, WatchKeepsReporting) {
  const std::filesystem::path log = pool().folder() / "watch";
  const cluster::ChildProcess watch(
      {farheap_with({"status", "--watch", "--json", "--pool", pool().pool(), "--secret-file",
                     pool().secret_file()}),
       {},
       log});
  const auto reports = [&](const std::string& text) {
    return eventually([&] { return contents_of(log).find(text) != std::string::npos; });
  };
  EXPECT_TRUE(reports(R"("servers_up":3)"));
  pool().kill(NodeKind::kServer, 0);
  EXPECT_TRUE(reports(R"("servers_up":2)"));
}

TEST_F(Operator, AHeapIsListedAndIsRemovedOnlyOnceItIsClosed) {
  fill(1000);
  EXPECT_TRUE(eventually([&] {
    return farheap({"heap", "list", "--json"}).json().at(0)["used_bytes"] > 2000 * kValueBytes;
  }));
  EXPECT_THAT(farheap({"heap", "list"}).output, HasSubstr(std::to_string(getpid())));
  EXPECT_THAT(farheap({"heap", "show", "test"}).output,
              HasSubstr(pool().address(NodeKind::kServer, 0)));
  EXPECT_THAT(farheap({"heap", "show", "tset"}).output, HasSubstr("no heap 'tset'"));

  const Outcome refused = farheap({"heap", "remove", "test"});
  EXPECT_EQ(refused.status, 3);
  EXPECT_THAT(refused.output, HasSubstr("is open in"));
  expect_filled(1000);
  close_heap();
  EXPECT_EQ(farheap({"heap", "remove", "test"}).status, 0);
  pool().wait_until([](const auto& now) { return now.heaps == 0 && now.used_bytes == 0; });
}

TEST_F(Operator, AHeapIsNotReleasedFromAnOwnerThatAnswers) {
  fill(10);
  const Outcome refused = farheap({"heap", "release", "test"});
  EXPECT_EQ(refused.status, 3);
  EXPECT_THAT(refused.output, HasSubstr("is open in"));
  expect_filled(10);
  close_heap();
  EXPECT_THAT(farheap({"heap", "release", "test"}).output, HasSubstr("has no owner"));
}

TEST_F(Operator, AForcedRemovalFencesTheOwner) {
  fill(10);
  EXPECT_EQ(farheap({"heap", "remove", "test", "--force"}).status, 0);
  EXPECT_THROW(fill(10), Fenced);
}

TEST_F(Operator, VerifyComparesCopiesAfterARepairAndSaysWhenItCannot) {
  fill(2000);
  pool().kill(NodeKind::kServer, 0);
  pool().wait_until_healthy();
  const Outcome same = farheap({"verify", "test", "--json"});
  EXPECT_EQ(same.status, 0) << same.output;
  EXPECT_GE(same.json()["objects"], 2000);
  close_heap();
  pool().kill(NodeKind::kServer, 1);
  EXPECT_EQ(farheap({"verify", "test"}).status, 1);
}

TEST(CopyComparison, TellsDamageFromWritesUnderWay) {
  const nlohmann::ordered_json copy{{"address", "a"},    {"steady", true}, {"owner_epoch", 1},
                                    {"write_number", 9}, {"objects", 5},   {"sum", "ab"},
                                    {"corrupt", 0}};
  const auto against = [&](const nlohmann::ordered_json& changes) {
    nlohmann::ordered_json other = copy;
    other.update(changes);
    return cli::compare_copies({copy, other}).kind;
  };
  EXPECT_EQ(against({{"address", "b"}}), cli::Finding::kSame);
  EXPECT_EQ(against({{"sum", "ac"}}), cli::Finding::kDamaged);
  EXPECT_EQ(against({{"corrupt", 1}}), cli::Finding::kDamaged);
  EXPECT_EQ(against({{"sum", "ac"}, {"write_number", 10}}), cli::Finding::kUnchecked);
  EXPECT_EQ(against({{"objects", 6}, {"steady", false}}), cli::Finding::kUnchecked);

  // One copy has missed the last write, and nothing brings it.
  nlohmann::ordered_json at_rest{copy, copy};
  at_rest[1].update({{"sum", "ac"}, {"write_number", 10}});
  EXPECT_EQ(cli::compare_copies(at_rest, {copy, copy}).kind, cli::Finding::kUnchecked);
  EXPECT_EQ(cli::compare_copies(at_rest, at_rest).kind, cli::Finding::kDamaged);
}

TEST_F(Operator, ADrainedServerCanBeStoppedTogetherWithAnother) {
  fill(3000);
  const Outcome drained = farheap({"server", "drain", pool().address(NodeKind::kServer, 0)});
  ASSERT_EQ(drained.status, 0) << drained.output;
  EXPECT_THAT(farheap({"server", "drain", pool().address(NodeKind::kServer, 1)}).output,
              HasSubstr("add a server"));
  EXPECT_THAT(farheap({"server", "forget", pool().address(NodeKind::kServer, 1)}).output,
              HasSubstr("is running"));
  pool().kill(NodeKind::kServer, 0);
  pool().restart(NodeKind::kServer, 1);
  pool().wait_until_healthy();
  expect_filled(3000);
}

TEST_F(Operator, ATenantGetsAKeyAndStaysWithinItsQuota) {
  const std::string key = pool().folder() / "acme.key";
  ASSERT_EQ(farheap({"tenant", "key", "acme", key}).status, 0);
  ASSERT_EQ(farheap({"tenant", "quota", "acme", "8MiB"}).status, 0);
  Heap theirs = Heap::open("test", {.key_file = key, .runtime = Runtime({kSmallBudgetBytes})});
  const std::uint64_t stored_bytes = 2 * fill_until_full(theirs) * kValueBytes;
  EXPECT_LE(stored_bytes, 8 * kMiB);
  EXPECT_GE(stored_bytes, 6 * kMiB);
  EXPECT_THAT(farheap({"tenant", "list"}).output, HasSubstr("8 MiB"));

  fill(10'000);
  ASSERT_EQ(farheap({"tenant", "quota", "acme", "none"}).status, 0);
  theirs.root<Map>("more").put(1, std::string(kMiB, 'x'));
  theirs.close();
}

TEST_F(Operator, TheSecretMayComeThroughASlowPipe) {
  const std::string script = R"((head -c 30 "$1"; sleep 0.3; tail -c +31 "$1") |
      "$2" tenant quota default 1GiB --pool "$3" --secret-file /dev/stdin)";
  const Outcome outcome = run({"/bin/sh", "-c", script, "sh", pool().secret_file(),
                               cluster::sibling_program("farheap"), pool().pool()});
  EXPECT_EQ(outcome.status, 0) << outcome.output;
  EXPECT_THAT(farheap({"tenant", "list"}).output, HasSubstr("1 GiB"));
}

TEST_F(Operator, OnlyThePoolsSecretGivesAnyAnswer) {
  const std::string other = pool().folder() / "other.secret";
  ASSERT_EQ(farheap({"key", "new", other}).status, 0);
  EXPECT_EQ(farheap({"key", "new", other}).status, 3);
  for (const std::string& key : {other, pool().key_file()}) {
    const Outcome outcome = farheap({"status", "--secret-file", key});
    EXPECT_EQ(outcome.status, 3);
    EXPECT_THAT(outcome.output, HasSubstr("key"));
  }
}

using FullOutput = ShellTest;

TEST_F(FullOutput, ACommandWhoseAnswerCannotBeWrittenFails) {
  for (const char* command : {"status --json", "heap list --json", "status"}) {
    const Outcome outcome =
        run({"/bin/sh", "-c", std::string("exec \"$0\" ") + command + " >/dev/full",
             cluster::sibling_program("farheap")},
            {"FARHEAP_POOL=" + pool().pool(), "FARHEAP_SECRET_FILE=" + pool().secret_file()});
    EXPECT_EQ(outcome.status, 3) << command;
    EXPECT_THAT(outcome.output, HasSubstr("No space left"));
  }
}

}  // namespace
}  // namespace farheap::testing
