// How nodes and programs set up the HTTP server for their metrics.
#pragma once

#include <string>
#include <vector>

#include "transport/endpoint.hpp"

namespace farheap::transport {

inline constexpr int kMetricsWorkers = 8;

/// For `prometheus::Exposer`. A connection that says nothing holds a thread until its timeout.
inline std::vector<std::string> metrics_port_options(const Endpoint& endpoint) {
  return {"listening_ports",    endpoint.to_string(),
          "num_threads",        std::to_string(kMetricsWorkers),
          "request_timeout_ms", "2000"};
}

/// Why that server may have failed to start, since it does not say.
inline const char* metrics_port_hint(const Endpoint& endpoint) {
  return endpoint.family() == AF_INET6
             ? "the HTTP library may have been built without IPv6, so try an IPv4 address"
             : "is the port in use?";
}

}  // namespace farheap::transport
