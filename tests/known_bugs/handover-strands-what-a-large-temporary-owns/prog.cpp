#include <farheap/farheap.hpp>
#include <iostream>
#include <thread>

struct Cart {
  farheap::UniqueField<std::string> contents;
};

int main(int, char** argv) {
  auto heap = farheap::Heap::open(argv[3], {.ask_for_handover = true});
  if (std::string(argv[1]) == "count") {
    heap.flush();
    int objects = 0;
    heap.for_each_object([&](auto, auto) { ++objects; });
    std::cout << objects << '\n';
    return 0;
  }
  try {
    auto carts = heap.temporary<farheap::HashMap<int, Cart>>();
    for (int user = 0, users = std::stoi(argv[2]); user < users; ++user)
      carts.put(user, Cart{farheap::make_unique<std::string>(heap, "milk")});
    std::cout << "serving" << std::endl;
    while (!heap.is_handed_over()) std::this_thread::sleep_for(std::chrono::milliseconds(10));
    heap.close();
  } catch (const farheap::Error& error) {
    std::cerr << error.what() << std::endl;
  }
}
