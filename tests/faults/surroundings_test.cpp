// What a program's host and network may do to it, with the pool in good health.
#include <fcntl.h>
#include <sys/resource.h>

#include "base/file_descriptor.hpp"
#include "faults/fault_test.hpp"
#include "faults/forget_connections.hpp"

namespace farheap::faults {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;
using Surroundings = FaultTest;

/// Leaves the process this many descriptors to open.
class DescriptorShortage {
 public:
  explicit DescriptorShortage(std::size_t spare) {
    getrlimit(RLIMIT_NOFILE, &usual_);
    const rlimit low{256, usual_.rlim_max};
    setrlimit(RLIMIT_NOFILE, &low);
    while (FileDescriptor file{::open("/dev/null", O_RDONLY | O_CLOEXEC)}) {
      taken_.push_back(std::move(file));
    }
    taken_.resize(taken_.size() - spare);
  }
  DescriptorShortage(const DescriptorShortage&) = delete;
  DescriptorShortage& operator=(const DescriptorShortage&) = delete;
  ~DescriptorShortage() { setrlimit(RLIMIT_NOFILE, &usual_); }

 private:
  rlimit usual_{};
  std::vector<FileDescriptor> taken_;
};

TEST_F(Surroundings, AFirewallThatForgetsIdleConnectionsCostsOneRedial) {
  start(2);
  // Links that are merely silent are kept for longer than this.
  open({.timeout = 5s});
  const Ptr<std::string> large = heap().make<std::string>(std::string(200'000, 'x'));
  large.evict();
  std::this_thread::sleep_for(2s);
  ASSERT_EQ(forget_connections({pool().pool(), pool().address(NodeKind::kServer, 0),
                                pool().address(NodeKind::kServer, 1)}),
            3 + 2);  // With the lifelines.
  const Instant start = Clock::now();
  EXPECT_EQ(large.load().size(), 200'000U);
  RecordProperty("read_ms", static_cast<int>((Clock::now() - start) / 1ms));
  heap().destroy();  // This needs the coordinator.
}

TEST_F(Surroundings, AnOpenThatLacksDescriptorsSaysSo) {
#ifdef FARHEAP_SANITIZED
  GTEST_SKIP() << "the sanitizers need descriptors of their own";
#endif
  start(3);
  for (std::size_t spare = 0; spare <= 4; ++spare) {
    const DescriptorShortage shortage(spare);
    // An open that waited for the servers would hang the test.
    EXPECT_THAT(
        [] { open_heap({.take_over = true, .timeout = 1h, .wait_for_owner = Milliseconds(0)}); },
        ThrowsMessage<Error>(HasSubstr("file descriptor")))
        << spare;
  }
  open_with(kKeys, {.take_over = true, .wait_for_owner = Milliseconds(0)});
  EXPECT_EQ(table().tally(kKeys), all(kKeys, 1));
}

TEST_F(Surroundings, ReadsNeedNoSpareDescriptor) {
#ifdef FARHEAP_SANITIZED
  GTEST_SKIP() << "the sanitizers need descriptors of their own";
#endif
  start(3);
  open_with(kKeys);
  const DescriptorShortage shortage(0);
  EXPECT_EQ(table().tally(kKeys), all(kKeys, 1));
}

}  // namespace
}  // namespace farheap::faults
