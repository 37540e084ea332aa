#include <farheap/farheap.hpp>
#include <iostream>

struct Page {
  farheap::UniqueField<std::string> body;
};

int main(int, char** argv) try {
  auto heap = farheap::Heap::open(argv[1]);
  auto pages = heap.root<farheap::HashMap<int, Page>>("pages");
  const auto edit = [&](Page& page) {
    for (int draft = 0; draft < 2; ++draft) {
#if TRIGGER
      page.body = farheap::make_unique<std::string>(heap, "draft");
#else
      page.body.reset(farheap::make_unique<std::string>(heap, "draft"));
#endif
    }
  };
  for (int key = 0; key < 100; ++key) {
    pages.put(key, Page{});
#ifdef UPDATE
    pages.update(key, edit);
#else
    auto guard = pages.find_for_write(key);
    edit(*guard);
#endif
  }
  pages.clear();
  heap.flush();
  int left = 0;
  heap.for_each_object(
      [&](farheap::ObjectId, std::string_view bytes) { left += bytes == "draft"; });
  std::cout << argv[1] << ": " << left << " of 200 drafts outlast the map's clear()\n";
  return left == 0 ? 0 : 10;
} catch (const farheap::UsageError& error) {
  std::cout << "refused: " << error.what() << "\n";
}
