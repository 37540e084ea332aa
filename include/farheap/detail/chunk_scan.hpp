// Reads packed elements a chunk at a time, into a buffer of its own.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <iterator>
#include <span>
#include <vector>

#include "farheap/detail/sequence_iterator.hpp"

namespace farheap::detail {

/// Room for packed elements, which need not have a default constructor.
template <Packed T>
class ElementBuffer {
 public:
  explicit ElementBuffer(std::uint64_t count) : slots_(count) {}

  std::span<T> first(std::uint64_t count) { return {reinterpret_cast<T*>(slots_.data()), count}; }
  /// Fills the start of the buffer from these positions.
  std::span<T> read(ChunkedSequence& from, ItemRange positions, Access access) {
    from.read_run(positions.begin,
                  {reinterpret_cast<char*>(slots_.data()), positions.size() * sizeof(T)}, access);
    return first(positions.size());
  }

 private:
  struct alignas(T) Slot {
    std::array<std::byte, sizeof(T)> bytes;
  };
  std::vector<Slot> slots_;
};

template <Packed T>
std::string_view as_chars(std::span<const T> values) {
  return {reinterpret_cast<const char*>(values.data()), values.size_bytes()};
}

/// A single-pass range of `const T&`, each of which lasts until the next step.
template <Packed T>
class ChunkScan {
 public:
  class iterator {
   public:
    using value_type = T;
    using difference_type = std::int64_t;

    iterator() = default;
    explicit iterator(ChunkScan& scan) : scan_(&scan), run_(scan.next()) {}

    const T& operator*() const { return run_.front(); }
    const T* operator->() const { return run_.data(); }
    iterator& operator++() {
      run_ = run_.subspan(1);
      if (run_.empty()) [[unlikely]] {
        run_ = scan_->next();
      }
      return *this;
    }
    void operator++(int) { ++*this; }
    bool operator==(std::default_sentinel_t /*end*/) const { return run_.empty(); }

   private:
    ChunkScan* scan_ = nullptr;
    std::span<const T> run_;
  };

  ChunkScan(ChunkedSequence& sequence, ItemRange positions, Access access)
      : sequence_(&sequence),
        left_(positions),
        access_(access),
        buffer_(std::min(positions.size(), kPackingOf<T>.chunk_elements())) {}

  /// The next chunk's part of the range, which is empty at the end.
  std::span<T> next() {
    if (left_.empty()) return {};
    const std::uint64_t count = std::min(left_.size(), kPackingOf<T>.rest_of_chunk(left_.begin));
    const std::span<T> run = buffer_.read(*sequence_, {left_.begin, left_.begin + count}, access_);
    left_.begin += count;
    return run;
  }
  iterator begin() { return iterator(*this); }
  std::default_sentinel_t end() const { return {}; }

 private:
  ChunkedSequence* sequence_;
  ItemRange left_;
  Access access_;
  ElementBuffer<T> buffer_;
};

}  // namespace farheap::detail
