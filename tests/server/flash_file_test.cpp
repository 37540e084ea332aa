// A real file as a flash device, also where the kernel refuses io_uring or direct I/O.
#include "server/flash/flash_file.hpp"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstddef>
#include <fstream>
#include <future>
#include <map>
#include <string>
#include <thread>

#include "base/mapping.hpp"
#include "base/units.hpp"
#include "cluster/scratch.hpp"
#include "farheap/errors.hpp"

namespace farheap::server {
namespace {

TEST(FlashFileTest, RefusesWhatItMustNotOrCannotUse) {
  const cluster::ScratchFolder folder;
  const auto expect_refusal = [](const std::filesystem::path& path, std::uint64_t bytes,
                                 const std::string& saying) {
    EXPECT_THAT([&] { const FlashFile file(path, bytes); },
                testing::ThrowsMessage<InvalidArgument>(testing::HasSubstr(saying)));
  };
  const std::filesystem::path path = folder.path() / "flash";
  {
    const FlashFile in_use(path, kMiB);
    expect_refusal(path, kMiB, "in use by another server");
  }
  expect_refusal(path, std::uint64_t{1} << 47, "has room for");
  EXPECT_EQ(FlashFile(path, 2 * kMiB).bytes(), 2 * kMiB);
  std::ofstream(folder.path() / "notes") << "precious";
  expect_refusal(folder.path() / "notes", kMiB, "holds something else");
  EXPECT_EQ(std::filesystem::file_size(folder.path() / "notes"), 8U);
}

/// The call fails with that error, if its third argument has any of those bits.
struct RefusedCall {
  std::uint32_t number;
  std::uint32_t bits;
  std::uint32_t error;

  /// For this thread, and those that it starts. With no bits, the call always fails.
  bool impose() const {
    const std::uint8_t skipped = bits == 0 ? 0 : 1;
    std::array<sock_filter, 6> filter{{{BPF_LD | BPF_ABS, 0, 0, offsetof(seccomp_data, nr)},
                                       {BPF_JMP | BPF_JEQ | BPF_K, 0, 3, number},
                                       {BPF_LD | BPF_ABS, 0, 0, offsetof(seccomp_data, args[2])},
                                       {BPF_JMP | BPF_JSET | BPF_K, 0, skipped, bits},
                                       {BPF_RET | BPF_K, 0, 0, SECCOMP_RET_ERRNO | error},
                                       {BPF_RET | BPF_K, 0, 0, SECCOMP_RET_ALLOW}}};
    const sock_fprog program{static_cast<std::uint16_t>(filter.size()), filter.data()};
    return ::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 &&
           ::prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) == 0;
  }
};

void expect_pages_back(const std::filesystem::path& path) {
  constexpr std::size_t kPages = 64;
  const Mapping buffer(kPages * kFlashPageBytes, Mapping::Pages::kSmall);
  const auto page = [&](std::size_t number) {
    return std::span(buffer.data() + (number * kFlashPageBytes), kFlashPageBytes);
  };
  FlashFile file(path, buffer.size());
  const std::unique_ptr<FlashQueue> queue = file.open_queue();
  const auto successes = [&](bool is_write) {
    for (std::size_t i = 0; i < kPages; ++i)
      queue->add({i, is_write, i * kFlashPageBytes, page(i)});
    std::map<std::uint64_t, bool> ended;
    for (; ended.size() < kPages; std::this_thread::yield())
      queue->poll([&](std::uint64_t tag, bool succeeded) { ended[tag] = succeeded; });
    return std::ranges::count_if(ended, [](const auto& each) { return each.second; });
  };

  for (std::size_t i = 0; i < kPages; ++i) std::ranges::fill(page(i), static_cast<char>(i + 1));
  EXPECT_EQ(successes(true), 64);
  std::fill_n(buffer.data(), buffer.size(), 0);
  EXPECT_EQ(successes(false), 64);
  for (std::size_t i = 0; i < kPages; ++i)
    EXPECT_EQ(std::ranges::count(page(i), static_cast<char>(i + 1)), 4096) << i;
  // The label has the first page.
  std::filesystem::resize_file(path, 11 * kFlashPageBytes);
  EXPECT_EQ(successes(false), 10);
}

void expect_pages_back_despite(const RefusedCall& call) {
  const cluster::ScratchFolder folder;
  const auto use = [&] {
    if (!call.impose()) GTEST_SKIP() << "this kernel has no seccomp";
    expect_pages_back(folder.path() / "flash");
  };
  std::async(std::launch::async, use).get();
}

TEST(FlashFileTest, GivesBackWhatWasWrittenAndFailsAShortRead) {
  const cluster::ScratchFolder folder;
  expect_pages_back(folder.path() / "flash");
}

TEST(FlashFileTest, WorksWithoutIoUring) {
  expect_pages_back_despite({SYS_io_uring_setup, 0, EPERM});
}

TEST(FlashFileTest, WorksWithoutDirectIo) {
  expect_pages_back_despite({SYS_fcntl, O_DIRECT, EINVAL});
}

}  // namespace
}  // namespace farheap::server
