#include "server/disk/stored_allowance.hpp"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

namespace farheap::server {
namespace {

TEST(AllowanceOnDisk, KeepsTheBytesOfEarlierReleases) {
  const protocol::Allowance allowance{.limit_bytes = 1,
                                      .tenants = {{"blue", 2}},
                                      .heap_limit_bytes = {{0xab, 3}},
                                      .ended_owners = {{0xcd, 4}},
                                      .counted_drops = 5};
  // As 0.6.0 encoded it.
  const std::string stored = absl::HexStringToBytes(
      "01000000000000000400000004000000626c75650200000000000000030000000961620300000000000000030000"
      "000a63640400000000000000060000000964726f70730500000000000000");
  EXPECT_EQ(encode_stored_allowance(allowance), stored);
  EXPECT_EQ(decode_stored_allowance(stored), allowance);
}

}  // namespace
}  // namespace farheap::server
