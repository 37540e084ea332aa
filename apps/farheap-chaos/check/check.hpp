// Checks histories against the promises in docs/promises.md. It knows nothing of how they are kept.
#pragma once

#include <filesystem>
#include <istream>
#include <span>
#include <string_view>

#include "check/report.hpp"
#include "history/fault_log.hpp"

namespace farheap::chaos {

/// Keys are judged apart, so threads can share them out.
struct KeyShare {
  std::uint32_t index = 0;
  std::uint32_t count = 1;
};

/// Whether every value that a call saw was one that it was allowed to see.
void check_values(std::string_view heap, std::span<const Event> events, KeyShare share,
                  Report& report);

/// Whether each chain's first element was where its pops had left it.
void check_fronts(std::string_view heap, std::span<const Event> events, Report& report);

/// Whether each write guard had its key to itself.
void check_guards(std::string_view heap, std::span<const Event> events, Report& report);

/// Whether a cache gave out an entry after its lifetime.
void check_expiries(std::string_view heap, std::span<const Event> events, Report& report);

/// Whether each deposed owner that could be reached was refused from then on.
void check_fences(std::string_view heap, std::span<const Event> events,
                  std::span<const Episode> episodes, Report& report);

/// Whether every call ended in time, and every error had its cause.
void check_outcomes(std::string_view heap, std::span<const Event> events,
                    std::span<const Episode> episodes, Report& report);

/// All of the above, on several threads if the history is long.
void check_history(std::string_view heap, std::span<const Event> events,
                   std::span<const Episode> episodes, Report& report);

/// The same, for every history in the folder. Throws `InvalidArgument` if it has none.
void check_folder(const std::filesystem::path& folder, Report& report);

/// Each version has one build, and no reader opens one that was already superseded.
void check_readers(std::istream& record, Report& report);

}  // namespace farheap::chaos
