// probe HEAP KEYS [write]: reads each key, and counts the outcomes.
#include <unistd.h>
#include <farheap/farheap.hpp>
#include <fstream>
#include <iostream>
std::string value(int key, int round) {
  return std::to_string(round) + " " + std::string(1000, 'a' + key % 26);
}
int main(int n, char** argv) try {
  auto t0 = std::chrono::steady_clock::now();
  auto ms = [&] { return (std::chrono::steady_clock::now() - t0) / std::chrono::milliseconds(1); };
  auto heap = farheap::Heap::open(argv[1], {.timeout = std::chrono::seconds(8)});
  auto map = heap.root<farheap::HashMap<int, std::string>>("m");
  int round = 0, ok = 0, wrong = 0, lost = 0;
  std::ifstream(std::string(argv[1]) + ".flushed") >> round;
  std::cout << "open " << ms() << " ";
  try {
    for (int k = 0; k < std::stoi(argv[2]); ++k) try {
        auto f = map.get(k);
        (f == value(k, round) || f == value(k, round + 1) ? ok : wrong)++;
      } catch (const farheap::DataLost&) {
        ++lost;
      }
    if (n > 3) {
      for (int k = 0; k < 2000; ++k) try {
          map.put(k + 1000000, "x");
        } catch (const farheap::DataLost&) {
        }
      try {
        heap.flush();
      } catch (const farheap::DataLost&) {
        std::cout << "flush-lost ";
      }
    }
  } catch (const farheap::Error& e) {
    std::cout << "ERR " << e.what();
  }
  std::cout << " ok " << ok << " wrong " << wrong << " lost " << lost << " ms " << ms()
            << std::endl;
  _exit(0);
} catch (const farheap::Error& e) {
  std::cout << "OPENERR " << e.what() << std::endl;
  _exit(1);
}
