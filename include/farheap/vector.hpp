// A far array that grows at its end. Iterators read, and work with <algorithm> and ranges.
//
// Flat elements of up to 4 KiB are packed into chunks. Any other element is a far object of its
// own. Forward, backward and strided access is prefetched with no hints. No iterator, reference or
// span holds a pin. detail/indexed.hpp has the calls that it shares with `Queue`.
#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <optional>
#include <span>
#include <stdexcept>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "farheap/detail/container_handle.hpp"
#include "farheap/detail/indexed.hpp"
#include "farheap/detail/prefetched_visits.hpp"
#include "farheap/detail/steps.hpp"

namespace farheap {

/// A miss moves one chunk, of at most `kChunkBytes`. Large ones suit scans, and small ones random
/// access. The size is a part of a root's type.
template <Storable T, std::size_t kChunkBytes = kMaxChunkBytes>
class Vector : public detail::Indexed<T> {
  static_assert(kChunkBytes == kMaxChunkBytes || detail::Packed<T>,
                "only flat elements of up to 4 KiB lie in chunks; leave the chunk size out");
  static_assert(kChunkBytes >= 64 && kChunkBytes <= kMaxChunkBytes,
                "a Vector's chunks may have from 64 to 32,768 bytes");
  static constexpr detail::Packing kPacking =
      detail::Packed<T> ? detail::Packing::of(sizeof(T), kChunkBytes) : detail::Packing{};

 public:
  static constexpr std::uint64_t kChunkElements = kPacking.chunk_elements();

  /// An empty handle, to assign to. Its calls throw `UsageError`.
  Vector() = default;
  FARHEAP_CONTAINER_HANDLE(Vector)  // Pass a reference, or share(), which shares the data.
  /// Get one from `Heap::root` or `Heap::temporary`.
  explicit Vector(ObjectSpace space) : detail::Indexed<T>(std::move(space), 0, kPacking) {}
  static void drop_values(const ObjectSpace& space)
    requires detail::HoldsClaims<T>
  {
    Vector(space).drop_each();
  }
  static std::string type_tag() {
    std::string tag = "Vector<" + farheap::type_tag<T>() + ">";
    if constexpr (kChunkElements != detail::kPackingOf<T>.chunk_elements()) {
      tag.append("[").append(std::to_string(kPacking.chunk_bytes())).append("]");
    }
    return tag;
  }

  using detail::Indexed<T>::prefetch;
  /// Starts fetching these elements in shared packets. It skips an index that is out of range.
  void prefetch(std::span<const std::uint64_t> indices, Access access = Access::kNormal) const {
    this->sequence().prefetch(indices, access);
  }
  /// These two overlap their misses, and are not atomic as a group. They check every index first.
  detail::ConstCopy<std::vector<T>> get_many(std::span<const std::uint64_t> indices) const {
    std::vector<T> values;
    values.reserve(indices.size());
    for_each_prefetched(indices, [&](std::size_t i) { values.push_back(this->at(indices[i])); });
    return values;
  }
  /// Calls `change(i, T&)` for each `indices[i]` in order, as an element's `update` does.
  template <class Change>
  void update_many(std::span<const std::uint64_t> indices, Change change) {
    detail::run_in_steps([&](auto stepped) {
      for_each_prefetched(indices, [&](std::size_t i) {
        this->update(indices[i], [&](T& value) { change(i, value); });
        stepped();
      });
    });
  }

  /// If it throws, the vector is as it was.
  void resize(std::uint64_t size, const T& value = T{}) { resize_with(size, value); }
  void resize(std::uint64_t size, T&& value)
    requires detail::HoldsClaims<T>
  {
    detail::Expiring expiring(value);
    expiring.note_stored(resize_with(size, *expiring));
  }

  /// These copy a run of existing elements out or in. Other threads may see it a chunk at a time.
  /// A write that throws has written nothing, and other threads' pops of the run wait for it. One
  /// of more chunks than the budget can hold at once follows the rules of `rearrange`.
  void read(std::uint64_t first, std::span<T> values, Access access = Access::kNormal) const
    requires detail::Packed<T>
  {
    detail::clear_fields(values);
    detail::KeptNames names(detail::claims_lister<T>());
    try {
      this->sequence().read_run(
          first, {reinterpret_cast<char*>(values.data()), values.size_bytes()}, access, &names);
    } catch (...) {
      detail::clear_fields(values);  // Those that have been read name nothing.
      throw;
    }
    detail::name_objects(values);
  }
  void write(std::uint64_t first, std::span<const T> values, Access access = Access::kNormal)
    requires detail::Packed<T>
  {
    if constexpr (detail::HoldsClaims<T>) {
      if (!this->sequence().is_rearranged_by_caller()) return write_owners(first, values, access);
      detail::require_mere_copies(values);
      const std::vector<T> stored(values.begin(), values.end());
      detail::leave_claims(stored);
      write_bytes(first, detail::as_chars<T>(stored), access);
    } else {
      write_bytes(first, detail::as_chars(values), access);
    }
  }

