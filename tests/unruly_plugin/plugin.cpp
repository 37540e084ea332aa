// Agents that give too much, or take their server down.
#include <csignal>

#include "echo_agent.hpp"

namespace {

using farheap::testing::EchoAgent;

class FatalAgent final : public EchoAgent {
 public:
  void feed(std::string_view key, std::string_view value) override {
    if (key == "fatal") static_cast<void>(std::raise(SIGKILL));
    EchoAgent::feed(key, value);
  }
};

std::unique_ptr<farheap::Agent> start_fatal(std::string_view /*arguments*/) {
  return std::make_unique<FatalAgent>();
}

}  // namespace

void farheap_register_agents_v1(farheap::AgentRegistrar& registrar) {
  registrar.add("echo", EchoAgent::start);
  registrar.add("fatal", start_fatal);
}
