// Finding the memory limit in each layout of /proc and /sys that hosts and containers have.
#include "base/cgroup.hpp"

#include <gtest/gtest.h>

#include <fstream>

#include "base/random_id.hpp"

namespace farheap {
namespace {

namespace fs = std::filesystem;

class CgroupTest : public testing::Test {
 protected:
  void TearDown() override { fs::remove_all(root); }

  void write(const fs::path& path, std::string_view text) {
    fs::create_directories((root / path).parent_path());
    std::ofstream(root / path) << text << '\n';
  }
  MemoryCgroup group() { return MemoryCgroup::find(root).value(); }

  const fs::path root = testing::TempDir() + "cgroup-" + std::to_string(random_id());
};

TEST_F(CgroupTest, Version2TakesTheTightestAncestor) {
  write("proc/self/cgroup", "0::/a/b:c");
  write("proc/self/mountinfo", "30 23 0:26 / /sys/fs/cgroup rw shared:4 - cgroup2 cgroup2 rw");
  write("sys/fs/cgroup/a/b:c/memory.max", "max");
  write("sys/fs/cgroup/a/b:c/memory.current", "77");
  EXPECT_EQ(group().limit_bytes(), std::nullopt);
  write("sys/fs/cgroup/a/memory.max", "2000");
  EXPECT_EQ(group().limit_bytes(), 2000);
  write("sys/fs/cgroup/a/b:c/memory.high", "1000");
  EXPECT_EQ(group().limit_bytes(), 1000);
  EXPECT_EQ(group().usage_bytes(), 77);
}

TEST_F(CgroupTest, AHybridHostUsesVersion1) {
  write("proc/self/cgroup", "0::/x\n4:cpu,memory:/job\n3:pids:/y");
  write("proc/self/mountinfo",
        "30 23 0:26 / /cg/unified rw - cgroup2 cgroup2 rw\n"
        "31 23 0:27 / /cg/pids rw - cgroup cgroup rw,pids\n"
        "32 23 0:28 / /cg/my\\040memory rw - cgroup cgroup rw,cpu,memory");
  write("cg/my memory/memory.limit_in_bytes", "9223372036854771712");
  EXPECT_EQ(group().limit_bytes(), std::nullopt);
  write("cg/my memory/job/memory.limit_in_bytes", "536870912");
  EXPECT_EQ(group().limit_bytes(), 536870912);
}

TEST_F(CgroupTest, AContainerSeesOnlyItsOwnSubtree) {
  write("proc/self/cgroup", "4:memory:/docker/abc");
  write("proc/self/mountinfo", "32 23 0:28 /docker/abc /cg ro - cgroup cgroup rw,memory");
  write("cg/memory.limit_in_bytes", "4096");
  write("memory.limit_in_bytes", "1");
  EXPECT_EQ(group().limit_bytes(), 4096);
}

TEST_F(CgroupTest, AHostMayHaveNone) { EXPECT_FALSE(MemoryCgroup::find(root)); }

}  // namespace
}  // namespace farheap
