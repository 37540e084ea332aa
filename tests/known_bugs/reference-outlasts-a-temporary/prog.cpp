#include <farheap/farheap.hpp>
#include <iostream>
#include <ranges>
#include <string>
#include <string_view>
#include <type_traits>

struct Price {
  int cents = 0;
};

template <class Text>
class Label {
 public:
  explicit Label(const std::string& text) : text_(text) {}
  bool is(const std::string& text) const { return text_ == text; }

 private:
  Text text_;
};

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

  const auto label = [](const std::string& text) { return Label<Text>(text); };
  check("a view in a private field", (names | std::views::transform(label)).front().is(name));
  return wrong;
}

int main(int, char** argv) {
  auto heap = farheap::Heap::open("orders");
  const bool takes_values = std::string(argv[1]) == "value";
  return (takes_values ? count_wrong<int, std::string>(heap)
                       : count_wrong<const int&, std::string_view>(heap)) != 0;
}
