// A far doubly linked list. Each element is a far object of its own.
//
// A handle is cheap to copy, and thread-safe, and a call on one element is atomic. An iterator
// holds no pin, and stays valid until its own element is erased, after which using it throws
// `NotFound`. Elements cannot move within the list. For work at the ends alone, `Queue` is much
// faster.
#pragma once

#include <cstddef>
#include <cstdint>
#include <iterator>
#include <memory>
#include <optional>
#include <ranges>
#include <string>
#include <type_traits>
#include <utility>

#include "farheap/codec.hpp"
#include "farheap/detail/element_ref.hpp"
#include "farheap/detail/element_results.hpp"
#include "farheap/detail/handle.hpp"
#include "farheap/detail/linked_nodes.hpp"
#include "farheap/detail/steps.hpp"
#include "farheap/detail/typed_bytes.hpp"

namespace farheap {

template <Storable T>
class List {
  using Nodes = detail::LinkedNodes;
  using Side = Nodes::Side;

  struct Place {
    using FromEnd = Side;
    using Removed = NotFound;
    static constexpr std::size_t kCachedBytes = 0;

    Place() = default;
    explicit Place(Nodes& in, Nodes::Id at = Nodes::kEnd, Access how = Access::kNormal)
        : unchecked(&in), lifeline(in.node_lifeline()), id(at), access(how) {}

    Nodes* unchecked = nullptr;
    detail::Lifeline lifeline;
    Nodes::Id id = Nodes::kEnd;
    Access access = Access::kNormal;

    Nodes& nodes() const {
      lifeline.require();
      return *unchecked;
    }
    detail::ElementName name() const { return {lifeline.life(), id}; }
    void before_writing() const { nodes().before_writing({id, id + 1}); }
    void read(Nodes::Take take) const { nodes().read(id, access, take); }
    T load() const {
      return detail::load<T>([&](Nodes::Take take) { read(take); });
    }
    static T find(const Nodes& in, Side side) {
      return detail::load<T>([&](Nodes::Take take) { in.read_outermost(side, take); });
    }
    T load_or_find(Side side) const {
      try {
        return load();
      } catch (const NotFound&) {  // NOLINT(bugprone-empty-catch): it has been erased.
      }
      return find(nodes(), side);
    }
    void store(const T& value) const {
      if constexpr (detail::HoldsClaims<T>) {
        update([&](T& stored) { stored = detail::copy_of<T>(value); });
      } else {
        std::string scratch;
        before_writing();
        nodes().write(id, Stored<T>::bytes(value, scratch));
      }
    }
    void update(FunctionRef<void(T&)> change) const {
      before_writing();
      detail::rewrite<T>(space(), change, [&](auto rewrite) { nodes().update(id, rewrite); });
    }
    const ObjectSpace& space() const { return nodes().node_space(); }
    bool is_rearranging() const { return false; }
    bool is_rearranged_with(const Place& /*other*/) const { return false; }
    void swap_with(const Place& other, Nodes::Take moving) const {
      before_writing();
      other.before_writing();
      nodes().swap_values(id, other.nodes(), other.id, moving);
    }
    bool is_local() const { return nodes().is_local(id); }
    void evict() const { nodes().evict(id); }
    void prefetch() const { nodes().prefetch(id, access); }
  };

  template <bool kMutable>
  class Iterator;

 public:
  using value_type = T;
  using size_type = std::uint64_t;
  using difference_type = std::int64_t;
  using iterator = Iterator<true>;
  using const_iterator = Iterator<false>;
  using reference = const detail::PickedRef<T, Place>;
  using const_reference = detail::ConstCopy<T>;
  /// `const T&`, or a view for strings and vectors.
  using Value = typename Stored<T>::In;

  /// An empty handle, to assign to. Its calls throw `UsageError`.
  List() = default;
  /// Get one from `Heap::root` or `Heap::temporary`.
  explicit List(ObjectSpace space) : space_(std::move(space)), nodes_(Nodes::open(space_)) {}
  static void drop_values(const ObjectSpace& space)
    requires detail::HoldsClaims<T>
  {
    List list(space);
    list.nodes_->wait_for_clears();
    const auto pop = [&](Nodes::Take take) { return list.nodes_->pop(Side::kNext, take); };
    detail::drop_each<T>(space, pop);
  }
  static std::string type_tag() { return "List<" + farheap::type_tag<T>() + ">"; }

  size_type size() const { return nodes_->size(); }
  bool empty() const { return size() == 0; }

  /// These throw `std::out_of_range` if the list is empty.
  reference front() { return reference(begin().place_, Side::kNext); }
  const_reference front() const { return Place::find(*nodes_, Side::kNext); }
  reference back() { return reference((--end()).place_, Side::kPrevious); }
  const_reference back() const { return Place::find(*nodes_, Side::kPrevious); }

