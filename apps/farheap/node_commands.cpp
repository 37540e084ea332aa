// The commands that run one node until it is told to stop.
#include <spdlog/spdlog.h>

#include "commands.hpp"
#include "farheap/errors.hpp"
#include "node_log.hpp"
#include "server/startup_pages.hpp"
#include "stop_signal.hpp"

namespace farheap::cli {

int run_server(const server::ServerOptions& options) {
  const StopSignal stop;
  const NodeLog log;
  // Before plug-ins are loaded, whose code the loader may have patched.
  server::drop_startup_pages();
  server::Server server(options);
  stop.wait();
  spdlog::info("handing over this server's shards; SIGKILL would end it at once");
  server.hand_over();
  spdlog::info("stopping");
  return kExitOk;
}

int run_coordinator(const coordinator::ServiceOptions& options) {
  if (options.policy.server_timeout < std::chrono::seconds(1)) {
    throw InvalidArgument("--server-timeout must be at least 1s, which is four heartbeats");
  }
  if (options.policy.owner_timeout < std::chrono::milliseconds(250)) {
    throw InvalidArgument("--owner-timeout must be at least 250ms, so that an owner can answer");
  }
  const StopSignal stop;
  const NodeLog log;
  coordinator::Service(options).run(stop.fd());
  spdlog::info("stopping");
  return kExitOk;
}

}  // namespace farheap::cli
