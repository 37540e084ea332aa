// The plug-in that servers load: `farheap server --plugin libgrep-agent.so`.
#include "grep_agent.hpp"

void farheap_register_agents_v1(farheap::AgentRegistrar& registrar) {
  registrar.add("grep", example::GrepAgent::start);
}
