// kv put HEAP VALUE [KEYS [BYTES]] writes and flushes; kv get HEAP [KEYS] counts what it reads.
#include <farheap/farheap.hpp>
#include <iostream>
#include <map>
int main(int argc, char** argv) try {
  const bool puts = argv[1] == std::string("put");
  auto heap = farheap::Heap::open(argv[2], {.timeout = std::chrono::seconds(5)});
  auto map = heap.root<farheap::HashMap<int, std::string>>("m");
  const int at = puts ? 4 : 3, keys = argc > at ? atoi(argv[at]) : 1000;
  std::map<std::string, int> seen;
  for (int key = 0; key < keys; ++key) {
    if (puts) {
      map.put(key, argv[3] + std::string(argc > 5 ? atoi(argv[5]) : 1, ' '));
      continue;
    }
    try {
      const std::string v = map.get(key).value_or("absent");
      ++seen[v.substr(0, v.find(' '))];
    } catch (const farheap::DataLost&) {
      ++seen["DataLost"];
    }
  }
  for (const auto& [value, count] : seen) std::cout << value << "=" << count << "\n";
  heap.close();
} catch (const std::exception& error) {
  std::cout << "error: " << error.what() << std::endl;
  _Exit(1);
}
