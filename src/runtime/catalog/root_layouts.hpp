// The layouts that a heap's roots were stored with, and how far each root has been migrated.
//
// They are records of their own, so a heap from a library that kept none needs no conversion.
// Calls for one root must take turns.
#pragma once

#include <cstdint>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "farheap/object_space.hpp"
#include "runtime/catalog/key_stamps.hpp"
#include "runtime/types/root_type.hpp"

namespace farheap::runtime {

class Mirrors;

class RootLayouts {
 public:
  struct Record {
    std::uint64_t version = 0;
    /// Programs that agree may still see different parts of a type, so every view is kept: the
    /// first, and the others one after another. Each is empty until there is one.
    std::string first;
    std::string later;

    /// Its key among the heap's settings.
    static std::string key_of(std::uint64_t root);
    static Record decode(std::string_view bytes);

    std::vector<std::string> views() const;
    /// The first that says how its parts are stored, or else the first of all.
    std::string fullest_view() const;
    /// Whether `wanted` could agree with it, and yet have other fields than were stored.
    bool is_too_vague_for(const RootType& wanted) const;
    /// Compares `wanted` with `stored` under each view.
    std::optional<std::string> find_difference(RootType stored, const RootType& wanted,
                                               Renaming renaming) const;
  };

  RootLayouts(ObjectSpace settings, const Mirrors& mirrors)
      : settings_(std::move(settings)), mirrors_(mirrors), key_stamps_(settings_) {}

  /// Each takes the ID of the root's container or object.
  Record read(std::uint64_t root) const;
  void write(std::uint64_t root, const Record& record) const;
  /// For a root that is new.
  void write(std::uint64_t root, std::uint64_t version, const RootType& type) const;
  /// As `Space::rewrite`.
  void rewrite(std::uint64_t root) const;
  /// How far a map is through what farheap/detail/stray_keys.hpp describes.
  enum class Spelling : std::uint8_t {
    kAsStored,
    /// By a release up to 0.6, which left a key that was stored twice, and let it be erased.
    kMoved,
    /// Every key is where a lookup finds it.
    kChecked,
  };
  Spelling spelling_of_keys(std::uint64_t root) const;
  void note_spelling_checked(std::uint64_t root) const;
  /// Whether its values have owning fields, as far as the record shows.
  bool has_owners(std::uint64_t root) const;
  /// The mangled names of the types in it whose codecs may hide a far pointer.
  std::vector<std::string> codecs_that_hide_pointers(std::uint64_t root,
                                                     const RootType& stored) const;
  const KeyStamps& key_stamps() const { return key_stamps_; }
  /// With its key stamp. It throws no `Error`.
  void erase(std::uint64_t root) const;

  /// Says why this program would misread the numbers in the root's name, if the record shows that.
  std::optional<std::string> find_abi_difference(std::uint64_t root, const RootType& wanted) const;
  /// Says why the root cannot be opened as `wanted`. If it can, that layout is remembered.
  /// Throws `DataLost` if that takes a record which is lost with all its mirrors.
  std::optional<std::string> admit(std::uint64_t root, const RootType& stored,
                                   const RootType& wanted) const;
  /// Whether `admit` has passed it in a published heap, where no record can say so.
  bool has_reader_admitted(std::uint64_t root, const RootType& wanted) const;

 private:
  void note_abi(std::uint64_t root, const RootType& type) const;

  const ObjectSpace settings_;
  const Mirrors& mirrors_;
  const KeyStamps key_stamps_;
  mutable std::mutex readers_views_mutex_;
  mutable std::set<std::pair<std::uint64_t, std::string>> readers_views_;
};

}  // namespace farheap::runtime
