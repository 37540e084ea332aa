// The untyped core of `ListMap`. Thread-safe.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "farheap/codec.hpp"
#include "farheap/function_ref.hpp"
#include "farheap/object_space.hpp"

namespace farheap {
class Group;
}

namespace farheap::detail {

/// How elements lie end to end in a *run*: bare if they have one size, or each behind its length.
struct RunFormat {
  /// Zero if sizes vary.
  std::size_t element_bytes = 0;

  void add(std::string& run, std::string_view element) const;
  /// Removes the first element.
  std::string_view take(std::string_view& run) const {
    std::size_t bytes = element_bytes;
    if (bytes == 0) {
      bytes = Stored<std::uint32_t>::load(run.substr(0, sizeof(std::uint32_t)));
      run.remove_prefix(sizeof(std::uint32_t));
    }
    const std::string_view element = run.substr(0, bytes);
    run.remove_prefix(element.size());
    return element;
  }
};

class KeyedLists {
 public:
  using Take = FunctionRef<void(std::string_view)>;

  /// The stored key of a list's first object is this, and then the program's.
  static constexpr std::string_view kHeadPrefix = "h:";

  /// Throws `InvalidArgument` if it is too long.
  static void check_key(std::string_view key);
  static std::shared_ptr<KeyedLists> open(const ObjectSpace& space, RunFormat format);

  KeyedLists() = default;
  KeyedLists(const KeyedLists&) = delete;
  KeyedLists& operator=(const KeyedLists&) = delete;
  virtual ~KeyedLists() = default;

  virtual void append(std::string_view key, std::string_view run, std::uint64_t count) = 0;
  /// The run has one element.
  virtual void push_back(Group& group, std::string_view key, std::string_view run) = 0;
  virtual bool erase(std::string_view key) = 0;
  virtual void clear() = 0;

  virtual std::uint64_t count(std::string_view key) const = 0;
  /// Gives the list as it was at one instant, a run at a time, with nothing pinned. False if it is
  /// erased before its end has been read.
  virtual bool try_read(std::string_view key, Access access, Take take) const = 0;
  /// It stops once `visit` returns false.
  virtual void for_each_key(FunctionRef<bool(std::string_view)> visit) const = 0;
  /// For at most `KeyBatch::kMostKeys`.
  virtual void prefetch(std::span<const std::string_view> keys) const = 0;
  virtual void evict(std::string_view key) const = 0;
};

}  // namespace farheap::detail
