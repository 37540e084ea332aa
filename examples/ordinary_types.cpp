// Pairs, optionals, nested vectors and plain structs are stored with no codec.
// Prints: Ann of Hull has 2 baskets, and no nickname
#include <cstdint>
#include <farheap/farheap.hpp>
#include <iostream>
#include <optional>
#include <string>
#include <utility>
#include <vector>

struct Address {
  std::string street;
  std::string town;
};

struct Customer {
  std::string name;
  std::optional<std::string> nickname;
  Address address;
  std::vector<std::vector<std::uint32_t>> baskets;
};

int main() {
  auto heap = farheap::Heap::open("customers");
  using Key = std::pair<std::string, int>;  // A region, and a number in it.
  auto customers = heap.root<farheap::HashMap<Key, Customer>>("customers");

  customers.put({"north", 1}, {"Ann", std::nullopt, {"1 Quay", "Hull"}, {{4, 8}}});
  customers.update({"north", 1}, [](Customer& customer) { customer.baskets.push_back({15}); });

  const Customer ann = customers.get({"north", 1}).value();
  std::cout << ann.name << " of " << ann.address.town << " has " << ann.baskets.size()
            << " baskets, and " << ann.nickname.value_or("no nickname") << '\n';
  heap.close();
}
