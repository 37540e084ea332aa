#include <unistd.h>
#include <farheap/farheap.hpp>
#include <fstream>
#include <iostream>
// "churn" puts and erases keys, at most 2,000 at a time. "other" saves 5 MB in another heap.
int main(int, char** argv) {
  const std::string mode = argv[1];
  auto heap = farheap::Heap::open(mode, {.timeout = std::chrono::seconds(8)});
  auto map = heap.root<farheap::HashMap<std::string, int>>("m");
  const auto key = [](long number) {
    return std::to_string(number).append(1000, '.').substr(0, 1000);
  };
  const auto flush = [&] {
    try {
      heap.flush();
    } catch (const farheap::DataLost&) {  // It has saved the rest.
    }
  };
  long next = 0;
  try {
    if (mode == "other") {
      for (; next < 5000; ++next) map.put(key(next), 1);
      heap.flush();
    } else {
      heap.flush();
      std::ofstream("opened");
      while (access("go", F_OK) != 0) usleep(10000);
      for (; next < 600000; next += 2000) {
        for (int i = 0; i < 2000; ++i) map.put(key(next + i), 1);
        flush();
        for (int i = 0; i < 2000; ++i) map.discard(key(next + i));
        flush();
      }
    }
    std::cout << "done" << std::endl;
  } catch (const farheap::Error& error) {
    std::cout << "after " << next << " keys: " << error.what() << std::endl;
  }
  _exit(0);
}
