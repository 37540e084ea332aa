// Memory is measured after the first thread has ended, and given back on the oldest kernel.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstddef>
#include <cstdint>
#include <string>
#include <thread>

#include "base/cgroup.hpp"
#include "base/mapping.hpp"
#include "base/plain_text.hpp"
#include "base/units.hpp"
#include "runtime/memory/memory_limit.hpp"

namespace farheap::testing {
namespace {

/// For the calling thread, as Linux does before 5.18.
bool refuse_to_drop_locked_pages() {
  auto steps = std::to_array<sock_filter>({
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_madvise, 0, 3),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, args[2])),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, MADV_DONTNEED_LOCKED, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EINVAL),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
  });
  const sock_fprog filter{static_cast<std::uint16_t>(steps.size()), steps.data()};
  return prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 &&
         prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter) == 0;
}

TEST(MemorySurroundingsTest, LockedPagesAreGivenBackBeforeLinux518) {
#ifdef FARHEAP_SANITIZED
  GTEST_SKIP() << "a sanitizer locks no pages";
#endif
  const Mapping memory(64 * kKiB);
  if (mlock(memory.data(), memory.size()) != 0) GTEST_SKIP() << "this user may lock no memory";
  memory.data()[0] = 1;
  bool is_refused = false;
  std::thread([&] {
    is_refused = refuse_to_drop_locked_pages();
    memory.release(0, memory.size());
  }).join();
  if (!is_refused) GTEST_SKIP() << "this kernel has no seccomp";
  EXPECT_EQ(memory.data()[0], 0);
}

// Expected to fail: journal/bugs/locked-memory-splits-into-mappings.md.
TEST(MemorySurroundingsTest, KnownBugEachHoleThatTheyLeaveIsAMapping) {
#ifdef FARHEAP_SANITIZED
  GTEST_SKIP() << "a sanitizer locks no pages";
#endif
  constexpr std::size_t kHoles = 16;
  const auto page_bytes = static_cast<std::size_t>(getpagesize());
  const Mapping memory(2 * kHoles * page_bytes);
  if (mlock(memory.data(), memory.size()) != 0) GTEST_SKIP() << "this user may lock no memory";
  const auto count_mappings = [] { return std::ranges::count(read_text("/proc/self/maps"), '\n'); };
  bool is_refused = false;
  std::ptrdiff_t new_mappings = 0;
  std::thread([&] {
    is_refused = refuse_to_drop_locked_pages();
    count_mappings();  // A thread's first allocation maps memory.
    const auto before = count_mappings();
    for (std::size_t hole = 0; hole < kHoles; ++hole)
      memory.release(2 * hole * page_bytes, page_bytes);
    new_mappings = count_mappings() - before;
  }).join();
  if (!is_refused) GTEST_SKIP() << "this kernel has no seccomp";
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(new_mappings, std::ptrdiff_t{kHoles}), "new_mappings");
}

void follow_limit_without_first_thread() {
  const bool has_group = MemoryCgroup::find("/").has_value();
  runtime::MemoryLimit limit(RuntimeOptions{});
  std::thread([&] {
    while (read_text("/proc/self/status").find("State:\tZ") == std::string::npos) {
      std::this_thread::yield();
    }
    if (MemoryCgroup::find("/").has_value() != has_group) _exit(1);
    _exit(limit.revise(limit.most_bytes(), 0, Clock::now(), 0) ? 0 : 2);
  }).detach();
  syscall(SYS_exit, 0);  // Unlike `pthread_exit`, it leaves the stack as it is.
}

TEST(MemorySurroundingsDeathTest, TheLimitIsFollowedAfterTheFirstThreadEnds) {
#ifdef FARHEAP_SANITIZED
  GTEST_SKIP() << "a sanitizer needs the first thread";
#endif
  EXPECT_EXIT(follow_limit_without_first_thread(), ::testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace farheap::testing
