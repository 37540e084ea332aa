// Owning pointers, in local variables and inside far objects.
// Prints: serif has 4 owners, and then 1
#include <farheap/farheap.hpp>
#include <iostream>
#include <string>
#include <utility>

struct Page {
  int number = 0;
  farheap::SharedField<std::string> style;
  farheap::UniqueField<Page> next;
};

int main() {
  auto heap = farheap::Heap::open("book");
  const auto first = heap.root<farheap::UniqueField<Page>>("first page");

  farheap::SharedPtr<std::string> style = farheap::make_shared<std::string>(heap, "serif");
  farheap::UniquePtr<Page> pages;
  for (int number = 3; number >= 1; --number) {
    pages = farheap::make_unique<Page>(heap, number, style, std::move(pages));
  }
  // The root takes over the chain.
  first.update([&](auto& field) { field.reset(std::move(pages)); });
  std::cout << style.load() << " has " << style.owners() << " owners";

  first.update([](auto& field) { field.reset(); });  // Frees all three pages.
  std::cout << ", and then " << style.owners() << '\n';
  style.reset();  // Local owners must go before the heap closes.
  heap.close();
}
