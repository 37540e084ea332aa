// Keeps who may use a file when a draft replaces it.
#pragma once

#include <filesystem>

namespace farheap {

/// Gives the draft the old file's access list, or none if that has none.
bool copy_access_list(const std::filesystem::path& file, int draft);

}  // namespace farheap
