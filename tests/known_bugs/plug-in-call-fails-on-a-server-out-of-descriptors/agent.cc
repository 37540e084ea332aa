// Counts the objects that it is fed.
#include <farheap/agent.hpp>

struct Counter : farheap::Agent {
  std::size_t count = 0;
  void feed(std::string_view, std::string_view) override { ++count; }
  std::size_t result_bytes() const override { return 8; }
  std::string finish() override { return std::to_string(count); }
};

void farheap_register_agents_v1(farheap::AgentRegistrar& registrar) {
  registrar.add("count", [](std::string_view) -> std::unique_ptr<farheap::Agent> {
    return std::make_unique<Counter>();
  });
}
