// How servers and coordinators set up the HTTP server behind `--metrics-listen`.
#pragma once

#include <string>
#include <vector>

#include "transport/endpoint.hpp"

namespace farheap::transport {

/// For `prometheus::Exposer`. A connection that says nothing holds a thread until its timeout.
inline std::vector<std::string> metrics_port_options(const Endpoint& endpoint) {
  return {
      "listening_ports", endpoint.to_string(), "num_threads", "8", "request_timeout_ms", "2000"};
}

}  // namespace farheap::transport
