// prog fill HEAP MIB: stores that many MiB and closes.  prog read HEAP: tries 64 keys, and says how
// they end. prog hold HEAP: opens, writes, idles until the file "go" exists, and writes again. prog
// grow HEAP MIB: stores MIB, waits for the file "go", then adds 1 KiB each 2 ms until the file
// "stop" exists.
#include <unistd.h>
#include <farheap/farheap.hpp>
#include <filesystem>
#include <fstream>
#include <iostream>
using namespace std::chrono_literals;
int main(int, char** argv) try {
  const std::string mode = argv[1], value(1000, 'x');
  farheap::HeapOptions options;
  if (mode == "read") options.timeout = 8s;
  auto heap = farheap::Heap::open(argv[2], options);
  auto map = heap.root<farheap::HashMap<int, std::string>>("m");
  if (mode == "read") {
    for (int i = 0; i < 64; ++i) map.get(i);
    std::cout << "read" << std::endl;
    _exit(0);
  }
  int n = 0;
  for (const int count = mode == "hold" ? 100 : atoi(argv[3]) * 1024; n < count; ++n)
    map.put(n, value);
  heap.flush();
  if (mode == "fill") return 0;
  std::ofstream("ready") << "\n";
  while (!std::filesystem::exists("go")) usleep(10000);
  do {
    map.put(n++, value);
    usleep(2000);
  } while (mode == "grow" && !std::filesystem::exists("stop"));
  heap.flush();
  std::cout << "ok" << std::endl;
} catch (const farheap::DataLost& e) {
  std::cout << "DataLost: " << e.what() << std::endl;
  return 1;
} catch (const farheap::Unavailable& e) {
  std::cout << "Unavailable: " << e.what() << std::endl;
  return 1;
} catch (const farheap::PoolFull& e) {
  std::cout << "PoolFull: " << e.what() << std::endl;
  return 1;
} catch (const farheap::Error& e) {
  std::cout << "Error: " << e.what() << std::endl;
  return 1;
}
