// Runs plug-ins apart from the server, so that one that crashes or hangs fails only its call.
//
// Each worker starts a process when it first needs one, and again after that has ended. It waits
// for each answer, as it would for a function.
#pragma once

#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "agents/stored_value.hpp"
#include "server/plugins/plugin_file.hpp"

namespace farheap::server {

/// Starts an instance in this thread's process, which is this program run with `command`, and
/// then the paths of `files`.
std::unique_ptr<agents::SelectiveAgent> start_apart(const std::vector<std::string>& command,
                                                    std::span<const PluginFile> files,
                                                    std::string_view name,
                                                    std::string_view arguments);

/// What that command must call. It returns when the worker hangs up.
void serve_plugins(const std::vector<std::string>& libraries);

}  // namespace farheap::server
