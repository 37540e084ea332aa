#include <farheap/farheap.hpp>
#include <set>
#include <string>
#include <string_view>

class PrivateSet {
 public:
  void insert(int number) { numbers_.insert(number); }

 private:
  friend struct farheap::Codec<PrivateSet>;

  std::set<int> numbers_;
};

template <>
struct farheap::Codec<PrivateSet> {
  static void encode(const PrivateSet& set, std::string& out) {
    for (const int number : set.numbers_) out.append(std::to_string(1000 + number));
  }
  static PrivateSet decode(std::string_view bytes) {
    PrivateSet set;
    for (; !bytes.empty(); bytes.remove_prefix(4)) {
      set.insert(std::stoi(std::string(bytes.substr(0, 4))) - 1000);
    }
    return set;
  }
};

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
  for (int i = 0; i < 100; ++i) user.friends.insert(i);
  for (int i = 0; i < 80'000; ++i) {
    user.rank = (user.rank * 1664525) + 1013904223;
    users.push_back(user);
  }
  users.sort([](const auto& a, const auto& b) { return a.rank < b.rank; });
}

int main(int, char** argv) {
  std::string(argv[1]) == "private" ? run<PrivateSet>() : run<std::set<int>>();
}
