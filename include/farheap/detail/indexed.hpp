// The interface that `Vector` and `Queue` share.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <concepts>
#include <cstdint>
#include <functional>
#include <initializer_list>
#include <iterator>
#include <memory>
#include <optional>
#include <ranges>
#include <span>
#include <string>
#include <type_traits>
#include <utility>
#include <vector>

#include "farheap/detail/chunk_scan.hpp"
#include "farheap/detail/container_handle.hpp"
#include "farheap/detail/element_copy.hpp"
#include "farheap/detail/handle.hpp"
#include "farheap/detail/merge_sort.hpp"
#include "farheap/detail/rearranged_range.hpp"
#include "farheap/detail/steps.hpp"

namespace farheap::detail {

/// Every call is thread-safe, and one on a single element is atomic.
/// An index that is out of range throws `std::out_of_range`.
template <class T>
class Indexed {
 public:
  using value_type = T;
  using size_type = std::uint64_t;
  using difference_type = std::int64_t;
  using iterator = SequenceIterator<T, Gives::kReadOnlyCopy>;
  using const_iterator = SequenceIterator<T, Gives::kCopy>;
  using reference = Slot<T, SequencePlace<T>>;
  using const_reference = ElementCopy<T>;
  /// `const T&`, or a view for strings and vectors.
  using Value = typename Stored<T>::In;

  size_type size() const { return sequence_->size(); }
  bool empty() const { return size() == 0; }

  [[gnu::always_inline]] reference operator[](size_type index) { return reference(place(index)); }
  const_reference operator[](size_type index) const { return at(index); }
  const_reference at(size_type index) const {
    return element_copy<T>([&] { return place(index).load(); });
  }
  reference front() { return reference_from_front(0); }
  const_reference front() const { return nth(End::kFront, 0); }
  reference back() {
    const ItemRange all = sequence_->positions();
    return reference({sequence_.get(), all.empty() ? all.end : all.end - 1},
                     FromEnd{End::kBack, 0});
  }
  const_reference back() const { return nth(End::kBack, 0); }

  /// Unlike `[]`, these do not read the element first. `store` frees what the old value owned,
  /// unless the new one keeps it.
  void store(size_type index, const T& value) { place(index).store(value); }
  void store(size_type index, T&& value)
    requires HoldsClaims<T>
  {
    store(index, *Expiring(value));
  }
  /// Calls `change(T&)` atomically, and returns its result. `change` must not use the container.
  template <class Change>
  auto update(size_type index, Change change) {
    return update_element<T>(place(index), change);
  }
  /// These act on the far object that holds the element, which its neighbours may share.
  bool is_local(size_type index) const { return place(index).is_local(); }
  void evict(size_type index) const { place(index).evict(); }
  void prefetch(size_type index) const { place(index).prefetch(); }

  /// Iterators only read. `rearrange` hands out some that write.
  iterator begin() { return iterator({sequence_.get(), sequence_->begin()}); }
  iterator end() { return iterator({sequence_.get(), sequence_->end()}); }
  const_iterator begin() const { return cbegin(); }
  const_iterator end() const { return cend(); }
  const_iterator cbegin() const { return const_iterator({sequence_.get(), sequence_->begin()}); }
  const_iterator cend() const { return const_iterator({sequence_.get(), sequence_->end()}); }
  auto rbegin() { return std::reverse_iterator(end()); }
  auto rend() { return std::reverse_iterator(begin()); }
  auto rbegin() const { return std::reverse_iterator(end()); }
  auto rend() const { return std::reverse_iterator(begin()); }
  /// The fastest way through the elements: one pass, which leaves what is resident alone. It sees
  /// every write that ends before it reaches the element.
  auto scan() const {
    const ItemRange all = sequence_->positions();
    if constexpr (Packed<T>) {
      return ChunkScan<T>(space(), sequence_, all, Access::kOnce);
    } else {
      return std::ranges::subrange(const_iterator({sequence_.get(), all.begin, Access::kOnce}),
                                   const_iterator({sequence_.get(), all.end, Access::kOnce}));
    }
  }

  void push_back(Value value) {
    add_value<T>(space_, value, [&](std::string_view bytes) {
      if constexpr (Packed<T>) {
        if (sequence_->try_push_back<kPackingOf<T>>(bytes.data())) return;
      }
      sequence_->append(bytes);
    });
  }
  void push_back(T&& value)
    requires HoldsClaims<T>
  {
    push_back(*Expiring(value));
  }
  template <MovedIn<T> Given>
  void push_back(Given&& value) {  // NOLINT(*-missing-std-forward)
    push_back(value);
    leave_moved_from(value);
  }
  template <class... Arguments>
  void emplace_back(Arguments&&... arguments) {
    if constexpr (OneOwningRvalue<T, Arguments...>) {
      push_back(std::forward<Arguments>(arguments)...);
    } else {
      store_built<T>([&] { return T(std::forward<Arguments>(arguments)...); },
                     [&](T&& value) { push_back(std::move(value)); });
    }
  }
  /// An array of packed elements goes in whole or not at all. Other ranges go one at a time.
  template <std::ranges::input_range Range>
  void append(Range&& values) {  // NOLINT(*-missing-std-forward)
    static_assert(!std::is_same_v<std::decay_t<Range>, const char*>,
                  "a string literal ends in a zero, which would be appended; pass a string_view");
    if constexpr (Packed<T> && std::ranges::contiguous_range<Range> &&
                  std::same_as<std::ranges::range_value_t<Range>, T>) {
      if constexpr (HoldsClaims<T>) {
        add_value<std::vector<T>>(space_, values,
                                  [&](std::string_view all) { sequence_->append(all); });
      } else {
        sequence_->append(as_chars<T>(values));
      }
    } else {
      run_in_steps([&](auto stepped) {
        for (auto&& value : values) {
          push_back(static_cast<const T&>(std::forward<decltype(value)>(value)));
          stepped();
        }
      });
    }
  }
  void append(std::initializer_list<T> values) { append(std::span(values)); }
  /// Removes the last element and returns it, or returns nothing if there is none.
  Taken<T> pop_back() { return pop(End::kBack); }
  /// Removes every element at one instant, or throws and removes none.
  void clear() { truncate(0); }

