// The heaps that this process has open, and what becomes of them when it forks or exits.
//
// In the child of a fork they refuse every call. When the process exits they are flushed, and it
// cannot end in success if writes were lost that it never heard of.
#pragma once

#include <cstdint>
#include <memory>
#include <vector>

namespace farheap::runtime {

class CoreHeap;
using OpenHeaps = std::vector<std::shared_ptr<CoreHeap>>;

/// The list keeps the heap alive, whatever becomes of its handles.
void list_open_heap(std::shared_ptr<CoreHeap> heap);
void unlist_open_heap(const CoreHeap& heap);
OpenHeaps copy_of_open_heaps();

/// Does now what `exit` would, for an interpreter that may end by `_exit` or a signal instead.
/// False if writes were lost, which it has said.
bool settle_before_exit();

/// For an interpreter that has stopped waiting for a call, and so drops its error. From now on, an
/// error that was thrown does not excuse a last flush from reporting a loss.
void note_dropped_errors();

/// `kHeldUp` is a timeout that was not the pool's fault.
enum class FlushOutcome : std::uint8_t { kSaved, kFailed, kHeldUp };

/// Flushes a heap for the last time, where no caller could catch an exception. If that loses writes
/// that the program has not heard of, it says so on standard error, and fails the process's exit.
FlushOutcome flush_or_report(CoreHeap& heap) noexcept;

}  // namespace farheap::runtime
