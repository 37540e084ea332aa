// prog sort|fill|fill-once|read. The sorter makes the file "merging" once it has its copy, and
// goes on when the filler, which has another heap, has made "full".
#include <unistd.h>

#include <cstdio>
#include <farheap/farheap.hpp>
#include <fstream>
#include <string>

namespace {

constexpr int kTexts = 2000;

bool exists(const char* file) { return access(file, F_OK) == 0; }

void fill(farheap::Heap& heap, bool once) {
  auto map = heap.root<farheap::HashMap<int, std::string>>("map");
  for (int key = 0; !exists("stop");) {
    try {
      map.put(key, std::string(16'000, 'x'));
      ++key;
    } catch (const farheap::PoolFull&) {
      std::ofstream("full").close();
      if (once) return;
      usleep(10'000);
    }
  }
}

void sort(farheap::Heap& heap) {
  auto texts = heap.root<farheap::Vector<std::string>>("texts");
  for (int i = 0; i < kTexts; ++i) {
    texts.push_back(std::to_string(9999 - i) + std::string(i < kTexts / 2 ? 10 : 20'000, 'x'));
  }
  heap.flush();
  bool is_merging = false;
  texts.sort([&](const std::string& a, const std::string& b) {
    // No run holds two long texts that are this far apart.
    if (!is_merging && a.size() > 100 && b.size() > 100 &&
        std::abs(std::stoi(a) - std::stoi(b)) > kTexts / 4) {
      is_merging = true;
      std::ofstream("merging").close();
      while (!exists("full")) usleep(1000);
    }
    return a < b;
  });
}

}  // namespace

int main(int, char** argv) try {
  const std::string mode = argv[1];
  auto heap = farheap::Heap::open(mode.starts_with("fill") ? "filler" : "sorter",
                                  {.timeout = std::chrono::seconds(5)});
  try {
    if (mode == "sort") sort(heap);
    if (mode == "read") heap.root<farheap::Vector<std::string>>("texts").at(0);
    if (mode.starts_with("fill")) fill(heap, mode == "fill-once");
    heap.close();
  } catch (const farheap::Unavailable& error) {
    std::printf("%s: %s\n", argv[1], error.what());
    std::fflush(stdout);
    _exit(10);
  }
} catch (const farheap::Error& error) {
  std::printf("%s: %s\n", argv[1], error.what());
  return 11;
}
