// A plug-in that needs a library of its own.
#include "echo_agent.hpp"

extern "C" int farheap_test_helper();

void farheap_register_agents_v1(farheap::AgentRegistrar& registrar) {
  if (farheap_test_helper() == 1) registrar.add("echo", farheap::testing::EchoAgent::start);
}
