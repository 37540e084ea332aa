#include <algorithm>
#include <csignal>
#include <farheap/farheap.hpp>
#include <iostream>
int main(int, char** argv) try {
  const std::string mode = argv[1];
  auto heap = farheap::Heap::open("h");
  auto names = heap.root<farheap::Vector<std::string>>("names");
  if (mode == "crash") {
    for (int i = 0; i < 1000; ++i) names.push_back(std::to_string(i));
    heap.flush();
    names.rearrange([&] { std::reverse(names.begin(), names.end()), raise(SIGKILL); });
  }
  int right = 0;
  for (std::size_t i = 0; i < names.size(); ++i)
    right += std::string(names[i]) == std::to_string(i);
  std::cout << right << " of 1000 elements are right\n";
} catch (const farheap::Error& error) {
  std::cout << error.what() << "\n";
}
