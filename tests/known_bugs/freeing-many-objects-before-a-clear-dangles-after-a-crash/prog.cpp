#include <csignal>
#include <farheap/farheap.hpp>
#include <iostream>
#include <thread>
using namespace std::chrono_literals;

int main(int, char** argv) {
  const int entries = std::stoi(argv[1]);
  auto heap = farheap::Heap::open("h");
  auto carts = heap.root<farheap::HashMap<int, farheap::Ptr<int>>>("carts");
  if (entries == 0) {
    int dangling = 0;
    for (const auto& [key, cart] : carts) dangling += !cart.exists();
    std::cout << dangling << " of " << carts.size() << " stored pointers lead to a freed object\n";
    return dangling == 0 ? 0 : 10;
  }
  for (int key = 0; key < entries; ++key) carts.put(key, heap.make<int>(key));
  heap.flush();
  const auto start = std::chrono::steady_clock::now();
  for (const auto& [key, cart] : carts) cart.free();
  std::this_thread::sleep_for(500ms);
  if (std::chrono::steady_clock::now() - start > 9s)
    return std::cerr << "the frees took too long\n", 2;
  raise(SIGKILL);  // Before carts.clear().
}
