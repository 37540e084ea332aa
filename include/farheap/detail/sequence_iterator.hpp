// Positions in a `Vector` or a `Queue`. They hold no pin, and any thread may use them.
#pragma once

#include <array>
#include <compare>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <iterator>
#include <stdexcept>
#include <string>
#include <type_traits>

#include "farheap/codec.hpp"
#include "farheap/detail/chunked_sequence.hpp"
#include "farheap/detail/element_results.hpp"
#include "farheap/detail/iterator_copy.hpp"
#include "farheap/detail/rearranged_owners.hpp"
#include "farheap/detail/slot.hpp"
#include "farheap/detail/typed_bytes.hpp"

namespace farheap::detail {

/// Whether elements of this type share chunks.
template <class T>
concept Packed = Flat<T> && sizeof(T) <= kMaxPackedBytes;

template <class T>
inline constexpr Packing kPackingOf = Packed<T> ? Packing::of(sizeof(T)) : Packing{};

template <class T>
struct SequencePlace {
  struct FromEnd {
    End side;
    std::uint64_t index;
  };

  static constexpr std::size_t kCachedBytes = kPackingOf<T>.line_shift == 0 ? 0 : sizeof(T);

  SequencePlace() = default;
  SequencePlace(ChunkedSequence* in, std::uint64_t at, Access how = Access::kNormal)
      : unchecked(in), lifeline(in->lifeline()), position(at), access(how) {}

  ChunkedSequence* unchecked = nullptr;
  Lifeline lifeline;
  std::uint64_t position = 0;
  Access access = Access::kNormal;

  [[gnu::always_inline]] ChunkedSequence& sequence() const {
    lifeline.require();
    return *unchecked;
  }
  /// Copies the element if this thread's line cache has it, and returns whether it did. The caller
  /// has checked the lifeline.
  [[gnu::always_inline]] bool try_copy_cached(std::array<char, kCachedBytes>& bytes) const {
    if (unchecked->is_in_newest_line<kPackingOf<T>>(position)) [[likely]] {
      std::memcpy(bytes.data(), newest_line.bytes + kPackingOf<T>.line_offset(position), sizeof(T));
      return true;
    }
    const char* const cached = unchecked->cached<kPackingOf<T>>(position);
    if (cached == nullptr) [[unlikely]]
      return false;
    std::memcpy(bytes.data(), cached, sizeof(T));
    return true;
  }
  [[gnu::always_inline]] T load() const {
    lifeline.require();
    if constexpr (HoldsClaims<T>) {
      return load_and_confirm<T>([this](ChunkedSequence::Take take) { read(take); });
    } else {
      if constexpr (kCachedBytes != 0) {
        std::array<char, sizeof(T)> bytes;
        if (try_copy_cached(bytes)) return from_bytes<T>(bytes);
      }
      return load_slowly(unchecked, position, access);
    }
  }
  void read(ChunkedSequence::Take take) const {
    if constexpr (kCachedBytes != 0) {
      std::array<char, sizeof(T)> bytes;
      if (try_copy_cached(bytes) && position >= unchecked->begin())
        return take({bytes.data(), bytes.size()});
    }
    unchecked->read(position, access, take);
  }
  /// The element that is there at one instant, however other threads move the ends.
  static T find(ChunkedSequence& in, FromEnd asked) {
    const auto lend = [&](ChunkedSequence::Take take) {
      in.read_nth(asked.side, asked.index, take);
    };
    if constexpr (HoldsClaims<T>) {
      return load_and_confirm<T>(lend);
    } else {
      if constexpr (Packed<T>) {
        std::array<char, sizeof(T)> bytes;
        if (in.try_read_nth<kPackingOf<T>>(asked.side, asked.index, bytes.data())) {
          return from_bytes<T>(bytes);
        }
      }
      return detail::load<T>(lend);
    }
  }
  /// Another thread may have removed the element since it was picked by its distance from an end.
  T load_or_find(FromEnd asked) const {
    try {
      return load();
    } catch (const std::out_of_range&) {  // NOLINT(bugprone-empty-catch): it has been removed.
    }
    return find(sequence(), asked);
  }
  void store(const T& value) const {
    if constexpr (HoldsClaims<T>) {
      if (!is_rearranging()) return update([&](T& stored) { stored = copy_of<T>(value); });
      require_mere_copies(value);
      const T stored = copy_of<T>(value);
      leave_claims(stored);
      write(stored);
    } else {
      write(value);
    }
  }
  void write(const T& value) const {
    std::string scratch;
    sequence().write(position, Stored<T>::bytes(value, scratch));
  }
  void update(FunctionRef<void(T&)> change) const {
    if constexpr (HoldsClaims<T>) {
      if (is_rearranging()) return update_rearranged(change);
    }
    rewrite<T>(space(), change, [&](auto new_bytes) { sequence().update(position, new_bytes); });
  }
  void update_rearranged(FunctionRef<void(T&)> change) const {
    WorkingCopy<T> copy;
    std::string scratch;
    sequence().update(position, [&](std::string_view bytes) {
      T& changed = copy.load(bytes);
      change_rearranged(changed, change);
      return Stored<T>::bytes(changed, scratch);
    });
  }
  const ObjectSpace& space() const { return sequence().space(); }
  /// Elements then move as copies, and their claims stay with the sequence.
  bool is_rearranging() const { return sequence().is_rearranged_by_caller(); }
  bool is_rearranged_with(const SequencePlace& other) const {
    return unchecked == other.unchecked && !other.lifeline.is_cut() && is_rearranging();
  }
  void swap_with(const SequencePlace& other, ChunkedSequence::Take moving) const {
    ChunkedSequence::swap_elements({&sequence(), position}, {&other.sequence(), other.position},
                                   moving);
  }
  bool is_local() const { return sequence().is_local(position); }
  void evict() const { sequence().evict(position); }
  void prefetch() const { sequence().prefetch(position, access); }

