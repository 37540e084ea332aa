#include <farheap/farheap.hpp>
#include <iostream>

struct Node {
  farheap::UniqueField<Node> next;
};

int main(int, char** argv) {
  auto heap = farheap::Heap::open("h");
  auto map = heap.root<farheap::HashMap<int, Node>>("map");
  map.put(1, Node{farheap::make_unique<Node>(heap, farheap::make_unique<Node>(heap))});
  const farheap::Ptr<Node> owner = map.get(1)->next.get(), child = owner->next.get();
  heap.flush();
  if (argv[1] == std::string("evict")) owner.evict();
  map.erase(1);
  std::cout << child.exists() << " ";
  heap.flush();
  std::cout << child.exists() << "\n";
}
