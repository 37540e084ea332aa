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
#include "runtime/memory/pin_table.hpp"

namespace farheap::runtime {

/// With no caller, each of the library's calls takes its slow path, and is refused there.
[[gnu::always_inline]] inline void call_visitor(const detail::VisitorCalls& calls,
                                                const void* visitor, std::string_view key,
                                                std::string_view value, bool writes,
                                                std::uint64_t& note) {
  const absl::Cleanup restore = [caller = std::exchange(running_caller, nullptr)] {
    running_caller = caller;
  };
  calls.visit(visitor, key, {const_cast<char*>(value.data()), value.size()}, writes, note);
}

/// For the entry under this write pin. If the visitor throws, or calls `exit`, the value is as it
/// was. `scratch` holds its copy meanwhile, which another thread's `exit` saves.
[[gnu::always_inline]] inline void call_updater(const detail::VisitorCalls& calls,
                                                const void* visitor, PinTable& pins,
                                                PinTable::Pin pin, Entry& entry,
                                                std::uint64_t& note, std::string& scratch) {
  const std::span<char> value(entry.value_data(), entry.value_bytes());
  std::string large;
  char* old_value = scratch.data();
  if (value.size() > scratch.size()) [[unlikely]] {
    std::string& room = value.size() <= kMaxChunkBytes ? scratch : large;
    room.resize(value.size());
    old_value = room.data();
  }
  std::memcpy(old_value, value.data(), value.size());
  pins.begin_visitor(pin, old_value);
  CallCleanup undo([=, &pins] {
    std::memcpy(value.data(), old_value, value.size());
    pins.end_visitor(pin);
  });
  call_visitor(calls, visitor, entry.key(), {value.data(), value.size()}, true, note);
  undo.cancel();
  pins.end_visitor(pin);
}

}  // namespace farheap::runtime
