// The range that `rearrange` hands out. It is the only one whose iterators write.
#pragma once

#include <algorithm>
#include <cstdint>
#include <iterator>
#include <type_traits>

#include "farheap/detail/sequence_iterator.hpp"

namespace farheap::detail {

template <class T>
using SlotIterator = SequenceIterator<T, Gives::kSlot>;

/// For the algorithms that take two iterators. It lasts until `rearrange` returns.
template <class T>
class RearrangedRange {
 public:
  using value_type = T;
  using iterator = SlotIterator<T>;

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

// The standard ones step with `std::ranges`. A template that cannot see these does not compile.
namespace for_std {

template <class T>
SlotIterator<T> shift_left(SlotIterator<T> first, SlotIterator<T> last,
                           typename std::iterator_traits<SlotIterator<T>>::difference_type places) {
  if (places <= 0) return last;
  return places < last - first ? std::move(first + places, last, first) : first;
}

template <class T>
SlotIterator<T> shift_right(
    SlotIterator<T> first, SlotIterator<T> last,
    typename std::iterator_traits<SlotIterator<T>>::difference_type places) {
  if (places <= 0) return first;
  return places < last - first ? std::move_backward(first, last - places, last) : last;
}

}  // namespace for_std
}  // namespace farheap::detail

namespace std {  // NOLINT(cert-dcl58-cpp)
using farheap::detail::for_std::shift_left;
using farheap::detail::for_std::shift_right;
}  // namespace std

// These keep `std::ranges` from taking a range of classes. A projection would get a conversion of
// the slot, which ends before the projection's result is used.
// NOLINTBEGIN(cert-dcl58-cpp)
template <class T>
  requires std::is_class_v<T>
struct std::common_type<farheap::detail::Slot<T, farheap::detail::RearrangedPlace<T>>, T> {};
template <class T>
  requires std::is_class_v<T>
struct std::common_type<T, farheap::detail::Slot<T, farheap::detail::RearrangedPlace<T>>> {};
// NOLINTEND(cert-dcl58-cpp)
