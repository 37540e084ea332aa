// Checks histories against the promises in docs/promises.md. It knows nothing of how they are kept.
#pragma once

#include <filesystem>
#include <span>
#include <string_view>

#include "check/report.hpp"
#include "history/fault_log.hpp"

namespace farheap::chaos {

/// Whether every value that a call saw was one that it was allowed to see.
void check_values(std::string_view heap, std::span<const Event> events, Report& report);

/// Whether each chain's first element was where its pops had left it.
void check_fronts(std::string_view heap, std::span<const Event> events, Report& report);

/// Whether each write guard had its key to itself.
void check_guards(std::string_view heap, std::span<const Event> events, Report& report);

/// Whether a cache gave out an entry after its lifetime.
void check_expiries(std::string_view heap, std::span<const Event> events, Report& report);

/// Whether every call ended in time, and every error had its cause.
void check_outcomes(std::string_view heap, std::span<const Event> events,
                    std::span<const Episode> episodes, Report& report);

/// All of the above.
void check_history(std::string_view heap, std::span<const Event> events,
                   std::span<const Episode> episodes, Report& report);

/// The same, for every history in the folder. Throws `InvalidArgument` if it has none.
void check_folder(const std::filesystem::path& folder, Report& report);

}  // namespace farheap::chaos
