// A coordinator's note must outlast a power cut as soon as it is saved.
#include <gtest/gtest.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <functional>

#include "cluster/scratch.hpp"
#include "coordinator/io/server_memo.hpp"
#include "farheap/errors.hpp"

namespace {

thread_local std::function<void(int)> before_fsync;

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int fsync(int descriptor) {
  if (before_fsync) before_fsync(descriptor);
  return static_cast<int>(::syscall(SYS_fsync, descriptor));
}

namespace farheap::coordinator {
namespace {

class SavedMemo : public ::testing::Test {
 protected:
  cluster::ScratchFolder folder;
  ServerMemo memo{folder.path(), transport::Credentials::generate_pool_secret(), "/", ":7400"};
};

TEST_F(SavedMemo, HasItsFolderSyncedOnceItHasItsName) {
  const ServerList servers{{1, "10.0.0.1:7500"}};
  ServerList synced_servers;
  protocol::PoolId synced_pool = 0;
  before_fsync = [&](int descriptor) {
    if (!equivalent(folder.path(), "/proc/self/fd/" + std::to_string(descriptor))) return;
    synced_servers = memo.load().value_or(ServerList{});
    synced_pool = memo.load_pool();
  };
  memo.save(servers);
  EXPECT_EQ(synced_servers, servers);
  memo.save_pool(UINT64_MAX);
  EXPECT_EQ(synced_pool, UINT64_MAX);
  before_fsync = nullptr;
}

TEST_F(SavedMemo, IsRefusedIfItsPoolCannotBeRead) {
  EXPECT_EQ(memo.load_pool(), 0U);
  memo.save_pool(1);
  std::ofstream(std::filesystem::directory_iterator(folder.path())->path()) << "no pool\n";
  EXPECT_THROW(memo.load_pool(), InvalidArgument);
}

}  // namespace
}  // namespace farheap::coordinator
