// The untyped core of `OrderedMap`: a B+tree with one far object for each node.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>

#include "farheap/detail/handle.hpp"
#include "farheap/function_ref.hpp"
#include "farheap/group.hpp"
#include "farheap/object_space.hpp"

namespace farheap {

/// So that every leaf comes in one round trip.
inline constexpr std::size_t kMaxOrderedValueBytes = std::size_t{32} << 10;

namespace detail {

struct TreeShape {
  bool (*is_less)(std::string_view a, std::string_view b) = nullptr;
  /// The size of every key or value, or zero if sizes vary.
  std::uint16_t key_bytes = 0;
  std::uint16_t value_bytes = 0;
};

/// What to do with one key's entry.
struct TreeEdit {
  enum class Kind : std::uint8_t { kKeep, kPut, kErase };
  Kind kind = Kind::kKeep;
  std::string_view value;
};

struct TreeBound {
  std::string key;
  bool inclusive = true;
};

struct TreeRange {
  std::optional<TreeBound> low;
  std::optional<TreeBound> high;
  bool reversed = false;
  /// The caller wants nothing unless `low` is present.
  bool is_lookup = false;
};

/// Goes through a range, with a copy of one leaf at a time. Not thread-safe.
class TreeCursor {
 public:
  TreeCursor() = default;
  TreeCursor(const TreeCursor&) = delete;
  TreeCursor& operator=(const TreeCursor&) = delete;
  virtual ~TreeCursor() = default;

  /// Moves to the next entry, and invalidates the views of the last.
  virtual bool next(std::string_view& key, std::string_view& value) = 0;
};

/// Thread-safe.
class Tree {
 public:
  using Take = FunctionRef<void(std::string_view)>;
  /// It is given the present value, and may be asked again if another writer gets in first.
  using Decide = FunctionRef<TreeEdit(std::optional<std::string_view>)>;

  /// Reads the pool the first time, and after a crash counts the entries.
  static std::shared_ptr<Tree> open(const ObjectSpace& space, const TreeShape& shape);

  Tree() = default;
  Tree(const Tree&) = delete;
  Tree& operator=(const Tree&) = delete;
  virtual ~Tree() = default;

  virtual std::uint64_t size() const = 0;
  /// These four return whether the key was present.
  virtual bool get(std::string_view key, Access access, Take take) const = 0;
  virtual bool edit(std::string_view key, Decide decide) = 0;
  virtual bool get(Group& group, std::string_view key, Take take) const = 0;
  virtual bool edit(Group& group, std::string_view key, TreeEdit edit) = 0;
  /// As `edit`, but other writers of the key wait, so `decide` is asked only once.
  virtual void update(std::string_view key, Decide decide) = 0;
  virtual void clear() = 0;
  /// The cursor must not outlive the tree.
  virtual std::unique_ptr<TreeCursor> scan(TreeRange range) const = 0;

  /// These act on the leaves that the keys belong in.
  virtual void prefetch(std::span<const std::string_view> keys, Access access) const = 0;
  virtual bool is_local(std::string_view key) const = 0;
  virtual void evict(std::string_view key) const = 0;
};

/// A cursor that keeps its tree alive, with the calls of `ObjectScan`.
class TreeScan {
 public:
  TreeScan(ObjectSpace space, Handle<Tree> tree, const TreeRange& range)
      : space_(std::move(space)), tree_(std::move(tree)), cursor_(tree_->scan(range)) {}

  bool next() { return cursor_->next(key_, value_); }
  std::string_view key() const { return key_; }
  std::string_view value() const { return value_; }

 private:
  ObjectSpace space_;
  Handle<Tree> tree_;
  std::unique_ptr<TreeCursor> cursor_;
  std::string_view key_;
  std::string_view value_;
};

}  // namespace detail
}  // namespace farheap
