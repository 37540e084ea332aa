// Runs a pipeline's visitor on a pinned value.
#pragma once

#include <absl/cleanup/cleanup.h>

#include <cstdint>
#include <cstring>
#include <span>
#include <string>
#include <string_view>
#include <utility>

#include "farheap/detail/pipeline_core.hpp"
#include "runtime/interface/abandoned_calls.hpp"
#include "runtime/interface/caller.hpp"

namespace farheap::runtime {

/// If an update throws, or calls `exit`, the value is as it was. `scratch` holds
/// its copy meanwhile.
[[gnu::always_inline]] inline void call_visitor(const detail::VisitorCalls& calls,
                                                const void* visitor, std::string_view key,
                                                std::span<char> value, bool writes,
                                                std::uint64_t& note, std::string& scratch) {
  // With no caller, each of the library's calls takes its slow path, and is refused there.
  const absl::Cleanup restore = [caller = std::exchange(running_caller, nullptr)] {
    running_caller = caller;
  };
  if (!writes) return calls.visit(visitor, key, value, writes, note);
  std::string large;
  char* old_value = scratch.data();
  if (value.size() > scratch.size()) [[unlikely]] {
    std::string& room = value.size() <= kMaxChunkBytes ? scratch : large;
    room.resize(value.size());
    old_value = room.data();
  }
  std::memcpy(old_value, value.data(), value.size());
  CallCleanup undo([=] { std::memcpy(value.data(), old_value, value.size()); });
  calls.visit(visitor, key, value, writes, note);
  undo.cancel();
}

}  // namespace farheap::runtime
