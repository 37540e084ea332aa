// Code that must not compile. CMakeLists.txt compiles each by itself.
#include <algorithm>
#include <farheap/farheap.hpp>
#include <memory>
#include <numeric>
#include <ranges>
#include <span>

struct Named {
  std::string_view name;
};
struct Pointing {
  int count;
  const char* text;
};
struct Padded {
  char grade;
  long id;
};
struct Owning {
  std::string name;
  std::vector<std::unique_ptr<int>> numbers;
};

void use(farheap::Heap& heap) {
#if defined(MAP_KEY)
  heap.root<farheap::HashMap<Named, int>>("a");
#elif defined(MAP_VALUE)
  heap.root<farheap::HashMap<int, Pointing>>("a");
#elif defined(PADDED_KEY)
  heap.root<farheap::HashMap<Padded, int>>("a");
#elif defined(CACHE_KEY)
  heap.root<farheap::Cache<std::pair<std::string, double>, int>>("a", 1024);
#elif defined(VECTOR)
  heap.temporary<farheap::Vector<std::span<int>>>();
#elif defined(LIST)
  heap.root<farheap::List<Named>>("a");
#elif defined(MAKE)
  heap.make<Named>("a");
#elif defined(ROOT)
  heap.root<Pointing>("a");
#elif defined(ASSIGNED_VECTOR_COPY)
  auto numbers = heap.temporary<farheap::Vector<int>>();
  auto largest = *numbers.begin();
  largest = *(numbers.begin() + 1);
#elif defined(ASSIGNED_LIST_COPY)
  auto numbers = heap.temporary<farheap::List<int>>();
  auto sum = *numbers.begin();
  sum = sum + 1;
#elif defined(SCALED_COPY)
  for (auto number : heap.temporary<farheap::Vector<int>>()) number *= 100;
#elif defined(DECREMENTED_COPY)
  auto left = heap.temporary<farheap::List<int>>().front();
  left--;
#elif defined(SWAPPED_COPY)
  auto numbers = heap.temporary<farheap::Queue<int>>();
  auto held = numbers[0];
  swap(held, numbers[1]);
#elif defined(ACCUMULATED_INTO)
  auto numbers = heap.temporary<farheap::Vector<int>>();
  std::accumulate(numbers.begin() + 1, numbers.end(), numbers[0]);
#elif defined(MAX_OF_INDEXED)
  auto numbers = heap.temporary<farheap::Vector<int>>();
  // What libstdc++ 12's std::ranges::max does with this view.
  auto view = std::views::iota(0, 3) | std::views::transform([&](int i) { return numbers[i]; });
  auto largest = *view.begin();
  largest = view[1];
#elif defined(NESTED)
  heap.root<farheap::HashMap<int, std::optional<Owning>>>("a");
#endif
}
