// A far doubly linked list. Each element is a far object of its own.
//
// Every call is thread-safe, and a call on one element is atomic. An iterator
// holds no pin, and stays valid until its own element is erased, after which using it throws
// `NotFound`. Elements cannot move within the list. For work at the ends alone, `Queue` is much
// faster.
#pragma once

#include <cstddef>
#include <cstdint>
#include <initializer_list>
#include <iterator>
#include <memory>
#include <optional>
#include <ranges>
#include <string>
#include <type_traits>
#include <utility>

#include "farheap/codec.hpp"
#include "farheap/detail/container_handle.hpp"
#include "farheap/detail/element_copy.hpp"
#include "farheap/detail/element_results.hpp"
#include "farheap/detail/handle.hpp"
#include "farheap/detail/iterator_copy.hpp"
#include "farheap/detail/linked_nodes.hpp"
#include "farheap/detail/slot.hpp"
#include "farheap/detail/steps.hpp"
#include "farheap/detail/typed_bytes.hpp"

namespace farheap {

template <Storable T>
class List {
  using Nodes = detail::LinkedNodes;
  using Side = Nodes::Side;

  struct Place {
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
        nodes().write(id, Stored<T>::bytes(value, scratch));
      }
    }
    void update(FunctionRef<void(T&)> change) const {
      detail::rewrite<T>(space(), change, [&](auto rewrite) { nodes().update(id, rewrite); });
    }
    const ObjectSpace& space() const { return nodes().node_space(); }
    bool is_rearranging() const { return false; }
    bool is_rearranged_with(const Place& /*other*/) const { return false; }
    void swap_with(const Place& other, Nodes::Take moving) const {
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
  using reference = detail::Slot<T, Place>;
  using const_reference = detail::ElementCopy<T>;
  /// `const T&`, or a view for strings and vectors.
  using Value = typename Stored<T>::In;

  /// An empty handle, to assign to. Its calls throw `UsageError`.
  List() = default;
  FARHEAP_CONTAINER_HANDLE(List)  // Pass a reference, or share(), which shares the data.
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
  const_reference front() const { return outermost(Side::kNext); }
  reference back() { return reference((--end()).place_, Side::kPrevious); }
  const_reference back() const { return outermost(Side::kPrevious); }
  /// The element at a position, as a vector's `[]` gives it.
  reference operator[](const_iterator at) { return reference(place_of(at)); }

  /// Unlike `[]`, these do not read the element first. `store` frees what the old value owned,
  /// unless the new one keeps it.
  void store(const_iterator at, const T& value) { place_of(at).store(value); }
  void store(const_iterator at, T&& value)
    requires detail::HoldsClaims<T>
  {
    store(at, *detail::Expiring(value));
  }
  /// Calls `change(T&)` atomically, and returns its result. `change` must not use the list.
  template <class Change>
  auto update(const_iterator at, Change change) {
    return detail::update_element<T>(place_of(at), change);
  }
  bool is_local(const_iterator at) const { return place_of(at).is_local(); }
  void evict(const_iterator at) const { place_of(at).evict(); }
  void prefetch(const_iterator at) const { place_of(at).prefetch(); }

  /// Iterators only read.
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
  /// For a list that has lost elements, where a loop throws at the first. It calls `visit` in order
  /// with all that can still be found, and then throws `DataLost` if it has passed any.
  template <class Visit>
  void for_each_sound(Visit visit) const {
    nodes_->walk_past_losses([&]([[maybe_unused]] Nodes::Id id, std::string_view bytes) {
      if constexpr (detail::HoldsClaims<T>) {
        visit(Place(*nodes_, id, Access::kOnce).load());
      } else {
        visit(Stored<T>::load(bytes));
      }
    });
  }

  /// Each returns the new element's position.
  iterator push_back(Value value) { return add(Nodes::kEnd, Side::kPrevious, value); }
  iterator push_front(Value value) { return add(Nodes::kEnd, Side::kNext, value); }
  iterator insert(const_iterator before, Value value) {
    return add(place_of(before).id, Side::kPrevious, value);
  }
  /// One after another. Returns the first one's position. Without this, `{"a", "b"}` would pass for
  /// one range of chars.
  iterator insert(const_iterator before, std::initializer_list<T> values)
    requires(!detail::HoldsClaims<T>)
  {
    iterator first(place_of(before));
    detail::run_in_steps([&](auto stepped) {
      for (const T& value : values) {
        const iterator added = insert(before, value);
        if (std::addressof(value) == values.begin()) first = added;
        stepped();
      }
    });
    return first;
  }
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
  // NOLINTBEGIN(*-missing-std-forward)
  iterator push_back(detail::MovedIn<T> auto&& value) {
    return add_moved(Nodes::kEnd, Side::kPrevious, value);
  }
  iterator push_front(detail::MovedIn<T> auto&& value) {
    return add_moved(Nodes::kEnd, Side::kNext, value);
  }
  iterator insert(const_iterator before, detail::MovedIn<T> auto&& value) {
    return add_moved(place_of(before).id, Side::kPrevious, value);
  }
  // NOLINTEND(*-missing-std-forward)
  template <class... Arguments>
  iterator emplace_back(Arguments&&... arguments) {
    if constexpr (detail::OneOwningRvalue<T, Arguments...>) {
      return push_back(std::forward<Arguments>(arguments)...);
    } else {
      return detail::store_built<T>([&] { return T(std::forward<Arguments>(arguments)...); },
                                    [&](T&& value) { return push_back(std::move(value)); });
    }
  }

  /// Returns the position that followed.
  iterator erase(const_iterator at) {
    const auto unlink = [&](Nodes::Take take) { return nodes_->erase(place_of(at).id, take); };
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
        {
          T element = Stored<T>::load(seen);
          if (detail::HoldsClaims<T> && !nodes_->has_value(id, seen)) return false;
          if (!doomed(std::move(element))) return true;
        }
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
  void clear() { nodes_->clear(space_, detail::claims_lister<T>()); }

  const ObjectSpace& space() const { return space_; }

 private:
  Place place_of(const_iterator at) const {
    if (&at.place_.nodes() != nodes_.get())
      throw UsageError("the iterator belongs to another list");
    return at.place_;
  }
  const_reference outermost(Side side) const {
    return detail::element_copy<T>([&] { return Place::find(*nodes_, side); });
  }
  iterator add(Nodes::Id id, Side side, Value value) {
    Place added(*nodes_);
    detail::add_value<T>(
        space_, value, [&](std::string_view bytes) { added.id = nodes_->insert(id, side, bytes); });
    return iterator(added);
  }
  iterator add_moved(Nodes::Id id, Side side, T& value) {
    const iterator added = add(id, side, value);
    detail::leave_moved_from(value);
    return added;
  }
  Taken<T> pop(Side side) {
    return detail::try_take<T>(space_, [&](Nodes::Take take) { nodes_->pop(side, take); });
  }

  detail::ContainerSpace space_;
  detail::Handle<Nodes> nodes_;
};

/// It gives copies. `kMutable` is for code that may take them for references.
template <Storable T>
template <bool kMutable>
class List<T>::Iterator {
 public:
  using iterator_category = std::bidirectional_iterator_tag;
  using value_type = T;
  using difference_type = std::int64_t;
  using pointer = void;
  using reference = detail::IteratorCopy<T, kMutable>;
  using GivesTemporaries = void;

  Iterator() = default;
  explicit Iterator(Place place) : place_(place) {}
  operator Iterator<false>() const
    requires kMutable
  {
    return Iterator<false>(place_);
  }

  reference operator*() const { return detail::iterator_copy<T, kMutable>(place_); }
  FARHEAP_NO_ARROW_ON_ITERATOR const T* operator->() const;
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
