// Finds the commonest words with standard containers. words_after.cpp is the same on farheap.
// Prints: 172 words, and the commonest occurs 625 times
#include <algorithm>
#include <cstdint>
#include <iostream>
#include <string>
#include <unordered_map>
#include <vector>

int main() {
  std::unordered_map<std::string, std::uint64_t> counts;
  std::vector<std::uint64_t> ranked;

  for (std::uint64_t i = 1; i <= 20'000; ++i) {
    const std::string word = "word" + std::to_string(i * i % 1024);
    ++counts[word];
  }
  ranked.reserve(counts.size());
  for (const auto& [word, count] : counts) ranked.push_back(count);
  std::sort(ranked.begin(), ranked.end(), std::greater<>());

  std::cout << counts.size() << " words, and the commonest occurs " << ranked[0] << " times\n";
}
