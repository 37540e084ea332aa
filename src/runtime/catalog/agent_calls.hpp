// Runs an agent over a container's objects: here for those that are resident, and on the servers
// for the rest. Each object counts once, at its latest version. Callbacks run on the calling
// thread. What a server was doing when it died is done here, if the agent is here too.
#pragma once

#include <cstddef>
#include <span>
#include <string>
#include <string_view>

#include "farheap/agent.hpp"
#include "farheap/function_ref.hpp"
#include "farheap/object_space.hpp"

namespace farheap::runtime {

class WholeRead;

inline constexpr std::size_t kMaxAgentRequests = 32;

/// What the replies to one call may take, while they are on their way or wait for `on_partial`.
struct ReplyMemory {
  /// One reply is always allowed, whatever its size.
  std::size_t limit_bytes = 0;
  /// Makes room for this much in all.
  FunctionRef<void(std::size_t bytes)> expect;
};

/// For an agent that limits its own results, and keys that differ. At most `in_flight` requests are
/// unanswered, or have replies that wait for `on_partial`.
void run_agent(const ObjectSpace& space, std::string_view agent, std::string_view arguments,
               std::span<const std::string> keys,
               FunctionRef<void(std::string_view key, std::string_view value)> on_resident,
               FunctionRef<void(std::string_view partial_result)> on_partial,
               std::size_t in_flight);

/// For any agent and any keys. `local` makes the same agent here.
void run_agent(const ObjectSpace& space, std::string_view agent, std::string_view arguments,
               std::span<const std::string> keys, AgentFactory local,
               FunctionRef<void(std::string_view partial_result)> on_partial, ReplyMemory memory);

/// Over the whole container. `local` takes the shards that groups change meanwhile. If it is null,
/// those throw `UsageError`.
void run_agent(const WholeRead& read, std::string_view agent, std::string_view arguments,
               AgentFactory local, FunctionRef<void(std::string_view partial_result)> on_partial,
               ReplyMemory memory);

}  // namespace farheap::runtime
