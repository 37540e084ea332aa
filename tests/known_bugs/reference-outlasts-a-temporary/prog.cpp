#include <farheap/farheap.hpp>
#include <iostream>
#include <string>
#include <string_view>
#include <type_traits>

struct Price {
  int cents = 0;
  std::string name;
};

/// `Text` is a view, or a value.
template <class Text>
int count_wrong(farheap::Heap& heap) {
  int wrong = 0;
  const auto check = [&](const char* form, bool is_right) {
    if (!is_right) std::cout << "wrong: " << form << '\n', ++wrong;
  };
  const std::string name(100, 'a');

  auto prices = heap.temporary<farheap::Vector<Price>>();
  prices.push_back({5, name});
  const Text member = (*prices.begin()).name;
  check("string_view member = (*it).name", member == name);

  auto names = heap.temporary<farheap::Vector<std::string>>();
  names.push_back(name);
  const Text first = names[0].load();
  check("string_view first = names[0].load()", first == name);

  auto by_id = heap.temporary<farheap::HashMap<int, std::string>>();
  by_id.put(1, name);
  const auto text_of = [](auto&& found) -> Text { return *std::forward<decltype(found)>(found); };
  check("a view of a forwarded result of get", text_of(by_id.get(1)) == name);
  return wrong;
}

int main(int, char** argv) {
  auto heap = farheap::Heap::open("orders");
  const bool takes_values = std::string(argv[1]) == "value";
  return (takes_values ? count_wrong<std::string>(heap) : count_wrong<std::string_view>(heap)) != 0;
}
