// What `HashMap` and `OrderedMap` have in common: the bytes of keys, and an iterator over entries.
#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <cstddef>
#include <cstdint>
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
#include "farheap/detail/element_results.hpp"
#include "farheap/detail/iterator_copy.hpp"
#include "farheap/detail/local_claims.hpp"
#include "farheap/detail/owning_fields.hpp"
#include "farheap/detail/sanitizer_check.hpp"
#include "farheap/detail/temporaries.hpp"
#include "farheap/detail/working_copy.hpp"
#include "farheap/key_batch.hpp"

namespace farheap::detail {

inline constexpr std::size_t kBatchKeys = KeyBatch::kMostKeys;

/// The type that a key which is stored in place has one or more of.
template <class K>
struct KeyUnit : std::type_identity<K> {};
template <Sequence K>
struct KeyUnit<K> : std::type_identity<typename K::value_type> {};

template <class K>
bool key_needs_scratch() {
  if constexpr (Encoded<K>) {
    return true;
  } else {
    return has_unnamed_bits<typename KeyUnit<K>::type>();
  }
}

/// Every key's bytes come from here.
template <class K>
std::string_view bytes_of_key(typename Stored<K>::In key, std::string& scratch) {
  if constexpr (std::is_floating_point_v<K> && !HasCodec<K>) {
    if (std::isnan(key))
      throw InvalidArgument("NaN has no place in an order, so it cannot be a key");
  }
  const std::string_view bytes = Stored<K>::bytes(key, scratch);
  if constexpr (!Encoded<K>) {
    if (key_needs_scratch<K>()) {
      clear_unused_bits<typename KeyUnit<K>::type>(scratch.assign(bytes));
      return scratch;
    }
  }
  return bytes;
}

/// It may refer to the key, which must outlast it.
template <class K>
class KeyBytes {
 public:
  explicit KeyBytes(typename Stored<K>::In key) : bytes_(bytes_of_key<K>(key, scratch_)) {}
  operator std::string_view() const { return bytes_; }  // NOLINT(google-explicit-constructor)

 private:
  std::string scratch_;
  std::string_view bytes_;
};

/// For a call that runs the program's code, which may change or free what the key refers to.
template <class K>
std::string copy_key_bytes(typename Stored<K>::In key) {
  return std::string(std::string_view(KeyBytes<K>(key)));
}
template <class K>
K copy_key(typename Stored<K>::In key) {
  return Stored<K>::load(KeyBytes<K>(key));
}

/// Gives `use` the bytes of the first batch of keys.
template <class K, class Use>
void with_key_bytes(std::span<const K> keys, Use use) {
  // Left unset, because a short batch would pay for all of them.
  union Views {
    Views() {}  // NOLINT(modernize-use-equals-default)
    std::array<std::string_view, kBatchKeys> all;
  } views;
  const std::size_t count = std::min(keys.size(), kBatchKeys);
  std::vector<std::string> scratch(key_needs_scratch<K>() ? count : 0);
  std::string unused;
  for (std::size_t i = 0; i < count; ++i) {
    views.all[i] = bytes_of_key<K>(keys[i], scratch.empty() ? unused : scratch[i]);
  }
  use(std::span<const std::string_view>(views.all.data(), count));
}

/// The same for each batch in turn.
template <class K, class Use>
void for_each_key_batch(std::span<const K> keys, Use use) {
  for (std::size_t at = 0; at < keys.size(); at += kBatchKeys)
    with_key_bytes(keys.subspan(at), use);
}

/// Gives a copy of each entry, or with no `V` of each key. A `Cursor` has the calls of
/// `ObjectScan`. Copies share one pass, so each keeps its entry, but only the furthest can go on.
template <class K, class V, class Cursor>
class EntryIterator {
 public:
  using iterator_category = std::input_iterator_tag;
  using value_type = std::conditional_t<std::is_void_v<V>, K, std::pair<K, V>>;
  using difference_type = std::ptrdiff_t;
  /// An entry that cannot be copied is lent, as by `->`.
  using Copy = std::conditional_t<std::is_copy_constructible_v<value_type>,
                                  IteratorCopy<value_type, false>, const value_type&>;
  using reference = std::conditional_t<std::is_void_v<V>, Copy, const value_type&>;
  using pointer = const value_type*;
  using GivesTemporaries = void;

  EntryIterator() = default;
  explicit EntryIterator(Cursor cursor) : pass_(std::make_shared<Pass>(Pass{std::move(cursor)})) {
    step();
  }

