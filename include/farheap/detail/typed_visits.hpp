// Turns the bytes of a `Pipeline`'s visit into the types that its visitor takes.
#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <type_traits>
#include <utility>

#include "farheap/codec.hpp"
#include "farheap/detail/owning_types.hpp"
#include "farheap/detail/pipeline_core.hpp"
#include "farheap/errors.hpp"

namespace farheap::detail {

/// What a write guard would show of a value.
template <class V>
struct ChangeInPlace : std::type_identity<V&> {};
template <Sequence V>
struct ChangeInPlace<V> : std::type_identity<std::span<typename V::value_type>> {};

template <class K, class V, class Visitor>
class TypedVisits {
  using Note = typename Visitor::Note;
  using Key = typename Stored<K>::In;
  using Changed = typename ChangeInPlace<V>::type;

  static constexpr bool kReads =
      requires(const Visitor& visitor, Key key, typename Stored<V>::In value, Note& note) {
        visitor.read(key, value, note);
      };
  static constexpr bool kUpdates = requires(const Visitor& visitor, Key key, Changed value,
                                            Note& note) { visitor.update(key, value, note); };
  /// Otherwise the visit carries the note's address.
  static constexpr bool kNoteTravels =
      std::is_trivially_copyable_v<Note> && sizeof(Note) <= sizeof(std::uint64_t);
  static constexpr bool kPrefetches =
      kNoteTravels && requires(const Visitor& visitor, Note note) { visitor.prefetch(note, true); };

  static_assert(kReads || kUpdates,
                "a pipeline's visitor needs `read(key, value, Note&) const` or `update(key, value, "
                "Note&) const`; see docs/guides/pipelines.md");
  static_assert(!kUpdates || Flat<V> || Sequence<V>,
                "a pipeline changes values in place, which this type does not allow; use "
                "HashMap::update_many");
  static_assert(!HoldsClaims<V>,
                "a pipeline cannot visit values that own objects; use HashMap::for_each_ready");

 public:
  static void check_has_call(bool writes) {
    if (writes ? kUpdates : kReads) return;
    throw InvalidArgument(
        writes ? "a visit writes, but its visitor has no `update(key, value, Note&) const`"
               : "a visit reads, but its visitor has no `read(key, value, Note&) const`");
  }

  static std::uint64_t pack(Note& note) {
    if constexpr (kNoteTravels) {
      std::uint64_t word = 0;
      std::memcpy(&word, static_cast<const void*>(std::addressof(note)), sizeof(Note));
      return word;
    } else {
      return reinterpret_cast<std::uintptr_t>(std::addressof(note));
    }
  }
  static void unpack([[maybe_unused]] std::uint64_t word, [[maybe_unused]] Note& note) {
    if constexpr (kNoteTravels) note = note_in(word);
  }

 private:
  static decltype(auto) note_in(std::uint64_t word) {
    if constexpr (kNoteTravels) {
      std::array<char, sizeof(Note)> bytes{};
      std::memcpy(bytes.data(), &word, bytes.size());
      return std::bit_cast<Note>(bytes);
    } else {
      return *reinterpret_cast<Note*>(word);  // NOLINT(performance-no-int-to-ptr)
    }
  }

  /// A key's bytes are not aligned for its type.
  static auto key_in(std::string_view bytes) {
    if constexpr (std::is_same_v<K, std::string>) {
      return bytes;
    } else {
      return Stored<K>::load(bytes);
    }
  }

  static Changed to_change(std::span<char> bytes) {
    if constexpr (Sequence<V>) {
      using Element = typename V::value_type;
      return {reinterpret_cast<Element*>(bytes.data()), bytes.size() / sizeof(Element)};
    } else {
      return *reinterpret_cast<V*>(bytes.data());
    }
  }

  static void visit(const void* object, std::string_view key_bytes, std::span<char> value,
                    bool writes, std::uint64_t& word) {
    const Visitor& visitor = *static_cast<const Visitor*>(object);
    const std::string_view bytes(value.data(), value.size());
    Stored<V>::check(bytes);
    const auto key = key_in(key_bytes);
    decltype(auto) note = note_in(word);
    if (writes) {
      if constexpr (kUpdates) {
        Changed changed = to_change(value);
        visitor.update(Key(key), changed, note);
      }
    } else if constexpr (kReads) {
      const auto& shown = Stored<V>::view(bytes);
      visitor.read(Key(key), shown, note);
    }
    word = pack(note);
  }

  static void prefetch([[maybe_unused]] const void* object, [[maybe_unused]] std::uint64_t word,
                       [[maybe_unused]] bool writes) noexcept {
    if constexpr (kPrefetches) static_cast<const Visitor*>(object)->prefetch(note_in(word), writes);
  }

 public:
  static constexpr VisitorCalls kCalls{&visit, kPrefetches ? &prefetch : nullptr};
};

}  // namespace farheap::detail
