#include <farheap/farheap.hpp>
#include <iostream>

int main(int, char** argv) {
  auto heap = farheap::Heap::open("h");
  auto map = heap.root<farheap::HashMap<int, std::string>>("m");
  for (int i = 0; i < 1000; ++i) map.put(i, i == 7 ? "bad" : "1");
  try {
    farheap::call_agent(map.space(), {"count", argv[1]}, [](std::string_view) {});
  } catch (const farheap::InvalidArgument& error) {
    std::cout << "InvalidArgument (" << error.what() << ")\n";
  } catch (const farheap::Unavailable& error) {
    std::cout << "Unavailable (" << error.what() << ")\n";
  }
}
