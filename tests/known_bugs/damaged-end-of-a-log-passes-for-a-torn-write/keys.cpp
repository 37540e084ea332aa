// keys own: for each line "COUNT VALUE" that it reads, sets that many keys, flushes, and prints a
// line. keys check COUNT VALUE: exits with 10 if a key has another value or none, 11 after
// DataLost, and 12 after another error.
#include <farheap/farheap.hpp>
#include <iostream>
using namespace std::chrono_literals;

int main(int, char** argv) try {
  auto heap = farheap::Heap::open("h", {.timeout = 15s});
  auto map = heap.root<farheap::HashMap<int, int>>("map");
  if (std::string(argv[1]) == "own") {
    for (int count = 0, value = 0; std::cin >> count >> value; std::cout << "saved" << std::endl) {
      for (int key = 0; key < count; ++key) map.put(key, value);
      heap.flush();
    }
    return 0;
  }
  int right = 0, stale = 0, absent = 0, lost = 0;
  for (int key = 0; key < std::stoi(argv[2]); ++key) try {
      const auto found = map.get(key);
      ++(!found ? absent : *found == std::stoi(argv[3]) ? right : stale);
    } catch (const farheap::DataLost&) {
      ++lost;
    }
  std::cout << right << " right, " << stale << " stale, " << absent << " absent, " << lost
            << " DataLost" << std::endl;
  std::_Exit(stale + absent != 0 ? 10 : lost != 0 ? 11 : 0);
} catch (const farheap::Error& error) {
  std::cout << error.what() << std::endl;
  std::_Exit(dynamic_cast<const farheap::DataLost*>(&error) ? 11 : 12);
}
