// A far array that grows at its end. Iterators work with <algorithm> and ranges.
//
// Flat elements of up to 4 KiB are packed into chunks. Any other element is a far object of its
// own. Forward, backward and strided access is prefetched with no hints. No iterator, reference or
// span holds a pin. detail/indexed.hpp has the calls that it shares with `Queue`.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "farheap/detail/indexed.hpp"

namespace farheap {

template <Storable T>
class Vector : public detail::Indexed<T> {
 public:
  static constexpr std::uint64_t kChunkElements = detail::kPackingOf<T>.chunk_elements();

  /// Get one from `Heap::root` or `Heap::temporary`.
  explicit Vector(ObjectSpace space) : detail::Indexed<T>(std::move(space), 0) {}
  static std::string type_tag() { return "Vector<" + farheap::type_tag<T>() + ">"; }

  /// If it throws while growing, some of the new elements may have been added.
  void resize(std::uint64_t size, const T& value = T{}) {
    this->sequence().truncate(size);
    if constexpr (detail::Packed<T>) {
      Buffer buffer(size - std::min(size, this->size()));
      std::ranges::fill(buffer.first(kChunkElements), value);
      for (std::uint64_t at = this->size(); at < size; at += rest_of_chunk(at, size)) {
        this->append(buffer.first(rest_of_chunk(at, size)));
      }
    } else {
      for (std::uint64_t at = this->size(); at < size; ++at) this->push_back(value);
    }
  }

  /// These copy a run of existing elements out or in.
  void read(std::uint64_t first, std::span<T> values, Access access = Access::kNormal) const
    requires detail::Packed<T>
  {
    this->sequence().read_run(first, {reinterpret_cast<char*>(values.data()), values.size_bytes()},
                              access);
  }
  void write(std::uint64_t first, std::span<const T> values, Access access = Access::kNormal)
    requires detail::Packed<T>
  {
    this->sequence().write_run(first, this->as_chars(values), access);
  }

  /// For tight loops: calls `visit(std::span<const T>)` on each chunk's part of a range, in order.
  /// The span is a copy, so `visit` may use the vector, or flush.
  template <class Visit>
    requires detail::Packed<T>
  void for_each_chunk(ItemRange range, Visit visit, Access access = Access::kNormal) const {
    walk(range, access, [&](std::span<const T> values) { visit(values); });
  }
  template <class Visit>
    requires detail::Packed<T>
  void for_each_chunk(Visit visit, Access access = Access::kNormal) const {
    for_each_chunk({0, this->size()}, visit, access);
  }
  /// The same with a `std::span<T>`, which is written back when `change` returns.
  template <class Change>
    requires detail::Packed<T>
  void update_chunks(ItemRange range, Change change, Access access = Access::kNormal) {
    std::uint64_t at = range.begin;
    walk(range, access, [&](std::span<T> values) {
      change(values);
      write(at, values, access);
      at += values.size();
    });
  }
  template <class Change>
    requires detail::Packed<T>
  void update_chunks(Change change, Access access = Access::kNormal) {
    update_chunks({0, this->size()}, change, access);
  }

  /// The size, once every element that it counts is in a chunk of `space()`. A chunk's key is its
  /// number as eight native bytes, and its slots past the end of the vector mean nothing.
  std::uint64_t settled_size() const { return this->sequence().settle(); }

 private:
  // Room for one chunk at most. `T` need not have a default constructor.
  class Buffer {
   public:
    explicit Buffer(std::uint64_t count) : slots_(std::min(count, kChunkElements)) {}
    std::span<T> first(std::uint64_t count) {
      return {reinterpret_cast<T*>(slots_.data()), std::min<std::size_t>(count, slots_.size())};
    }

   private:
    struct alignas(T) Slot {
      std::array<std::byte, sizeof(T)> bytes;
    };
    std::vector<Slot> slots_;
  };

  static std::uint64_t rest_of_chunk(std::uint64_t at, std::uint64_t end) {
    return std::min(detail::kPackingOf<T>.rest_of_chunk(at), end - at);
  }
  void walk(ItemRange range, Access access, FunctionRef<void(std::span<T>)> visit) const {
    Buffer buffer(range.size());
    for (std::uint64_t at = range.begin; at < range.end; at += rest_of_chunk(at, range.end)) {
      const std::span<T> values = buffer.first(rest_of_chunk(at, range.end));
      read(at, values, access);
      visit(values);
    }
  }
};

}  // namespace farheap
