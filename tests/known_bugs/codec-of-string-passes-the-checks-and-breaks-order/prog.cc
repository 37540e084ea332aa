#include <atomic>
#include <chrono>
#include <farheap/farheap.hpp>
#include <iostream>
#include <sstream>
#include <string>
#include <thread>
using namespace farheap;
using namespace std::chrono_literals;

#if CODEC
template <>
struct farheap::Codec<std::string> {
  static void encode(const std::string& text, std::string& out) {
    out.append(1, static_cast<char>(text.size())).append(text);
  }
  static std::string decode(std::string_view bytes) { return std::string(bytes.substr(1)); }
};
#endif

int main(int argc, char**) {
  auto heap = Heap::open("h");
  if (argc > 1) return heap.root<HashMap<int, std::string>>("notes").put(1, "hello"), 0;
  std::string note = "hello";
  try {
    note = heap.root<HashMap<int, std::string>>("notes").get(1).value();
  } catch (const TypeMismatch&) {
  }
  auto words = heap.root<OrderedMap<std::string, int>>("words");
  for (const char* word : {"apple", "fig", "avocado"}) words.put(word, 1);
  int count = 0;
  for (const auto& [word, one] : words.range("a", "b")) count += one;
  std::cout << "hello read as " << note << ", and the range from a to b has " << count
            << " of 2 words\n";
  return note == "hello" && count == 2 ? 0 : 10;
}
