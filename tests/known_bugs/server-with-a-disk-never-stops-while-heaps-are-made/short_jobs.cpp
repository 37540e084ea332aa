// short_jobs NAME make|reuse: until the file "stop" exists, runs jobs of up to 0.4 s that save one
// entry. Each makes a heap of its own and destroys it, or all use the same heap. Prints how many
// ran.
#include <farheap/farheap.hpp>
#include <filesystem>
#include <iostream>
#include <random>

using namespace std::chrono_literals;

int main(int, char** argv) try {
  const bool makes = argv[2] == std::string("make");
  long count = 0;
  for (; !std::filesystem::exists("stop"); ++count) {
    auto heap = farheap::Heap::open(argv[1] + std::to_string(makes ? count : 0));
    heap.root<farheap::HashMap<long, long>>("map").put(1, count);
    heap.flush();
    farheap::sleep_for(1ms * (std::random_device()() % 400));
    makes ? heap.destroy() : heap.close();
  }
  std::cout << count << std::endl;
} catch (const farheap::Error& error) {
  std::cerr << error.what() << std::endl;
  std::_Exit(11);
}
