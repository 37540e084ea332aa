// keys put|check HEAP COUNT ROUND [VALUE_BYTES], or keys clear HEAP
// `check` exits with 10 if a key is absent or has another round's value, and 11 after a typed
// error.
#include <farheap/farheap.hpp>
#include <iostream>

int main(int argc, char** argv) try {
  const std::string verb = argv[1];
  auto heap = farheap::Heap::open(argv[2], {.timeout = std::chrono::seconds(15)});
  auto map = heap.root<farheap::HashMap<int, std::string>>("map");
  const int count = argc > 3 ? std::stoi(argv[3]) : 0;
  std::string value = argc > 4 ? argv[4] : "";
  value.resize(argc > 5 ? std::stoi(argv[5]) : 1000, '.');
  if (verb != "check") {
    if (verb == "clear") map.clear();
    for (int key = 0; key < count; ++key) map.put(key, value);
    heap.close();
    return 0;
  }
  int right = 0, stale = 0, absent = 0, lost = 0;
  for (int key = 0; key < count; ++key) try {
      const auto found = map.get(key);
      ++(!found ? absent : *found == value ? right : stale);
    } catch (const farheap::DataLost&) {
      ++lost;
    }
  std::cout << right << " right, " << stale << " stale, " << absent << " absent, " << lost
            << " DataLost\n";
  return stale + absent != 0 ? 10 : lost != 0 ? 11 : 0;
} catch (const farheap::Error& error) {
  std::cout << error.what() << std::endl;
  std::_Exit(11);
}