  // It takes no `this`, so that a loop can keep its iterator in registers.
  [[gnu::noinline]] static T load_slowly(ChunkedSequence* from, std::uint64_t at, Access how) {
    return detail::load<T>([&](ChunkedSequence::Take take) { from->read(at, how, take); });
  }
};

template <class T>
struct RearrangedPlace : SequencePlace<T> {
  /// `std::stable_sort` passes an element on by reference, to compare others with it.
  using ReadsOnceNamed = void;
};

template <class T>
struct PassPlace : SequencePlace<T> {
  [[gnu::always_inline]] T load() const {
    T element = SequencePlace<T>::load();
    this->unchecked->check_pass(order);
    return element;
  }

  std::uint64_t order = 0;
};

enum class Gives : std::uint8_t {
  kCopy,
  /// The same, for code that may take it for a reference.
  kReadOnlyCopy,
  /// Only inside `rearrange`.
  kSlot,
};

/// It stays valid until its own element is removed, or another caller reorders the sequence.
template <class T, Gives kGives>
class SequenceIterator {
  static constexpr bool kLooksMutable = kGives == Gives::kReadOnlyCopy;
  /// `std::ranges` cannot read the slot of a class (rearranged_range.hpp), so it would take this
  /// for an iterator that cannot go back, and ignore such steps. A constant result makes it refuse.
  using Stepped = std::conditional_t<kGives == Gives::kSlot && std::is_class_v<T>,
                                     const SequenceIterator&, SequenceIterator&>;

 public:
  using iterator_category = std::random_access_iterator_tag;
  using value_type = T;
  using difference_type = std::int64_t;
  using reference = std::conditional_t<kGives == Gives::kSlot, Slot<T, RearrangedPlace<T>>,
                                       IteratorCopy<T, kLooksMutable>>;
  using pointer = void;
  using GivesTemporaries = void;

  SequenceIterator() = default;
  explicit SequenceIterator(SequencePlace<T> place)
      : place_{place, place.unchecked->begin_pass()} {}
  explicit SequenceIterator(PassPlace<T> place) : place_(place) {}
  operator SequenceIterator<T, Gives::kCopy>() const
    requires(kGives != Gives::kCopy)
  {
    return SequenceIterator<T, Gives::kCopy>(place_);
  }

  [[gnu::always_inline]] reference operator*() const {
    if constexpr (kGives == Gives::kSlot) {
      if (!place_.is_rearranging()) {
        throw UsageError("the range of a rearrange() serves only its caller, until it returns");
      }
      return reference(RearrangedPlace<T>{static_cast<const SequencePlace<T>&>(place_)});
    } else {
      return iterator_copy<T, kLooksMutable>(place_);
    }
  }
  FARHEAP_NO_ARROW_ON_ITERATOR const T* operator->() const;
  reference operator[](difference_type n) const { return *(*this + n); }

  SequenceIterator& operator+=(difference_type n) {
    place_.position += static_cast<std::uint64_t>(n);
    return *this;
  }
  SequenceIterator& operator-=(difference_type n) { return *this += -n; }
  Stepped operator++() { return *this += 1; }
  SequenceIterator& operator--() { return *this -= 1; }
  SequenceIterator operator++(int) { return (*this += 1) - 1; }
  SequenceIterator operator--(int) { return (*this -= 1) + 1; }
  friend SequenceIterator operator+(SequenceIterator at, difference_type n) { return at += n; }
  friend SequenceIterator operator+(difference_type n, SequenceIterator at) { return at += n; }
  friend SequenceIterator operator-(SequenceIterator at, difference_type n) { return at -= n; }
  friend difference_type operator-(const SequenceIterator& a, const SequenceIterator& b) {
    return static_cast<difference_type>(a.place_.position - b.place_.position);
  }
  friend bool operator==(const SequenceIterator& a, const SequenceIterator& b) {
    return a.place_.position == b.place_.position;
  }
  friend auto operator<=>(const SequenceIterator& a, const SequenceIterator& b) {
    return a - b <=> 0;
  }

 private:
  PassPlace<T> place_;
};

}  // namespace farheap::detail
