#include "server/startup_pages.hpp"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <array>
#include <cstdint>

#include "base/file_descriptor.hpp"
#include "base/units.hpp"

namespace farheap::server {
namespace {

// Its middle is far from anything else that is read.
constexpr std::array<char, 6 * kMiB> kReadOnce{1};

bool is_mapped(const volatile char* address) {
  const FileDescriptor page_map(::open("/proc/self/pagemap", O_RDONLY | O_CLOEXEC));
  std::uint64_t entry = 0;
  const auto page = reinterpret_cast<std::uintptr_t>(address) / ::getpagesize();
  EXPECT_GT(::pread(page_map.get(), &entry, sizeof entry, static_cast<off_t>(page * sizeof entry)),
            0);
  return entry >> 63 != 0;
}

TEST(StartupPages, LeaveTheResidentSet) {
  const volatile char* middle = &kReadOnce[kReadOnce.size() / 2];
  const char before = *middle;
  ASSERT_TRUE(is_mapped(middle));
  drop_startup_pages();
  EXPECT_FALSE(is_mapped(middle));
  const char after = *middle;
  EXPECT_EQ(after, before);
}

// So does a library that moves code to huge pages.
TEST(StartupPages, StayIfACopyHasTakenTheirPlace) {
  const auto bytes = static_cast<std::uintptr_t>(::getpagesize());
  const auto address = reinterpret_cast<std::uintptr_t>(&kReadOnce[kMiB]) / bytes * bytes;
  void* page = ::mmap(reinterpret_cast<void*>(address), bytes, PROT_READ | PROT_WRITE,
                      MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0);
  ASSERT_NE(page, MAP_FAILED);
  *static_cast<volatile char*>(page) = 7;
  ASSERT_EQ(::mprotect(page, bytes, PROT_READ), 0);
  drop_startup_pages();
  const char after = *static_cast<volatile char*>(page);
  EXPECT_EQ(after, 7);
}

}  // namespace
}  // namespace farheap::server
