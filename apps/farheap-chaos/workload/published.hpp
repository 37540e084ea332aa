// The processes that publish a table again and again, and that read it. Each version's contents
// follow from one number, its *build*, so a reader checks every answer as it gets it.
//
// They append lines to one record, whose order is that of time, for what only a comparison of
// processes can show:
//
//   NAME published VERSION BUILD    once `publish` has returned
//   NAME asks                       before it opens the current version
//   NAME opened VERSION BUILD       the answer, even if that is the version that it had
//   NAME read COUNT                 so many more answers were right
//   NAME waited TEXT                a call has thrown `Unavailable`
//   NAME violated KIND TEXT         KIND is the number of a `Violation`
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

namespace farheap::chaos {

std::filesystem::path readers_record_in(const std::filesystem::path& folder);

/// Both run until they are killed, or have recorded a violation.
void run_publisher(const std::filesystem::path& folder, const std::string& name,
                   std::uint64_t seed);
void run_reader(const std::filesystem::path& folder, const std::string& name, std::uint64_t seed);

/// What the names of their heaps start with.
inline constexpr const char* kPublishedTable = "published-table";

}  // namespace farheap::chaos
