// A far array that grows at its end. Iterators work with <algorithm> and ranges.
//
// Flat elements of up to 4 KiB are packed into chunks. Any other element is a far object of its
// own. Forward, backward and strided access is prefetched with no hints. No iterator, reference or
// span holds a pin. detail/indexed.hpp has the calls that it shares with `Queue`.
#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <utility>

#include "farheap/detail/indexed.hpp"

namespace farheap {

template <Storable T>
class Vector : public detail::Indexed<T> {
 public:
  static constexpr std::uint64_t kChunkElements = detail::kPackingOf<T>.chunk_elements();

  /// Get one from `Heap::root` or `Heap::temporary`.
  explicit Vector(ObjectSpace space) : detail::Indexed<T>(std::move(space), 0) {}
  static void drop_values(const ObjectSpace& space)
    requires detail::HoldsClaims<T>
  {
    Vector(space).clear();
  }
  static std::string type_tag() { return "Vector<" + farheap::type_tag<T>() + ">"; }

  /// If it throws while growing, some of the new elements may have been added.
  void resize(std::uint64_t size, const T& value = T{}) {
    this->truncate(size);
    if constexpr (detail::Packed<T>) {
      std::uint64_t at = std::min(size, this->size());
      detail::ElementBuffer<T> buffer(std::min(size - at, kChunkElements));
      const std::span<T> fill = buffer.first(std::min(size - at, kChunkElements));
      std::uninitialized_fill(fill.begin(), fill.end(), value);
      while (at < size) {
        const std::uint64_t count = std::min(detail::kPackingOf<T>.rest_of_chunk(at), size - at);
        this->append(fill.first(count));
        at += count;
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
    if constexpr (detail::HoldsClaims<T>) {
      if (!values.empty() && !this->sequence().is_rearranged_by_caller()) {
        this->at(first + values.size() - 1);  // So that a run that does not fit writes nothing.
        const auto overwrite = [&](std::span<T> run) {
          std::ranges::copy(values.first(run.size()), run.begin());
          values = values.subspan(run.size());
        };
        return update_chunks({first, first + values.size()}, overwrite, access);
      }
    }
    this->sequence().write_run(first, detail::as_chars(values), access);
  }

  /// For tight loops: calls `visit(std::span<const T>)` on each chunk's part of a range, in order.
  /// The span is a copy made just before the call, so `visit` may use the vector, or flush.
  template <class Visit>
    requires detail::Packed<T>
  void for_each_chunk(ItemRange range, Visit visit, Access access = Access::kNormal) const {
    detail::ElementBuffer<T> buffer = detail::chunk_buffer<T>(range);
    while (!range.empty()) {
      const std::uint64_t count = this->sequence().read_some(
          range.begin, buffer.bytes(0, detail::first_chunk_part<T>(range)), access);
      std::span<const T> run = buffer.first(count);
      visit(run);
      range.begin += count;
    }
  }
  template <class Visit>
    requires detail::Packed<T>
  void for_each_chunk(Visit visit, Access access = Access::kNormal) const {
    for_each_chunk({0, this->size()}, visit, access);
  }
  /// The same with a `std::span<T>`. The elements that `change` has changed are written back when
  /// it returns. Other threads that write the span's elements wait for that, for up to 250 ms. If
  /// an element is changed both in the span and by another call, it throws `UsageError`, and drops
  /// that span's changes.
  template <class Change>
    requires detail::Packed<T>
  void update_chunks(ItemRange range, Change change, Access access = Access::kNormal) {
    detail::ElementBuffer<T> buffer = detail::chunk_buffer<T>(range);
    detail::ElementBuffer<T> originals = detail::chunk_buffer<T>(range);
    while (!range.empty()) {
      detail::OwningChange<std::span<T>> claims;
      const auto change_first = [&](std::uint64_t count) {
        std::span<T> run = buffer.first(count);
        claims.replaces(detail::as_chars<T>(run));
        detail::change_and_adopt(claims, run, [&](std::span<T> same) { change(same); });
      };
      const std::uint64_t most = detail::first_chunk_part<T>(range);
      range.begin += this->sequence().update_some(range.begin, buffer.bytes(0, most),
                                                  originals.bytes(0, most), change_first, access);
      claims.commit();
    }
  }
  template <class Change>
    requires detail::Packed<T>
  void update_chunks(Change change, Access access = Access::kNormal) {
    update_chunks({0, this->size()}, change, access);
  }

  /// The size, once every element that it counts is in a chunk of `space()`. A chunk's key is its
  /// number as eight native bytes, and its slots past the end of the vector mean nothing.
  std::uint64_t settled_size() const { return this->sequence().settle(); }
};

}  // namespace farheap
