// A GoogleTest fixture with a pool of real processes of its own.
#pragma once

#include <gtest/gtest.h>

#include <memory>

#include "cluster/local_cluster.hpp"

namespace farheap::testing {

/// Starts the pool before each test and points FARHEAP_POOL and FARHEAP_KEY_FILE at it. When a test
/// fails, it prints the end of each node's log.
class PoolTest : public ::testing::Test {
 protected:
  /// Override it for another shape of pool.
  virtual cluster::ClusterOptions pool_options() const { return {}; }
  /// Replaces the pool, for a test that needs a shape of its own.
  void start_pool(const cluster::ClusterOptions& options);
  cluster::LocalCluster& pool() { return *pool_; }

  void SetUp() override;
  void TearDown() override;

 private:
  std::unique_ptr<cluster::LocalCluster> pool_;
};

}  // namespace farheap::testing
