// Where the dirty entries are: one bit for each place that an entry can start, and a flag for each
// card of bits, so that a barrier's work follows what is dirty and not what is resident.
//
// A bit is cleared before its entry dies, so a set bit vouches for a hazard pointer.
#pragma once

#include <atomic>
#include <bit>
#include <cstdint>
#include <vector>

#include "base/mapping.hpp"
#include "base/spin_lock.hpp"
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

  void prefetch(const Entry& entry) const { prefetch_for_write(&word(entry)); }
  void set(const Entry& entry) {
    word(entry).fetch_or(bit(entry));
    std::atomic<bool>& card = flag(offset(entry) / kCardBytes);
    if (!card.load()) card.store(true);
  }
  void clear(const Entry& entry) { word(entry).fetch_and(~bit(entry)); }
  bool contains(const Entry& entry) const { return (word(entry).load() & bit(entry)) != 0; }

  /// Appends the card's dirty entries. One thread at a time may call this.
  void collect(std::size_t card, std::vector<Entry*>& out) {
    if (!flag(card).load()) return;
    flag(card).store(false);
    const std::size_t before = out.size();
    for (std::size_t at = card * kWordsPerCard; at < (card + 1) * kWordsPerCard; ++at) {
      for (std::uint64_t bits = words()[at].load(); bits != 0; bits &= bits - 1) {
        const std::size_t place =
            (at * kWordBits) + static_cast<std::size_t>(std::countr_zero(bits));
        out.push_back(
            reinterpret_cast<Entry*>(base_ + (place * Entry::kAlignment) + Entry::kStartOffset));
      }
    }
    if (out.size() != before) flag(card).store(true);
  }

 private:
  using Word = std::atomic<std::uint64_t>;
  static constexpr std::size_t kWordBits = 64;
  static constexpr std::size_t kWordsPerCard = kCardBytes / Entry::kAlignment / kWordBits;

  std::size_t offset(const Entry& entry) const {
    return static_cast<std::size_t>(entry.start() - base_);
  }
  Word* words() const { return reinterpret_cast<Word*>(bits_.data()); }
  Word& word(const Entry& entry) const {
    return words()[offset(entry) / Entry::kAlignment / kWordBits];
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
};

}  // namespace farheap::runtime
