// Finding the memory limit in each layout of /proc and /sys that hosts and containers have.
#include "base/cgroup.hpp"

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <sys/resource.h>

#include <fstream>

#include "base/random_id.hpp"
#include "base/units.hpp"
#include "runtime/memory/memory_limit.hpp"

namespace farheap {
namespace {

namespace fs = std::filesystem;
using testing::AllOf;
using testing::ElementsAre;
using testing::FieldsAre;
using testing::Gt;
using testing::IsEmpty;
using testing::Lt;
using testing::Optional;

class CgroupTest : public testing::Test {
 protected:
  void TearDown() override { fs::remove_all(root); }

  void write(const fs::path& path, std::string_view text) {
    fs::create_directories((root / path).parent_path());
    std::ofstream(root / path) << text << '\n';
  }
  void enter_version_2() {
    write("proc/thread-self/cgroup", "0::/a/b:c");
    write("proc/thread-self/mountinfo", "30 23 0:26 / /cg rw shared:4 - cgroup2 cgroup2 rw");
  }
  std::vector<MemoryCgroup::Limit> limits() { return MemoryCgroup::find(root).value().limits(); }

  const fs::path root = testing::TempDir() + "cgroup-" + std::to_string(random_id());
};

TEST_F(CgroupTest, TheTightestCpuQuotaOfVersion2Counts) {
  enter_version_2();
  write("cg/a/b:c/cpu.max", "max 100000");
  EXPECT_EQ(cpu_quota(root), std::nullopt);
  write("cg/a/cpu.max", "250000 100000");
  EXPECT_EQ(cpu_quota(root), 2.5);
  write("cg/a/b:c/cpu.max", "10000 20000");
  EXPECT_EQ(cpu_quota(root), 0.5);
}

// Such a locale joins "250000 100000" into one number.
TEST_F(CgroupTest, NumbersAreReadAlikeInALocaleThatGroupsDigitsWithSpaces) {
  struct Spaced : std::numpunct<char> {
    char do_thousands_sep() const override { return ' '; }
    std::string do_grouping() const override { return "\3"; }
  };
  enter_version_2();
  write("cg/a/cpu.max", "250000 100000");
  const std::locale before = std::locale::global(std::locale(std::locale::classic(), new Spaced));
  EXPECT_EQ(cpu_quota(root), 2.5);
  std::locale::global(before);
}

TEST_F(CgroupTest, AVersion1CpuQuotaIsFoundAmongOtherControllers) {
  write("proc/thread-self/cgroup", "3:cpuset:/\n2:cpu,cpuacct:/job\n0::/");
  write("proc/thread-self/mountinfo",
        "30 23 0:26 / /set rw - cgroup cgroup rw,cpuset\n"
        "31 23 0:27 / /cpu rw - cgroup cgroup rw,cpu,cpuacct");
  write("cpu/job/cpu.cfs_period_us", "100000");
  write("cpu/job/cpu.cfs_quota_us", "-1");
  EXPECT_EQ(cpu_quota(root), std::nullopt);
  write("cpu/job/cpu.cfs_quota_us", "200000");
  EXPECT_EQ(cpu_quota(root), 2);
}

TEST_F(CgroupTest, Version2HasALimitForEachAncestorThatSetsOne) {
  enter_version_2();
  write("cg/a/b:c/memory.max", "max");
  EXPECT_THAT(limits(), IsEmpty());
  write("cg/a/memory.max", "2000");
  write("cg/a/memory.stat", "anon 100\nfile 900\nsock 20\nshmem 3\nanon_thp 50");
  write("cg/a/b:c/memory.high", "1000");
  EXPECT_THAT(limits(), ElementsAre(FieldsAre(1000, 0), FieldsAre(2000, 123)));
}

TEST_F(CgroupTest, AHybridHostUsesVersion1) {
  write("proc/thread-self/cgroup", "0::/x\n4:cpu,memory:/job\n3:pids:/y");
  write("proc/thread-self/mountinfo",
        "30 23 0:26 / /cg/unified rw - cgroup2 cgroup2 rw\n"
        "31 23 0:27 / /cg/pids rw - cgroup cgroup rw,pids\n"
        "32 23 0:28 / /cg/my\\040memory rw - cgroup cgroup rw,cpu,memory");
  write("cg/my memory/memory.limit_in_bytes", "9223372036854771712");
  EXPECT_THAT(limits(), IsEmpty());
  write("cg/my memory/job/memory.limit_in_bytes", "536870912");
  write("cg/my memory/job/memory.stat", "rss 1\ntotal_cache 900\ntotal_rss 70\ntotal_shmem 7");
  EXPECT_THAT(limits(), ElementsAre(FieldsAre(536870912, 77)));
}

TEST_F(CgroupTest, AContainerSeesOnlyItsOwnSubtree) {
  write("proc/thread-self/cgroup", "4:memory:/docker/abc");
  write("proc/thread-self/mountinfo", "32 23 0:28 /docker/abc /cg ro - cgroup cgroup rw,memory");
  write("cg/memory.limit_in_bytes", "4096");
  write("memory.limit_in_bytes", "1");
  EXPECT_THAT(limits(), ElementsAre(FieldsAre(4096, 0)));
  write("cg/memory.stat", "hierarchical_memory_limit 2048");
  EXPECT_THAT(limits(), ElementsAre(FieldsAre(2048, 0)));
}

TEST_F(CgroupTest, ADefaultBudgetMakesRoomForSocketsNeighboursAndALowerLimit) {
  using namespace std::chrono_literals;
  enter_version_2();
  write("cg/a/memory.max", std::to_string(4 * kGiB));
  runtime::MemoryLimit limit({}, root);
  std::size_t budget = limit.most_bytes();
  Instant now = Clock::now();
  const auto gib_after = [&](Duration time) {
    budget = limit.revise(budget, 0, now += time).value_or(budget);
    return static_cast<double>(budget) / kGiB;
  };
  EXPECT_NEAR(gib_after(0s), 3.3, 0.2);
  write("cg/a/memory.stat", fmt::format("anon {}\nfile {}\nsock {}", kGiB, kGiB, kGiB));
  EXPECT_NEAR(gib_after(100ms), 1.4, 0.1);
  write("cg/a/memory.max", std::to_string(3 * kGiB));
  EXPECT_NEAR(gib_after(100ms), 0.55, 0.1);
  write("cg/a/memory.stat", "");
  EXPECT_NEAR(gib_after(1s), 0.55, 0.1);
  EXPECT_NEAR(gib_after(20s), 2.5, 0.2);
}

TEST_F(CgroupTest, ADefaultBudgetAtOnceTakesWhatAnEarlierProcessGivesUp) {
  using namespace std::chrono_literals;
  enter_version_2();
  write("cg/a/memory.max", std::to_string(4 * kGiB));
  runtime::MemoryLimit limit({}, root);
  std::size_t budget = limit.most_bytes();
  Instant now = Clock::now();
  const auto gib_beside = [&](std::size_t others_gib) {
    write("cg/a/memory.stat", fmt::format("anon {}", others_gib * kGiB));
    budget = limit.revise(budget, 0, now += 100ms).value_or(budget);
    return static_cast<double>(budget) / kGiB;
  };
  EXPECT_NEAR(gib_beside(3), 0.4, 0.2);
  EXPECT_NEAR(gib_beside(2), 1.4, 0.2);
  EXPECT_NEAR(gib_beside(0), 3.3, 0.2);
}

TEST_F(CgroupTest, ADefaultBudgetFollowsALimitThatIsSetLaterOrInAnotherGroup) {
  using namespace std::chrono_literals;
  enter_version_2();
  runtime::MemoryLimit limit({}, root);
  Instant now = Clock::now();
  ASSERT_TRUE(limit.follows_cgroup());
  EXPECT_EQ(limit.revise(limit.most_bytes(), 0, now), limit.most_bytes());
  write("cg/a/memory.max", std::to_string(kGiB));
  EXPECT_THAT(limit.revise(limit.most_bytes(), 0, now += 1s),
              Optional(AllOf(Gt(700 * kMiB), Lt(880 * kMiB))));
  write("cg/other/memory.max", std::to_string(kGiB / 2));
  write("proc/thread-self/cgroup", "0::/other");
  EXPECT_THAT(limit.revise(700 * kMiB, 0, now += 1s), Optional(Lt(440 * kMiB)));
}

TEST_F(CgroupTest, ADefaultBudgetFollowsTheFirstThreadsGroupWhileThatThreadLives) {
  using namespace std::chrono_literals;
  write("proc/self/statm", "900 300 100 10 0 200 0");
  write("proc/self/cgroup", "4:memory:/large");
  write("proc/thread-self/cgroup", "4:memory:/large");
  write("proc/thread-self/mountinfo", "32 23 0:28 / /cg rw - cgroup cgroup rw,memory");
  write("cg/large/memory.limit_in_bytes", std::to_string(kGiB));
  write("cg/small/memory.limit_in_bytes", std::to_string(kGiB / 2));
  runtime::MemoryLimit limit({}, root);
  Instant now = Clock::now();
  EXPECT_THAT(limit.revise(limit.most_bytes(), 0, now), Optional(Gt(700 * kMiB)));
  write("proc/self/cgroup", "4:memory:/small");
  EXPECT_THAT(limit.revise(700 * kMiB, 0, now += 1s), Optional(Lt(440 * kMiB)));

  write("proc/self/statm", "0 0 0 0 0 0 0");
  write("proc/self/cgroup", "4:memory:/");
  EXPECT_THAT(limit.revise(400 * kMiB, 0, now += 30s), Optional(Gt(700 * kMiB)));
  EXPECT_EQ(MemoryCgroup::find(root).value().directory, root / "cg/large");
}

TEST_F(CgroupTest, ADefaultBudgetShrinksWithNoDescriptorToSpare) {
  using namespace std::chrono_literals;
  enter_version_2();
  write("cg/a/memory.max", std::to_string(4 * kGiB));
  write("cg/a/memory.stat", "");
  runtime::MemoryLimit limit({}, root);
  const Instant now = Clock::now();
  const std::size_t budget = limit.revise(limit.most_bytes(), 0, now).value_or(0);
  write("cg/a/memory.stat", fmt::format("anon {}", 2 * kGiB));
  rlimit usual{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &usual), 0);
  const rlimit none{0, usual.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &none), 0);
  const std::optional<std::size_t> revised = limit.revise(budget, 0, now + 1s);
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &usual), 0);
  EXPECT_THAT(revised, Optional(Lt(3 * kGiB / 2)));
}

TEST_F(CgroupTest, AHostMayHaveNone) { EXPECT_FALSE(MemoryCgroup::find(root)); }

}  // namespace
}  // namespace farheap
