// Where the dirty entries are: one bit for each place that an entry can start, and a flag for each
// card of bits, so that a barrier's work follows what is dirty and not what is resident.
//
// A bit is cleared before its entry dies, so a set bit vouches for a hazard pointer.
#pragma once

#include <algorithm>
#include <atomic>
#include <bit>
#include <cstdint>
#include <mutex>
#include <vector>

#include "base/mapping.hpp"
#include "base/spin_lock.hpp"
#include "runtime/memory/block.hpp"
#include "runtime/memory/entry.hpp"

namespace farheap::runtime {

class DirtyMap {
 public:
  static constexpr std::size_t kCardBytes = std::size_t{64} << 10;
  static constexpr std::size_t kBytesPerMapByte = 8 * Entry::kAlignment;

  DirtyMap(char* base, std::size_t bytes, Mapping::Pages pages)
      : base_(base),
        bits_(bytes / kBytesPerMapByte, pages),
        flags_(bytes / kCardBytes, Mapping::Pages::kSmall) {}

  /// Faults in the bits for this memory.
  void prepare(Block block) const {
    bits_.touch(static_cast<std::size_t>(block.begin - base_) / kBytesPerMapByte,
                block.bytes / kBytesPerMapByte);
  }
  void prefetch(const Entry& entry) const { prefetch_for_write(&word(entry)); }
  void set(const Entry& entry) {
    word(entry).fetch_or(bit(entry));
    std::atomic<bool>& card = flag(offset(entry) / kCardBytes);
    if (!card.load()) card.store(true);
  }
  void clear(const Entry& entry) { word(entry).fetch_and(~bit(entry)); }
  bool contains(const Entry& entry) const { return (word(entry).load() & bit(entry)) != 0; }

  /// Appends the dirty entries of whole cards from the start of `range`, until `out` has `enough`.
  /// Returns how much of the range that covered.
  std::size_t collect(Block range, std::vector<Entry*>& out, std::size_t enough) {
    const auto start = static_cast<std::size_t>(range.begin - base_);
    const std::lock_guard lock(collecting_);
    std::size_t done = 0;
    for (; done < range.bytes && out.size() < enough; done += kCardBytes) {
      collect_card((start + done) / kCardBytes, out);
    }
    return std::min(done, range.bytes);
  }

 private:
  using Word = std::atomic<std::uint64_t>;
  static constexpr std::size_t kWordBits = 64;
  static constexpr std::size_t kWordsPerCard = kCardBytes / Entry::kAlignment / kWordBits;

  void collect_card(std::size_t card, std::vector<Entry*>& out) {
    if (!flag(card).load()) return;
    flag(card).store(false);
    const std::size_t before = out.size();
    for (std::size_t at = card * kWordsPerCard; at < (card + 1) * kWordsPerCard; ++at) {
      for (std::uint64_t bits = word(at).load(); bits != 0; bits &= bits - 1) {
        const std::size_t place =
            (at * kWordBits) + static_cast<std::size_t>(std::countr_zero(bits));
        out.push_back(
            reinterpret_cast<Entry*>(base_ + (place * Entry::kAlignment) + Entry::kStartOffset));
      }
    }
    if (out.size() != before) flag(card).store(true);
  }
  std::size_t offset(const Entry& entry) const {
    return static_cast<std::size_t>(entry.start() - base_);
  }
  // Objects that came in one reply are neighbours, and several threads dirty them at once. So a
  // card's words take its cache lines in turn.
  Word& word(std::size_t number) const {
    constexpr std::size_t kPerLine = kCacheLineBytes / sizeof(Word);
    constexpr std::size_t kLines = kWordsPerCard / kPerLine;
    const std::size_t within = number % kWordsPerCard;
    return reinterpret_cast<Word*>(
        bits_.data())[number - within + (within % kLines * kPerLine) + (within / kLines)];
  }
  Word& word(const Entry& entry) const {
    return word(offset(entry) / Entry::kAlignment / kWordBits);
  }
  std::uint64_t bit(const Entry& entry) const {
    return std::uint64_t{1} << (offset(entry) / Entry::kAlignment % kWordBits);
  }
  std::atomic<bool>& flag(std::size_t card) const {
    return reinterpret_cast<std::atomic<bool>*>(flags_.data())[card];
  }

  char* base_;
  Mapping bits_;
  Mapping flags_;
  /// A card's flag is down for a moment while it is read, which another reader must not see.
  alignas(kCacheLineBytes) SpinLock collecting_;
};

}  // namespace farheap::runtime
