// A plug-in that counts objects. Its arguments make it hang or crash on the value "bad".
#include <unistd.h>

#include <cstdlib>
#include <farheap/agent.hpp>

struct Counter : farheap::Agent {
  std::string mode;
  long count = 0;
  void feed(std::string_view, std::string_view value) override {
    ++count;
    if (value != "bad") return;
    if (mode == "crash") std::abort();
    while (mode == "hang") pause();
  }
  std::size_t result_bytes() const override { return 8; }
  std::string finish() override { return std::to_string(count); }
};

void farheap_register_agents_v1(farheap::AgentRegistrar& registrar) {
  registrar.add("count", [](std::string_view arguments) -> std::unique_ptr<farheap::Agent> {
    auto counter = std::make_unique<Counter>();
    counter->mode = arguments;
    return counter;
  });
}
