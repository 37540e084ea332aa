#include <farheap/farheap.hpp>
#include <iostream>
int main(int, char** argv) {
  auto heap = farheap::Heap::open("h", {.timeout = std::chrono::seconds(5)});
  auto map = heap.root<farheap::HashMap<std::string, std::string>>("m");
  const std::string mode = argv[1];
  int absent = 0, lost = 0, wrong = 0;
  for (int i = 0; i < 40; ++i) {
    const std::string mark = (i % 2 == 0 ? "even:x" : "odd:x") + std::to_string(i);
    const std::string key = "key-" + mark, value = "value-" + mark;
    if (mode == "write") {
      map.put(key, value);
      continue;
    }
    try {
      const auto found = map.get(key);
      absent += !found;
      wrong += found && *found != value;
    } catch (const farheap::DataLost&) {
      ++lost;
    }
  }
  if (mode == "read")
    std::cout << "absent=" << absent << " lost=" << lost << " wrong=" << wrong << "\n";
}
