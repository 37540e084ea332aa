// Code that must not compile. CMakeLists.txt compiles each by itself.
#include <algorithm>
#include <farheap/farheap.hpp>
#include <functional>
#include <memory>
#include <numeric>
#include <optional>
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

struct Point {
  int x, y;
};
struct Order {
  int id;
  std::vector<int> items;
};
struct Row {
  struct {
    int cells[4];
  } inner;
};
class Opaque {
 public:
  const auto& cells() const { return cells_; }

 private:
  int cells_[4];
};

const std::vector<int>& items_of(const Order& order);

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
#elif defined(ASSIGNED_THROUGH_ITERATOR)
  auto numbers = heap.temporary<farheap::Vector<int>>();
  *numbers.begin() = 1;
#elif defined(SORTED_BY_ITERATORS)
  auto numbers = heap.temporary<farheap::Vector<int>>();
  std::sort(numbers.begin(), numbers.end());
#elif defined(EVICTED_THROUGH_INDEX)
  heap.temporary<farheap::Vector<int>>()[0].evict();
#elif defined(FIELD_OF_POINTER)
  const int& x = farheap::Ptr<Point>()->x;
#elif defined(FIELD_OF_READ_GUARD)
  const int& x = farheap::Ptr<Point>().read()->x;
#elif defined(FIELD_OF_WRITE_GUARD)
  int& x = farheap::Ptr<Point>().write()->x;
#elif defined(ELEMENT_OF_WRITE_GUARD)
  int& item = (*farheap::Ptr<std::vector<int>>().write())[0];
#elif defined(DATA_OF_GUARD)
  const char* text = (*farheap::Ptr<std::string>().read()).data();
#elif defined(ASSIGNED_UNNAMED_GUARD)
  *farheap::Ptr<std::string>().write() = *farheap::Ptr<std::string>().write();
#elif defined(VIEW_OF_ITERATORS_COPY)
  for (std::string_view name : heap.temporary<farheap::Vector<std::string>>()) (void)name;
#elif defined(VIEW_OF_SET_KEY)
  for (std::string_view name : farheap::HashSet<std::string>()) (void)name;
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
#elif defined(QUALIFIED_SWAP_OF_COPY)
  auto orders = heap.temporary<farheap::Vector<Order>>();
  auto held = orders[0];
  std::swap(held, orders[1]);
#elif defined(ACCUMULATED_INTO)
  auto numbers = heap.temporary<farheap::Vector<int>>();
  std::accumulate(numbers.begin() + 1, numbers.end(), numbers[0]);
#elif defined(MAX_OF_INDEXED)
  auto numbers = heap.temporary<farheap::Vector<int>>();
  // What libstdc++ 12's std::ranges::max does with this view.
  auto view = std::views::iota(0, 3) | std::views::transform([&](int i) { return numbers[i]; });
  auto largest = *view.begin();
  largest = view[1];
#elif defined(LOOP_IN_POINTER)
  for (int item : farheap::Ptr<Order>()->items) (void)item;
#elif defined(LOOP_IN_FLAT_POINTER)
  for (int cell : farheap::UniquePtr<Row>()->inner.cells) (void)cell;
#elif defined(LOOP_IN_OPAQUE_POINTER)
  for (int cell : farheap::Ptr<Opaque>()->cells()) (void)cell;
#elif defined(LOOP_IN_WRITE_GUARD)
  for (int& cell : farheap::Ptr<Row>().write()->inner.cells) cell = 0;
#elif defined(LOOP_IN_ELEMENT)
  for (int item : heap.temporary<farheap::Vector<Order>>()[0]->items) (void)item;
#elif defined(LOOP_IN_DEREFERENCED_ELEMENT)
  for (int item : (*heap.temporary<farheap::List<Order>>().front()).items) (void)item;
#elif defined(LOOP_IN_DEREFERENCED_ITERATOR)
  for (int item : (**heap.temporary<farheap::Vector<Order>>().begin()).items) (void)item;
#elif defined(LOOP_IN_DEREFERENCED_ADAPTOR)
  for (int item : (**heap.temporary<farheap::List<Order>>().rbegin()).items) (void)item;
#elif defined(LOOP_IN_ITERATOR)
  for (int item : heap.temporary<farheap::List<Order>>().cbegin()->items) (void)item;
#elif defined(LOOP_IN_MAP_ITERATOR)
  for (int item : heap.temporary<farheap::HashMap<int, Order>>().begin()->second.items) (void)item;
#elif defined(LOOP_IN_POPPED)
  for (int item : farheap::Owned<Order>()->items) (void)item;
#elif defined(DISCARDED_OWNED)
#pragma GCC diagnostic error "-Wunused-result"
  [] { return farheap::Owned<Order>(); }();
#elif defined(REFERENCE_FROM_WRITE_GUARD)
  auto& point = *farheap::Ptr<Point>().write();
#elif defined(STRING_VIEW_FROM_GUARD)
  std::string_view name = *heap.temporary<farheap::HashMap<int, std::string>>().find(1);
#elif defined(SPAN_FROM_GUARD)
  std::span<const int> items = *farheap::Ptr<std::vector<int>>().read();
