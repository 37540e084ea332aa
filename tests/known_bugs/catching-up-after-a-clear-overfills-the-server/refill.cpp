// refill FIRST_KEY COUNT [clear]: stores so many values of 10 KB, and flushes. It exits with 11
// after a typed error.
#include <farheap/farheap.hpp>
#include <iostream>

int main(int argc, char** argv) try {
  auto heap = farheap::Heap::open("h");
  auto map = heap.root<farheap::HashMap<int, std::string>>("map");
  if (argc > 3) map.clear(), heap.flush();
  for (int i = 0; i < std::stoi(argv[2]); ++i)
    map.put(std::stoi(argv[1]) + i, std::string(10'000, '.'));
  heap.close();
} catch (const farheap::Error& error) {
  std::cout << error.what() << std::endl;
  std::_Exit(11);
}
