// The floor under `hot-server`: the same datagrams, with no sealing, no store and no runtime.
#pragma once

#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "base/file_descriptor.hpp"
#include "harness/cpus.hpp"
#include "harness/histogram.hpp"
#include "scenarios/hot_server/client.hpp"

namespace farheap::bench {

/// Each worker polls a socket of its own, and answers a request with a longer one that starts
/// alike.
class EchoServer {
 public:
  explicit EchoServer(unsigned workers, bool times_requests = true);

  void start(const Cpus& cpus);
  /// It has one socket, to one worker. Its reads find empty values, and its writes go nowhere.
  std::unique_ptr<HotClient> open_client(unsigned number) const;
  const transport::Endpoint& endpoint(unsigned worker) const { return endpoints_[worker]; }
  /// Requests' time inside it since the last call, measured as a server does.
  Report mark();

 private:
  struct Times {
    std::mutex mutex;
    Histogram inside;
  };

  void serve(const std::stop_token& stop, std::size_t worker, int cpu);

  const bool times_requests_;
  std::vector<FileDescriptor> sockets_;
  std::vector<transport::Endpoint> endpoints_;
  std::vector<Times> times_;
  std::vector<std::jthread> workers_;
};

}  // namespace farheap::bench
