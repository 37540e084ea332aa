// A plug-in that counts objects.
#include <farheap/agent.hpp>
#include <string>

struct Counter : farheap::Agent {
  long count = 0;
  void feed(std::string_view, std::string_view) override { ++count; }
  std::size_t result_bytes() const override { return 0; }
  std::string finish() override { return std::to_string(count); }
};

void farheap_register_agents_v1(farheap::AgentRegistrar& registrar) {
  registrar.add("count", [](std::string_view) -> std::unique_ptr<farheap::Agent> {
    return std::make_unique<Counter>();
  });
}