  /// As `->`. With a copy, `std::views::keys` and `values` would give temporaries that take writes
  /// and leave views dangling.
  const value_type& operator*() const&
    requires(!std::is_void_v<V>)
  {
    return entry().load();
  }
  Copy operator*() const&
    requires std::is_void_v<V>
  {
    return *std::move(*this);
  }
  Copy operator*() const&& {
    if constexpr (std::is_reference_v<Copy>) {
      return entry().load();
    } else {
      return iterator_copy<value_type, false>(entry());
    }
  }
  /// What it points to outlasts one step, so `const K& key = it->first; ++it; map.erase(key)`
  /// works.
  pointer operator->() const& { return std::addressof(entry().load()); }
  FARHEAP_REFUSED("the entry is a copy that ends with this iterator. Name it, or use map.at(key)")
  pointer operator->() const&&;
  EntryIterator& operator++() {
    if (is_at_end()) {
      throw UsageError(
          "a map's iterator goes neither past the end nor back, as in std::prev. For the entry "
          "before a key, use range().before(key).back()");
    }
    if (steps_ != pass_->steps) {
      throw UsageError(
          "a map's iterator makes one pass, and a copy of this one has gone on; call begin() "
          "again");
    }
    step();
    return *this;
  }
  auto operator++(int) {
    if constexpr (std::is_copy_constructible_v<value_type>) {
      EntryIterator before = *this;
      ++*this;
      return before;
    } else {
      ++*this;
    }
  }
  bool operator==(std::default_sentinel_t /*end*/) const { return is_at_end(); }
  /// Another pass's entry may be erased before this one reaches it, so it cannot end a loop.
  bool operator==(const EntryIterator& other) const {
    if (!pass_ || !other.pass_) return is_at_end() && other.is_at_end();
    if (pass_ == other.pass_) return steps_ == other.steps_;
    throw UsageError(
        "a map's iterator compares only with end() and its own copies; loop over range(low, high), "
        "or compare keys");
  }

 private:
  struct Pass {
    Cursor cursor;
    std::uint64_t steps = 0;
  };

  /// Its layout is the same with and without a sanitizer, so a program may mix both.
  struct Entry {
    const value_type* get() const {
      if constexpr (FitsTheStack<value_type>) {
        if (in_place) return std::addressof(*in_place);
      }
      return allocated.get();
    }
    const value_type& load() const {
      const value_type* value = get();
      if (value == nullptr) throw_empty_handle();
      return *value;
    }

    std::optional<std::conditional_t<FitsTheStack<value_type>, value_type, bool>> in_place;
    std::shared_ptr<const value_type> allocated;
  };

  const Entry& entry() const { return steps_ % 2 == 0 ? even_ : odd_; }
  bool is_at_end() const { return entry().get() == nullptr; }
  void step() {
    const bool has_entry = pass_->cursor.next();
    steps_ = ++pass_->steps;
    load_entry(has_entry);
    if constexpr (HoldsClaims<value_type>) {
      while (!is_at_end() && !pass_->cursor.confirm(pass_->cursor.value()))
        load_entry(pass_->cursor.next());
    }
  }
  void load_entry(bool has_entry) {
    Entry& next = steps_ % 2 == 0 ? even_ : odd_;
    if (!has_entry) {
      next.in_place.reset();
      next.allocated.reset();
    } else if constexpr (std::is_void_v<V>) {
      fill(next, Stored<K>::load(pass_->cursor.key()));
    } else if constexpr (!FitsTheStack<value_type>) {
      fill(next, Stored<K>::load(pass_->cursor.key()),
           std::move(WorkingCopy<V>().load(pass_->cursor.value())));
    } else {
      fill(next, Stored<K>::load(pass_->cursor.key()), Stored<V>::load(pass_->cursor.value()));
    }
  }
  /// AddressSanitizer then reports a reference that is kept for too long, as it does freed memory.
  template <class... Parts>
  static void fill(Entry& entry, Parts&&... parts) {
    if constexpr (FitsTheStack<value_type> && !HoldsClaims<value_type> && !kUnderAddressSanitizer) {
      entry.in_place.emplace(std::forward<Parts>(parts)...);
    } else {
      entry.in_place.reset();
      entry.allocated = std::make_shared<value_type>(std::forward<Parts>(parts)...);
      if constexpr (HoldsClaims<value_type>) {  // The iterator's copies share these fields.
        for_each_owning_field(entry.allocated->second,
                              [](const auto& field) { keep_only_until_close(*field.content); });
      }
    }
  }

  std::shared_ptr<Pass> pass_;
  std::uint64_t steps_ = 0;
  // As an array, `it++` would copy both even if its result is not used.
  Entry even_;
  Entry odd_;
};

}  // namespace farheap::detail
