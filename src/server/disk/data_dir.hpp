// The folder in which a server keeps its shards.
#pragma once

#include <cstdint>
#include <filesystem>

namespace farheap::server {

/// What a disk adds to a server's memory bound, for the bytes that are on their way to it.
inline constexpr std::uint64_t kDiskBufferBytes = std::uint64_t{192} << 20;

/// Creates the folder if need be, and makes it a new server's. Throws `InvalidArgument` if it has
/// any file, or is in use.
void initialise_data_dir(const std::filesystem::path& folder);

}  // namespace farheap::server
