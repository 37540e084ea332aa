// Runs an agent over a container's objects: here for those that are resident, and on the servers
// for the rest. Each object counts once, at its latest version. Callbacks run on the calling
// thread.
#pragma once

#include <cstddef>
#include <span>
#include <string>
#include <string_view>

#include "farheap/function_ref.hpp"
#include "farheap/object_space.hpp"

namespace farheap::runtime {

inline constexpr std::size_t kMaxAgentRequests = 32;

/// At most `in_flight` requests are unanswered, or have replies that wait for `on_partial`.
void run_agent(const ObjectSpace& space, std::string_view agent, std::string_view arguments,
               std::span<const std::string> keys,
               FunctionRef<void(std::string_view key, std::string_view value)> on_resident,
               FunctionRef<void(std::string_view partial_result)> on_partial,
               std::size_t in_flight = kMaxAgentRequests);

/// Over the whole container, which is saved first.
void run_agent(const ObjectSpace& space, std::string_view agent, std::string_view arguments,
               FunctionRef<void(std::string_view partial_result)> on_partial);

}  // namespace farheap::runtime
