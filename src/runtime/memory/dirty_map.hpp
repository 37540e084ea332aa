// Where the dirty entries are: one bit for each place that an entry can start, and a flag for each
// card of bits, so that a barrier's work follows what is dirty and not what is resident.
//
// A bit is cleared before its entry dies, so a set bit vouches for a hazard pointer. No call waits.
#pragma once

#include <algorithm>
#include <atomic>
#include <bit>
#include <cstdint>
#include <span>
#include <vector>

#include "base/mapping.hpp"
#include "base/spin_lock.hpp"
#include "runtime/memory/block.hpp"
#include "runtime/memory/entry.hpp"

namespace farheap::runtime {

class DirtyMap {
 public:
  using Card = std::uint32_t;
  static constexpr std::size_t kCardBytes = std::size_t{64} << 10;
  static constexpr std::size_t kBytesPerMapByte = 8 * Entry::kAlignment;

  DirtyMap(char* base, std::size_t bytes, Mapping::Pages pages)
      : base_(base),
        bits_(bytes / kBytesPerMapByte, pages),
        flags_(bytes / kCardBytes, Mapping::Pages::kSmall),
        waiters_(bytes / kCardBytes * sizeof(Waiters), Mapping::Pages::kSmall) {}

  /// Faults in the bits for this memory.
  void prepare(Block block) const {
    bits_.touch(static_cast<std::size_t>(block.begin - base_) / kBytesPerMapByte,
                block.bytes / kBytesPerMapByte);
  }
  void prefetch(const Entry& entry) const { prefetch_for_write(&word(entry)); }
  /// It takes no branch.
  void prefetch_if(bool is_wanted, const Entry& entry) const {
    const std::array<const void*, 2> choices{&entry, &word(entry)};
    prefetch_for_write(choices[is_wanted ? 1 : 0]);
  }
  void set(const Entry& entry) {
    word(entry).fetch_or(bit(entry));
    Flag& card = flag(card_of(entry));
    if ((card.load() & kDirty) == 0) card |= kDirty;
  }
  void clear(const Entry& entry) { word(entry).fetch_and(~bit(entry)); }
  bool contains(const Entry& entry) const { return (word(entry).load() & bit(entry)) != 0; }

  Block block_of(Card card) const { return {base_ + (card * kCardBytes), kCardBytes}; }
  /// Visits those that may have dirty entries. The range starts where a card does.
  template <class Visit>
  void for_each_card(Block range, Visit visit) const {
    const auto start = static_cast<std::size_t>(range.begin - base_);
    for (auto card = static_cast<Card>(start / kCardBytes); card * kCardBytes < start + range.bytes;
         ++card) {
      if (flag(card).load() != 0) visit(card);
    }
  }
  void prefetch(Card card) const {
    prefetch_bytes(reinterpret_cast<const char*>(words_of(card).data()),
                   words_of(card).size_bytes(), true);
  }
  /// Appends its dirty entries, in order of address.
  void collect(Card card, std::vector<Entry*>& out) {
    const std::size_t before = out.size();
    for (std::size_t at = card * kWordsPerCard; at < (card + 1) * kWordsPerCard; ++at) {
      for (std::uint64_t bits = word(at).load(); bits != 0; bits &= bits - 1) {
        const std::size_t place =
            (at * kWordBits) + static_cast<std::size_t>(std::countr_zero(bits));
        out.push_back(
            reinterpret_cast<Entry*>(base_ + (place * Entry::kAlignment) + Entry::kStartOffset));
      }
    }
    if (out.size() == before) lower_flag_if_clean(card);
  }

  /// A card is awaited while any barrier, of any heap, has yet to pass it, unless it has been
  /// emptied since the last of them began.
  void begin_awaiting(Card card) {
    ++waiters(card);
    waiters(card) &= ~kEmptied;
  }
  void end_awaiting(Card card) { --waiters(card); }
  /// For a block whose entries are all gone, before it is used again.
  void note_emptied(Block block) {
    const auto start = static_cast<std::size_t>(block.begin - base_);
    for (auto card = static_cast<Card>((start + kCardBytes - 1) / kCardBytes);
         (card + 1) * kCardBytes <= start + block.bytes; ++card) {
      if (waiters(card) != 0) waiters(card) |= kEmptied;
    }
  }
  bool is_awaited(const Entry& entry) const {
    const std::uint32_t count = waiters(card_of(entry));
    return count != 0 && (count & kEmptied) == 0;
  }

 private:
  using Word = std::atomic<std::uint64_t>;
  using Flag = std::atomic<std::uint8_t>;
  using Waiters = std::atomic<std::uint32_t>;
  static constexpr std::size_t kWordBits = 64;
  static constexpr std::size_t kWordsPerCard = kCardBytes / Entry::kAlignment / kWordBits;
  /// The bits of a flag. The second keeps it up while one thread checks that the card is clean.
  static constexpr std::uint8_t kDirty = 1;
  static constexpr std::uint8_t kInDoubt = 2;
  /// Beside a card's count of waiters.
  static constexpr std::uint32_t kEmptied = 1U << 31;

  void lower_flag_if_clean(Card card) {
    if (std::uint8_t seen = kDirty; !flag(card).compare_exchange_strong(seen, kInDoubt)) return;
    if (std::ranges::any_of(words_of(card), [](const Word& each) { return each != 0; })) {
      flag(card) |= kDirty;
    }
    flag(card) &= kDirty;
  }
  Card card_of(const Entry& entry) const { return static_cast<Card>(offset(entry) / kCardBytes); }
  std::span<const Word> words_of(Card card) const {
    return {&word(card * kWordsPerCard), kWordsPerCard};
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
  Flag& flag(Card card) const { return reinterpret_cast<Flag*>(flags_.data())[card]; }
  Waiters& waiters(Card card) const { return reinterpret_cast<Waiters*>(waiters_.data())[card]; }

  char* base_;
  Mapping bits_;
  Mapping flags_;
  Mapping waiters_;
};

}  // namespace farheap::runtime