  iterator begin() { return ++end(); }
  iterator end() { return iterator(Place(*nodes_)); }
  const_iterator begin() const { return cbegin(); }
  const_iterator end() const { return cend(); }
  const_iterator cbegin() const { return ++cend(); }
  const_iterator cend() const { return const_iterator(Place(*nodes_)); }
  auto rbegin() { return std::reverse_iterator(end()); }
  auto rend() { return std::reverse_iterator(begin()); }
  auto rbegin() const { return std::reverse_iterator(end()); }
  auto rend() const { return std::reverse_iterator(begin()); }
  /// The elements as a non-temporal range, which leaves what is resident alone.
  auto scan() const {
    const const_iterator last(Place(*nodes_, Nodes::kEnd, Access::kOnce));
    return std::ranges::subrange(std::next(last), last);
  }

  /// Each returns the new element's position.
  iterator push_back(Value value) { return add(Nodes::kEnd, Side::kPrevious, value); }
  iterator push_front(Value value) { return add(Nodes::kEnd, Side::kNext, value); }
  iterator insert(const_iterator before, Value value) {
    return add(id_of(before), Side::kPrevious, value);
  }
  /// If a temporary is not stored, these free what it owns.
  iterator push_back(T&& value)
    requires detail::HoldsClaims<T>
  {
    return push_back(*detail::Expiring(value));
  }
  iterator push_front(T&& value)
    requires detail::HoldsClaims<T>
  {
    return push_front(*detail::Expiring(value));
  }
  iterator insert(const_iterator before, T&& value)
    requires detail::HoldsClaims<T>
  {
    return insert(before, *detail::Expiring(value));
  }
  template <class... Arguments>
  iterator emplace_back(Arguments&&... arguments) {
    return push_back(T(std::forward<Arguments>(arguments)...));
  }

  /// Returns the position that followed.
  iterator erase(const_iterator at) {
    const auto unlink = [&](Nodes::Take take) { return nodes_->erase(id_of(at), take); };
    return iterator(Place(*nodes_, detail::drop<T>(space_, unlink)));
  }
  /// Each removes an element and returns it, or returns nothing if there is none.
  Taken<T> pop_front() { return pop(Side::kNext); }
  Taken<T> pop_back() { return pop(Side::kPrevious); }
  /// Returns how many elements it erased. One that is written while `doomed` looks at it is looked
  /// at again.
  template <class Predicate>
  size_type remove_if(Predicate doomed) {
    size_type erased = 0;
    detail::run_in_steps([&](auto stepped) {
      nodes_->walk([&](Nodes::Id id, std::string_view seen) {
        if (!doomed(Stored<T>::load(seen))) return true;
        const auto unlink = [&](Nodes::Take take) {
          return nodes_->erase_if_equal(id, seen, take);
        };
        if (detail::drop<T>(space_, unlink)) {
          ++erased;
          stepped();
        }
        return false;
      });
    });
    return erased;
  }
  /// Erases every element at one instant, or throws and erases none.
  void clear() {
    nodes_->before_writing({0, UINT64_MAX});
    nodes_->clear(space_, detail::claims_lister<T>());
  }

  const ObjectSpace& space() const { return space_; }

 private:
  Nodes::Id id_of(const_iterator at) const {
    if (&at.place_.nodes() != nodes_.get())
      throw UsageError("the iterator belongs to another list");
    return at.place_.id;
  }
  iterator add(Nodes::Id id, Side side, Value value) {
    Place added(*nodes_);
    detail::add_value<T>(
        space_, value, [&](std::string_view bytes) { added.id = nodes_->insert(id, side, bytes); });
    return iterator(added);
  }
  Taken<T> pop(Side side) {
    return detail::try_take<T>(space_, [&](Nodes::Take take) { nodes_->pop(side, take); });
  }

  ObjectSpace space_;
  detail::Handle<Nodes> nodes_;
};

/// A constant iterator gives copies, and a mutable one gives `ElementRef`s.
template <Storable T>
template <bool kMutable>
class List<T>::Iterator {
 public:
  using iterator_category = std::bidirectional_iterator_tag;
  using value_type = T;
  using difference_type = std::int64_t;
  using pointer = detail::ElementRef<T, Place>;
  using reference = std::conditional_t<kMutable, const pointer, const_reference>;
  using GivesTemporaries = void;

  Iterator() = default;
  explicit Iterator(Place place) : place_(place) {}
  operator Iterator<false>() const
    requires kMutable
  {
    return Iterator<false>(place_);
  }

  reference operator*() const {
    if constexpr (kMutable) {
      return reference(place_);
    } else {
      return place_.load();
    }
  }
  pointer operator->() const { return pointer(place_); }
  Iterator& operator++() { return step(Side::kNext); }
  Iterator& operator--() { return step(Side::kPrevious); }
  Iterator operator++(int) { return std::exchange(*this, std::next(*this)); }
  Iterator operator--(int) { return std::exchange(*this, std::prev(*this)); }
  friend bool operator==(const Iterator& a, const Iterator& b) {
    return a.place_.id == b.place_.id;
  }

 private:
  friend class List;

  Iterator& step(Side side) {
    place_.id = place_.nodes().neighbour(place_.id, side, place_.access);
    return *this;
  }

  Place place_;
};

}  // namespace farheap
