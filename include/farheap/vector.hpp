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
#include <stdexcept>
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

  /// These copy a run of existing elements out or in, a chunk at a time. A run that does not fit
  /// writes nothing, and other threads' pops of it wait for a write.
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
        const auto overwrite = [&](std::span<T> run) {
          std::ranges::copy(values.first(run.size()), run.begin());
          values = values.subspan(run.size());
        };
        const ItemRange range{first, first + values.size()};
        return this->sequence().keep_during(range, [&] { update_each(range, overwrite, access); });
      }
    }
    this->sequence().write_run(first, detail::as_chars(values), access);
  }

  /// For tight loops: calls `visit(std::span<const T>)` on each chunk's part of a range, in order.
  /// The span is a copy made just before the call, so `visit` may use the vector, or flush.
  /// Without a range, it stops early if the vector shrinks.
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
    while_elements_last(visit, [&](auto each) { for_each_chunk({0, this->size()}, each, access); });
  }
  /// The same with a `std::span<T>`. The elements that `change` has changed are written back when
  /// it returns. Other threads that write or remove the span's elements wait for that, for up to
  /// 250 ms. If an element is changed in the span, and also written or removed by another call, it
  /// throws `UsageError`, and drops that span's changes.
  template <class Change>
    requires detail::Packed<T>
  void update_chunks(ItemRange range, Change change, Access access = Access::kNormal) {
    if (!range.empty()) this->sequence().require_elements(range);
    update_each(range, change, access);
  }
  template <class Change>
    requires detail::Packed<T>
  void update_chunks(Change change, Access access = Access::kNormal) {
    while_elements_last(change, [&](auto each) { update_each({0, this->size()}, each, access); });
  }

  /// The size, once every element that it counts is in a chunk of `space()`. A chunk's key is its
  /// number as eight native bytes, and its slots past the end of the vector mean nothing.
  std::uint64_t settled_size() const { return this->sequence().settle(); }

 private:
  template <class Change>
  void update_each(ItemRange range, Change& change, Access access) {
    detail::ElementBuffer<T> buffer = detail::chunk_buffer<T>(range);
    detail::ElementBuffer<T> originals = detail::chunk_buffer<T>(range);
    while (!range.empty()) {
      detail::OwningChange<std::span<T>> claims(this->space());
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
  // Runs `walk(visit)`, and takes it as ended if it finds that the next element has been removed.
  template <class Visit, class Walk>
  static void while_elements_last(Visit& visit, Walk walk) {
    bool visiting = false;
    try {
      walk([&](auto run) {
        visiting = true;
        visit(run);
        visiting = false;
      });
    } catch (const std::out_of_range&) {
      if (visiting) throw;
    }
  }
};

}  // namespace farheap
