// Usage: prog MIB
#include <atomic>
#include <farheap/farheap.hpp>
#include <iostream>
#include <thread>
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

int main(int, char** argv) {
  auto heap = farheap::Heap::open("h");
  auto logs = heap.root<farheap::HashMap<int, std::string>>("logs");
  auto users = heap.root<farheap::HashMap<int, std::string>>("users");
  logs.put(0, std::string(std::stoul(argv[1]) << 20, 'x'));
  heap.flush();

  std::atomic<bool> stop{false};
  Clock::duration longest{};
  std::string failure;
  std::thread other([&] {
    for (int id = 0; !stop; ++id) {
      const auto start = Clock::now();
      try {
        users.put(id % 500'000, std::string(200, 'y'));
      } catch (const farheap::BudgetExceeded& error) {
        failure = error.what();
      }
      longest = std::max(longest, Clock::now() - start);
    }
  });
  std::this_thread::sleep_for(100ms);
  int refused = 0;
  for (int i = 0; i < 3; ++i) {
    try {
      logs.append(0, std::string(64 << 10, 'x'));
    } catch (const farheap::BudgetExceeded&) {  // To refuse the append alone is right enough.
      ++refused;
    }
  }
  stop = true;
  other.join();
  std::cout << refused << " of 3 appends threw. Another thread's longest put of 200 B took "
            << longest / 1ms << " ms" << (failure.empty() ? "" : ", and one threw: ") << failure
            << '\n';
  return failure.empty() && longest < 2s ? 0 : 10;
}
