#include <unistd.h>
#include <farheap/farheap.hpp>
#include <fstream>
#include <iostream>

struct Page {
  farheap::SharedField<std::string> style;
};

void await(const char* file) {
  while (access(file, F_OK) != 0) usleep(10000);
}

int main(int, char** argv) {
  const std::string mode = argv[1];
  auto heap =
      farheap::Heap::open("h", {.timeout = std::chrono::seconds(mode == "assign" ? 2 : 30)});
  auto pages = heap.root<farheap::HashMap<int, Page>>("pages");
  auto old_style = heap.root<farheap::Ptr<std::string>>("old");
  if (mode == "make") {
    pages.put(1, Page{farheap::make_shared<std::string>(heap, "old")});
    pages.put(2, Page{farheap::make_shared<std::string>(heap, "new")});
    old_style.store(pages.get(1)->style.get());
  } else if (mode == "assign") {
    pages.contains(1), pages.contains(2);
    std::ofstream("ready").close();
    await("go");
    try {
      const Page other = *pages.get(2);
      pages.find_for_write(1)->style = other.style;
      std::cout << "the assignment returned";
    } catch (const farheap::Unavailable&) {
      std::cout << "threw Unavailable";
    }
    std::ofstream("assigned").close();
    await("healed");
    heap.flush();
    std::cout << ", and so did a flush\n";
  } else {
    const Page page = *pages.get(1);
    std::cout << "style: " << (page.style ? page.style.load() : "null") << ", and the old one "
              << (old_style.load().exists() ? "exists" : "is freed") << "\n";
  }
}
