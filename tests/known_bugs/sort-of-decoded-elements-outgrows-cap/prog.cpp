#include <farheap/farheap.hpp>
#include <set>
#include <string>
#include <vector>

template <class Friends>
struct User {
  std::uint32_t rank = 0;
  Friends friends;
};

template <class Friends>
void run() {
  auto heap = farheap::Heap::open("users");
  auto users = heap.root<farheap::Vector<User<Friends>>>("users");
  User<Friends> user;
  for (int i = 0; i < 100; ++i) user.friends.insert(user.friends.end(), i);
  for (int i = 0; i < 80'000; ++i) {
    user.rank = (user.rank * 1664525) + 1013904223;
    users.push_back(user);
  }
  users.sort([](const auto& a, const auto& b) { return a.rank < b.rank; });
}

int main(int, char** argv) {
  std::string(argv[1]) == "set" ? run<std::set<int>>() : run<std::vector<int>>();
}