#elif defined(SPAN_MADE_FROM_GUARD)
  std::span<const int> items(*farheap::Ptr<std::vector<int>>().read());
#elif defined(SPAN_DEDUCED_FROM_GUARD)
  std::span letters(*farheap::Ptr<std::string>().read());
#elif defined(SPAN_FROM_WRITE_GUARD)
  std::span<int> items = *farheap::Ptr<std::vector<int>>().write();
#elif defined(CONSTANT_SPAN_FROM_WRITE_GUARD)
  std::span<const int> items = *farheap::Ptr<std::vector<int>>().write();
#elif defined(VIEW_OF_STRUCTS)
  auto names = heap.temporary<farheap::Vector<std::string>>();
  auto view = names | std::views::transform([](const std::string& name) { return Named{name}; });
#elif defined(VIEW_OF_PRIVATE_VIEWS) || defined(VIEW_OF_VIEWS_BESIDE_STRINGS)
  class Label {
   public:
    explicit Label(const std::string& text) : text_(text) {}

   private:
    std::string_view text_;
#ifdef VIEW_OF_VIEWS_BESIDE_STRINGS
    std::string language_;
#endif
  };
  auto names = heap.temporary<farheap::Vector<std::string>>();
  auto view = names | std::views::transform([](const std::string& name) { return Label(name); });
#elif defined(VIEW_OF_PRIVATE_OPTIONALS)
  class Parsed {  // It holds no view, but no compiler can tell a union from a pointer.
    std::optional<long> number_;
  };
  auto names = heap.temporary<farheap::Vector<std::string>>();
  auto view = names | std::views::transform([](const std::string&) { return Parsed(); });
#elif defined(VIEW_OF_ITERATORS)
  auto orders = heap.temporary<farheap::Vector<Order>>();
  auto view = orders | std::views::transform([](const Order& o) { return o.items.begin(); });
#elif defined(BOUND_PROJECTION)
  auto points = heap.temporary<farheap::Vector<Point>>();
  const auto axis = [](bool is_x, const Point& p) -> const int& { return is_x ? p.x : p.y; };
  points.rearrange([&](auto all) { std::ranges::sort(all, {}, std::bind_front(axis, true)); });
#elif defined(WRAPPED_PROJECTION)
  auto points = heap.temporary<farheap::Vector<Point>>();
  const auto x_of = [](const Point& p) -> const int& { return p.x; };
  points.rearrange([&](auto all) { std::ranges::sort(all, {}, std::ref(x_of)); });
#elif defined(VIEW_OF_SPANS)
  const auto orders = heap.temporary<farheap::Vector<Order>>();
  auto view = orders | std::views::transform([](const Order& o) { return std::span(o.items); });
#elif defined(VIEW_OF_VIEWS)
  auto orders = heap.temporary<farheap::List<Order>>();
  auto view =
      orders | std::views::transform([](const Order& o) { return o.items | std::views::take(1); });
#elif defined(TIED_PROJECTION)
  auto points = heap.temporary<farheap::Vector<Point>>();
  points.rearrange([&](auto all) {
    std::ranges::sort(all, {}, [](const Point& p) { return std::tie(p.x, p.y); });
  });
#elif defined(COPIED_HANDLE)
  farheap::HashMap<int, int> orders;
  auto backup = orders;
#elif defined(CAPTURED_HANDLE)
  farheap::Queue<int> jobs;
  [jobs]() mutable { jobs.clear(); }();
#elif defined(ASSIGNED_HANDLE)
  farheap::HashSet<int> seen, before;
  before = seen;
#elif defined(SWAPPED_MAPS)
  farheap::OrderedMap<int, int> prices, fresh;
  std::swap(prices, fresh);
#elif defined(SWAPPED_VECTORS)
  farheap::Vector<int> prices, fresh;
  std::swap(prices, fresh);
#elif defined(SWAPPED_LISTS)
  farheap::List<int> prices, fresh;
  std::swap(prices, fresh);
#elif defined(KEPT_ENTRY)
  auto count = farheap::HashMap<int, int>()[1];
  return void(count + 1);
#elif defined(ASSIGNED_KEPT_ENTRY)
  auto count = farheap::OrderedMap<int, int>()[1];
  count = 2;
#elif defined(VIEW_OF_AT)
  const std::string_view name = farheap::HashMap<int, std::string>().at(1);
#elif defined(FIND_AGAINST_END)
  const farheap::HashMap<int, int> map;
  return void(map.find(1) != map.end());
#elif defined(REFERENCE_FROM_FIND)
  const int& count = farheap::OrderedMap<int, int>().find(1)->second;
#elif defined(LITERAL_IN_VECTOR)
  farheap::Vector<char>().append("abc");
#elif defined(LITERAL_IN_VALUE)
  farheap::HashMap<int, std::vector<char>>().append(1, "abc");
#elif defined(APPENDED_LITERAL)
  farheap::ListMap<int, char>().append(1, "abc");
#elif defined(NESTED)
  heap.root<farheap::HashMap<int, std::optional<Owning>>>("a");
#endif
}
