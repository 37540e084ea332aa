// The agents that a server can run, by name: the built-in ones and those of its plug-ins.
//
// Fill it before serving. `start` is then thread-safe. Plug-ins stay loaded until the process ends.
#pragma once

#include <cstddef>
#include <exception>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "farheap/agent.hpp"

namespace farheap::agents {

inline constexpr std::size_t kMaxArgumentBytes = std::size_t{1} << 20;
/// A call over a whole shard ends its page once `Agent::result_bytes()` reaches this.
inline constexpr std::size_t kPageResultBytes = std::size_t{256} << 10;
/// A result with this much spare capacity becomes a reply where it lies.
inline constexpr std::size_t kResultFramingBytes = 64;

/// Throws `InvalidArgument` if no server would take them.
void check_arguments(std::string_view arguments);
bool is_built_in(std::string_view name);

/// The instance has been lost through no fault of its call, which may be sent again.
class Interrupted : public std::exception {};
/// The instance was ended for taking too long.
class Hung : public InvalidArgument {
 public:
  using InvalidArgument::InvalidArgument;
};

class Registry final : public AgentRegistrar {
 public:
  /// Holds the built-in agents.
  Registry();

  void add(std::string_view name, AgentFactory factory) override;
  /// Throws `InvalidArgument`, naming the file and the cause.
  void load_plugin(const std::string& path);

  /// From now on that starts the plug-ins' instances, which must be `SelectiveAgent`s.
  using Launcher =
      std::function<std::unique_ptr<Agent>(std::string_view name, std::string_view arguments)>;
  void launch_plugins_with(Launcher launcher) { launcher_ = std::move(launcher); }
  bool is_launched(std::string_view name) const { return launcher_ && !is_built_in(name); }
  /// Whether its instances are `SelectiveAgent`s. A plug-in may have no type information to ask.
  bool is_selective(std::string_view name) const { return launcher_ || is_built_in(name); }

  /// Throws `InvalidArgument` for an unknown name or bad arguments. A plug-in's factory
  /// and its instances may throw anything, which fails that one call.
  std::unique_ptr<Agent> start(std::string_view name, std::string_view arguments) const;
  std::vector<std::string> names() const;

 private:
  std::map<std::string, AgentFactory, std::less<>> factories_;
  Launcher launcher_;
};

}  // namespace farheap::agents
