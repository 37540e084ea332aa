// What a real disk makes of the kernel's read errors.
#include <gtest/gtest.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <array>
#include <cerrno>
#include <cstddef>
#include <future>

#include "cluster/scratch.hpp"
#include "server/disk/archive.hpp"
#include "server/disk/data_dir.hpp"
#include "server/disk/file_disk.hpp"

namespace farheap::server {
namespace {

/// Reads on a new thread, whose every `pread` the kernel fails with that error.
void read_failing_with(Disk& disk, std::uint32_t error) {
  const auto read = [&] {
    std::array<sock_filter, 4> filter{{{BPF_LD | BPF_ABS, 0, 0, offsetof(seccomp_data, nr)},
                                       {BPF_JMP | BPF_JEQ | BPF_K, 0, 1, SYS_pread64},
                                       {BPF_RET | BPF_K, 0, 0, SECCOMP_RET_ERRNO | error},
                                       {BPF_RET | BPF_K, 0, 0, SECCOMP_RET_ALLOW}}};
    const sock_fprog program{static_cast<std::uint16_t>(filter.size()), filter.data()};
    ASSERT_EQ(::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), 0);
    ASSERT_EQ(::prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program), 0);
    alignas(kDiskBlockBytes) std::array<char, kDiskBlockBytes> block{};
    disk.read(disk_format::kIdentityFile, 0, block);
  };
  std::async(std::launch::async, read).get();
}

TEST(ReadError, OfTheMediumIsNeitherZerosNorAnyOtherError) {
  const cluster::ScratchFolder scratch;
  initialise_data_dir(scratch.path());
  FileDisk disk(scratch.path());
  for (const std::uint32_t error : {EIO, ENODATA, EILSEQ, EBADMSG, EUCLEAN}) {
    EXPECT_THROW(read_failing_with(disk, error), Unreadable) << error;
  }
  EXPECT_THROW(read_failing_with(disk, ENOMEM), InvalidArgument);
}

}  // namespace
}  // namespace farheap::server
