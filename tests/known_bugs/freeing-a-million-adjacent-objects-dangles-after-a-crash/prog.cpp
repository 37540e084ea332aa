#include <csignal>
#include <farheap/farheap.hpp>
#include <iostream>
#include <thread>
using namespace std::chrono_literals;

int main(int, char** argv) {
  const int entries = std::stoi(argv[1]);
  auto heap = farheap::Heap::open("h");
  auto carts = heap.root<farheap::Vector<farheap::Ptr<int>>>("carts");
  if (entries == 0) {
    const auto objects = heap.objects().count();
    std::cout << carts.size() << " pointers are stored, and " << objects << " objects are left\n";
    return objects == carts.size() ? 0 : 10;
  }
  for (int key = 0; key < entries; ++key) carts.push_back(heap.make<int>(key));
  heap.flush();
  const auto start = std::chrono::steady_clock::now();
  for (const farheap::Ptr<int> cart : carts) cart.free();
  std::this_thread::sleep_for(2s);
  if (std::chrono::steady_clock::now() - start > 9s)
    return std::cerr << "the frees took too long\n", 2;
  raise(SIGKILL);  // Before carts.clear().
}
