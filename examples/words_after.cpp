// Finds the commonest words with farheap. words_before.cpp is the same on standard containers.
// Prints: 172 words, and the commonest occurs 625 times
#include <cstdint>
#include <farheap/farheap.hpp>
#include <functional>
#include <iostream>
#include <string>

int main() {
  auto heap = farheap::Heap::open("words");
  auto counts = heap.temporary<farheap::HashMap<std::string, std::uint64_t>>();
  auto ranked = heap.temporary<farheap::Vector<std::uint64_t>>();

  for (std::uint64_t i = 1; i <= 20'000; ++i) {
    const std::string word = "word" + std::to_string(i * i % 1024);
    counts.update(word, [](std::uint64_t& count) { ++count; });
  }
  for (const auto& [word, count] : counts) ranked.push_back(count);
  ranked.sort(std::greater<>());

  std::cout << counts.size() << " words, and the commonest occurs " << ranked[0] << " times\n";
}
