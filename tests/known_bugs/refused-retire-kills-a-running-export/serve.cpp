// serve HEAP KEYS: stores that many 1 KB values, makes the file HEAP.ready, and then reads,
// rewrites and flushes them until the file "stop" exists.
#include <unistd.h>
#include <farheap/farheap.hpp>
#include <filesystem>
#include <fstream>
#include <iostream>
#include <random>
int main(int, char** argv) try {
  auto heap = farheap::Heap::open(argv[1]);
  auto map = heap.root<farheap::HashMap<long, std::string>>("m");
  std::vector<long> versions(std::atol(argv[2]));
  const auto value = [&](long key) {
    auto text = std::to_string(key) + " " + std::to_string(versions[key]);
    text.resize(1000, ' ');
    return text;
  };
  for (long key = 0; key < std::ssize(versions); ++key) map.put(key, value(key));
  heap.flush();
  std::ofstream(std::string(argv[1]) + ".ready") << "\n";
  std::mt19937 random;
  std::chrono::duration<double> longest{};
  while (!std::filesystem::exists("stop")) {
    const auto start = std::chrono::steady_clock::now();
    for (int i = 0; i < 50; ++i) {
      const long key = random() % versions.size();
      if (map.get(key) != value(key)) {
        std::cout << "a wrong value" << std::endl;
        _exit(10);
      }
      ++versions[key];
      map.put(key, value(key));
    }
    heap.flush();
    longest =
        std::max<std::chrono::duration<double>>(longest, std::chrono::steady_clock::now() - start);
    usleep(5000);
  }
  heap.close();
  std::cout << "served; the longest round took " << longest.count() << " s" << std::endl;
} catch (const farheap::Error& error) {
  std::cout << error.what() << std::endl;
  return 1;
}
