// The copies of an element that a stand-in has given out by reference.
#pragma once

#include <forward_list>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "farheap/codec.hpp"

namespace farheap::detail {

/// Each lasts as long as this, and an element that has not changed gives the same one again.
template <class T>
class LentCopies {
 public:
  const T& lend(T value) { return copies_.emplace_front(std::move(value)).value; }
  template <class Place>
  const T& lend_from(const Place& place) {
    place.read([&](std::string_view bytes) {
      if (!copies_.empty() && copies_.front().bytes == bytes) return;
      copies_.emplace_front(Stored<T>::load(bytes)).bytes = std::string(bytes);
    });
    return copies_.front().value;
  }

 private:
  struct Copy {
    explicit Copy(T&& loaded) : value(std::move(loaded)) {}

    T value;
    std::optional<std::string> bytes;
  };

  std::forward_list<Copy> copies_;
};

/// A flat value has no memory of its own to free, so one place serves all.
template <Flat T>
class LentCopies<T> {
 public:
  const T& lend(const T& value) { return copy_.emplace(value); }
  template <class Place>
  const T& lend_from(const Place& place) {
    return lend(place.load());
  }

 private:
  std::optional<T> copy_;
};

}  // namespace farheap::detail
