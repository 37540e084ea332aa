#include <unistd.h>
#include <chrono>
#include <farheap/farheap.hpp>
#include <iostream>
// prog COUNT MIB: saves that many values of that size.
int main(int, char** argv) {
  const auto start = std::chrono::steady_clock::now();
  try {
    auto heap = farheap::Heap::open("h", {.timeout = std::chrono::seconds(60)});
    auto map = heap.root<farheap::HashMap<int, std::string>>("m");
    const std::string value(std::stoul(argv[2]) << 20, 'v');
    for (int key = 0; key < std::stoi(argv[1]); ++key) map.put(key, value);
    heap.flush();
    const auto took = std::chrono::steady_clock::now() - start;
    std::cout << "saved in " << std::chrono::duration_cast<std::chrono::seconds>(took).count()
              << " s" << std::endl;
    _exit(0);
  } catch (const farheap::Error& error) {
    std::cout << error.what() << std::endl;
  }
  _exit(1);
}
