// A radix sort from the most significant byte that varies. Real keys use few of their bits, and a
// comparison sort spends most of its time on mispredicted branches.
#include "agents/word_sort.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>

namespace farheap::agents {
namespace {

constexpr std::size_t kLeastRadixEntries = 48;
constexpr int kDigitBits = 8;

}  // namespace

void sort_by_word(std::span<RowWord> entries, std::vector<RowWord>& scratch) {
  if (entries.size() < kLeastRadixEntries) {
    std::ranges::sort(entries, {}, &RowWord::word);
    return;
  }
  std::uint64_t least = UINT64_MAX;
  std::uint64_t most = 0;
  for (const RowWord& entry : entries) {
    least = std::min(least, entry.word);
    most = std::max(most, entry.word);
  }
  if (least == most) return;
  const int shift = std::max(static_cast<int>(std::bit_width(most - least)) - kDigitBits, 0);
  const auto digit = [=](const RowWord& entry) { return (entry.word - least) >> shift; };

  // Counts become starts, and each start moves on to its bucket's end as the bucket fills.
  std::array<std::uint32_t, 1 << kDigitBits> next{};
  for (const RowWord& entry : entries) ++next[digit(entry)];
  std::exclusive_scan(next.begin(), next.end(), next.begin(), std::uint32_t{0});
  scratch.assign(entries.begin(), entries.end());
  for (const RowWord& entry : scratch) entries[next[digit(entry)]++] = entry;
  if (shift == 0) return;
  for (std::uint32_t begin = 0; const std::uint32_t end : next) {
    if (end - begin > 1) sort_by_word(entries.subspan(begin, end - begin), scratch);
    begin = end;
  }
}

}  // namespace farheap::agents
