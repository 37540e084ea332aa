// hold HEAP KEYS: stores that many small values, makes the file HEAP.ready, and keeps trying to
// write and flush.
#include <unistd.h>
#include <farheap/farheap.hpp>
#include <fstream>
#include <iostream>
int main(int, char** argv) {
  auto heap = farheap::Heap::open(argv[1], {.timeout = std::chrono::seconds(5)});
  auto map = heap.root<farheap::HashMap<long, long>>("m");
  for (long key = 0; key < std::atol(argv[2]); ++key) map.put(key, key);
  heap.flush();
  std::ofstream(std::string(argv[1]) + ".ready") << "\n";
  for (;; usleep(200'000)) try {
      for (long key = 0; key < 500; ++key) map.put(key, key);
      heap.flush();
      std::cout << "saved" << std::endl;
    } catch (const farheap::Error& error) {
      std::cout << error.what() << std::endl;
    }
}
