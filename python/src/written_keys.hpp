// Tells a loop which entries of its page may have changed since they were read. Every write to a
// heap that Python owns passes through this extension. These calls need the GIL.
#pragma once

#include <absl/cleanup/cleanup.h>

#include <bitset>
#include <cstddef>
#include <string>
#include <string_view>

#include "farheap/heap.hpp"

namespace farheap::python {

struct RootName {
  const Heap* heap = nullptr;
  std::string name;

  bool operator==(const RootName&) const = default;
};

class WrittenKeys {
 public:
  explicit WrittenKeys(RootName root);
  WrittenKeys(const WrittenKeys&) = delete;
  WrittenKeys& operator=(const WrittenKeys&) = delete;
  ~WrittenKeys();

  static void note(const RootName& root, std::string_view key);
  static void note_all(const RootName& root);

  bool may_have(std::string_view key) const { return has_any_ && bits_[bit_of(key)]; }
  void clear();

 private:
  /// A page has a few thousand keys, so under one in a hundred is read again for nothing.
  static constexpr std::size_t kBits = std::size_t{1} << 19;

  static std::size_t bit_of(std::string_view key);

  const RootName root_;
  bool has_any_ = false;
  std::bitset<kBits> bits_;
};

/// Runs a write, and calls `note` on both sides of it: another thread may see the change before the
/// write returns, or may read a page while it runs.
auto noted_write(auto note, auto write) {
  note();
  const absl::Cleanup after = note;
  return write();
}

}  // namespace farheap::python
