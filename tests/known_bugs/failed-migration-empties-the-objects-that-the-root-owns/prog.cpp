#include <farheap/farheap.hpp>
#include <iostream>

struct DocumentV0 {
  farheap::UniqueField<std::string> text;
};
struct Document {
  farheap::UniqueField<std::string> text;
  int flags;
};
template <class Pointer>
struct Entry {
  Pointer document;
};

template <class Pointer>
int run(auto make) {
  using Old = farheap::HashMap<int, Entry<Pointer>>;
  using New = farheap::HashMap<int, Entry<farheap::UniqueField<Document>>>;
  auto heap = farheap::Heap::open("h");
  for (int id = 0; id < 100; ++id) heap.root<Old>("documents").put(id, {make(heap)});
  heap.flush();

  const auto text_of = [&](const Pointer& old) {
    try {
      return old.update([](DocumentV0& document) { return document.text.exchange(nullptr); });
    } catch (const farheap::UsageError&) {
      return farheap::make_unique<std::string>(heap, old.load().text.load());
    }
  };
  try {
    farheap::migrate_root<Old, New>(heap, "documents", 1, [&](Old& old, New& fresh) {
      int converted = 0;
      for (const auto& [id, entry] : old) {
        fresh.put(id, {farheap::make_unique<Document>(heap, text_of(entry.document), 0)});
        if (++converted == 50) throw std::runtime_error("cut short");
      }
    });
  } catch (const std::exception&) {
  }
  heap.flush();
  int whole = 0;
  const Old documents = heap.root<Old>("documents");
  for (const auto& [id, entry] : documents) whole += static_cast<bool>(entry.document.load().text);
  std::cout << whole << " of the old root's 100 documents still have their text\n";
  return whole == 100 ? 0 : 10;
}

int main(int, char** argv) {
  const auto text = [](farheap::Heap& heap) {
    return farheap::make_unique<std::string>(heap, "text");
  };
  if (std::string(argv[1]) == "plain")
    return run<farheap::Ptr<DocumentV0>>(
        [&](farheap::Heap& heap) { return heap.make<DocumentV0>(text(heap)); });
  return run<farheap::UniqueField<DocumentV0>>(
      [&](farheap::Heap& heap) { return farheap::make_unique<DocumentV0>(heap, text(heap)); });
}
