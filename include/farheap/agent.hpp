// What an agent is: a read-only operation that runs where the objects are. This header is all that
// a plug-in needs. To call agents, see remote.hpp.
//
// One call is split among many instances, in the calling process and on servers. Each is fed some
// of the objects, in no order, and gives a partial result that the caller merges. An instance is
// used by one thread at a time, and may be dropped at any point and its objects fed to another.
#pragma once

#include <cstddef>
#include <memory>
#include <string>
#include <string_view>

#include "farheap/errors.hpp"

namespace farheap {

class Agent {
 public:
  Agent() = default;
  Agent(const Agent&) = delete;
  Agent& operator=(const Agent&) = delete;
  virtual ~Agent() = default;

  /// Takes in one object. The views have any alignment and end with the call. Other calls
  /// wait meanwhile, so take time in proportion to the value and no more. The bytes are a tenant's:
  /// check them, and throw `InvalidArgument` if they are not what the agent expects.
  virtual void feed(std::string_view key, std::string_view value) = 0;
  /// About how large the partial result has grown. It decides when an instance is finished early.
  virtual std::size_t result_bytes() const = 0;
  /// Gives the partial result. It is the instance's last call.
  virtual std::string finish() = 0;
};

/// Makes an instance. `arguments` come from the network and end with the call: check them, and
/// throw `InvalidArgument` if they are wrong.
using AgentFactory = std::unique_ptr<Agent> (*)(std::string_view arguments);

class AgentRegistrar {
 public:
  AgentRegistrar() = default;
  AgentRegistrar(const AgentRegistrar&) = delete;
  AgentRegistrar& operator=(const AgentRegistrar&) = delete;
  virtual ~AgentRegistrar() = default;

  /// Throws `InvalidArgument` if the name is taken.
  virtual void add(std::string_view name, AgentFactory factory) = 0;
};

}  // namespace farheap

/// A plug-in is a shared library that defines this function. The number changes with this header.
extern "C" [[gnu::visibility("default")]] void farheap_register_agents_v1(
    farheap::AgentRegistrar& registrar);
