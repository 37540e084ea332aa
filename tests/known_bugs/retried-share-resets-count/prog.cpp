#include <farheap/farheap.hpp>
#include <iostream>

struct Author {
  farheap::UniqueField<std::string> draft;
};
struct Inbox {
  farheap::SharedField<std::string> letter;
};

// Usage: prog send retry|once | prog look
int main(int, char** argv) {
  auto heap = farheap::Heap::open("h");
  auto authors = heap.root<farheap::HashMap<long, Author>>("authors");
  auto inboxes = heap.root<farheap::HashMap<long, Inbox>>("inboxes");
  if (argv[1] == std::string("look")) {
    long dangling = 0;
    for (const auto& [reader, inbox] : inboxes) dangling += !inbox.letter.get().exists();
    std::cout << dangling << " " << inboxes.size() << std::endl;
    return 0;
  }
  authors.put(0, Author{farheap::make_unique<std::string>(heap, "a letter")});
  heap.flush();
  // The first attempt fails after five readers, and the second goes on from there.
  long sent = 0;
  for (bool fails = argv[2] == std::string("retry"); sent < 10; fails = false) try {
      authors.update(0, [&](Author& author) {
        const farheap::SharedPtr<std::string> letter = author.draft.exchange(nullptr);
        for (; sent < 10; ++sent) {
          if (fails && sent == 5) throw std::runtime_error("try again");
          inboxes.put(sent, Inbox{letter});
        }
      });
    } catch (const std::runtime_error&) {
    }
  heap.flush();
  for (long reader = 0; reader < 7; ++reader) inboxes.erase(reader);
}
