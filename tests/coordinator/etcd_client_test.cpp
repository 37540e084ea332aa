// The etcd client against a real etcd, over TLS, beside the in-memory store that stands in for it.
#include "coordinator/io/etcd_client.hpp"

#include <fstream>
#include <random>
#include <thread>

#include "cluster/scratch.hpp"
#include "farheap/errors.hpp"
#include "support/memory_store.hpp"
#include "support/pool_test.hpp"

namespace farheap::coordinator {
namespace {

using cluster::NodeKind;

class Etcd : public testing::PoolTest {
 protected:
  cluster::ClusterOptions pool_options() const override { return {.servers = 0, .etcd_tls = true}; }

  EtcdOptions options() {
    return {.endpoints = {"https://" + pool().address(NodeKind::kEtcd, 0)},
            .ca_file = pool().folder() / "ca.pem",
            .cert_file = pool().folder() / "client.pem",
            .key_file = pool().folder() / "client.key",
            .prefix = "/test/"};
  }

  /// As a coordinator does, since a busy machine can outlast any one try.
  static StoreReply apply(EtcdClient& client, const StoreRequest& request, int most_tries = 5) {
    for (int tries = 1;; ++tries) {
      try {
        return client.apply(request);
      } catch (const Unavailable&) {
        if (tries == most_tries) throw;
        std::this_thread::sleep_for(std::chrono::milliseconds(50));
      }
    }
  }
};

TEST_F(Etcd, BehavesLikeTheStoreInMemory) {
  EtcdOptions compacting = options();
  compacting.compact_after_writes = 500;
  EtcdClient client(compacting);
  testing::MemoryStore model;
  std::mt19937_64 random(1);
  for (int step = 0; step < 60; ++step) {
    // A quarter of the steps expect a claim that is not there, and must change nothing.
    const std::array<std::string, 8> claims{"", "wrong"};
    const std::size_t pick = random() % claims.size();
    StoreRequest request{.expected_claim = pick < 2 ? claims.at(pick) : model.claim,
                         .new_claim = step % 7 == 0 ? "" : "claim " + std::to_string(step)};
    for (std::uint64_t key = random() % 5; key < 500; key += 5) {
      request.writes.push_back({"key/" + std::to_string(key), std::string(random() % 4, '\xff')});
    }
    request.read_from = step % 2 == 0 ? "" : std::string("key/3\0", 6);
    const StoreReply expected = model.apply(request);
    const StoreReply actual = apply(client, request);
    ASSERT_EQ(actual.claim, expected.claim);
    // Only a repeat finds its own claim already there.
    if (actual.applied != expected.applied && actual.claim == request.new_claim) continue;
    ASSERT_EQ(actual.applied, expected.applied);
    ASSERT_EQ(actual.entries, expected.entries);
  }
}

TEST_F(Etcd, NeedsTheClientCertificateAndChecksTheServers) {
  EtcdOptions anonymous = options();
  anonymous.cert_file = anonymous.key_file = "";
  EXPECT_THROW(EtcdClient(anonymous).apply({}), Unavailable);
  EtcdOptions distrustful = options();
  distrustful.ca_file = distrustful.cert_file;
  EXPECT_THROW(EtcdClient(distrustful).apply({}), Unavailable);
}

TEST_F(Etcd, MovesOnFromAMemberThatIsDown) {
  const cluster::ReservedPort closed;
  EtcdOptions two = options();
  two.endpoints.insert(two.endpoints.begin(), "https://" + closed.address());
  EtcdClient client(two);
  EXPECT_THROW(client.apply({}), Unavailable);
  EXPECT_EQ(apply(client, {.new_claim = "mine"}).claim, "mine");
}

TEST_F(Etcd, StaysPatientWhileItsAnswersAreSlow) {
  EtcdClient client(options());
  pool().kill(NodeKind::kEtcd, 0);
  for (int tries = 0; tries < 3; ++tries) ASSERT_THROW(client.apply({}), Unavailable);
  pool().restart(NodeKind::kEtcd, 0);
  EtcdClient other(options());
  apply(other, {}, 600);
  for (int request = 0; request < 2; ++request) {
    pool().pause(NodeKind::kEtcd, 0);
    const std::jthread slow_disk([&] {
      std::this_thread::sleep_for(std::chrono::milliseconds(1200));
      pool().resume(NodeKind::kEtcd, 0);
    });
    EXPECT_NO_THROW(client.apply({}));
  }
}

TEST_F(Etcd, TakesAnEndpointThatEndsInASlash) {
  EtcdOptions slashed = options();
  slashed.endpoints.front() += "/";
  EtcdClient client(slashed);
  EXPECT_EQ(apply(client, {.new_claim = "mine"}).claim, "mine");
}

TEST(EtcdWithoutItsGateway, IsToldWhichSettingItLacks) {
  const cluster::ScratchFolder folder;
  const cluster::ReservedPort port;
  const cluster::ReservedPort peer_port;
  const std::string url = "http://" + port.address();
  std::ofstream(folder.path() / "etcd.yml")
      << "enable-grpc-gateway: false\ndata-dir: " << folder.path() / "data"
      << "\nlisten-client-urls: " << url << "\nadvertise-client-urls: " << url
      << "\nlisten-peer-urls: http://" << peer_port.address()
      << "\nheartbeat-interval: 20\nelection-timeout: 100\n";
  const cluster::ChildProcess etcd(
      {{"etcd", "--config-file", folder.path() / "etcd.yml"}, {}, folder.path() / "log"});
  EtcdClient client({.endpoints = {url}});
  std::string error;
  for (const Instant end = Clock::now() + std::chrono::seconds(60);
       error.find("HTTP") == std::string::npos && Clock::now() < end;) {
    try {
      client.apply({});
      FAIL() << "the gateway answered";
    } catch (const Unavailable& refused) {
      error = refused.what();
      std::this_thread::sleep_for(std::chrono::milliseconds(50));
    }
  }
  EXPECT_NE(error.find("enable-grpc-gateway: true"), std::string::npos) << error;
}

TEST(EtcdOptions, ThatCannotWorkAreRefusedAtTheStart) {
  EXPECT_THROW(EtcdClient({}), InvalidArgument);
  EXPECT_THROW(EtcdClient({.endpoints = {"127.0.0.1:1"}}), InvalidArgument);
  EXPECT_THROW(EtcdClient({.endpoints = {"http://127.0.0.1:1"}, .ca_file = "/dev/null"}),
               InvalidArgument);
  EXPECT_THROW(EtcdClient({.endpoints = {"https://127.0.0.1:1"}, .ca_file = "/no/such"}),
               InvalidArgument);
}

}  // namespace
}  // namespace farheap::coordinator
