#include <farheap/farheap.hpp>
#include <iostream>
#include <thread>

struct Page {
  long edits;
  farheap::SharedField<std::string> style;
};

int main(int, char** argv) {
  const bool overlaps = argv[1] == std::string("overlap");
  auto heap = farheap::Heap::open("h");
  auto pages = heap.root<farheap::HashMap<int, Page>>("pages");
  auto history = heap.root<farheap::HashMap<int, Page>>("history");
  pages.put(1, Page{0, farheap::make_shared<std::string>(heap, "style")});
  heap.flush();
  const auto prune = [&] { std::thread([&] { history.erase(1); }).join(); };
  try {
    auto page = pages.find_for_write(1);
    history.put(1, *page);
    if (overlaps) prune();
    ++page->edits;
  } catch (const farheap::UsageError&) {  // Refusing the copy would be right too.
  }
  if (!overlaps) prune();
  heap.flush();
  const Page page = *pages.get(1);
  std::cout << (!page.style ? "null" : page.style.exists() ? page.style.load() : "freed") << "\n";
}