  /// For tight loops: calls `visit(std::span<const T>)` on each chunk's part of a range, in order.
  /// The span is a copy made just before the call, so `visit` may use the vector, or flush.
  /// Without a range, it stops early if the vector shrinks.
  template <class Visit>
    requires detail::Packed<T>
  void for_each_chunk(ItemRange range, Visit visit, Access access = Access::kNormal) const {
    detail::ElementBuffer<T> buffer = detail::chunk_buffer<T>(range);
    const std::uint64_t order = this->sequence().begin_pass();
    while (!range.empty()) {
      detail::KeptNames names(detail::claims_lister<T>());
      const std::uint64_t count = this->sequence().read_some(
          range.begin, buffer.bytes(0, detail::first_chunk_part<T>(range)), access, &names);
      this->sequence().check_pass(order);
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
  std::uint64_t settled_size() const {
    this->sequence().begin_pass();
    return this->sequence().settle();
  }
  /// While this stays the same, the chunks keep every element that was counted so, in its place.
  std::uint64_t chunk_cuts() const { return this->sequence().chunk_cuts(); }

 private:
  void for_each_prefetched(std::span<const std::uint64_t> indices, const auto& visit) const {
    if (indices.empty()) return;
    const std::uint64_t last = std::min<std::uint64_t>(std::ranges::max(indices), INT64_MAX);
    this->sequence().require_elements({last, last + 1});
    detail::visit_behind_prefetch(
        indices, this->sequence().batch_positions(),
        [&](std::span<const std::uint64_t> some) { prefetch(some); }, visit);
  }
  // Returns whether it stored the value.
  bool resize_with(std::uint64_t size, const T& value) {
    bool has_grown = false;
    // Others may add elements between these two.
    while (!this->truncate(size) && !try_grow(size, value, has_grown)) {
    }
    return has_grown;
  }
  bool try_grow(std::uint64_t size, const T& value, bool& has_grown) {
    detail::OwningChange<T> claims(this->space());
    std::string run;
    std::string scratch;
    const auto next = [&](std::uint64_t count) -> std::string_view {
      has_grown = true;
      if constexpr (detail::HoldsClaims<T>) {
        for (run.clear(); count != 0; --count) {
          T stored = detail::copy_of<T>(value);
          claims.adopt(stored);
          run.append(Stored<T>::bytes(stored, scratch));
        }
        return run;
      } else {
        const std::string_view element = Stored<T>::bytes(value, scratch);
        if (count == 1) return element;
        while (run.size() < count * element.size()) run.append(element);
        return {run.data(), count * element.size()};
      }
    };
    if (!this->sequence().try_grow(size, next)) return false;
    claims.commit();
    return true;
  }
  void write_bytes(std::uint64_t first, std::string_view elements, Access access) {
    this->sequence().write_run(first, elements, access, [](std::string_view) {}, [] {});
  }
  // Each chunk is a value of its own, so that a claim which moves between two is marked.
  void write_owners(std::uint64_t first, std::span<const T> values, Access access) {
    std::vector<T> stored(values.begin(), values.end());
    std::deque<std::pair<detail::OwningChange<std::span<T>>, std::span<T>>> parts;
    std::span<T> rest = stored;
    const auto replaced = [&](std::string_view old) {
      parts.emplace_back(this->space(), rest.first(old.size() / sizeof(T))).first.replaces(old);
      rest = rest.subspan(old.size() / sizeof(T));
    };
    this->sequence().write_run(first, detail::as_chars<T>(stored), access, replaced, [&] {
      for (auto& [claims, part] : parts) claims.adopt(part);
    });
    for (auto& [claims, part] : parts) claims.commit();
  }
  template <class Change>
  void update_each(ItemRange range, Change& change, Access access) {
    detail::ElementBuffer<T> buffer = detail::chunk_buffer<T>(range);
    detail::ElementBuffer<T> originals = detail::chunk_buffer<T>(range);
    std::optional<std::uint64_t> order;
    detail::run_in_steps([&](auto stepped) {
      while (!range.empty()) {
        detail::OwningChange<std::span<T>> claims(this->space());
        const auto change_first = [&](std::uint64_t count) {
          if (!order) order = this->sequence().begin_pass();
          this->sequence().check_pass(*order);
          std::span<T> run = buffer.first(count);
          const auto change_run = [&](std::span<T> same) { change(same); };
          if constexpr (detail::HoldsClaims<T>) {
            if (this->sequence().is_rearranged_by_caller())
              return detail::change_rearranged(run, change_run);
          }
          claims.replaces(detail::as_chars<T>(run));
          detail::change_and_adopt(claims, run, change_run);
        };
        const std::uint64_t most = detail::first_chunk_part<T>(range);
        range.begin += detail::run_update(claims, [&] {
          return this->sequence().update_some(range.begin, buffer.bytes(0, most),
                                              originals.bytes(0, most), change_first, access);
        });
        claims.commit();
        stepped();
      }
    });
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
