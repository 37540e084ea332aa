// prog shared|list|alone|check
#include <csignal>
#include <farheap/farheap.hpp>
#include <iostream>
#include <thread>
using namespace std::chrono_literals;

struct Page {
  farheap::SharedField<int> style;
};

int main(int, char** argv) {
  const std::string mode = argv[1];
  auto heap = farheap::Heap::open("h");
  auto pages = heap.root<farheap::HashMap<int, farheap::Ptr<Page>>>("pages");
  auto log = heap.root<farheap::List<int>>("log");
  if (mode == "check") {
    int dangling = 0;
    for (const auto& [key, page] : pages) dangling += !page.exists();
    std::cout << dangling << " of " << pages.size() << " stored pointers lead to a freed object\n";
    return dangling == 0 ? 0 : 10;
  }
  for (int key = 0; key < 40'000; key += 2) {
    const auto style = farheap::make_shared<int>(heap, key);
    pages.put(key, heap.make<Page>(style));
    pages.put(key + 1,
              heap.make<Page>(mode == "shared" ? style : farheap::make_shared<int>(heap, key)));
    if (mode == "list") log.push_back(key), log.push_back(key);
  }
  heap.flush();
  const auto start = std::chrono::steady_clock::now();
  for (const auto& [key, page] : pages) {
    page.free();
    if (mode == "list") log.pop_front();
  }
  std::this_thread::sleep_for(1500ms);
  if (std::chrono::steady_clock::now() - start > 9s)
    return std::cerr << "the frees took too long\n", 2;
  raise(SIGKILL);  // Before pages.clear().
}
