// The range that `rearrange` hands out. It is the only one whose iterators write.
#pragma once

#include <cstdint>
#include <iterator>
#include <type_traits>

#include "farheap/detail/sequence_iterator.hpp"

namespace farheap::detail {

/// For the algorithms that take two iterators. Those of `std::ranges` work only if they take no
/// comparison or projection. It lasts until `rearrange` returns.
template <class T>
class RearrangedRange {
 public:
  using value_type = T;
  using iterator = SequenceIterator<T, Gives::kSlot>;

  explicit RearrangedRange(ChunkedSequence& sequence)
      : begin_({&sequence, sequence.begin()}), end_({&sequence, sequence.end()}) {}

  iterator begin() const { return begin_; }
  iterator end() const { return end_; }
  auto rbegin() const { return std::reverse_iterator(end_); }
  auto rend() const { return std::reverse_iterator(begin_); }
  std::uint64_t size() const { return static_cast<std::uint64_t>(end_ - begin_); }
  bool empty() const { return begin_ == end_; }
  typename iterator::reference operator[](std::uint64_t index) const {
    return begin_[static_cast<std::int64_t>(index)];
  }

 private:
  iterator begin_;
  iterator end_;
};

/// What `std::ranges` takes a slot and its value to have in common. No projection accepts it, since
/// a slot's conversion would end before the projection's result is used. Errors show its name.
struct UseTheAlgorithmThatTakesBeginAndEnd {
  UseTheAlgorithmThatTakesBeginAndEnd(const auto&);  // NOLINT(google-explicit-constructor)
};

}  // namespace farheap::detail

// NOLINTBEGIN(cert-dcl58-cpp)
template <class T, class Place, template <class> class Left, template <class> class Right>
struct std::basic_common_reference<farheap::detail::Slot<T, Place>, T, Left, Right>
    : std::type_identity<farheap::detail::UseTheAlgorithmThatTakesBeginAndEnd> {};
template <class T, class Place, template <class> class Left, template <class> class Right>
struct std::basic_common_reference<T, farheap::detail::Slot<T, Place>, Left, Right>
    : std::type_identity<farheap::detail::UseTheAlgorithmThatTakesBeginAndEnd> {};
// NOLINTEND(cert-dcl58-cpp)
