// One node that was given the wrong secret is only a node that is down.
#include "cli/shell.hpp"
#include "transport/credentials.hpp"

namespace farheap::testing {
namespace {

class WrongSecret : public ShellTest {
 protected:
  /// Starts the node at this address, with the secret of another pool.
  void start_stranger(Words arguments, const std::string& address) {
    const std::string secret = pool().folder() / "other.secret";
    const std::string log = pool().folder() / "stranger.log";
    transport::Credentials::generate_pool_secret().save(secret);
    arguments.insert(arguments.end(), {"--listen", address, "--secret-file", secret});
    stranger_.emplace(cluster::ChildOptions{farheap_with(std::move(arguments)), {}, log});
    ASSERT_TRUE(eventually([&] { return contents_of(log).find(address) != std::string::npos; }));
  }

 private:
  std::optional<cluster::ChildProcess> stranger_;
};

TEST_F(WrongSecret, OnAServerKeepsNoHeapClosed) {
  fill(100);
  close_heap();
  // The leader must never find the port closed.
  pool().pause(NodeKind::kCoordinator, 0);
  pool().kill(NodeKind::kServer, 0);
  start_stranger({"server", "--coordinators", pool().pool(), "--capacity=64MiB"},
                 pool().address(NodeKind::kServer, 0));
  pool().resume(NodeKind::kCoordinator, 0);
  expect_filled(100);
}

TEST_F(WrongSecret, OnTheFirstCoordinatorKeepsNobodyOut) {
  const cluster::ReservedPort port;
  const cluster::ReservedPort no_etcd;
  start_stranger({"coordinator", "--etcd", "http://" + no_etcd.address()}, port.address());
  const std::string both = port.address() + "," + pool().pool();
  Heap::open("test", {.pool = both}).close();

  // The refusal comes first.
  pool().pause(NodeKind::kCoordinator, 0);
  const std::jthread waker([&] {
    std::this_thread::sleep_for(500ms);
    pool().resume(NodeKind::kCoordinator, 0);
  });
  const Outcome listed =
      run(farheap_with({"heap", "list", "--pool", both, "--secret-file", pool().secret_file()}));
  EXPECT_EQ(listed.status, 0) << listed.output;
}

TEST_F(WrongSecret, InAProgramIsDeniedThoughACoordinatorIsDown) {
  const cluster::ReservedPort down;
  const std::string key = pool().folder() / "other.key";
  transport::Credentials::generate_pool_secret().for_tenant("default").save(key);
  const std::string both = pool().pool() + "," + down.address();
  EXPECT_THROW(Heap::open("test", {.pool = both, .key_file = key, .timeout = 2s}), AccessDenied);
}

}  // namespace
}  // namespace farheap::testing
