#include <farheap/farheap.hpp>
#include <filesystem>
#include <fstream>
#include <iostream>
#include <thread>
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

int main(int, char** argv) {
  const std::string mode = argv[1];
  auto heap = farheap::Heap::open(mode);
  const std::string value(10'000, 'x');
  if (mode == "fill") {
    const auto start = Clock::now();
    auto last_refusal = start;
    for (int made = 0; made < 1000 && Clock::now() - start < 70s;) {
      try {
        heap.make<std::string>(value), ++made;
      } catch (const farheap::PoolFull&) {
        last_refusal = Clock::now();
        std::this_thread::sleep_for(100ms);
      }
    }
    std::cout << "the last PoolFull came " << (last_refusal - start) / 1ms
              << " ms after every object was freed\n";
    return last_refusal - start < 5s ? 0 : 10;
  }
  std::vector<farheap::Ptr<std::string>> objects;
  try {
    for (;;) objects.push_back(heap.make<std::string>(value));
  } catch (const farheap::PoolFull&) {
  }
  heap.flush();
  for (const auto object : objects) object.free();
  if (mode == "flush") heap.flush();
  std::ofstream{"freed"};
  std::this_thread::sleep_for(100s);
}
