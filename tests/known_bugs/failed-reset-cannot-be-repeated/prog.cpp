#include <unistd.h>
#include <farheap/farheap.hpp>
#include <fstream>
#include <iostream>

struct Node {
  farheap::UniqueField<Node> next;
};

void await(const char* file) {
  while (access(file, F_OK) != 0) usleep(10000);
}

int main() {
  auto heap = farheap::Heap::open("h", {.timeout = std::chrono::seconds(2)});
  farheap::UniquePtr<Node> chain;
  for (int i = 0; i < 100; ++i) chain = farheap::make_unique<Node>(heap, std::move(chain));
  heap.flush();
  chain.evict();
  std::ofstream("ready").close();
  await("go");
  try {
    chain.reset();
  } catch (const farheap::Unavailable&) {
  }
  std::ofstream("tried").close();
  await("healed");
  chain.reset();
  heap.flush();
  int left = 0;
  heap.for_each_object([&](auto, auto) { ++left; });
  std::cout << left << "\n";
}