  /// Nothing is ever moved, and no room is kept, so these do nothing.
  void reserve(size_type /*elements*/) { static_cast<void>(size()); }
  void shrink_to_fit() { reserve(0); }

  FARHEAP_REFUSED("far elements do not lie in one array. Use for_each_chunk(), read() or write()")
  T* data() const;
  FARHEAP_REFUSED("this would move every later element. Use push_back() or append(), or a List")
  iterator insert(auto&&...);
  FARHEAP_REFUSED("this would move every later element. Use pop_back() or resize(), or a List")
  iterator erase(auto&&...);

  /// Many times faster than `std::sort` inside `rearrange`, and neither a crash nor an exception
  /// loses an element, though either may leave them in any order. It borrows an eighth of the local
  /// budget, or less beside other sorts. It needs room in the pool for a copy, and without that
  /// throws `PoolFull` and changes nothing. Other threads' writes, pushes and pops wait for it. The
  /// result is saved when it returns.
  template <class Compare = std::less<>>
  void sort(Compare less = {}) {
    sequence_->rearrange(
        [&](UndoCopy& copy) { MergeSort<T, Compare>(copy, space(), std::move(less)).sort(); });
  }
  /// Calls `change(all)`, which may move the elements of that range about with any algorithm, as
  /// one write: after a crash or an exception in it, they are all as they were. `change` must not
  /// free any, and gets `UsageError` if it adds or removes one. The other rules of `sort` apply.
  template <std::invocable<RearrangedRange<T>&> Change>
  void rearrange(Change change) {
    rearrange([&] {
      RearrangedRange<T> all(*sequence_);
      change(all);
    });
  }
  /// The same for a `change` that uses the container's own calls.
  void rearrange(FunctionRef<void()> change) {
    sequence_->rearrange([&](UndoCopy& copy) {
      copy.arm_as_they_stand();
      const std::uint64_t owned_before = sum_of_owned();
      change();
      if (sum_of_owned() != owned_before) {
        throw UsageError(
            "rearrange() may only move elements, but their owning fields have changed");
      }
    });
  }

  const ObjectSpace& space() const { return space_; }

 protected:
  Indexed() = default;
  Indexed(ObjectSpace space, std::uint64_t origin, Packing packing = kPackingOf<T>)
      : space_(std::move(space)),
        sequence_(SharedState::of<ChunkedSequence>(space_, packing, origin)) {
    sequence_->open();
  }

  ChunkedSequence& sequence() const { return *sequence_; }
  /// False if there was nothing to remove.
  bool truncate(size_type new_size) {
    if constexpr (HoldsClaims<T>) {
      using Part = std::conditional_t<Packed<T>, std::span<T>, T>;
      return sequence_->truncate(new_size, space_, &list_claims<Part>);
    } else {
      return sequence_->truncate(new_size);
    }
  }
  void drop_each() {
    detail::drop_each<T>(space_, [&](auto take) { return sequence_->pop(End::kBack, take); });
  }
  const_reference nth(End side, size_type index) const {
    return element_copy<T>([&] { return SequencePlace<T>::find(*sequence_, {side, index}); });
  }
  reference reference_from_front(size_type index) {
    return reference(place(index), FromEnd{End::kFront, index});
  }
  Taken<T> pop(End side) {
    if constexpr (Packed<T> && !HoldsClaims<T>) {
      std::array<char, sizeof(T)> bytes{};
      if (sequence_->try_pop<kPackingOf<T>>(side, bytes.data())) return std::bit_cast<T>(bytes);
    }
    return try_take<T>(space_, [&](ChunkedSequence::Take take) { sequence_->pop(side, take); });
  }

 private:
  using FromEnd = typename SequencePlace<T>::FromEnd;

  // It tells which objects the elements own, in whatever order.
  std::uint64_t sum_of_owned() const {
    std::uint64_t sum = 0;
    if constexpr (HoldsClaims<T>) {
      for (const T& element : scan()) {
        for_each_claiming_field(element, [&](const AnyOwningField& field) {
          sum += std::hash<std::string_view>()(field.claim.id.key());
        });
      }
    }
    return sum;
  }
  // Positions stay below 2^63, so an index that is clamped to that cannot wrap into range.
  SequencePlace<T> place(size_type index) const {
    return {sequence_.get(), sequence_->begin() + std::min<size_type>(index, INT64_MAX)};
  }

  friend HandleExpression;

  ContainerSpace space_;
  Handle<ChunkedSequence> sequence_;
};

}  // namespace farheap::detail
