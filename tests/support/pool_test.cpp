#include "support/pool_test.hpp"

#include <cstdlib>
#include <iostream>

#include "support/spilling_run.hpp"

namespace farheap::testing {

using cluster::NodeKind;

void PoolTest::start_pool(const cluster::ClusterOptions& options) {
  pool_.reset();
  cluster::ClusterOptions chosen = options;
  if (is_spilling_run()) {
    chosen.server.spill_everything(kSpillingRunFaultPercent);
    for (cluster::ServerOptions& server : chosen.uneven_servers)
      server.spill_everything(kSpillingRunFaultPercent);
  }
  pool_ = std::make_unique<cluster::LocalCluster>(chosen);
  // NOLINTBEGIN(concurrency-mt-unsafe): the test has not started its threads yet.
  setenv("FARHEAP_POOL", pool_->pool().c_str(), 1);
  setenv("FARHEAP_KEY_FILE", pool_->key_file().c_str(), 1);
  // NOLINTEND(concurrency-mt-unsafe)
}

void PoolTest::SetUp() { start_pool(pool_options()); }

void PoolTest::TearDown() {
  if (pool_ && HasFailure()) {
    std::cerr << pool_->log_tails(NodeKind::kCoordinator) << pool_->log_tails(NodeKind::kServer);
  }
  pool_.reset();
}

}  // namespace farheap::testing
