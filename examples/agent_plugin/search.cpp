// Calls the plug-in's agent. Every server of the pool must have loaded it.
#include <farheap/farheap.hpp>
#include <iostream>

#include "grep_agent.hpp"

int main() {
  auto heap = farheap::Heap::open("letters");
  auto letters = heap.temporary<farheap::HashMap<std::string, std::string>>();
  for (int i = 0; i < 1000; ++i) {
    letters.put("letter " + std::to_string(i), i == 617 ? "I want a refund." : "Thank you.");
  }

  std::vector<std::string> keys;
  farheap::call_agent(letters.space(), {.name = "grep", .arguments = "refund"},
                      [&](std::string_view result) { example::GrepAgent::merge(result, keys); });
  for (const std::string& key : keys) std::cout << key << " asks for a refund\n";
}
