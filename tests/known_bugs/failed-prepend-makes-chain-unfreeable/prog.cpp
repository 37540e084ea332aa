#include <farheap/farheap.hpp>
#include <iostream>

struct Node {
  int value;
  farheap::UniqueField<Node> next;
};
struct Chain {
  farheap::UniqueField<Node> head;
};

int main(int, char** argv) {
  auto heap = farheap::Heap::open("h");
  auto chains = heap.root<farheap::HashMap<int, Chain>>("chains");
  const auto prepend = [&](int value, bool fails) {
    chains.update(1, [&](Chain& chain) {
      chain.head.reset(farheap::make_unique<Node>(heap, value, chain.head.exchange(nullptr)));
      if (fails) throw std::runtime_error("refused");
    });
  };
  for (int i = 0; i < 1000; ++i) prepend(i, false);
  try {
    prepend(1000, argv[1] == std::string("throw"));
  } catch (const std::runtime_error&) {
  }
  chains.erase(1);
  heap.flush();
  int left = 0;
  heap.for_each_object([&](auto, auto) { ++left; });
  std::cout << left << "\n";
}
