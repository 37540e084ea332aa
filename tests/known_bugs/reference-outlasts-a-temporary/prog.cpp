#include <algorithm>
#include <farheap/farheap.hpp>
#include <iostream>
#include <string>
#include <string_view>
#include <type_traits>
#include <vector>

struct Price {
  int cents = 0;
};
struct Order {
  std::string name;
  std::vector<int> items;
};

const std::string& name_of(const Order& order) { return order.name; }

/// `Number` and `Text` are references and views, or values.
template <class Number, class Text>
int count_wrong(farheap::Heap& heap) {
  int wrong = 0;
  const auto check = [&](const char* form, bool is_right) {
    if (!is_right) std::cout << "wrong: " << form << '\n', ++wrong;
  };
  const std::string name(100, 'a');

  const auto price = heap.make<Price>(5);
  Number cents = price->cents;
  price.evict();
  price.store(Price{6});
  check("const auto& cents = p->cents", cents == (std::is_reference_v<Number> ? 6 : 5));

  auto names = heap.temporary<farheap::Vector<std::string>>();
  names.push_back(name);
  const Text first = names.at(0);
  check("string_view first = names.at(0)", first == name);

  auto orders = heap.temporary<farheap::Vector<Order>>();
  for (const char letter : {'c', 'a', 'b'}) {
    orders.push_back({std::string(100, letter), std::vector(100, 1)});
  }
  long sum = 0;
  if constexpr (std::is_reference_v<Number>) {
    for (const int item : (**orders.begin()).items) sum += item;
  } else {
    for (const int item : (*orders.begin()).load().items) sum += item;
  }
  check("a loop over (**it).items", sum == 100);

  const auto least = std::ranges::min_element(
      orders, {}, [](const auto& order) -> Text { return name_of(order); });
  check("a generic projection that passes its element on", least == orders.begin() + 1);
  return wrong;
}

int main(int, char** argv) {
  auto heap = farheap::Heap::open("orders");
  const bool takes_values = std::string(argv[1]) == "value";
  return (takes_values ? count_wrong<int, std::string>(heap)
                       : count_wrong<const int&, std::string_view>(heap)) != 0;
}
