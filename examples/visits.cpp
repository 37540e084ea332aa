// The program of docs/tutorial.md. `visits N` counts one more visit for each of N users.
// Prints: user 42 of 1000: visit 1, to /page/42
#include <cstdint>
#include <farheap/farheap.hpp>
#include <iostream>
#include <string>

struct User {
  std::uint64_t visits = 0;
  std::string last_page;
};

int main(int argc, char** argv) {
  const std::uint64_t count = argc > 1 ? std::stoull(argv[1]) : 1000;

  auto heap = farheap::Heap::open("site");
  auto users = heap.root<farheap::HashMap<std::uint64_t, User>>("users");

  for (std::uint64_t id = 0; id < count; ++id) {
    users.update(id, [&](User& user) {
      ++user.visits;
      user.last_page = "/page/" + std::to_string(id % 100);
    });
  }
  heap.flush();

  const User user = users.get(42).value_or(User{});
  std::cout << "user 42 of " << users.size() << ": visit " << user.visits << ", to "
            << user.last_page << '\n';
  std::cout << heap.stats().total.misses << " misses\n";
}
