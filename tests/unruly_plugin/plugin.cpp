// Agents that give too much, crash, or take their server down.
#include <unistd.h>

#include <csignal>

#include "echo_agent.hpp"

namespace {

using farheap::testing::EchoAgent;

class FatalAgent final : public EchoAgent {
 public:
  void feed(std::string_view key, std::string_view value) override {
    if (key == "fatal") ::kill(::getppid(), SIGKILL);
    EchoAgent::feed(key, value);
  }
};

/// Its arguments name the call in which it crashes.
class CrashingAgent final : public EchoAgent {
 public:
  explicit CrashingAgent(std::string_view where) : where_(where) { reach("start"); }
  void feed(std::string_view /*key*/, std::string_view /*value*/) override { reach("feed"); }
  std::string finish() override { return reach("finish"); }

 private:
  std::string reach(std::string_view call) const {
    if (call == where_) static_cast<void>(std::raise(SIGKILL));
    return {};
  }

  std::string where_;
};

std::unique_ptr<farheap::Agent> start_crashing(std::string_view where) {
  return std::make_unique<CrashingAgent>(where);
}

std::unique_ptr<farheap::Agent> start_fatal(std::string_view /*arguments*/) {
  return std::make_unique<FatalAgent>();
}

}  // namespace

void farheap_register_agents_v1(farheap::AgentRegistrar& registrar) {
  registrar.add("echo", EchoAgent::start);
  registrar.add("fatal", start_fatal);
  registrar.add("crash", start_crashing);
  registrar.add("ignore", [](std::string_view) { return start_crashing("nowhere"); });
}
