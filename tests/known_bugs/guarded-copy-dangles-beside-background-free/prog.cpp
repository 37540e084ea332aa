#include <farheap/farheap.hpp>
#include <iostream>

struct Page {
  farheap::UniqueField<Page> next;
  long text;
};
struct Book {
  farheap::UniqueField<Page> first;
};

// Usage: prog move remote|local | prog look
int main(int, char** argv) {
  auto heap = farheap::Heap::open("h");
  auto books = heap.root<farheap::HashMap<long, Book>>("books");
  if (argv[1] == std::string("look")) {
    long live = 0, null = 0, dangling = 0;
    for (const auto& [key, book] : books) {
      ++(!book.first ? null : book.first.get().exists() ? live : dangling);
    }
    std::cout << dangling << " " << live << " " << null << std::endl;
    return 0;
  }
  for (long key = 0; key < 400; key += 2) {
    books.put(key, Book{farheap::make_unique<Page>(heap, Page{{}, key})});
    books.put(key + 1, Book{});
    const Book copy = *books.get(key);
    if (argv[2] == std::string("remote")) copy.first.get().evict();
    books.erase(key);
    *books.find_for_write(key + 1) = copy;
  }
}
