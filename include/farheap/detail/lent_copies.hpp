// The copies of an element that a stand-in has given out by reference.
#pragma once

#include <cstring>
#include <forward_list>
#include <iterator>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <type_traits>
#include <utility>
#include <vector>

#include "farheap/codec.hpp"

namespace farheap::detail {

template <class T>
concept SplitByField = !HasCodec<T> && kFormOf<T> == Form::kStruct && !kHasBitFields<T>;

/// A value's flat fields, which can be overwritten without freeing anything, and the rest of it.
struct SplitValue {
  template <class Part>
  void add(Part& part) {
    constexpr bool kIsWritable = !std::is_const_v<Part> && !std::is_empty_v<Part>;
    if constexpr (kIsWritable && CopiedWhole<Part>) {
      flat.emplace_back(reinterpret_cast<char*>(std::addressof(part)), sizeof(Part));
    } else if constexpr (kIsWritable && SplitByField<Part>) {
      for_each_field(part, [this](auto& field) { this->add(field); });
    } else {
      PartWriter(rest).put(part, part);
    }
  }

  std::vector<std::span<char>> flat;
  std::string rest;
};

/// Makes `old` equal to `fresh` if they differ only in flat fields, and returns whether it did.
template <class T>
bool refresh_flat_fields(T& old, T& fresh) {
  if constexpr (!SplitByField<T>) {
    return false;
  } else {
    SplitValue to;
    SplitValue from;
    to.add(old);
    from.add(fresh);
    if (to.rest != from.rest) return false;
    for (std::size_t i = 0; i < to.flat.size(); ++i) {
      std::memcpy(to.flat[i].data(), from.flat[i].data(), to.flat[i].size());
    }
    return true;
  }
}

/// Each lasts as long as this. The last one serves again unless that would free a part of it.
template <class T>
class LentCopies {
 public:
  const T& lend(T value) { return copies_.emplace_front(std::move(value)).value; }
  /// `read(take)` passes the value's bytes to `take`.
  template <class Read>
  const T& lend_from(const Read& read) {
    bool has_changed = false;
    read([&](std::string_view bytes) {
      if (!copies_.empty() && copies_.front().bytes == bytes) return;
      has_changed = !copies_.empty() && copies_.front().bytes.has_value();
      copies_.emplace_front(Stored<T>::load(bytes)).bytes = std::string(bytes);
    });
    if (has_changed) {
      Copy& old = *std::next(copies_.begin());
      if (refresh_flat_fields(old.value, copies_.front().value)) {
        old.bytes = std::move(copies_.front().bytes);
        copies_.pop_front();
      }
    }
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

 private:
  std::optional<T> copy_;
};

}  // namespace farheap::detail
