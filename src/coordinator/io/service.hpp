// A coordinator on real sockets: it feeds the state machine, and carries out its actions.
#pragma once

#include <memory>
#include <string>

#include "coordinator/io/etcd_client.hpp"
#include "coordinator/state/policy.hpp"

namespace farheap::coordinator {

struct ServiceOptions {
  std::string listen = "127.0.0.1:7400";
  std::string secret_file;
  std::string state_dir;       // Empty: the folder of the secret.
  std::string metrics_listen;  // Empty: no metrics.
  EtcdOptions etcd;
  Policy policy;
};

class Service {
 public:
  /// Throws `InvalidArgument` for a setting that cannot work.
  explicit Service(const ServiceOptions& options);
  ~Service();
  Service(const Service&) = delete;
  Service& operator=(const Service&) = delete;

  /// Serves until `stop_fd` is readable.
  void run(int stop_fd);

 private:
  class Driver;
  std::unique_ptr<Driver> driver_;
};

}  // namespace farheap::coordinator
