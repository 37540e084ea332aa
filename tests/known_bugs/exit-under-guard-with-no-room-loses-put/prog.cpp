#include <farheap/farheap.hpp>
#include <iostream>
#include <string>

int main(int, char** argv) {
  const std::string step = argv[1];
  auto heap = farheap::Heap::open("h");
  auto texts = heap.root<farheap::HashMap<int, std::string>>("texts");
  if (step == "read") return std::cout << texts.get(1).value_or("nothing")[0] << "\n", 0;
  texts.put(1, std::string(std::stoul(step) << 20, 'a'));
  (*texts.find_for_write(1))[0] = 'b';
  auto guard = texts.find_for_write(1);
  (*guard)[0] = 'c';
  std::exit(0);
}
