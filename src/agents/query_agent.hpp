// The agent behind filter, aggregate, group-by, distinct, top-k and gather. Its arguments are a
// `Plan`, and its result is a `Partial`.
//
// It declines an object that would keep a server busy for long or that it has no memory for, and
// every object once its result has reached the plan's limit. So a query that reduces little cannot
// swell a reply.
#pragma once

#include <memory>
#include <string_view>

#include "agents/plan.hpp"
#include "farheap/agent.hpp"

namespace farheap::agents {

inline constexpr std::string_view kQueryAgent = "query";

/// The most that starting an instance takes, whatever the arguments hold.
std::size_t query_start_bytes(std::size_t argument_bytes);
std::unique_ptr<Agent> start_query_agent(std::string_view arguments);
/// The same agent for a client's own use, which declines nothing.
std::unique_ptr<Agent> start_local_query(const Plan& plan);

}  // namespace farheap::agents
