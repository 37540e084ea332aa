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

/// Why that server may have failed to start, since it does not say.
inline const char* metrics_port_hint(const Endpoint& endpoint) {
  return endpoint.family() == AF_INET6
             ? "the HTTP library may have been built without IPv6, so try an IPv4 address"
             : "is the port in use?";
}

}  // namespace farheap::transport
