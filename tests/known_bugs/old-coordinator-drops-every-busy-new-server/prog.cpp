// prog fill HEAP MIB: stores that many MiB.  prog check HEAP MIB: reads them back.
#include <farheap/farheap.hpp>
#include <iostream>

int main(int, char** argv) try {
  const bool fill = std::string(argv[1]) == "fill";
  auto heap = farheap::Heap::open(argv[2], {.create = fill});
  auto map = heap.root<farheap::HashMap<int, std::string>>("m");
  for (int key = 0; key < std::stoi(argv[3]) * 1024; ++key) {
    const std::string value = std::to_string(key) + std::string(1000, 'x');
    if (fill) map.put(key, value);
    if (!fill && map.get(key) != value)
      throw farheap::Error("a wrong value at " + std::to_string(key));
  }
  heap.close();
} catch (const farheap::Error& error) {
  std::cout << error.what() << std::endl;
  return 1;
}
