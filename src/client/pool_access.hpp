// What owners and readers both need to reach a real pool.
#pragma once

#include <string>
#include <vector>

#include "client/program_key.hpp"
#include "client/session_io.hpp"
#include "transport/connection.hpp"

namespace farheap::client {

/// For an empty argument, these two go by the environment.
std::string pool_or_default(const std::string& pool);
ProgramKey load_credentials(const std::string& key_file);

/// These three throw `InvalidArgument`.
std::vector<std::string> coordinators_in(const std::string& pool);
void check_heap_name(std::string_view name);
/// The same, but it also refuses reserved names.
void check_public_name(std::string_view name);
Duration checked_timeout(std::chrono::milliseconds timeout);
/// The same for an option that may be zero.
Duration checked_duration(std::string_view option, std::chrono::milliseconds time);

LinkEnd to_link_end(const transport::CloseReason& reason);

}  // namespace farheap::client
