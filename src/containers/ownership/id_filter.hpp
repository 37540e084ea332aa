// A Bloom filter of object IDs, which takes its memory when the first is added. Thread-safe.
#pragma once

#include <absl/hash/hash.h>

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <mutex>
#include <vector>

namespace farheap::containers {

class IdFilter {
 public:
  explicit IdFilter(std::size_t size_bytes) : word_count_(size_bytes / sizeof(Word)) {}

  void add(std::uint64_t id) {
    std::call_once(allocated_, [this] {
      words_ = std::vector<Word>(word_count_);
      is_used_ = true;
    });
    const std::uint64_t hash = absl::HashOf(id);
    words_[word_of(hash)] |= bits_of(hash);
  }
  bool may_contain(std::uint64_t id) const {
    if (!is_used_) return false;
    const std::uint64_t hash = absl::HashOf(id);
    return (words_[word_of(hash)] & bits_of(hash)) == bits_of(hash);
  }
  std::size_t used_bytes() const { return is_used_ ? word_count_ * sizeof(Word) : 0; }

 private:
  using Word = std::atomic<std::uint64_t>;
  static constexpr int kBitsPerId = 4;

  std::size_t word_of(std::uint64_t hash) const { return (hash >> 32) * word_count_ >> 32; }
  static std::uint64_t bits_of(std::uint64_t hash) {
    std::uint64_t bits = 0;
    for (int i = 0; i < kBitsPerId; ++i, hash /= 64) bits |= std::uint64_t{1} << (hash % 64);
    return bits;
  }

  const std::size_t word_count_;
  std::once_flag allocated_;
  std::atomic<bool> is_used_{false};
  std::vector<Word> words_;
};

}  // namespace farheap::containers
