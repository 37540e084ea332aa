// Runs plug-ins apart from the server, so that one that crashes or hangs fails only its call.
//
// Each instance has a process to itself, from among a few that its worker starts as it needs them.
// The worker goes on serving while it awaits an answer.
#pragma once

#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "agents/stored_value.hpp"
#include "server/plugins/plugin_file.hpp"

namespace farheap::server {

/// Starts an instance in one of this thread's processes, which are this program run with `command`,
/// and then the paths of `files`. All four arguments must outlive the instance.
std::unique_ptr<agents::SelectiveAgent> start_apart(const std::vector<std::string>& command,
                                                    std::span<const PluginFile> files,
                                                    std::string_view name,
                                                    std::string_view arguments);

/// What that command must call. It returns when the worker hangs up.
void serve_plugins(const std::vector<std::string>& libraries);

}  // namespace farheap::server
