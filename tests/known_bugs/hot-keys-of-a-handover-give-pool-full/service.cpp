// service old: loads 300,000 keys, and starts an update of 10 s. It then adds 4 KB each 10 ms, 1200
// times or until
//   it has handed the heap over, and prints how many of those puts threw PoolFull.
// service new: asks for the heap.
#include <farheap/farheap.hpp>
#include <iostream>
#include <thread>
using namespace std::chrono_literals;

int main(int, char** argv) {
  const bool is_new = std::string(argv[1]) == "new";
  auto heap = farheap::Heap::open("h", {.ask_for_handover = is_new});
  if (is_new) return 0;
  auto map = heap.root<farheap::HashMap<std::string, int>>("map");
  auto pages = heap.root<farheap::HashMap<int, std::string>>("pages");
  for (int key = 0; key < 300'000; ++key) map.put(std::string(80, 'k') + std::to_string(key), key);
  heap.flush();
  const std::jthread slow(
      [&] { pages.update(0, [](std::string&) { std::this_thread::sleep_for(10s); }); });
  std::cout << "serving" << std::endl;
  int refused = 0;
  for (int key = 1; key <= 1200; ++key) try {
      std::this_thread::sleep_for(10ms);
      pages.put(key, std::string(4'000, 'p'));
    } catch (const farheap::PoolFull&) {
      ++refused;
    } catch (const farheap::HandedOver&) {
      break;
    }
  std::cout << refused << std::endl;
}
