// Reads packed elements a chunk at a time, into a buffer that it keeps up to date.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <iterator>
#include <memory>
#include <span>
#include <utility>
#include <vector>

#include "farheap/detail/handle.hpp"
#include "farheap/detail/local_claims.hpp"
#include "farheap/detail/sanitizer_check.hpp"
#include "farheap/detail/sequence_iterator.hpp"

namespace farheap::detail {

/// Room for packed elements, which need not have a default constructor.
template <Packed T>
class ElementBuffer {
 public:
  explicit ElementBuffer(std::uint64_t count) : slots_(count) {}

  std::span<T> first(std::uint64_t count) { return {reinterpret_cast<T*>(slots_.data()), count}; }
  /// The bytes of `count` elements, from the one at `offset` on.
  std::span<char> bytes(std::uint64_t offset, std::uint64_t count) {
    return {reinterpret_cast<char*>(slots_.data() + offset), count * sizeof(T)};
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

/// How many of these positions lie in the chunk of the first.
template <Packed T>
std::uint64_t first_chunk_part(ItemRange positions) {
  return std::min(positions.size(), kPackingOf<T>.rest_of_chunk(positions.begin));
}

/// A buffer for any one chunk's part of these positions.
template <Packed T>
ElementBuffer<T> chunk_buffer(ItemRange positions) {
  return ElementBuffer<T>(std::min(positions.size(), kPackingOf<T>.chunk_elements()));
}

/// A single-pass range of `const T&`, each of which lasts until the next step. A line that has been
/// written since it was copied is read again, so each element is current when it is dereferenced.
template <Packed T>
class ChunkScan {
  /// The buffered elements from the present one to the end of its line.
  struct Line {
    const T* at = nullptr;
    const T* end = nullptr;
    ChunkedSequence::Stamp stamp;
    std::uint64_t copied_at = 0;
  };

 public:
  class iterator {
   public:
    using value_type = T;
    using difference_type = std::int64_t;

    iterator() = default;
    explicit iterator(ChunkScan& scan) : scan_(&scan), line_(scan.start()) {}

    const T& operator*() const {
      // Relaxed is enough: it decides only whether to use the scan's own buffer.
      if (line_.stamp.load(std::memory_order_relaxed) != line_.copied_at) [[unlikely]] {
        line_ = scan_->read_again(line_.at);
      }
      return *line_.at;
    }
    const T* operator->() const { return std::addressof(**this); }
    iterator& operator++() {
      if (++line_.at == line_.end) [[unlikely]] {
        line_ = scan_->go_to(scan_->position_of(line_.at));
      }
      return *this;
    }
    void operator++(int) { ++*this; }
    bool operator==(std::default_sentinel_t /*end*/) const { return line_.at == line_.end; }

   private:
    ChunkScan* scan_ = nullptr;
    mutable Line line_;
  };

  ChunkScan(ObjectSpace space, Handle<ChunkedSequence> sequence, ItemRange positions, Access access)
      : space_(std::move(space)),
        sequence_(std::move(sequence)),
        positions_(positions),
        access_(access),
        buffer_(chunk_buffer<T>(positions)) {}

  /// The iterator points into the scan, which must therefore have a name. Throws `UsageError` if
  /// an earlier pass has not reached the end, since the two would share a buffer.
  iterator begin() & { return iterator(*this); }
  std::default_sentinel_t end() const { return {}; }

 private:
  static constexpr unsigned kLineShift = kPackingOf<T>.line_shift;
  static constexpr std::size_t kChunkLines = kPackingOf<T>.chunk_elements() >> kLineShift;

  std::uint64_t position_of(const T* element) {
    return buffered_.begin + static_cast<std::uint64_t>(element - buffer_.first(0).data());
  }
  std::uint64_t end_of_line(std::uint64_t position) const {
    return std::min(((position >> kLineShift) + 1) << kLineShift, buffered_.end);
  }
  // Returns the end of what it has read, which is past `positions.begin`.
  std::uint64_t read(ItemRange positions) {
    std::array<std::uint64_t, kChunkLines> stamps = copied_at_;
    const std::uint64_t last_line = (positions.end - 1) >> kLineShift;
    for (std::uint64_t line = positions.begin >> kLineShift; line <= last_line; ++line) {
      stamps[line % kChunkLines] =
          ChunkedSequence::Stamp(*sequence_, line).load(std::memory_order_acquire);
    }
    const std::span<char> bytes =
        buffer_.bytes(positions.begin - buffered_.begin, positions.size());
    const std::uint64_t count = sequence_->read_some(positions.begin, bytes, access_, &names_);
    sequence_->check_pass(order_);
    copied_at_ = stamps;
    return positions.begin + count;
  }
  const Line& start() {
    if (line_.at != nullptr) {
      throw UsageError("an earlier loop over this scan() has not ended; call scan() again");
    }
    buffered_ = {};
    order_ = sequence_->begin_pass();
    return go_to(positions_.begin);
  }
  // These two return references, so that the iterator's own copy can stay in registers.
  [[gnu::noinline]] const Line& go_to(std::uint64_t position) {
    if (position >= buffered_.end) names_.clear();
    if (position >= positions_.end) return line_ = {};
    if (position >= buffered_.end) {
      // It then reports a reference into an earlier chunk.
      if constexpr (kUnderAddressSanitizer) buffer_ = chunk_buffer<T>(positions_);
      buffered_ = {position, position};
      buffered_.end = read({position, position + first_chunk_part<T>({position, positions_.end})});
    }
    const T* const at = buffer_.first(0).data() + (position - buffered_.begin);
    const std::uint64_t line = position >> kLineShift;
    return line_ = {at, at + (end_of_line(position) - position),
                    ChunkedSequence::Stamp(*sequence_, line), copied_at_[line % kChunkLines]};
  }
  [[gnu::noinline]] const Line& read_again(const T* element) {
    const std::uint64_t position = position_of(element);
    const std::uint64_t end = read({position, end_of_line(position)});
    if (end < end_of_line(position)) buffered_.end = end;
    return go_to(position);
  }

  /// The scan is a handle, so it may outlast the others.
  ObjectSpace space_;
  Handle<ChunkedSequence> sequence_;
  ItemRange positions_;
  ItemRange buffered_;
  std::uint64_t order_ = 0;
  Access access_;
  ElementBuffer<T> buffer_;
  KeptNames names_{claims_lister<T>()};
  std::array<std::uint64_t, kChunkLines> copied_at_{};
  Line line_;
};

}  // namespace farheap::detail
