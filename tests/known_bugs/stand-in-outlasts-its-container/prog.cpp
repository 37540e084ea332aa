#include <farheap/farheap.hpp>
#include <string>

int main(int, char** argv) {
  auto heap = farheap::Heap::open("names");
  const auto is_right = [&](auto pick) {
    auto name = [&] {
      auto names = heap.temporary<farheap::List<std::string>>();
      names.push_back("Ada");
      return pick(names);
    }();
    heap.close();
    try {
      return name == "Ada";
    } catch (const farheap::UsageError&) {
      return true;
    }
  };
  return std::string(argv[1]) == "stand-in"
             ? !is_right([](auto& names) { return names.front(); })
             : !is_right([](const auto& names) { return names.front(); });
}
