#include <farheap/farheap.hpp>
#include <optional>
#include <ranges>
#include <system_error>
class Parsed {
 public:
  explicit Parsed(long number) : number_(number) {}
  explicit operator bool() const { return number_ != 0; }

 private:
  std::optional<long> number_;
};
int main() {
  auto heap = farheap::Heap::open("h");
  auto names = heap.temporary<farheap::Vector<std::string>>();
  names.push_back("x");
  int count = 0;
  for (auto result : names | std::views::transform([](const std::string& s) { return RESULT; }))
    count += bool(result);
  return count != 1;
}
