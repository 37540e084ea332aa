// Frees that the program makes through pointers that own nothing.
#pragma once

#include <cstdint>

namespace farheap::runtime {

enum class PlainFree : std::uint8_t {
  kNone,
  kAlone,
  /// It also frees what the object owns.
  kWithOwned,
};

/// How far other heaps are in saving the writes that may have removed pointers to freed objects.
enum class Unlinks : std::uint8_t {
  kUnsaved,
  /// Or they never will be, and `OpenHeap::must_keep` knows that.
  kSaved,
  kAskAgain,
};

}  // namespace farheap::runtime
